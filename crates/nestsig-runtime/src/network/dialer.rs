//! Keeps dialing one peer until a link opens.
//!
//! A closed link counts as the peer's silence. While the link is needed, no backoff therefore exceeds a heartbeat
//! interval, and each TCP connection is reported before its handshake.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::{Duration, Instant};

use nestsig_tls::{Credentials, Error, Stage, Target};
use nestsig_wire::machine::PeerId;
use tokio::sync::{Notify, mpsc};
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use super::NewLink;
use super::dial_limiter::DialLimiter;
use super::socket_opener::SocketOpener;
use crate::link::{Link, LinkError};

const MIN_BACKOFF: Duration = Duration::from_millis(5);
/// The limit while the link is needed, or after a failure of the transport, which costs microseconds.
const MAX_SHORT_BACKOFF: Duration = Duration::from_millis(50);
/// Other failures can cost both ends a handshake.
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// A link that ends sooner than this counts as a failed attempt.
const STABLE_LINK_DURATION: Duration = Duration::from_secs(1);
/// Shorter outages, such as a peer that starts slightly later, are not logged.
const WARNING_INTERVAL: Duration = Duration::from_secs(1);

/// Shared by all nodes of the process.
static DIAL_LIMITER: DialLimiter = DialLimiter::new();

pub(super) struct Dialer {
    peer: PeerId,
    pub(super) name: Arc<str>,
    pub(super) address: Arc<str>,
    /// `None` while the access policy has no pin for the address.
    pub(super) target: Option<Target>,
    redial_delay: Duration,
    demand: Arc<Notify>,
    opened_at: Option<Instant>,
    task: Option<AbortOnDropHandle<()>>,
}

impl Dialer {
    pub(super) fn new(
        peer: PeerId,
        name: Arc<str>,
        address: Arc<str>,
        target: Option<Target>,
    ) -> Self {
        Self {
            peer,
            name,
            address,
            target,
            redial_delay: Duration::ZERO,
            demand: Arc::default(),
            opened_at: None,
            task: None,
        }
    }

    /// Starts dialing, and cancels any earlier attempt.
    pub(super) fn start_dialing(
        &mut self,
        credentials: &Credentials,
        new_links: &mpsc::UnboundedSender<NewLink>,
    ) {
        self.redial_delay = match self.opened_at.take() {
            Some(time) if time.elapsed() < STABLE_LINK_DURATION => {
                double_backoff(self.redial_delay)
            }
            _ => Duration::ZERO,
        };
        let span = tracing::error_span!("dial", peer = &*self.name, address = &*self.address);
        let Some(target) = self.target.clone() else {
            tracing::error!(parent: &span, "not dialing an address that has no public key pin");
            self.task = None;
            return;
        };
        let (peer, delay, demand) = (self.peer, self.redial_delay, self.demand.clone());
        let (credentials, new_links) = (credentials.clone(), new_links.clone());
        let dial = async move {
            wait_for_backoff(Instant::now(), delay, &demand).await;
            let task_id = tokio::task::id();
            let report_connection = |was_unreachable| {
                let _ = new_links.send(NewLink::Connected { peer, task_id, was_unreachable });
            };
            let link = dial_until_open(&credentials, &target, &demand, report_connection).await;
            let _ = new_links.send(NewLink::Outbound { peer, task_id, link });
        };
        self.task = Some(AbortOnDropHandle::new(tokio::spawn(dial.instrument(span))));
    }

    /// Limits the present or the next backoff, or wait for a lost SYN, to [`MAX_SHORT_BACKOFF`].
    pub(super) fn shorten_backoff(&self) {
        self.demand.notify_one();
    }

    /// Returns whether the task `task_id` is the one that is dialing.
    pub(super) fn is_current_task(&self, task_id: tokio::task::Id) -> bool {
        self.task.as_ref().is_some_and(|task| task.abort_handle().id() == task_id)
    }

    /// Records that the task `task_id` opened a link. Returns false if that task was cancelled.
    pub(super) fn finish_dialing(&mut self, task_id: tokio::task::Id) -> bool {
        let is_current = self.is_current_task(task_id);
        if is_current {
            self.task = None;
            self.opened_at = Some(Instant::now());
        }
        is_current
    }
}

async fn dial_until_open(
    credentials: &Credentials,
    target: &Target,
    demand: &Notify,
    report_connection: impl Fn(bool),
) -> Link {
    let (opener, report_connection) = (&SocketOpener::new(demand), &report_connection);
    let open_socket = |address| async move {
        let (socket, was_unreachable) = opener.open_socket(address).await?;
        report_connection(was_unreachable);
        Ok(socket)
    };
    let mut backoff = Duration::ZERO;
    let mut next_warning_time = Instant::now() + WARNING_INTERVAL;
    let mut is_unresponsive = false;
    loop {
        let start = Instant::now();
        let attempt = async {
            Link::open(nestsig_tls::connect_through(credentials, target, open_socket).await?).await
        };
        let error = match DIAL_LIMITER.run_dial(is_unresponsive, attempt).await {
            Ok(link) => return link,
            Err(error) => error,
        };
        if let LinkError::Tls(Error::Connect { stage: Stage::Lookup | Stage::Tcp, .. }) = error {
            opener.record_failure();
        }
        let kind = if let LinkError::Tls(error) = &error { error.get_io_kind() } else { None };
        is_unresponsive = kind == Some(ErrorKind::TimedOut);
        if Instant::now() >= next_warning_time {
            next_warning_time = Instant::now() + WARNING_INTERVAL;
            tracing::warn!(%error, "cannot open a link");
        }
        backoff = double_backoff(backoff);
        if kind.is_some_and(is_transport_failure) {
            backoff = backoff.min(MAX_SHORT_BACKOFF);
        }
        wait_for_backoff(start, backoff, demand).await;
    }
}

fn is_transport_failure(kind: ErrorKind) -> bool {
    matches!(
        kind,
        ErrorKind::ConnectionRefused
            | ErrorKind::ConnectionReset
            | ErrorKind::ConnectionAborted
            | ErrorKind::BrokenPipe
            | ErrorKind::NotConnected
            | ErrorKind::UnexpectedEof
            | ErrorKind::HostUnreachable
            | ErrorKind::NetworkUnreachable
    )
}

async fn wait_for_backoff(start: Instant, backoff: Duration, demand: &Notify) {
    tokio::time::sleep_until((start + backoff.min(MAX_SHORT_BACKOFF)).into()).await;
    let _ = tokio::time::timeout_at((start + backoff).into(), demand.notified()).await;
}

fn double_backoff(backoff: Duration) -> Duration {
    (backoff * 2).clamp(MIN_BACKOFF, MAX_BACKOFF)
}
