//! `ListSessions`, which runs beside the coordinator's thread, and the details of a session.
//!
//! A list has each session that was recorded before its first page once, oldest first, and every coordinator gives
//! the same one. A page ends early after 500 ms or half of `timeout_ms`. A coordinator runs two listings at a time,
//! and others wait for half of their timeout.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use nestsig_musig::KeySelector;
use nestsig_proto::limits::{
    DEFAULT_PAGE_SIZE, DEFAULT_TIMEOUT_MS, MAX_PAGE_SIZE, MAX_TIMEOUT_MS, MIN_TIMEOUT_MS,
};
use nestsig_proto::v1::reply::Response;
use nestsig_proto::v1::{Error, ErrorCode, ListSessionsRequest, SessionDetails, SessionPage};
use nestsig_records::history::{Query, RecordSource, list_sessions};
use nestsig_records::records::{SessionOutcome, SessionRecord};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use crate::clients::Client;
use crate::convert::{convert_culprit, convert_error, create_invalid_request_error};

/// Listings share the store with sessions. Further ones wait, and each client has one in that queue.
const MAX_CONCURRENT_LISTING_COUNT: usize = 2;
/// A page ends after this long, or after half of its timeout.
const MAX_PAGE_DURATION: Duration = Duration::from_millis(500);
/// The memory of one session in a page.
pub(crate) const BYTES_PER_SESSION: usize = 1 << 10;

pub(crate) struct History {
    pub(crate) source: OnceLock<Box<dyn RecordSource>>,
    permits: Semaphore,
}

impl History {
    pub(crate) fn new() -> Self {
        Self { source: OnceLock::new(), permits: Semaphore::new(MAX_CONCURRENT_LISTING_COUNT) }
    }

    pub(crate) async fn list_sessions(
        &self,
        client: Arc<Client>,
        request: ListSessionsRequest,
    ) -> Result<Response, Error> {
        let timeout_ms = check_range(
            "timeout_ms",
            request.timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS),
            MIN_TIMEOUT_MS,
            MAX_TIMEOUT_MS,
        )?;
        let limit = check_range(
            "page_size",
            request.page_size.unwrap_or(DEFAULT_PAGE_SIZE),
            1,
            MAX_PAGE_SIZE,
        )?;
        let selector = KeySelector { channel: request.channel, ..KeySelector::default() };
        selector.validate().map_err(|error| create_invalid_request_error(error.to_string()))?;
        let cursor = request.page_token.as_deref().map(str::parse).transpose();
        let query = Query {
            caller: &client.caller,
            id_prefix: client.get_id_prefix(),
            tree: &request.tree,
            channel: request.channel,
            since_ms: request.since_ms(),
            cursor: cursor.map_err(|()| {
                create_invalid_request_error("page_token: expected a next_page_token")
            })?,
            limit: limit as usize,
        };
        let timeout = Duration::from_millis(timeout_ms.into());
        let deadline = Instant::now() + timeout;
        let acquire_permit = async {
            let _guard = client.listing_queue_head.lock().await;
            self.permits.acquire().await
        };
        let (Ok(Ok(_permit)), Some(source)) =
            (timeout_at(deadline - timeout / 2, acquire_permit).await, self.source.get())
        else {
            return Err(Error::new(
                ErrorCode::Overloaded,
                "the call waited for half of timeout_ms behind other listings",
            ));
        };
        let ends_at = (Instant::now() + MAX_PAGE_DURATION).min(deadline - timeout / 2);
        let read_page = async {
            source.check_tree(&client.caller, query.tree).await?;
            list_sessions(&**source, &query, || Instant::now() >= ends_at).await
        };
        let result = timeout_at(deadline, read_page).await.map_err(|_| {
            Error::new(
                ErrorCode::OutcomeUnknown,
                "the record store did not answer within timeout_ms",
            )
        });
        let page = result?.map_err(convert_error)?;
        // Sealed reports would make a page's size unbounded.
        let sessions = page.sessions.into_iter().map(|(id, record)| SessionDetails {
            culprits: Vec::new(),
            ..convert_details(id, record)
        });
        Ok(Response::SessionPage(SessionPage {
            sessions: sessions.collect(),
            next_page_token: page.next_cursor.map(|cursor| cursor.to_string()),
            unreadable_count: page.unreadable_count,
        }))
    }
}

fn check_range(field: &str, value: u32, minimum: u32, maximum: u32) -> Result<u32, Error> {
    (minimum..=maximum).contains(&value).then_some(value).ok_or_else(|| {
        create_invalid_request_error(format!("{field} is {value}, expected {minimum} to {maximum}"))
    })
}

pub(crate) fn convert_details(session_id: String, record: SessionRecord) -> SessionDetails {
    let (outcome, culprits) = match record.outcome {
        SessionOutcome::Signed(_) | SessionOutcome::PartiallySigned(_) => ("signed", Vec::new()),
        SessionOutcome::Failed(culprits) => ("failed", culprits),
        SessionOutcome::NonceLost(culprits) => ("nonce_lost", culprits),
        SessionOutcome::Erased | SessionOutcome::ErasedUnused => ("erased", Vec::new()),
    };
    let details = record.details.as_ref();
    let path = details.map(|details| &*details.slowest_path).filter(|path| !path.is_empty());
    SessionDetails {
        session_id,
        tree: record.tree.to_string(),
        client: record.owner.to_string(),
        outcome: outcome.into(),
        culprits: culprits.into_iter().map(convert_culprit).collect(),
        channel: details.and_then(|details| details.channel),
        message_id: details.map(|details| Bytes::copy_from_slice(&details.message_id)),
        time_ms: details.map(|details| details.unix_time_ms),
        duration_ms: details.map(|details| details.duration_ms.into()),
        queue_ms: details.map(|details| details.queue_ms.into()),
        attempt_count: details.map(|details| details.attempt_count.into()),
        failed_attempt_count: details.map(|details| details.failed_attempt_count.into()),
        slowest_path: path.into_iter().flat_map(|path| path.split('/')).map(Into::into).collect(),
        slowest_wait_ms: path.and(details).map(|details| details.slowest_wait_ms.into()),
    }
}
