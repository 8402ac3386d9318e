//! The path that every call takes from either transport to the coordinator.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, PoisonError, RwLock};
use std::time::Duration;

use nestsig_config::ClientConfig;
use nestsig_node::coordinator::call::{Caller, Request as CoordinatorRequest};
use nestsig_proto::limits::{DEFAULT_WAIT_MS, MAX_WAIT_MS};
use nestsig_proto::v1::call::Request;
use nestsig_proto::v1::reply::Response;
use nestsig_proto::v1::{Error, ErrorCode, GetNonceEpochRequest};
use nestsig_tls::Identity;
use tokio::sync::oneshot;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::clients::{Client, ClientTable, get_call_kind};
use crate::convert::{
    convert_funding_key, convert_result, create_invalid_request_error, parse_request,
};

/// The most calls that were passed to the sink and are not answered yet. This bounds memory when
/// the coordinator stalls. In an ordinary overload its own admission control rejects much earlier.
pub const MAX_PENDING_CALL_COUNT: usize = 262_144;
/// The most concurrent long polls of a nonce epoch.
pub const MAX_PENDING_POLL_COUNT: usize = 1_024;
const EPOCH_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The state that the gRPC and HTTP servers of one coordinator share. Cloning is cheap.
#[derive(Clone)]
pub struct Api(Arc<Shared>);

struct Shared {
    sink: Box<dyn Fn(Vec<CoordinatorRequest>) + Send + Sync>,
    clients: RwLock<ClientTable>,
    pending_call_count: Arc<AtomicUsize>,
    pending_poll_count: Arc<AtomicUsize>,
    shutdown: CancellationToken,
    is_store_ready: AtomicBool,
}

/// One unit of a limited counter, returned on drop.
struct Permit(Arc<AtomicUsize>);

impl Permit {
    fn acquire(counter: &Arc<AtomicUsize>, limit: usize, unit: &str) -> Result<Self, Error> {
        let previous_count = counter.fetch_add(1, Ordering::Relaxed);
        let permit = Self(counter.clone());
        if previous_count >= limit {
            let message = format!("the coordinator is at its limit of {limit} pending {unit}");
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        Ok(permit)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Api {
    /// Creates the API. `sink` receives batches of authorized requests and must not block.
    pub fn new(
        sink: impl Fn(Vec<CoordinatorRequest>) + Send + Sync + 'static,
        clients: &[ClientConfig],
    ) -> Self {
        Self(Arc::new(Shared {
            sink: Box::new(sink),
            clients: RwLock::new(ClientTable::new(clients)),
            pending_call_count: Arc::default(),
            pending_poll_count: Arc::default(),
            shutdown: CancellationToken::new(),
            is_store_ready: AtomicBool::new(true),
        }))
    }

    /// Replaces the authorized clients. This applies to the next call on open connections too.
    pub fn set_clients(&self, clients: &[ClientConfig]) {
        *self.0.clients.write().unwrap_or_else(PoisonError::into_inner) = ClientTable::new(clients);
    }

    /// Tells clients whether the record store is reachable. While it is not, they move their
    /// calls to other coordinators, or hold them until one is ready.
    pub fn set_store_ready(&self, is_ready: bool) {
        self.0.is_store_ready.store(is_ready, Ordering::Release);
    }

    pub(crate) fn is_store_ready(&self) -> bool {
        self.0.is_store_ready.load(Ordering::Acquire)
    }

    pub(crate) fn find_client(&self, peer: Option<&Identity>) -> Result<Arc<Client>, Error> {
        self.0.clients.read().unwrap_or_else(PoisonError::into_inner).find_client(peer)
    }

    pub(crate) fn get_shutdown_token(&self) -> &CancellationToken {
        &self.0.shutdown
    }

    /// Like [`Self::find_client`], but rejects everyone during shutdown.
    pub(crate) fn admit_client(&self, peer: Option<&Identity>) -> Result<Arc<Client>, Error> {
        if self.0.shutdown.is_cancelled() {
            return Err(Error::new(ErrorCode::Overloaded, "the coordinator is shutting down"));
        }
        self.find_client(peer)
    }

    /// Executes one call.
    pub(crate) async fn execute_call(&self, peer: Option<&Identity>, request: Request) -> Response {
        let (sender, receiver) = oneshot::channel();
        let respond = move |response| drop(sender.send(response));
        let mut batch = Vec::new();
        let started = self
            .admit_client(peer)
            .and_then(|client| self.start_call(&client, request, respond, &mut batch));
        self.submit_batch(batch);
        receive_response(started, receiver).await
    }

    /// Rejects a call, or arranges that `respond` gets its response once `batch` is submitted.
    pub(crate) fn start_call(
        &self,
        client: &Client,
        request: Request,
        respond: impl FnOnce(Response) + Send + 'static,
        batch: &mut Vec<CoordinatorRequest>,
    ) -> Result<(), Error> {
        let caller = client.authorize_call(get_call_kind(&request))?;
        match request {
            Request::GetNonceEpoch(request) => self.start_long_poll(caller, request, respond)?,
            request => batch.push(self.build_request(caller, request, respond)?),
        }
        Ok(())
    }

    pub(crate) fn submit_batch(&self, batch: Vec<CoordinatorRequest>) {
        if !batch.is_empty() {
            (self.0.sink)(batch);
        }
    }

    fn build_request(
        &self,
        caller: Arc<Caller>,
        request: Request,
        respond: impl FnOnce(Response) + Send + 'static,
    ) -> Result<CoordinatorRequest, Error> {
        let permit = Permit::acquire(&self.0.pending_call_count, MAX_PENDING_CALL_COUNT, "calls")?;
        let is_funding_key = matches!(request, Request::GetFundingKey(_));
        let (call, timeout) = parse_request(request)?;
        let respond = Box::new(move |result| {
            drop(permit);
            let response = convert_result(result);
            respond(if is_funding_key { convert_funding_key(response) } else { response });
        });
        Ok(CoordinatorRequest { call, caller, timeout, respond })
    }

    fn start_long_poll(
        &self,
        caller: Arc<Caller>,
        request: GetNonceEpochRequest,
        respond: impl FnOnce(Response) + Send + 'static,
    ) -> Result<(), Error> {
        let wait_ms = request.wait_ms.unwrap_or(DEFAULT_WAIT_MS);
        if wait_ms > MAX_WAIT_MS {
            return Err(create_invalid_request_error(format!(
                "wait_ms: expected 0 to {MAX_WAIT_MS}, got {wait_ms}"
            )));
        }
        let permit = Permit::acquire(&self.0.pending_poll_count, MAX_PENDING_POLL_COUNT, "polls")?;
        let deadline = Instant::now() + Duration::from_millis(wait_ms.into());
        let api = self.clone();
        tokio::spawn(async move {
            let response = api.wait_for_epoch_change(caller, request, deadline).await;
            drop(permit);
            respond(response);
        });
        Ok(())
    }

    async fn wait_for_epoch_change(
        &self,
        caller: Arc<Caller>,
        request: GetNonceEpochRequest,
        deadline: Instant,
    ) -> Response {
        loop {
            let (sender, receiver) = oneshot::channel();
            let respond = move |response| drop(sender.send(response));
            let query = self.build_request(
                caller.clone(),
                Request::GetNonceEpoch(request.clone()),
                respond,
            );
            let started = query.map(|query| self.submit_batch(vec![query]));
            let response = receive_response(started, receiver).await;
            let Response::NonceEpoch(current) = &response else { return response };
            let has_changed = Some(&current.epoch) != request.known_epoch.as_ref();
            if has_changed || Instant::now() >= deadline || self.0.shutdown.is_cancelled() {
                return response;
            }
            tokio::time::sleep(EPOCH_POLL_INTERVAL).await;
        }
    }
}

async fn receive_response(
    started: Result<(), Error>,
    receiver: oneshot::Receiver<Response>,
) -> Response {
    if let Err(error) = started {
        return Response::Error(error);
    }
    receiver.await.unwrap_or_else(|_| {
        Response::Error(Error::new(ErrorCode::OutcomeUnknown, "the coordinator has stopped"))
    })
}
