//! The parent's end of one link, on a stock gRPC client.

use std::collections::VecDeque;
use std::iter::zip;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::channel::mpsc;
use nestsig_musig::{Contribution, KeySelector, PublicNonce, verify_partial_signatures};
use nestsig_node::synthetic_tree::{SessionParameters, SyntheticSession, SyntheticTree};
use nestsig_proto::v1::Frame;
use nestsig_proto::v1::link_client::LinkClient;
use nestsig_tls::{create_channel, create_endpoint, remove_status_details};
use nestsig_wire::progress::{PROGRESS_QUERY_FLAG, encode_progress_query};
use nestsig_wire::report::{Reason, open_report};
use nestsig_wire::{
    ANNOUNCEMENT_REQUEST_KEY, Announcement, ChildRecord, Failure, KeyBytes, NonceId, NonceState,
    ParentRecord, RequestHeader, SignRequest, decode_frame, encode_frame,
};
use tokio::time::{Instant, timeout, timeout_at};

use crate::Device;

/// Only a heartbeat has a required speed.
const REPLY_TIMEOUT: Duration = Duration::from_secs(30);
const PING_INTERVAL: Duration = Duration::from_secs(1);

/// A nonce that the child issued.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IssuedNonce {
    /// Names the nonce at the child.
    pub id: NonceId,
    /// The public nonce and the digest.
    pub contribution: Contribution,
}

/// A signing request, and what is needed to verify its answer.
#[derive(Clone, Debug)]
pub struct PreparedRequest {
    /// The record to send. A check may alter it first.
    pub request: SignRequest,
    pub(crate) session: SyntheticSession,
}

/// An open link to a child.
pub struct ChildLink {
    sender: mpsc::UnboundedSender<Frame>,
    receiver: tonic::Streaming<Frame>,
    unread_records: VecDeque<ChildRecord>,
    request_count: u64,
    /// What the child announced, if it was asked and has optional capabilities.
    pub announcement: Option<Announcement>,
}

/// Returns the record's name in error messages and the request that it answers.
fn describe_record(record: &ChildRecord) -> (&'static str, Option<u64>) {
    match *record {
        ChildRecord::Hello { .. } => ("a hello", None),
        ChildRecord::Announcement(_) => ("an announcement", None),
        ChildRecord::Ignored => ("a record of type 8", None),
        ChildRecord::Relist => ("a request to list again", None),
        ChildRecord::Page { request_id, .. } => ("a page", Some(request_id)),
        ChildRecord::Notice { .. } => ("a notice", None),
        ChildRecord::Nonce { request_id, .. } => ("a nonce", Some(request_id)),
        ChildRecord::PartialSignature { request_id, .. } => {
            ("a partial signature", Some(request_id))
        }
        ChildRecord::NonceState { request_id, .. } => ("a nonce state", Some(request_id)),
        ChildRecord::Failure { request_id, .. } => ("a failure", Some(request_id)),
        ChildRecord::Loss { request_id, .. } => ("a loss", Some(request_id)),
    }
}

impl ChildLink {
    /// Opens a link as the device's parent in every test tree, and asks for an announcement.
    pub async fn open(device: &Device) -> Result<Self> {
        let parent_keys = device.trees.list_trees().map(|(tree, _)| tree.parent_key());
        Self::open_as_parent(device, [&parent_keys[..], &[ANNOUNCEMENT_REQUEST_KEY]].concat()).await
    }

    /// Opens a link whose hello has `parent_keys`.
    pub(crate) async fn open_as_parent(
        device: &Device,
        parent_keys: Vec<KeyBytes>,
    ) -> Result<Self> {
        Self::open_with_frame(device, encode_frame([ParentRecord::Hello { parent_keys }])).await
    }

    /// Opens a link whose first frame is `records`, and checks the key in the device's hello.
    pub(crate) async fn open_with_frame(device: &Device, records: Bytes) -> Result<Self> {
        let endpoint =
            create_endpoint().http2_keep_alive_interval(PING_INTERVAL).keep_alive_while_idle(true);
        let channel = create_channel(&device.parent_credentials, device.target.clone(), endpoint);
        let (sender, frames) = mpsc::unbounded();
        // A server may delay its response headers until it has read the hello.
        sender.unbounded_send(Frame { records })?;
        let response =
            timeout(REPLY_TIMEOUT, LinkClient::new(remove_status_details(channel)).open(frames))
                .await??;
        let mut link = Self {
            sender,
            receiver: response.into_inner(),
            unread_records: VecDeque::new(),
            request_count: 0,
            announcement: None,
        };
        let mut record = link.receive_record(None).await?;
        if let ChildRecord::Announcement(announcement) = record {
            link.announcement = Some(announcement);
            record = link.receive_record(None).await?;
            while record == ChildRecord::Ignored {
                record = link.receive_record(None).await?;
            }
        }
        match record {
            ChildRecord::Hello { key, .. } if key == device.key.to_bytes() => Ok(link),
            ChildRecord::Hello { key, .. } => {
                bail!("expected key {}, got {}", device.key, hex::encode(key))
            }
            record => bail!("expected a hello, got {}", describe_record(&record).0),
        }
    }

    /// Sends `records` in one frame. If the link has closed, the next receiving call says why.
    pub fn send_records(&self, records: impl IntoIterator<Item = ParentRecord>) {
        self.send_frame(encode_frame(records));
    }

    /// Sends arbitrary bytes as a frame.
    pub(crate) fn send_frame(&self, records: Bytes) {
        let _ = self.sender.unbounded_send(Frame { records });
    }

    /// Returns the next record that answers `request_id`, or with `None` the next hello or notice.
    pub(crate) async fn receive_record(&mut self, request_id: Option<u64>) -> Result<ChildRecord> {
        let deadline = Instant::now() + REPLY_TIMEOUT;
        loop {
            let index = self
                .unread_records
                .iter()
                .position(|record| describe_record(record).1 == request_id);
            if let Some(record) = index.and_then(|index| self.unread_records.remove(index)) {
                return Ok(record);
            }
            let message = timeout_at(deadline, self.receiver.message()).await;
            let frame = message.with_context(|| format!("no reply within {REPLY_TIMEOUT:?}"))??;
            for record in decode_frame(frame.context("the link ended with status OK")?.records) {
                self.unread_records.push_back(record?);
            }
        }
    }

    /// Returns whether a record that answers `request_id` has arrived and is still unread.
    pub(crate) fn has_unread_reply(&self, request_id: u64) -> bool {
        self.unread_records.iter().any(|record| describe_record(record).1 == Some(request_id))
    }

    /// Returns a header with new request and attempt IDs.
    pub fn create_header(&mut self, tree: &SyntheticTree) -> RequestHeader {
        self.request_count += 1;
        let (request_id, attempt_id) = (self.request_count, rand::random());
        RequestHeader { request_id, timeout: REPLY_TIMEOUT, attempt_id, tree_key: tree.tree_key() }
    }

    /// Returns the nonce that answers `request_id`, which is 0 for a refill.
    pub async fn receive_nonce(&mut self, request_id: u64) -> Result<IssuedNonce> {
        match self.receive_record(Some(request_id)).await? {
            ChildRecord::Nonce { nonce_id, nonce, digest, .. } => {
                let nonce =
                    PublicNonce::from_uncompressed(&nonce).context("invalid public nonce")?;
                Ok(IssuedNonce { id: nonce_id, contribution: Contribution { nonce, digest } })
            }
            record => bail!("expected a nonce, got {}", describe_record(&record).0),
        }
    }

    /// Returns the next `count` nonces that answer refills.
    pub async fn receive_pooled_nonces(&mut self, count: u32) -> Result<Vec<IssuedNonce>> {
        let mut nonces = Vec::new();
        for _ in 0..count {
            nonces.push(self.receive_nonce(0).await?);
        }
        Ok(nonces)
    }

    /// Obtains one nonce with a commit request.
    pub async fn commit_nonce(
        &mut self,
        tree: &SyntheticTree,
        is_reserved: bool,
    ) -> Result<IssuedNonce> {
        let header = self.create_header(tree);
        self.send_records([ParentRecord::Commit { header, is_reserved }]);
        self.receive_nonce(header.request_id).await
    }

    /// Returns the state of a reserved nonce.
    pub async fn query_nonce(&mut self, nonce: IssuedNonce) -> Result<NonceState> {
        self.request_count += 1;
        self.send_query(self.request_count, nonce.id).await
    }

    /// Returns whether the child says that it has answered `request_id`. With 0, this is a heartbeat.
    pub(crate) async fn query_progress(&mut self, request_id: u64) -> Result<bool> {
        let state =
            self.send_query(request_id | PROGRESS_QUERY_FLAG, encode_progress_query(request_id));
        Ok(state.await? == NonceState::Live)
    }

    async fn send_query(&mut self, request_id: u64, nonce_id: NonceId) -> Result<NonceState> {
        self.send_records([ParentRecord::Query { request_id, timeout: REPLY_TIMEOUT, nonce_id }]);
        match self.receive_record(Some(request_id)).await? {
            ChildRecord::NonceState { state, .. } => Ok(state),
            record => bail!("expected a nonce state, got {}", describe_record(&record).0),
        }
    }

    /// Builds a valid request for each nonce, selector and message.
    pub fn prepare_requests(
        &mut self,
        tree: &SyntheticTree,
        items: impl IntoIterator<Item = (IssuedNonce, KeySelector, Bytes)>,
    ) -> Result<Vec<PreparedRequest>> {
        let (nonce_ids, parameters): (Vec<_>, Vec<_>) = items
            .into_iter()
            .map(|(IssuedNonce { id, contribution }, selector, message)| {
                (id, SessionParameters { contribution, selector, message })
            })
            .unzip();
        let requests =
            zip(nonce_ids, tree.create_sessions(&parameters)?).map(|(nonce_id, session)| {
                let (header, context) = (self.create_header(tree), session.context.clone());
                PreparedRequest { request: SignRequest { header, nonce_id, context }, session }
            });
        Ok(requests.collect())
    }

    /// Builds a valid request for a random 32-byte message.
    pub fn prepare_request(
        &mut self,
        tree: &SyntheticTree,
        nonce: IssuedNonce,
        selector: KeySelector,
    ) -> Result<PreparedRequest> {
        let message = Bytes::from_owner(rand::random::<[u8; 32]>());
        Ok(self.prepare_requests(tree, [(nonce, selector, message)])?.remove(0))
    }

    /// Sends `requests` in one frame.
    pub fn send_requests<'a>(&self, requests: impl IntoIterator<Item = &'a PreparedRequest>) {
        self.send_records(
            requests.into_iter().map(|prepared| ParentRecord::Sign(prepared.request.clone())),
        );
    }

    /// Fails unless each of `requests` is answered with a valid partial signature.
    pub async fn expect_signatures(&mut self, requests: &[PreparedRequest]) -> Result<()> {
        let mut checks = Vec::new();
        for PreparedRequest { request, session } in requests {
            match self.receive_record(Some(request.header.request_id)).await? {
                ChildRecord::PartialSignature { signature, .. } => {
                    checks.push(session.create_check(&signature)?)
                }
                record => bail!("expected a partial signature, got {}", describe_record(&record).0),
            }
        }
        for (PreparedRequest { request, .. }, is_valid) in
            zip(requests, verify_partial_signatures(&checks))
        {
            let (size, selector) = (request.context.message.len(), &request.context.selector);
            ensure!(is_valid, "wrong partial signature for a {size}-byte message and {selector:?}");
        }
        Ok(())
    }

    /// Sends `request`, and fails unless it is answered with a valid partial signature.
    pub async fn sign_request(&mut self, request: &PreparedRequest) -> Result<()> {
        self.send_requests([request]);
        self.expect_signatures(std::slice::from_ref(request)).await
    }

    /// Fails unless the child answers `header` with a report that blames itself for `expected`. With
    /// `None`, the report must not open.
    pub async fn expect_failure(
        &mut self,
        header: &RequestHeader,
        expected: Option<Reason>,
    ) -> Result<Failure> {
        let failure = match self.receive_record(Some(header.request_id)).await? {
            ChildRecord::Failure { failure, .. } => failure,
            record => bail!("expected a failure, got {}", describe_record(&record).0),
        };
        let (path, actual) =
            open_report(&SyntheticTree::get_audit_key(), &header.attempt_id, &failure.report);
        ensure!(path.is_empty(), "expected a report that names no child, got {path:?}");
        let [expected, actual] = [expected, actual]
            .map(|reason| reason.map_or("a slot that does not open", Reason::as_str));
        ensure!(expected == actual, "failure report: expected {expected}, got {actual}");
        Ok(failure)
    }

    /// Sends `request`, and fails unless it is answered with a report of `reason`.
    pub(crate) async fn expect_refusal(
        &mut self,
        request: &PreparedRequest,
        reason: Reason,
    ) -> Result<()> {
        self.send_requests([request]);
        let failure = self.expect_failure(&request.request.header, Some(reason)).await?;
        let expected = reason.is_retryable();
        ensure!(
            failure.is_retryable == expected,
            "expected is_retryable = {expected} for {}",
            reason.as_str()
        );
        Ok(())
    }
}
