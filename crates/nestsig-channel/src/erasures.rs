//! Repeats the erasures that a restored record store has lost.
//!
//! The session history shows the sessions within the retention period, and their IDs' tags show
//! which are a channel's. Older ones are found in the channel's own [`ErasedSessions`].

use std::collections::HashSet;
use std::time::SystemTime;

use futures::{StreamExt, TryStreamExt, stream};
use nestsig_client::{Error as ServiceError, ErrorCode, ListSessionsRequest, SessionDetails};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::record::tag_session_id;
use crate::service::{Service, UUID_LENGTH};

const PAGE_SIZE: u32 = 1_000;
const MAX_CONCURRENT_ERASURE_COUNT: usize = 256;

/// The erased sessions of a channel's commitments, each with the seconds for which it existed.
///
/// One is forgotten once a later one has existed for over half as long. That keeps a few, and any
/// forgotten one that a backup holds is less than three times as old as that backup.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ErasedSessions(Vec<(String, u64)>);

impl ErasedSessions {
    pub(crate) fn insert_session(&mut self, session_id: String, erased_at: SystemTime) {
        let now_ms = erased_at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let created_ms = parse_time_ms(&session_id).unwrap_or(0);
        let lifetime_s = (now_ms.as_millis() as u64).saturating_sub(created_ms) / 1_000 + 1;
        self.0.retain(|(_, earlier_lifetime_s)| *earlier_lifetime_s >= 2 * lifetime_s);
        self.0.push((session_id, lifetime_s));
    }

    pub(crate) fn iter_ids(&self) -> impl Iterator<Item = &String> {
        self.0.iter().map(|(id, _)| id)
    }
}

fn get_uuid(id: &str) -> Option<&str> {
    id.get(id.len().checked_sub(UUID_LENGTH)?..)
}

fn parse_time_ms(id: &str) -> Option<u64> {
    u64::from_str_radix(&get_uuid(id)?.get(..13)?.replace('-', ""), 16).ok()
}

/// What a signer's records hold, at some time after `end_id` was generated.
#[derive(Default)]
pub(crate) struct Inventory {
    pub(crate) end_id: String,
    /// A channel erases these itself.
    pub(crate) used_ids: HashSet<String>,
    pub(crate) erased_ids: Vec<String>,
    pub(crate) key_indexes: HashSet<u32>,
}

impl Inventory {
    fn needs_erasure(&self, service: &Service, session: &SessionDetails) -> bool {
        let (id, range) = (&session.session_id, &service.options.key_indexes);
        let is_own_index = |index: &u32| range.contains(index) || self.key_indexes.contains(index);
        let has_tag = |index| {
            service.derive_funding_key(index).is_ok_and(|key| tag_session_id(id, key) == *id)
        };
        session.outcome == "signed"
            && get_uuid(id).is_some_and(|uuid| Some(uuid) < get_uuid(&self.end_id))
            && !self.used_ids.contains(id)
            && session.channel.filter(is_own_index).is_some_and(has_tag)
    }
}

pub(crate) async fn repeat_erasures(service: &Service, mut inventory: Inventory) -> Result<()> {
    erase_sessions(service, std::mem::take(&mut inventory.erased_ids)).await?;
    let mut request = ListSessionsRequest {
        tree: service.options.tree.clone(),
        page_size: Some(PAGE_SIZE),
        ..ListSessionsRequest::default()
    };
    let mut unreadable_count = 0_u64;
    loop {
        let page = service.repeat_call(|| service.client.list_sessions(request.clone())).await?;
        let mut sessions = page.sessions;
        sessions.retain(|session| inventory.needs_erasure(service, session));
        let ids = sessions.into_iter().map(|session| session.session_id).collect();
        erase_sessions(service, ids).await?;
        unreadable_count += u64::from(page.unreadable_count);
        request.page_token = page.next_page_token;
        if request.page_token.is_none() {
            break;
        }
    }
    if unreadable_count > 0 {
        let message = format!(
            "all listed sessions are erased, but {unreadable_count} unreadable records may hide others"
        );
        return Err(ServiceError::new(ErrorCode::Failed, message).into());
    }
    Ok(())
}

async fn erase_sessions(service: &Service, ids: Vec<String>) -> Result<()> {
    let erase_session =
        |id: String| async move { service.repeat_call(|| service.erase_session(&id)).await };
    let erasures = stream::iter(ids).map(erase_session);
    erasures.buffer_unordered(MAX_CONCURRENT_ERASURE_COUNT).try_collect().await
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn session_of_an_idle_period_outlasts_many_later_ones() {
        let (mut sessions, mut ids) = (ErasedSessions::default(), Vec::new());
        for lifetime_s in [86_400].into_iter().chain([0, 3, 1].repeat(100)) {
            ids.push(format!("node:{}", nestsig_client::generate_id()));
            let erased_at = SystemTime::now() + Duration::from_secs(lifetime_s);
            sessions.insert_session(ids[ids.len() - 1].clone(), erased_at);
        }
        assert_eq!(sessions.iter_ids().next(), ids.first());
        assert!(sessions.iter_ids().count() <= 3);
    }
}
