//! The client's public interface.

use std::sync::Arc;
use std::time::{Duration, Instant};

use nestsig_proto::limits::{MAX_REQUEST_BYTES, MAX_TIMEOUT_MS, MIN_TIMEOUT_MS};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, oneshot};

use crate::batch::execute_batch;
use crate::connection::{CALL_OVERHEAD_BYTES, Connector, CredentialSource};
use crate::dispatcher::{
    Callback, MAX_COORDINATOR_COUNT, Route, Submission, find_timeout_field, get_timeout,
};
use crate::driver::Driver;
use crate::verification::Expectation;
use crate::{
    Bytes, ClientTls, ClusterFile, CoordinatorStatus, CounterpartySignRequest, Erasure, Error,
    ErrorCode, ExplainSessionRequest, FundingKey, GetFundingKeyRequest, GetKeyRequest,
    GetNonceEpochRequest, GetStatusRequest, Key, ListNoncesRequest, ListSessionsRequest,
    NonceEpoch, NoncePage, NonceRequest, NonceStatus, Request, Reservation, ReserveNonceRequest,
    Response, Session, SessionDetails, SessionPage, SessionRequest, SignRequest, Taproot, TreePins,
};

type Result<T, E = Error> = std::result::Result<T, E>;

/// The settings of a [`Client`].
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// A coordinator that leaves a heartbeat unanswered for this long loses its calls to the
    /// others, and gets no new ones until it answers. It must exceed the round-trip time.
    pub silence_timeout: Duration,
    /// Calls beyond this many unanswered ones fail with `overloaded`.
    pub max_pending_call_count: u32,
    /// The `timeout_ms` of the methods that take IDs instead of a request, such as
    /// [`Client::reserve_nonce`]. `None` is the coordinator's default.
    pub timeout_ms: Option<u32>,
    /// Whether keys and signatures are verified. Turn it off only if the caller verifies every
    /// reply itself, as `nestsig bench` does. See `journal/client-verification.md` for the cost.
    pub verifies_replies: bool,
    /// Whether connecting waits for a coordinator, and fails if none is reachable. Otherwise calls
    /// wait for one, within their timeouts.
    pub waits_for_connection: bool,
    /// Whether a certificate outside its validity period fails only the calls, until its file is
    /// replaced. A channel node sets it, so that it can force-close.
    pub allows_expired_certificate: bool,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            silence_timeout: Duration::from_millis(200),
            max_pending_call_count: 1 << 19,
            timeout_ms: None,
            verifies_replies: true,
            waits_for_connection: true,
            allows_expired_certificate: false,
        }
    }
}

/// Why a [`Client`] could not be created.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum ConnectError {
    #[error("coordinators: expected 1 to {MAX_COORDINATOR_COUNT} entries, got {0}")]
    CoordinatorCount(usize),
    #[error("coordinator URL: expected https://HOST:PORT, got {0:?}")]
    InvalidUrl(String),
    #[error("cannot load client_tls")]
    Credentials(#[from] nestsig_tls::Error),
    #[error("no coordinator is reachable: {}", .0.join("; "))]
    Unreachable(Vec<String>),
}

/// A connection to all coordinators of a cluster. Clones share it.
///
/// An error whose code [is a rejection](ErrorCode::is_rejection) means that no coordinator started
/// the call. If one may still execute it, and none confirmed a result, the code is `OutcomeUnknown`.
///
/// Keys and signatures are verified against the cluster file's [pins](TreePins). A reply that
/// does not verify counts as `OutcomeUnknown`, and the call goes to another coordinator.
#[derive(Clone)]
pub struct Client {
    submissions: mpsc::UnboundedSender<Box<Submission>>,
    permits: Arc<Semaphore>,
    credentials: Arc<CredentialSource>,
    pins: Arc<TreePins>,
    verifies_replies: bool,
    timeout_ms: Option<u32>,
    coordinator_count: usize,
    runtime: Handle,
}

/// Executes `request` and unwraps the response variant `variant`.
macro_rules! execute_typed {
    ($client:ident, $request:expr, $variant:ident) => {
        execute_typed!($client, $request, $variant, Route::Any)
    };
    ($client:ident, $request:expr, $variant:ident, $route:expr) => {
        match wait_for_callback(|callback| $client.submit_routed($request, $route, callback))
            .await?
        {
            Response::$variant(response) => Ok(response),
            _ => Err(create_reply_type_error()),
        }
    };
}

fn create_reply_type_error() -> Error {
    Error::new(ErrorCode::OutcomeUnknown, "the reply's type does not match the call")
}

fn create_stopped_error() -> Error {
    Error::new(ErrorCode::OutcomeUnknown, "the runtime that created the client has stopped")
}

impl Client {
    /// Connects with the default options.
    pub async fn connect(cluster: &ClusterFile) -> Result<Self, ConnectError> {
        Self::connect_with_options(cluster, &ClientOptions::default()).await
    }

    /// Returns once any coordinator answers. Tasks on the current Tokio runtime then maintain a
    /// connection to each coordinator, until the last clone is dropped and no call is pending.
    pub async fn connect_with_options(
        cluster: &ClusterFile,
        options: &ClientOptions,
    ) -> Result<Self, ConnectError> {
        if !(1..=MAX_COORDINATOR_COUNT).contains(&cluster.coordinators.len()) {
            return Err(ConnectError::CoordinatorCount(cluster.coordinators.len()));
        }
        let credentials = Arc::new(CredentialSource::load(&cluster.client_tls, options)?);
        let connectors =
            cluster.coordinators.iter().map(|urls| Connector::new(&urls.grpc_url, &credentials));
        let mut driver = Driver::new(connectors.collect::<Result<_, _>>()?, options);
        if options.waits_for_connection {
            driver.wait_for_connection().await?;
        }
        let (submissions, receiver) = mpsc::unbounded_channel();
        tokio::spawn(driver.run(receiver));
        let permits = Arc::new(Semaphore::new(options.max_pending_call_count as usize));
        let pins = Arc::new(cluster.trees.clone().unwrap_or_default());
        let ClientOptions { verifies_replies, timeout_ms, .. } = *options;
        Ok(Self {
            submissions,
            permits,
            credentials,
            pins,
            verifies_replies,
            timeout_ms,
            coordinator_count: cluster.coordinators.len(),
            runtime: Handle::current(),
        })
    }

    pub(crate) fn get_coordinator_count(&self) -> usize {
        self.coordinator_count
    }

    pub(crate) fn get_runtime(&self) -> &Handle {
        &self.runtime
    }

    /// Uses the PEM files in `tls` for all later connections. Files that are replaced under the
    /// same paths need no call: they are read again before each reconnection.
    pub fn reload_credentials(&self, tls: &ClientTls) -> Result<(), ConnectError> {
        self.credentials.reload(Some(tls))
    }

    /// Returns a clone with another [`ClientOptions::timeout_ms`].
    #[must_use]
    pub fn with_timeout_ms(&self, timeout_ms: u32) -> Self {
        Self { timeout_ms: Some(timeout_ms), ..self.clone() }
    }

    /// Returns [`ClientOptions::timeout_ms`].
    pub fn get_timeout_ms(&self) -> Option<u32> {
        self.timeout_ms
    }

    /// Returns the cluster file's pins, unless it has none.
    pub fn get_pins(&self) -> Option<&TreePins> {
        Some(&*self.pins).filter(|pins| !pins.is_empty())
    }

    /// Returns whether the keys of `tree` are verified against a pin.
    pub fn is_pinned(&self, tree: &str) -> bool {
        self.verifies_replies && self.pins.get_top_node(tree).is_ok()
    }

    /// Returns the name in the client's certificate.
    pub fn get_name(&self) -> String {
        self.credentials.credentials.get_identity().name.to_string()
    }

    /// Describes each of the client's certificates that expires soon.
    pub fn list_expiry_warnings(&self) -> Vec<String> {
        self.credentials.credentials.list_expiry_warnings()
    }

    /// Starts any call, from any thread. `callback` runs once, and must neither block nor panic.
    pub fn submit_call(
        &self,
        request: Request,
        callback: impl FnOnce(Result<Response>) + Send + 'static,
    ) {
        self.submit_routed(request, Route::Any, callback);
    }

    fn submit_routed(
        &self,
        request: Request,
        route: Route,
        callback: impl FnOnce(Result<Response>) + Send + 'static,
    ) {
        match self.create_expectation(&request) {
            Ok(expectation) => self.submit_with_expectation(request, route, expectation, callback),
            Err(error) => callback(Err(error)),
        }
    }

    fn create_expectation(&self, request: &Request) -> Result<Option<Arc<Expectation>>> {
        if self.verifies_replies { Expectation::new(request, &self.pins) } else { Ok(None) }
    }

    fn submit_with_expectation(
        &self,
        mut request: Request,
        route: Route,
        expectation: Option<Arc<Expectation>>,
        callback: impl FnOnce(Result<Response>) + Send + 'static,
    ) {
        // The coordinator would close the stream, which the other calls share.
        let size = request.encoded_len() + CALL_OVERHEAD_BYTES;
        if size > MAX_REQUEST_BYTES {
            let message =
                format!("request: expected at most {MAX_REQUEST_BYTES} bytes, got {size}");
            return callback(Err(Error::new(ErrorCode::InvalidRequest, message)));
        }
        // A call that waits for a coordinator is sent with its remaining time instead.
        if let Some(&mut Some(timeout_ms)) = find_timeout_field(&mut request)
            && !(MIN_TIMEOUT_MS..=MAX_TIMEOUT_MS).contains(&timeout_ms)
        {
            let message = format!(
                "timeout_ms is {timeout_ms}, expected {MIN_TIMEOUT_MS} to {MAX_TIMEOUT_MS}"
            );
            return callback(Err(Error::new(ErrorCode::InvalidRequest, message)));
        }
        let Ok(permit) = self.permits.clone().try_acquire_owned() else {
            let message = "the client has reached its max_pending_call_count";
            return callback(Err(Error::new(ErrorCode::Overloaded, message)));
        };
        let callback: Callback = Box::new(move |result| {
            drop(permit);
            callback(result);
        });
        if let Err(error) =
            self.submissions.send(Box::new(Submission { request, route, expectation, callback }))
        {
            (error.0.callback)(Err(create_stopped_error()));
        }
    }

    /// Executes any call. Dropping the future does not cancel it.
    pub async fn execute_call(&self, request: Request) -> Result<Response> {
        wait_for_callback(|callback| self.submit_call(request, callback)).await
    }

    /// Executes many calls without overloading a coordinator. The results are in order.
    pub async fn execute_calls(&self, requests: Vec<Request>) -> Vec<Result<Response>> {
        execute_batch(requests, |request| self.execute_call(request)).await
    }

    /// Returns the verified, recorded outcome of the signing `request`, and never starts it. The
    /// record of another request is `conflict`. With a `nonce_id`, it also queries that reservation,
    /// whose nonce the result must have unless retention has deleted it or the client may not query it.
    /// A counterparty session has a `signature` only if it is recorded as complete.
    pub async fn look_up_session(&self, request: &Request) -> Result<Session> {
        let mut request = request.clone();
        if let Request::SignWithCounterparty(request) = &mut request {
            // A lookup does not complete a record.
            request.counterparty_partial_signature = None;
        }
        let expectation = self.create_expectation(&request)?;
        // The coordinator may have given the tree's name to other children since the record.
        let pinned_key = expectation.as_ref().and_then(|expectation| expectation.derive_key());
        let mut lookup = Request::GetSession(self.build_lookup(request.clone(), pinned_key)?);
        let deadline = Instant::now() + get_timeout(&mut lookup);
        let submit =
            |callback| self.submit_with_expectation(lookup, Route::Any, expectation, callback);
        let Response::Session(session) = wait_for_callback(submit).await? else {
            return Err(create_reply_type_error());
        };
        if let Some(nonce_id) = request.get_nonce_id() {
            self.check_session_nonce(&session, nonce_id, deadline).await?;
        }
        Ok(session)
    }

    fn build_lookup(
        &self,
        mut request: Request,
        pinned_key: Option<Bytes>,
    ) -> Result<SessionRequest> {
        let mut lookup = self.build_session_request(request.get_session_id().unwrap_or_default());
        let timeout_ms = find_timeout_field(&mut request).and_then(|field| *field);
        lookup.timeout_ms = timeout_ms.or(self.timeout_ms);
        match request {
            Request::Sign(mut request) => {
                set_expected_key(&mut request.expected_public_key, pinned_key)?;
                lookup.sign = Some(Box::new(request));
            }
            Request::SignWithCounterparty(mut request) => {
                set_expected_key(&mut request.expected_public_key, pinned_key)?;
                lookup.sign_with_counterparty = Some(Box::new(request));
            }
            _ => {}
        }
        Ok(lookup)
    }

    fn build_session_request(&self, session_id: &str) -> SessionRequest {
        let (session_id, timeout_ms) = (session_id.into(), self.timeout_ms);
        SessionRequest { session_id, timeout_ms, ..SessionRequest::default() }
    }

    async fn check_session_nonce(
        &self,
        session: &Session,
        nonce_id: &str,
        deadline: Instant,
    ) -> Result<()> {
        let remaining_ms = deadline.saturating_duration_since(Instant::now()).as_millis() as u32;
        let timeout_ms = Some(remaining_ms.max(MIN_TIMEOUT_MS));
        let query = Request::GetNonce(NonceRequest { nonce_id: nonce_id.into(), timeout_ms });
        // The query's `not_found` must not read as that of the session.
        let status = match async { execute_typed!(self, query, NonceStatus) }.await {
            Ok(status) => status,
            // The coordinator has compared the session's record by `nonce_id`. That record can outlast
            // the reservation, and a client may have access to it alone.
            Err(error) if matches!(error.code(), ErrorCode::Expired | ErrorCode::Unauthorized) => {
                return Ok(());
            }
            Err(error) => {
                let message =
                    format!("cannot compare the result with nonce_id {nonce_id:?}: {error}");
                return Err(Error::new(ErrorCode::OutcomeUnknown, message));
            }
        };
        if status.public_nonce != session.public_nonce() {
            let message = format!("the session is recorded with another nonce than {nonce_id:?}");
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        Ok(())
    }

    /// Returns the key that `tree`, `channel` and `taproot` select.
    pub async fn get_key(
        &self,
        tree: &str,
        channel: Option<u32>,
        taproot: Option<Taproot>,
    ) -> Result<Key> {
        let request = GetKeyRequest { tree: tree.into(), channel, taproot };
        execute_typed!(self, Request::GetKey(request), Key)
    }

    /// Returns the key of `tree` in the 2-of-2 of `channel`.
    pub async fn get_funding_key(&self, tree: &str, channel: u32) -> Result<FundingKey> {
        let request = GetFundingKeyRequest { tree: tree.into(), channel: Some(channel) };
        execute_typed!(self, Request::GetFundingKey(request), FundingKey)
    }

    /// Signs a message, or repeats the recorded outcome of the session ID.
    pub async fn sign(&self, request: SignRequest) -> Result<Session> {
        execute_typed!(self, Request::Sign(request), Session)
    }

    /// Signs as one of two BIP-327 signers, or repeats the recorded outcome of the session ID.
    pub async fn sign_with_counterparty(
        &self,
        request: CounterpartySignRequest,
    ) -> Result<Session> {
        execute_typed!(self, Request::SignWithCounterparty(request), Session)
    }

    /// Returns the recorded outcome of a session, unverified, since a record has no message. See
    /// [`Self::look_up_session`].
    pub async fn get_session(&self, session_id: &str) -> Result<Session> {
        execute_typed!(self, Request::GetSession(self.build_session_request(session_id)), Session)
    }

    /// Replaces the result of a session with a tombstone.
    pub async fn erase_session(&self, session_id: &str) -> Result<Erasure> {
        execute_typed!(self, Request::EraseSession(self.build_session_request(session_id)), Erasure)
    }

    /// Reserves a nonce for a counterparty session, or repeats the recorded reservation.
    pub async fn reserve_nonce(
        &self,
        nonce_id: &str,
        tree: &str,
        channel: u32,
    ) -> Result<Reservation> {
        self.execute_reservation(self.build_reservation(nonce_id, tree, channel)).await
    }

    pub(crate) fn build_reservation(
        &self,
        nonce_id: &str,
        tree: &str,
        channel: u32,
    ) -> ReserveNonceRequest {
        let (nonce_id, tree, channel) = (nonce_id.into(), tree.into(), Some(channel));
        ReserveNonceRequest { nonce_id, tree, channel, timeout_ms: self.timeout_ms }
    }

    pub(crate) async fn execute_reservation(
        &self,
        request: ReserveNonceRequest,
    ) -> Result<Reservation> {
        execute_typed!(self, Request::ReserveNonce(request), Reservation)
    }

    /// Asks the signers whether they still hold a reserved nonce.
    pub async fn get_nonce(&self, nonce_id: &str) -> Result<NonceStatus> {
        execute_typed!(self, Request::GetNonce(self.build_nonce_request(nonce_id)), NonceStatus)
    }

    /// Like [`Self::get_nonce`], on a coordinator that `route` allows.
    pub(crate) async fn query_nonce(&self, nonce_id: &str, route: Route) -> Result<NonceStatus> {
        let request = Request::GetNonce(self.build_nonce_request(nonce_id));
        execute_typed!(self, request, NonceStatus, route)
    }

    /// Discards a reserved nonce, unless a session consumed it.
    pub async fn release_nonce(&self, nonce_id: &str) -> Result<NonceStatus> {
        execute_typed!(self, Request::ReleaseNonce(self.build_nonce_request(nonce_id)), NonceStatus)
    }

    fn build_nonce_request(&self, nonce_id: &str) -> NonceRequest {
        NonceRequest { nonce_id: nonce_id.into(), timeout_ms: self.timeout_ms }
    }

    /// Reserves one nonce per `(nonce_id, channel)`. The results are independent and in order.
    pub async fn reserve_nonces(
        &self,
        tree: &str,
        reservations: Vec<(String, u32)>,
    ) -> Vec<Result<Reservation>> {
        let requests = reservations.iter().map(|(nonce_id, channel)| {
            Request::ReserveNonce(self.build_reservation(nonce_id, tree, *channel))
        });
        let execute = |request| async move { execute_typed!(self, request, Reservation) };
        execute_batch(requests.collect(), execute).await
    }

    /// Queries many reservations. The results are independent and in order.
    pub async fn get_nonces(&self, nonce_ids: Vec<String>) -> Vec<Result<NonceStatus>> {
        self.execute_status_batch(nonce_ids, Request::GetNonce).await
    }

    /// Releases many reservations. The results are independent and in order.
    pub async fn release_nonces(&self, nonce_ids: Vec<String>) -> Vec<Result<NonceStatus>> {
        self.execute_status_batch(nonce_ids, Request::ReleaseNonce).await
    }

    async fn execute_status_batch(
        &self,
        nonce_ids: Vec<String>,
        wrap_request: fn(NonceRequest) -> Request,
    ) -> Vec<Result<NonceStatus>> {
        let requests = nonce_ids.iter().map(|id| wrap_request(self.build_nonce_request(id)));
        let execute = |request| async move { execute_typed!(self, request, NonceStatus) };
        execute_batch(requests.collect(), execute).await
    }

    /// Returns a page of the IDs of the reservations that the nodes of a tree hold.
    pub async fn list_nonce_ids(&self, mut request: ListNoncesRequest) -> Result<NoncePage> {
        request.timeout_ms = request.timeout_ms.or(self.timeout_ms);
        execute_typed!(self, Request::ListNonces(request), NoncePage)
    }

    /// Like [`Self::get_nonce_epoch`], only on the coordinator at `coordinator_index`.
    pub(crate) async fn poll_nonce_epoch(
        &self,
        request: GetNonceEpochRequest,
        coordinator_index: usize,
    ) -> Result<NonceEpoch> {
        let route = Route::Only(coordinator_index);
        execute_typed!(self, Request::GetNonceEpoch(request), NonceEpoch, route)
    }

    /// Returns or long-polls a tree's nonce epoch, as the first healthy coordinator sees it.
    /// [`NonceWatcher`](crate::NonceWatcher) polls every coordinator.
    pub async fn get_nonce_epoch(&self, request: GetNonceEpochRequest) -> Result<NonceEpoch> {
        execute_typed!(self, Request::GetNonceEpoch(request), NonceEpoch)
    }

    /// Returns one page of a tree's or a channel's recorded sessions. Repeat it with `page_token`
    /// set to `next_page_token`, until that is absent. Nothing verifies the list.
    pub async fn list_sessions(&self, mut request: ListSessionsRequest) -> Result<SessionPage> {
        request.timeout_ms = request.timeout_ms.or(self.get_timeout_ms());
        execute_typed!(self, Request::ListSessions(request), SessionPage)
    }

    /// Returns how long a recorded session took, and the node that it waited for longest.
    pub async fn explain_session(&self, session_id: &str) -> Result<Box<SessionDetails>> {
        let request = ExplainSessionRequest {
            session_id: session_id.into(),
            timeout_ms: self.get_timeout_ms(),
        };
        execute_typed!(self, Request::ExplainSession(request), SessionDetails)
    }

    /// Returns the health of the caller's trees, as the first healthy coordinator sees it.
    pub async fn get_status(&self) -> Result<CoordinatorStatus> {
        execute_typed!(self, Request::GetStatus(GetStatusRequest {}), CoordinatorStatus)
    }
}

/// Fails if the caller expects another key than `pinned_key`, since no reply could have both.
fn set_expected_key(expected_key: &mut Option<Bytes>, pinned_key: Option<Bytes>) -> Result<()> {
    let Some(pinned_key) = pinned_key else { return Ok(()) };
    if *expected_key.get_or_insert_with(|| pinned_key.clone()) != pinned_key {
        let message = format!("expected_public_key: the request selects the key {pinned_key:x}");
        return Err(Error::new(ErrorCode::InvalidRequest, message));
    }
    Ok(())
}

async fn wait_for_callback(submit: impl FnOnce(Callback)) -> Result<Response> {
    let (sender, receiver) = oneshot::channel();
    submit(Box::new(move |result| drop(sender.send(result))));
    receiver.await.unwrap_or_else(|_| Err(create_stopped_error()))
}
