//! The path that every call takes from either transport to the coordinator.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use nestsig_config::ClientConfig;
use nestsig_proto::limits::{DEFAULT_WAIT_MS, MAX_WAIT_MS};
use nestsig_proto::v1::call::Request;
use nestsig_proto::v1::reply::Response;
use nestsig_proto::v1::{Error, ErrorCode, GetNonceEpochRequest};
use nestsig_records::call::{Call, Request as CoordinatorRequest, ResultLogger};
use nestsig_records::history::RecordSource;
use nestsig_tls::Identity;
use nestsig_wire::AttemptId;
use tokio::sync::{Semaphore, oneshot, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::audit::{AuditEntry, AuditSink};
use crate::clients::{Client, ClientTable};
use crate::convert::{
    convert_funding_key, convert_result, copy_bytes, create_invalid_request_error, parse_request,
};
use crate::history::{BYTES_PER_SESSION, History};
use crate::metrics::{CallClass, CallMetrics, OTHER_LABEL};
use crate::origin::{Origin, Pools};
use crate::queries::{MAX_CONCURRENT_QUERY_COUNT, QueryRunner, count_listed_children, is_query};
use crate::quota::Lease;

/// What a call is charged beside its encoded request, until its reply is encoded.
pub(crate) const CALL_OVERHEAD_BYTES: usize = 1 << 10;
/// The memory of one child in a status reply.
const STATUS_BYTES_PER_CHILD: usize = 512;

/// What the API passes to the coordinator.
pub enum ApiEvent {
    /// A batch of authorized requests.
    Requests(Vec<CoordinatorRequest>),
    /// The connection with this ID closed while it had pending calls.
    Disconnection(u64),
}

/// The state that the gRPC and HTTP servers of one coordinator share. Cloning is cheap.
#[derive(Clone)]
pub struct Api(Arc<Shared>);

struct Shared {
    sink: Box<dyn Fn(ApiEvent) + Send + Sync>,
    audit_sink: Option<AuditSink>,
    metrics: CallMetrics,
    clients: watch::Sender<ClientTable>,
    client_pools: Pools,
    unlisted_pools: Pools,
    query_permits: Arc<Semaphore>,
    history: History,
    shutdown: CancellationToken,
    outages: watch::Sender<Outages>,
}

/// The reasons for which clients should prefer another coordinator.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Outages {
    lacks_store: bool,
    is_isolated: bool,
}

impl Api {
    /// Creates the API. `sink` must not block.
    pub fn new(
        sink: impl Fn(ApiEvent) + Send + Sync + 'static,
        audit_sink: Option<AuditSink>,
        clients: &[ClientConfig],
    ) -> Self {
        let mut client_table = ClientTable::default();
        client_table.set_clients(clients);
        Self(Arc::new(Shared {
            sink: Box::new(sink),
            audit_sink,
            metrics: CallMetrics::new(),
            clients: watch::Sender::new(client_table),
            client_pools: Pools::for_clients(),
            unlisted_pools: Pools::for_unlisted_identities(),
            query_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_QUERY_COUNT as usize)),
            history: History::new(),
            shutdown: CancellationToken::new(),
            outages: watch::Sender::default(),
        }))
    }

    /// Sets the store that listings read, once. Until then they are `overloaded`.
    pub fn set_record_source(&self, source: impl RecordSource + 'static) {
        drop(self.0.history.source.set(Box::new(source)));
    }

    /// Replaces the authorized clients. This applies to open connections, and to their waiting calls.
    pub fn set_clients(&self, clients: &[ClientConfig]) {
        self.0.clients.send_modify(|table| table.set_clients(clients));
    }

    /// Tells clients whether the record store is reachable. While it is not, they move their
    /// calls to other coordinators, or hold them until one is ready.
    pub fn set_store_ready(&self, is_ready: bool) {
        self.0.outages.send_modify(|outages| outages.lacks_store = !is_ready);
    }

    /// Tells clients in the same way whether only other coordinators can sign.
    pub fn set_isolated(&self, is_isolated: bool) {
        self.0.outages.send_if_modified(|outages| {
            std::mem::replace(&mut outages.is_isolated, is_isolated) != is_isolated
        });
    }

    /// Appends the sessions' durations, and the errors by client and by culprit.
    pub fn collect_metrics(&self, metrics: &mut Vec<nestsig_wire::metrics::Metric>) {
        self.0.metrics.collect_metrics(metrics);
    }

    pub(crate) fn is_available(&self) -> bool {
        *self.0.outages.borrow() == Outages::default()
    }

    pub(crate) fn watch_outages(&self) -> watch::Receiver<Outages> {
        self.0.outages.subscribe()
    }

    pub(crate) fn find_client(&self, identity: &Identity) -> Result<Arc<Client>, Error> {
        self.0.clients.borrow().find_client(identity)
    }

    /// Returns once `is_client` no longer tells whether `identity` is a client.
    pub(crate) async fn wait_for_listing_change(&self, identity: &Identity, is_client: bool) {
        let has_changed = |table: &ClientTable| table.find_client(identity).is_ok() != is_client;
        // It cannot fail, because `self` holds the sender.
        let _ = self.0.clients.subscribe().wait_for(has_changed).await;
    }

    pub(crate) fn get_pools(&self, is_client: bool) -> &Pools {
        if is_client { &self.0.client_pools } else { &self.0.unlisted_pools }
    }

    pub(crate) fn get_query_permits(&self) -> Arc<Semaphore> {
        self.0.query_permits.clone()
    }

    pub(crate) fn get_shutdown_token(&self) -> &CancellationToken {
        &self.0.shutdown
    }

    /// Executes one call. Dropping the future cancels a query.
    pub(crate) async fn execute_call(&self, origin: &Arc<Origin>, request: Request) -> Response {
        let (sender, receiver) = oneshot::channel();
        let cancellation = CancellationToken::new();
        let _guard = cancellation.drop_guard_ref();
        let mut batch = self.begin_batch(origin, &cancellation);
        let started = batch.start_call(request, move |response, _| drop(sender.send(response)));
        batch.submit();
        match started {
            Ok(()) => receive_response(receiver).await,
            Err(error) => Response::Error(error),
        }
    }

    /// Begins a batch of calls. `cancellation` tells that nobody waits for their replies.
    pub(crate) fn begin_batch<'a>(
        &'a self,
        origin: &'a Arc<Origin>,
        cancellation: &'a CancellationToken,
    ) -> Batch<'a> {
        let client = if self.0.shutdown.is_cancelled() {
            Err(Error::new(ErrorCode::Overloaded, "the coordinator is shutting down"))
        } else {
            self.find_client(&origin.identity)
        };
        Batch { api: self, origin, cancellation, client, requests: Vec::new() }
    }

    pub(crate) fn report_disconnection(&self, origin: &Origin) {
        if origin.has_pending_work() {
            (self.0.sink)(ApiEvent::Disconnection(origin.connection_id));
        }
    }

    pub(crate) fn audit_undecoded_request(&self, origin: &Origin, path: &str, error: &Error) {
        self.count_rejection(origin, CallClass::Other, error);
        self.audit_call(AuditEntry::for_path(&origin.identity, path), Some(error), &[]);
    }

    fn count_rejection(&self, origin: &Origin, class: CallClass, error: &Error) {
        let is_listed = self.find_client(&origin.identity).is_ok();
        let client = if is_listed { &origin.identity.name } else { OTHER_LABEL };
        self.0.metrics.record_answer(client, class, Some(error));
    }

    fn audit_call(&self, entry: AuditEntry, error: Option<&Error>, attempt_ids: &[AttemptId]) {
        if let Some(audit_sink) = &self.0.audit_sink {
            audit_sink(&entry.with_outcome(error, attempt_ids), None);
        }
    }

    /// Passes an authorized query to the coordinator.
    pub(crate) fn submit_query(
        &self,
        client: &Client,
        connection_id: u64,
        request: Request,
    ) -> Result<impl Future<Output = Response> + use<>, Error> {
        let (sender, receiver) = oneshot::channel();
        let request =
            ParsedCall::parse(request)?.into_request(client, connection_id, move |response, _| {
                drop(sender.send(response))
            });
        (self.0.sink)(ApiEvent::Requests(vec![request]));
        Ok(receive_response(receiver))
    }
}

/// The lines of an admitted call. That of a new result precedes its record, and stands for the answer.
/// If the client then gets an error instead, a second line says so.
struct CallAudit {
    api: Api,
    client: Arc<Client>,
    entry: Box<AuditEntry>,
    is_result_logged: AtomicBool,
}

impl CallAudit {
    fn create_result_logger(self: Arc<Self>) -> ResultLogger {
        Box::new(move |task_id, attempt_ids| {
            self.is_result_logged.store(true, Relaxed);
            if let Some(audit_sink) = &self.api.0.audit_sink {
                audit_sink(&self.entry.clone().with_outcome(None, attempt_ids), Some(task_id));
            }
        })
    }

    /// Returns the response that the client may get.
    fn log_answer(&self, response: Response, attempt_ids: &[AttemptId]) -> Response {
        let response = self.client.filter_response(response);
        let error = find_error(&response);
        if error.is_some() || !self.is_result_logged.load(Relaxed) {
            self.api.audit_call(AuditEntry::clone(&self.entry), error, attempt_ids);
        }
        response
    }
}

/// Calls from one connection that reach the coordinator together.
pub(crate) struct Batch<'a> {
    api: &'a Api,
    origin: &'a Arc<Origin>,
    cancellation: &'a CancellationToken,
    /// The client, or the rejection of every call.
    client: Result<Arc<Client>, Error>,
    requests: Vec<CoordinatorRequest>,
}

impl Batch<'_> {
    /// Rejects a call, or arranges that `respond` gets its response once the batch is submitted.
    /// The lease covers the response's memory.
    pub(crate) fn start_call(
        &mut self,
        request: Request,
        respond: impl FnOnce(Response, Lease) + Send + 'static,
    ) -> Result<(), Error> {
        let is_audited = self.api.0.audit_sink.is_some();
        let mut entry =
            is_audited.then(|| Box::new(AuditEntry::for_call(&self.origin.identity, &request)));
        let class = CallClass::classify_request(&request);
        self.admit_call(request, class, respond, &mut entry).inspect_err(|error| {
            self.api.count_rejection(self.origin, class, error);
            if let Some(entry) = entry {
                self.api.audit_call(*entry, Some(error), &[]);
            }
        })
    }

    /// Logs `audit_entry` with the call's answer, unless that is a query's success. After a rejection,
    /// it is left for the caller.
    fn admit_call(
        &mut self,
        request: Request,
        class: CallClass,
        respond: impl FnOnce(Response, Lease) + Send + 'static,
        audit_entry: &mut Option<Box<AuditEntry>>,
    ) -> Result<(), Error> {
        let client = self.client.as_ref().map_err(Error::clone)?;
        client.authorize_call(&request)?;
        let lease = self.origin.bytes.acquire(CALL_OVERHEAD_BYTES + request.encoded_len())?;
        let connection_id = self.origin.connection_id;
        let (api, authorized_client) = (self.api.clone(), client.clone());
        let respond = move |response, lease| {
            let response = authorized_client.filter_response(response);
            api.0.metrics.record_answer(
                &authorized_client.caller.name,
                class,
                find_error(&response),
            );
            respond(response, lease);
        };
        if let Request::ListSessions(request) = request {
            let (api, client, entry) = (self.api.clone(), client.clone(), audit_entry.take());
            let shared = api.0.clone();
            let respond = move |response, lease| {
                entry
                    .into_iter()
                    .for_each(|entry| api.audit_call(*entry, find_error(&response), &[]));
                respond(response, lease);
            };
            self.spawn_query(lease, respond, async move {
                shared.history.list_sessions(client, request).await
            });
            return Ok(());
        }
        if !is_query(&request) {
            let call = ParsedCall::parse(request)?;
            let audit = audit_entry.take().map(|entry| {
                let (api, client) = (self.api.clone(), client.clone());
                Arc::new(CallAudit { api, client, entry, is_result_logged: false.into() })
            });
            let can_sign = matches!(call.call, Call::Sign(_));
            let log_result =
                audit.clone().filter(|_| can_sign).map(CallAudit::create_result_logger);
            let request =
                call.into_request(client, connection_id, |response, attempt_ids| match audit {
                    Some(audit) => respond(audit.log_answer(response, attempt_ids), lease),
                    None => respond(response, lease),
                });
            self.requests.push(CoordinatorRequest { log_result, ..request });
            return Ok(());
        }
        let (api, entry) = (self.api.clone(), audit_entry.clone());
        let respond = move |response, lease| {
            if let Some((entry, error)) = entry.zip(find_error(&response)) {
                api.audit_call(*entry, Some(error), &[]);
            }
            respond(response, lease);
        };
        let runner = QueryRunner { api: self.api.clone(), client: client.clone(), connection_id };
        if let Request::GetNonceEpoch(mut request) = request {
            let deadline = compute_poll_deadline(&request)?;
            let can_wait = request.known_epoch.is_some() && request.wait_ms != Some(0);
            let poll_lease = can_wait.then(|| self.origin.polls.acquire(1));
            request.known_epoch = request.known_epoch.map(copy_bytes);
            self.spawn_query(lease, respond, async move {
                runner.wait_for_epoch_change(request, deadline, poll_lease).await
            });
        } else {
            self.spawn_query(lease, respond, async move { runner.run_query(request).await });
        }
        Ok(())
    }

    pub(crate) fn submit(self) {
        if !self.requests.is_empty() {
            (self.api.0.sink)(ApiEvent::Requests(self.requests));
        }
    }

    fn spawn_query(
        &self,
        mut lease: Lease,
        respond: impl FnOnce(Response, Lease) + Send + 'static,
        query: impl Future<Output = Result<Response, Error>> + Send + 'static,
    ) {
        if let Err(error) = lease.grow(2 * size_of_val(&query)) {
            return respond(Response::Error(error), lease);
        }
        tokio::spawn(self.cancellation.clone().run_until_cancelled_owned(Box::pin(async move {
            let result = query.await.and_then(|response| {
                lease.grow(STATUS_BYTES_PER_CHILD * count_listed_children(&response))?;
                if let Response::SessionPage(page) = &response {
                    lease.grow(BYTES_PER_SESSION * page.sessions.len())?;
                }
                Ok(response)
            });
            respond(result.unwrap_or_else(Response::Error), lease);
        })));
    }
}

struct ParsedCall {
    call: Call,
    timeout: Duration,
}

impl ParsedCall {
    fn parse(request: Request) -> Result<Self, Error> {
        parse_request(request).map(|(call, timeout)| Self { call, timeout })
    }

    fn into_request(
        self,
        client: &Client,
        connection_id: u64,
        respond: impl FnOnce(Response, &[AttemptId]) + Send + 'static,
    ) -> CoordinatorRequest {
        let Self { call, timeout } = self;
        let is_funding_key = matches!(call, Call::GetFundingKey { .. });
        let id_prefix =
            matches!(call, Call::ListNonces { .. }).then(|| client.get_id_prefix().to_owned());
        let respond = Box::new(move |result, attempt_ids: &_| {
            let mut response = convert_result(result);
            if let (Response::NoncePage(page), Some(prefix)) = (&mut response, id_prefix) {
                page.nonce_ids.retain(|id| id.starts_with(&prefix));
            }
            respond(
                if is_funding_key { convert_funding_key(response) } else { response },
                attempt_ids,
            );
        });
        CoordinatorRequest {
            call,
            caller: client.caller.clone(),
            connection_id,
            timeout,
            respond,
            log_result: None,
        }
    }
}

fn find_error(response: &Response) -> Option<&Error> {
    if let Response::Error(error) = response { Some(error) } else { None }
}

fn compute_poll_deadline(request: &GetNonceEpochRequest) -> Result<Instant, Error> {
    match request.wait_ms.unwrap_or(DEFAULT_WAIT_MS) {
        wait_ms @ ..=MAX_WAIT_MS => Ok(Instant::now() + Duration::from_millis(wait_ms.into())),
        wait_ms => Err(create_invalid_request_error(format!(
            "wait_ms: expected 0 to {MAX_WAIT_MS}, got {wait_ms}"
        ))),
    }
}

pub(crate) async fn receive_response(receiver: oneshot::Receiver<Response>) -> Response {
    receiver.await.unwrap_or_else(|_| {
        Response::Error(Error::new(ErrorCode::OutcomeUnknown, "the coordinator has stopped"))
    })
}
