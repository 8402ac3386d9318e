//! All links of one node, as a queue of [`Event`]s.
//!
//! Parents dial children, and signers dial witnesses and the replicas in `[replication]`. Each link has its own
//! TLS 1.3 connection, with length-prefixed frames between nestsig nodes and gRPC to a device.
//!
//! | Limit | Value | Past it |
//! |---|---|---|
//! | Name lookup; TCP connection; TLS handshake | 30 s; 5 s; 5 s. A host's next address is tried after 250 ms. | The dial is repeated within 1 s. |
//! | Concurrent dials per process | 64, and 64 more to peers whose last dial timed out | Dials wait. |
//! | Concurrent handshakes per listener | 512 | Connections wait. |
//! | Links from one name to one node | 256 | The link is refused. |
//! | Frame size; unsent frames; silence | 4 MiB; 64 MiB; 3 to 4 s | The link closes. |
//!
//! The kernel's tick rounds the minimum retransmission timeout of 5 ms up to at most 20 ms. A packet that is lost
//! while connecting still costs a second, except on a link that a request waits for.

mod acceptor;
mod access;
mod dial_limiter;
mod dialer;
mod open_link;
mod schedule;
mod socket_opener;

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll};

use access::PeerEvidence;
use bytes::Bytes;
use dialer::Dialer;
use nestsig_tls::{Credentials, Identity, Listener};
use nestsig_wire::machine::{Event, LinkId, Metric, PeerId};
use nestsig_wire::outbox::SplicedFrame;
use open_link::{LentLink, OpenLink};
use rustc_hash::FxHashMap;
use schedule::{LinkWaker, Schedule};
use tokio::sync::{mpsc, watch};
use tokio::time::{Interval, MissedTickBehavior};
use tokio_util::task::{AbortOnDropHandle, TaskTracker};
use tonic::Status;
use tracing::Instrument;

use crate::link::{KEEPALIVE_INTERVAL, Link, LinkError, STREAM_PROTOCOLS};
use crate::timeline::{Timeline, Transfer};
pub use access::{AccessPolicy, OwnerIdentity};

/// Each replica of a peer needs one link, and briefly two after a network failure.
const MAX_INBOUND_LINKS_PER_NAME: usize = 256;
/// The queue of events does not keep the capacity that a backlog of small frames needed.
const RETAINED_EVENT_CAPACITY: usize = 1024;
/// Each worker writes about this much of one step's frames, which takes 0.5 ms.
const BYTES_PER_WRITER: usize = 512 * 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum LinkKey {
    Inbound(LinkId),
    Outbound(PeerId),
}

impl From<LinkId> for LinkKey {
    fn from(link: LinkId) -> Self {
        Self::Inbound(link)
    }
}

impl From<PeerId> for LinkKey {
    fn from(peer: PeerId) -> Self {
        Self::Outbound(peer)
    }
}

/// A link on its way from the task that performed its handshake, links that a worker returns, or a change that
/// every link must send.
enum NewLink {
    Connected { peer: PeerId, task_id: tokio::task::Id, was_unreachable: bool },
    Inbound { peer: Identity, link: Link },
    Outbound { peer: PeerId, task_id: tokio::task::Id, link: Link },
    Returned(Vec<LentLink>),
    StatementsChanged,
}

#[derive(Default)]
struct Traffic {
    frame_count: u64,
    byte_count: u64,
}

impl Traffic {
    fn count_frame(&mut self, byte_count: usize) {
        self.frame_count += 1;
        self.byte_count += byte_count as u64;
    }
}

pub(crate) struct Network {
    credentials: Credentials,
    policy: watch::Sender<AccessPolicy>,
    acceptor: Option<AbortOnDropHandle<()>>,
    _expiry_warnings: AbortOnDropHandle<()>,
    _statement_watcher: AbortOnDropHandle<()>,
    dialers: FxHashMap<PeerId, Dialer>,
    new_link_sender: mpsc::UnboundedSender<NewLink>,
    new_link_receiver: mpsc::UnboundedReceiver<NewLink>,
    links: FxHashMap<LinkKey, OpenLink>,
    closing_links: TaskTracker,
    last_link_id: LinkId,
    schedule: Arc<Schedule>,
    /// The links to poll next, oldest first.
    scheduled_keys: VecDeque<LinkKey>,
    keepalive: Interval,
    events: VecDeque<Event>,
    /// The frames on links from the node's owner.
    pub(crate) owner_requests: VecDeque<(LinkId, Bytes)>,
    sent: Traffic,
    received: Traffic,
    closed_link_count: u64,
    pub(crate) timeline: Timeline,
}

impl Network {
    pub(crate) fn new(
        credentials: Credentials,
        listener: Option<Listener>,
        policy: AccessPolicy,
    ) -> Self {
        let policy = watch::Sender::new(policy);
        let (new_link_sender, new_link_receiver) = mpsc::unbounded_channel();
        let acceptor = listener.map(|listener| {
            let listener = listener.with_protocols(STREAM_PROTOCOLS);
            let task = acceptor::accept_links(
                listener,
                credentials.clone(),
                policy.subscribe(),
                new_link_sender.clone(),
            );
            AbortOnDropHandle::new(tokio::spawn(task.in_current_span()))
        });
        let mut keepalive = tokio::time::interval(KEEPALIVE_INTERVAL);
        keepalive.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let expiry_warnings = credentials.clone().log_expiry_warnings().in_current_span();
        let (mut changes, sender) =
            (credentials.subscribe_to_statements(), new_link_sender.clone());
        let watch_statements = async move {
            loop {
                changes.wait_for_change().await;
                let _ = sender.send(NewLink::StatementsChanged);
            }
        };
        Self {
            _statement_watcher: AbortOnDropHandle::new(tokio::spawn(watch_statements)),
            _expiry_warnings: AbortOnDropHandle::new(tokio::spawn(expiry_warnings)),
            credentials,
            policy,
            acceptor,
            dialers: FxHashMap::default(),
            new_link_sender,
            new_link_receiver,
            links: FxHashMap::default(),
            closing_links: TaskTracker::new(),
            last_link_id: LinkId(0),
            schedule: Arc::default(),
            scheduled_keys: VecDeque::new(),
            keepalive,
            events: VecDeque::new(),
            owner_requests: VecDeque::new(),
            sent: Traffic::default(),
            received: Traffic::default(),
            closed_link_count: 0,
            timeline: Timeline::default(),
        }
    }

    /// Performs the I/O that is possible now, and returns `Ready` if an event is queued.
    pub(crate) fn poll_events(&mut self, context: &mut Context<'_>) -> Poll<()> {
        while let Poll::Ready(Some(new_link)) = self.new_link_receiver.poll_recv(context) {
            self.admit_link(new_link);
        }
        while self.keepalive.poll_tick(context).is_ready() {
            self.check_liveness();
        }
        self.schedule.register_driver(context.waker());
        self.poll_scheduled_links();
        if !self.scheduled_keys.is_empty() {
            context.waker().wake_by_ref();
        }
        if self.events.is_empty() && self.owner_requests.is_empty() {
            Poll::Pending
        } else {
            Poll::Ready(())
        }
    }

    /// Writes the queued frames to the sockets, and reads from the sockets that have data.
    ///
    /// Tokio allows a task 128 socket operations before it must yield. The remaining links keep
    /// their order: polling them now would do nothing but reorder them, and some would starve.
    pub(crate) fn poll_scheduled_links(&mut self) {
        self.schedule.take_keys(&mut self.scheduled_keys);
        while tokio::task::coop::has_budget_remaining()
            && let Some(key) = self.scheduled_keys.pop_front()
        {
            let Some(link) = self.links.get_mut(&key) else {
                continue;
            };
            let (start_time, earlier_byte_count) =
                (self.timeline.start_event(), self.received.byte_count);
            let is_owner = link.is_owner;
            let result = link.transfer_frames(&self.credentials, |frame| {
                self.received.count_frame(frame.len());
                self.events.push_back(match key {
                    LinkKey::Inbound(link) if is_owner => {
                        return self.owner_requests.push_back((link, frame));
                    }
                    LinkKey::Inbound(link) => Event::InboundFrame { link, frame },
                    LinkKey::Outbound(peer) => Event::OutboundFrame { peer, frame },
                });
            });
            let byte_count = (self.received.byte_count - earlier_byte_count) as usize;
            let name = if byte_count > 0 { "receive" } else { "write" };
            self.timeline.finish_event(start_time, name, || {
                Some(Transfer { peer: (*link.peer_name).into(), byte_count })
            });
            if let Err(error) = result {
                self.remove_link(key, &error);
            }
        }
    }

    /// Returns functions that write the queued frames to children, if there is more than one share. They
    /// run on any thread. Each link is unavailable until its function has run.
    pub(crate) fn take_write_tasks(&mut self) -> Vec<impl FnOnce() + Send + use<>> {
        self.schedule.take_keys(&mut self.scheduled_keys);
        let keys = self.scheduled_keys.iter().filter(|key| matches!(key, LinkKey::Outbound(_)));
        let total_count: usize =
            keys.clone().filter_map(|key| self.links.get(key)).map(OpenLink::count_new_bytes).sum();
        if total_count < 2 * BYTES_PER_WRITER {
            return Vec::new();
        }
        let (mut shares, mut byte_count) = (Vec::<Vec<LentLink>>::new(), 0);
        for key in keys {
            let Some(link) = self.links.get_mut(key).filter(|link| link.count_new_bytes() > 0)
            else {
                continue;
            };
            shares.resize_with(shares.len().max(byte_count / BYTES_PER_WRITER + 1), Vec::new);
            byte_count += link.count_new_bytes();
            shares.last_mut().into_iter().for_each(|share| share.extend(link.lend_link()));
        }
        let create_task = |mut links: Vec<LentLink>| {
            let sender = self.new_link_sender.clone();
            move || {
                links.iter_mut().for_each(LentLink::write_frames);
                let _ = sender.send(NewLink::Returned(links));
            }
        };
        shares.into_iter().filter(|share| !share.is_empty()).map(create_task).collect()
    }

    pub(crate) fn pop_event(&mut self) -> Option<Event> {
        if self.events.is_empty() {
            self.events.shrink_to(RETAINED_EVENT_CAPACITY);
        }
        self.events.pop_front()
    }

    /// Queues `frame` for [`poll_scheduled_links`](Self::poll_scheduled_links), if the link is open.
    pub(crate) fn send_frame(&mut self, key: LinkKey, frame: impl Into<SplicedFrame>) {
        if let Some(link) = self.links.get_mut(&key) {
            let frame = frame.into();
            self.sent.count_frame(frame.byte_count());
            link.push_frame(frame);
        }
    }

    pub(crate) fn add_peer(&mut self, peer: PeerId, name: Arc<str>, address: Arc<str>) {
        self.reject_link(peer.into(), "the peer was configured again".into());
        let own_name = self.credentials.get_identity().name;
        let target = self.policy.borrow().get_target(&own_name, &name, &address);
        let mut dialer = Dialer::new(peer, name, address, target);
        dialer.start_dialing(&self.credentials, &self.new_link_sender);
        self.dialers.insert(peer, dialer);
    }

    pub(crate) fn redial_peer(&self, peer: PeerId) {
        self.dialers.get(&peer).into_iter().for_each(Dialer::shorten_backoff);
    }

    pub(crate) fn remove_peer(&mut self, removed: PeerId) {
        self.dialers.remove(&removed);
        self.links.remove(&removed.into());
        // Only earlier actions of the same step can have queued an event.
        self.events
            .retain(|event| !matches!(event, Event::OutboundClosed { peer } if *peer == removed));
    }

    /// Closes a link at the machine's request.
    pub(crate) fn reject_link(&mut self, key: LinkKey, reason: String) {
        self.close_link(key, Status::failed_precondition(reason));
    }

    pub(crate) fn set_access_policy(&mut self, policy: AccessPolicy) {
        let own_name = self.credentials.get_identity().name;
        let get_rejection = |link: &OpenLink| match policy.authorize_peer(
            &own_name,
            &link.peer_name,
            PeerEvidence { has_own_key: link.is_owner, is_stream: link.is_stream },
        ) {
            Ok(is_owner) => {
                (is_owner != link.is_owner).then(|| Status::unavailable("the peer's role changed"))
            }
            Err(status) => Some(status),
        };
        let mut rejections: Vec<_> = self
            .iterate_inbound_links()
            .filter_map(|(key, link)| Some((key, get_rejection(link)?)))
            .collect();
        for (&peer, dialer) in &mut self.dialers {
            let target = policy.get_target(&own_name, &dialer.name, &dialer.address);
            if target != dialer.target {
                dialer.target = target;
                dialer.start_dialing(&self.credentials, &self.new_link_sender);
                rejections.push((peer.into(), Status::permission_denied("the peer's pin changed")));
            }
        }
        rejections.into_iter().for_each(|(key, status)| self.close_link(key, status));
        self.policy.send_replace(policy);
    }

    /// Returns whether the links that the machine gets from `peer_name` come from its own replicas.
    #[cfg(feature = "fault-injection")]
    pub(crate) fn is_replica_name(&self, peer_name: &str) -> bool {
        self.policy.borrow().is_replica_name(&self.credentials.get_identity().name, peer_name)
    }

    /// Closes the listening socket, so that a replacement process can bind its address.
    pub(crate) fn stop_accepting(&mut self) {
        self.acceptor = None;
    }

    pub(crate) async fn close_all_links(&mut self) {
        self.dialers.clear();
        for (key, link) in self.links.drain() {
            if let (LinkKey::Inbound(_), Some(link)) = (key, link.into_link()) {
                self.closing_links.spawn(link.close(Status::unavailable("shutting down")));
            }
        }
        self.closing_links.close();
        self.closing_links.wait().await;
    }

    pub(crate) fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        crate::metrics::collect_expiries(&self.credentials, metrics);
        let inbound_count = self.iterate_inbound_links().count();
        for (direction, count) in
            [("inbound", inbound_count), ("outbound", self.links.len() - inbound_count)]
        {
            let metric = Metric::new("links_open", "Open links.", count as f64);
            metrics.push(metric.with_label("direction", direction));
        }
        let closed_count = self.closed_link_count as f64;
        metrics.push(Metric::new("links_closed_total", "Links that ended.", closed_count));
        for (direction, traffic) in [("sent", &self.sent), ("received", &self.received)] {
            let samples = [
                Metric::new(
                    "link_frames_total",
                    "Frames on all links.",
                    traffic.frame_count as f64,
                ),
                Metric::new(
                    "link_bytes_total",
                    "Record bytes on all links.",
                    traffic.byte_count as f64,
                ),
            ];
            metrics.extend(samples.map(|metric| metric.with_label("direction", direction)));
        }
    }

    fn iterate_inbound_links(&self) -> impl Iterator<Item = (LinkKey, &OpenLink)> {
        let links = self.links.iter().map(|(key, link)| (*key, link));
        links.filter(|(key, _)| matches!(key, LinkKey::Inbound(_)))
    }

    fn admit_link(&mut self, new_link: NewLink) {
        match new_link {
            NewLink::Inbound { peer, link } => match self.authorize_link(&peer, &link) {
                Ok(is_owner) => {
                    self.last_link_id.0 += 1;
                    let (link_id, peer_name) = (self.last_link_id, peer.name);
                    self.insert_link(link_id.into(), peer_name.clone(), is_owner, link);
                    if !is_owner {
                        self.events.push_back(Event::InboundOpened { link: link_id, peer_name });
                    }
                }
                Err(status) => {
                    tracing::warn!(error = status.message(), "cannot accept a link");
                    self.closing_links.spawn(link.close(status));
                }
            },
            NewLink::Connected { peer, task_id, was_unreachable } => {
                if self.dialers.get(&peer).is_some_and(|dialer| dialer.is_current_task(task_id)) {
                    self.events.push_back(Event::OutboundConnected { peer, was_unreachable });
                }
            }
            NewLink::Outbound { peer, task_id, link } => {
                if let Some(dialer) = self.dialers.get_mut(&peer)
                    && dialer.finish_dialing(task_id)
                {
                    let peer_name = dialer.name.clone();
                    self.insert_link(peer.into(), peer_name, false, link);
                    self.events.push_back(Event::OutboundOpened { peer });
                }
            }
            NewLink::StatementsChanged => {
                self.links.values_mut().for_each(|link| link.push_statements(&self.credentials));
            }
            NewLink::Returned(links) => {
                for lent in links {
                    let key = lent.waker.key;
                    if let Some(Err(error)) =
                        self.links.get_mut(&key).map(|link| link.return_link(lent))
                    {
                        self.remove_link(key, &error);
                    }
                }
            }
        }
    }

    /// Checks the policy again, since it may have changed during the handshake.
    fn authorize_link(&self, peer: &Identity, link: &Link) -> Result<bool, Status> {
        let count =
            self.iterate_inbound_links().filter(|(_, link)| link.peer_name == peer.name).count();
        if count >= MAX_INBOUND_LINKS_PER_NAME {
            let reason = format!("`{}` already has the maximum of {count} links", peer.name);
            return Err(Status::resource_exhausted(reason));
        }
        self.policy.borrow().authorize_identity(&self.credentials, peer, link.is_stream())
    }

    fn insert_link(&mut self, key: LinkKey, peer_name: Arc<str>, is_owner: bool, link: Link) {
        tracing::info!(peer = &*peer_name, address = self.get_dialed_address(key), "link opened");
        let waker = LinkWaker::new(key, self.schedule.clone());
        let mut link = OpenLink::new(link, peer_name, is_owner, waker);
        link.push_statements(&self.credentials);
        self.links.insert(key, link);
    }

    fn check_liveness(&mut self) {
        let links = self.links.iter_mut();
        let failures: Vec<_> =
            links.filter_map(|(key, link)| Some((*key, link.check_liveness().err()?))).collect();
        for (key, error) in failures {
            self.remove_link(key, &error);
        }
    }

    fn close_link(&mut self, key: LinkKey, status: Status) {
        let link = self.remove_link(key, &LinkError::Rejected(status.message().to_owned()));
        // In gRPC only the server sends a status.
        if let (Some(link), LinkKey::Inbound(_)) = (link, key) {
            self.closing_links.spawn(link.close(status));
        }
    }

    fn remove_link(&mut self, key: LinkKey, reason: &LinkError) -> Option<Link> {
        let link = self.links.remove(&key)?;
        let address = self.get_dialed_address(key);
        tracing::warn!(peer = &*link.peer_name, address, %reason, "link closed");
        self.closed_link_count += 1;
        match key {
            LinkKey::Inbound(_) if link.is_owner => {}
            LinkKey::Inbound(link) => self.events.push_back(Event::InboundClosed { link }),
            LinkKey::Outbound(peer) => {
                self.events.push_back(Event::OutboundClosed { peer });
                if let Some(dialer) = self.dialers.get_mut(&peer) {
                    dialer.start_dialing(&self.credentials, &self.new_link_sender);
                }
            }
        }
        link.into_link()
    }

    fn get_dialed_address(&self, key: LinkKey) -> Option<&str> {
        let LinkKey::Outbound(peer) = key else { return None };
        self.dialers.get(&peer).map(|dialer| &*dialer.address)
    }
}

#[cfg(test)]
mod tests;
