//! The interface between a node's state machine and its driver.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;

pub use crate::metrics::Metric;
use crate::outbox::SplicedFrame;

/// An accepted link: from a parent, or from a signer at a witness. Never reused in one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// A process that this node dials: a replica of a child, or a witness. Stable across reconnects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerId(pub u32);

/// A network input. The frames of a link arrive between its opened and closed events.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the variants document their fields")]
pub enum Event {
    /// The authenticated and authorized peer `peer_name` opened `link`.
    InboundOpened { link: LinkId, peer_name: Arc<str> },
    /// `frame` arrived on `link`.
    InboundFrame { link: LinkId, frame: Bytes },
    /// `link` ended.
    InboundClosed { link: LinkId },
    /// The address of `peer` has accepted a TCP connection, as it does for a paused process too. It
    /// `was_unreachable` if the previous SYN was lost or refused.
    OutboundConnected { peer: PeerId, was_unreachable: bool },
    /// A link to `peer` is authenticated and open.
    OutboundOpened { peer: PeerId },
    /// `frame` arrived from `peer`.
    OutboundFrame { peer: PeerId, frame: Bytes },
    /// The open link to `peer` ended. The driver dials again.
    OutboundClosed { peer: PeerId },
}

/// An output that the driver executes. A frame for a closed link is dropped.
#[expect(missing_docs, reason = "the variants document their fields")]
pub enum Action<M: StateMachine> {
    /// Keep a link open to `address`, which must authenticate as `name`.
    Connect { peer: PeerId, name: Arc<str>, address: Arc<str> },
    /// Close the link to `peer` and stop dialing it. No event for `peer` follows.
    Disconnect { peer: PeerId },
    /// Close the link to `peer`, deliver [`Event::OutboundClosed`] and dial again.
    ResetOutbound { peer: PeerId, reason: String },
    /// Cuts short the backoff before the next dial of `peer`, whose link is needed now.
    Redial { peer: PeerId },
    /// Close `link`, tell the peer `reason` and deliver [`Event::InboundClosed`].
    CloseInbound { link: LinkId, reason: String },
    /// Send `frame` on an accepted link.
    SendInbound { link: LinkId, frame: Bytes },
    /// Send `frame` to a dialed peer.
    SendOutbound { peer: PeerId, frame: Bytes },
    /// Like [`SendOutbound`](Self::SendOutbound), for a frame that is not yet contiguous.
    SendSpliced { peer: PeerId, frame: SplicedFrame },
    /// Run the job on any thread, then apply its result. Jobs may finish in any order.
    RunJob(Job<M>),
    /// Like [`RunJob`](Self::RunJob), for work that no request waits for. It may take much longer.
    RunBackgroundJob(Job<M>),
    /// Perform I/O that is specific to the role.
    Effect(M::Effect),
}

/// CPU-bound work that owns its inputs. Its argument is the time at which it starts.
pub type Job<M> = Box<dyn FnOnce(Instant) -> Update<M> + Send>;

/// A change to a machine, which the driver applies with the current time.
pub type Update<M> = Box<dyn FnOnce(&mut M, Instant) + Send>;

/// Builds a job that runs `compute` off the machine and passes its result to `apply`.
pub fn create_job<M, T: Send + 'static>(
    compute: impl FnOnce() -> T + Send + 'static,
    apply: impl FnOnce(&mut M, Instant, T) + Send + 'static,
) -> Job<M> {
    create_timed_job(|_| compute(), apply)
}

/// Like [`create_job`], and passes the job's start time to `compute`, which can then skip the
/// requests that expired while the job was queued.
pub fn create_timed_job<M, T: Send + 'static>(
    compute: impl FnOnce(Instant) -> T + Send + 'static,
    apply: impl FnOnce(&mut M, Instant, T) + Send + 'static,
) -> Job<M> {
    Box::new(move |started_at| {
        let result = compute(started_at);
        Box::new(move |machine, now| apply(machine, now, result))
    })
}

/// A node's logic.
///
/// The driver delivers every input that is ready, calls [`advance`](Self::advance) once and executes
/// the actions. Inputs delivered together are therefore processed as one batch.
pub trait StateMachine: Sized + Send + 'static {
    /// I/O that only this role needs, such as a store operation.
    type Effect: Send;

    /// Consumes one network input.
    fn handle_event(&mut self, now: Instant, event: Event);

    /// Fires the timers that are due, starts queued work and appends the outputs to `actions`.
    fn advance(&mut self, now: Instant, actions: &mut Vec<Action<Self>>);

    /// Returns the time at which `advance` must run even if no input arrives.
    fn get_next_timeout(&self) -> Option<Instant>;

    /// Returns whether the node can serve requests now.
    fn is_ready(&self) -> bool;

    /// Returns why a node that [is not ready](Self::is_ready) still serves some requests, if it does.
    fn describe_partial_service(&self) -> Option<&'static str> {
        None
    }

    /// Starts a graceful shutdown: the node takes on no new work and finishes what it has.
    fn begin_shutdown(&mut self, now: Instant);

    /// Returns whether no request is in progress.
    fn is_idle(&self) -> bool;

    /// Appends the node's metrics.
    fn collect_metrics(&self, metrics: &mut Vec<Metric>);
}

/// The most items in one job. Vector arithmetic gains little beyond it, and smaller jobs spread
/// over more threads.
const MAX_JOB_ITEMS: usize = 256;

/// Moves `items` into jobs of bounded size. `compute` returns one result per item, and `apply`
/// receives each item with its result.
pub fn create_batch_jobs<M: StateMachine, I: Send + 'static, R: Send + 'static>(
    items: &mut Vec<I>,
    compute: impl FnOnce(&[I]) -> Vec<R> + Clone + Send + 'static,
    apply: fn(&mut M, Instant, I, R),
) -> impl Iterator<Item = Job<M>> {
    let mut items = items.drain(..);
    (0..items.len().div_ceil(MAX_JOB_ITEMS)).map(move |_| {
        let (batch, compute) =
            (items.by_ref().take(MAX_JOB_ITEMS).collect::<Vec<_>>(), compute.clone());
        create_job(
            move || (compute(&batch), batch),
            move |machine, now, (results, batch)| {
                batch
                    .into_iter()
                    .zip(results)
                    .for_each(|(item, result)| apply(machine, now, item, result));
            },
        )
    })
}

/// Runs the jobs of [`create_batch_jobs`] at normal priority.
pub fn start_batch_jobs<M: StateMachine, I: Send + 'static, R: Send + 'static>(
    items: &mut Vec<I>,
    actions: &mut Vec<Action<M>>,
    compute: impl FnOnce(&[I]) -> Vec<R> + Clone + Send + 'static,
    apply: fn(&mut M, Instant, I, R),
) {
    actions.extend(create_batch_jobs(items, compute, apply).map(Action::RunJob));
}
