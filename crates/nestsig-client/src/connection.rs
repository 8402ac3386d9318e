//! The stream to one coordinator, reopened whenever it fails.

use std::convert::Infallible;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Instant;

use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::{StreamExt, stream};
use nestsig_proto::limits::MAX_REQUEST_BYTES;
use nestsig_proto::v1::coordinator_client::CoordinatorClient;
use nestsig_proto::v1::{Call, CallBatch, ReplyBatch};
use nestsig_tls::{Credentials, Target};
use prost::Message;
use tonic::Status;
use tonic::transport::Uri;

use crate::backoff::Backoff;
use crate::{ClientOptions, ClientTls, ConnectError, Error, ErrorCode};

/// An upper bound on the bytes that a batch adds to one encoded request.
pub(crate) const CALL_OVERHEAD_BYTES: usize = 16;
/// The status of 10,000 trees exceeds tonic's default of 4 MiB.
const MAX_REPLY_BATCH_BYTES: usize = 256 * 1024 * 1024;

pub(crate) enum Event {
    /// A stream is open and takes calls through this sender.
    Opened(UnboundedSender<Vec<Call>>),
    Replies(ReplyBatch),
    /// The stream failed, or could not be opened. The code is `unauthorized` if the coordinator
    /// refused this client, and otherwise `outcome_unknown`.
    Closed(Error),
}

/// The credentials of all connections, with the files from which they are renewed.
pub(crate) struct CredentialSource {
    pub(crate) credentials: Credentials,
    files: Mutex<ClientTls>,
}

impl CredentialSource {
    pub(crate) fn load(files: &ClientTls, options: &ClientOptions) -> Result<Self, ConnectError> {
        let credentials = match options.allows_expired_certificate {
            true => files.load_with(Credentials::load_at_any_time),
            false => files.load_credentials(),
        };
        Ok(Self { credentials: credentials?, files: Mutex::new(files.clone()) })
    }

    /// Reads `new_files`, or the current files again. After an error only the revocations apply.
    pub(crate) fn reload(&self, new_files: Option<&ClientTls>) -> Result<(), ConnectError> {
        let mut files = self.files.lock().unwrap_or_else(PoisonError::into_inner);
        let new_files = new_files.unwrap_or(&files).clone();
        self.credentials.revoke_keys(new_files.revoked_keys.iter().map(|hash| hash.0));
        let revoked_keys =
            new_files.revoked_keys.iter().filter(|hash| !files.revoked_keys.contains(hash));
        let revoked_keys = Vec::from_iter(revoked_keys.copied());
        files.revoked_keys.extend(revoked_keys);
        self.credentials.replace(&new_files.load_credentials()?);
        *files = new_files;
        Ok(())
    }
}

pub(crate) struct Connector {
    url: String,
    target: Target,
    source: Arc<CredentialSource>,
}

/// Parses a coordinator's URL. Its certificate must list the URL's host, as in HTTPS.
pub fn parse_target(url: &str) -> Result<Target, ConnectError> {
    let uri = url.parse::<Uri>().ok().filter(|uri| uri.scheme_str() == Some("https"));
    uri.and_then(|uri| Some(format!("{}:{}", uri.host()?, uri.port_u16().unwrap_or(443))))
        .map(|address| Target::for_host(&address))
        .ok_or_else(|| ConnectError::InvalidUrl(url.into()))
}

impl Connector {
    pub(crate) fn new(url: &str, source: &Arc<CredentialSource>) -> Result<Self, ConnectError> {
        Ok(Self { url: url.into(), target: parse_target(url)?, source: source.clone() })
    }

    pub(crate) async fn maintain_stream(self, emit: impl Fn(Event) + Sync) {
        let mut backoff = Backoff::new(rand::random());
        loop {
            let Err(status) = self.run_stream(&emit).await;
            let causes =
                std::iter::successors(std::error::Error::source(&status), |error| error.source());
            let reason = causes.last().map_or_else(|| status.message().into(), ToString::to_string);
            let code = match status.code() {
                tonic::Code::PermissionDenied => ErrorCode::Unauthorized,
                _ => ErrorCode::OutcomeUnknown,
            };
            emit(Event::Closed(Error::new(code, format!("{}: {reason}", self.url))));
            tokio::time::sleep_until(backoff.record_failure(Instant::now()).into()).await;
            // A renewal may have replaced only one file so far. The old credentials then stay.
            let _ = self.source.reload(None);
        }
    }

    async fn run_stream(&self, emit: &impl Fn(Event)) -> Result<Infallible, Status> {
        let endpoint = nestsig_tls::create_endpoint();
        let channel =
            nestsig_tls::create_channel(&self.source.credentials, self.target.clone(), endpoint);
        let mut client = CoordinatorClient::new(nestsig_tls::remove_status_details(channel))
            .max_decoding_message_size(MAX_REPLY_BATCH_BYTES);
        let (sender, receiver) = unbounded();
        // The answer to this first heartbeat marks the coordinator as connected.
        let batches = stream::iter([CallBatch::default()])
            .chain(receiver.flat_map(|calls| stream::iter(split_batches(calls))));
        let mut replies = client.stream_calls(batches).await?.into_inner();
        emit(Event::Opened(sender));
        while let Some(batch) = replies.message().await? {
            emit(Event::Replies(batch));
        }
        Err(Status::unavailable("the coordinator closed the stream"))
    }
}

/// Halves `calls` until each batch fits in [`MAX_REQUEST_BYTES`].
fn split_batches(calls: Vec<Call>) -> Vec<CallBatch> {
    let mut batch = CallBatch { calls };
    if batch.calls.len() <= 1 || batch.encoded_len() <= MAX_REQUEST_BYTES {
        return vec![batch];
    }
    let second_half = batch.calls.split_off(batch.calls.len() / 2);
    [batch.calls, second_half].into_iter().flat_map(split_batches).collect()
}
