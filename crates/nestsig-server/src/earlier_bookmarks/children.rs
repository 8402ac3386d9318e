//! Collects the bookmarks that the children of a release up to 21bc6881 send before their hello.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use nestsig_config::CoordinatorConfig;
use nestsig_coordinator::Coordinator;
use nestsig_runtime::IoThread;
use nestsig_wire::machine::{Action, Event, Metric, PeerId, StateMachine};
use nestsig_wire::{ChildRecord, decode_frame, encode_frame};
use tokio::time::sleep;

use super::bookmark::{Bookmark, Holder, PAYLOAD_BYTES};
use crate::coordinator::{build_node_options, create_witnessless_machine};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How long a collection waits for a replica that does not answer.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A child keeps no more.
const MAX_BOOKMARK_COUNT: usize = 16;

/// What the children have returned.
pub(super) struct Collection {
    pub(super) bookmarks: Vec<Bookmark>,
    /// The name and address of each replica that has not answered.
    pub(super) silent_replicas: Vec<String>,
    pub(super) replica_count: usize,
}

struct Replica {
    description: String,
    payloads: Vec<Bytes>,
    has_answered: bool,
}

impl Replica {
    fn handle_frame(&mut self, mut frame: Bytes) {
        for record in decode_frame::<ChildRecord>(frame.clone()).map_while(Result::ok) {
            self.has_answered |= matches!(record, ChildRecord::Hello { .. });
            if self.has_answered {
                return;
            }
            // The decoder omits a bookmark's content, which ends with its payload.
            let is_bookmark = record == ChildRecord::Ignored;
            let mut encoding = frame.split_to(encode_frame([record]).len().min(frame.len()));
            if is_bookmark && self.payloads.len() < MAX_BOOKMARK_COUNT {
                self.payloads
                    .push(encoding.split_off(encoding.len().saturating_sub(PAYLOAD_BYTES)));
            }
        }
    }
}

/// Lets a coordinator dial and greet its children, and keeps their frames from it.
struct Collector {
    coordinator: Coordinator,
    replicas: BTreeMap<PeerId, Replica>,
}

impl StateMachine for Collector {
    type Effect = ();

    fn handle_event(&mut self, now: Instant, event: Event) {
        match event {
            Event::OutboundFrame { peer, frame } => {
                _ = self.replicas.entry(peer).and_modify(|replica| replica.handle_frame(frame))
            }
            event => self.coordinator.handle_event(now, event),
        }
    }

    fn advance(&mut self, now: Instant, actions: &mut Vec<Action<Self>>) {
        let mut coordinator_actions = Vec::new();
        self.coordinator.advance(now, &mut coordinator_actions);
        for action in coordinator_actions {
            match action {
                Action::Connect { peer, name, address } => {
                    let description = format!("{name} at {address}");
                    self.replicas.insert(
                        peer,
                        Replica { description, payloads: Vec::new(), has_answered: false },
                    );
                    actions.push(Action::Connect { peer, name, address });
                }
                Action::SendOutbound { peer, frame } => {
                    actions.push(Action::SendOutbound { peer, frame })
                }
                Action::SendSpliced { peer, frame } => {
                    actions.push(Action::SendSpliced { peer, frame })
                }
                _ => {}
            }
        }
    }

    fn get_next_timeout(&self) -> Option<Instant> {
        None
    }

    fn is_ready(&self) -> bool {
        self.replicas.values().all(|replica| replica.has_answered)
    }

    fn begin_shutdown(&mut self, _: Instant) {}

    fn is_idle(&self) -> bool {
        true
    }

    fn collect_metrics(&self, _: &mut Vec<Metric>) {}
}

impl Collector {
    fn create_collection(&self) -> Collection {
        let (answered, silent): (Vec<_>, Vec<_>) =
            self.replicas.values().partition(|replica| replica.has_answered);
        let select_bookmarks = |replica: &Replica| {
            Bookmark::select_latest(
                &replica.payloads,
                &Holder::Replica(replica.description.clone()),
            )
        };
        Collection {
            bookmarks: answered.into_iter().flat_map(select_bookmarks).collect(),
            silent_replicas: silent.iter().map(|replica| replica.description.clone()).collect(),
            replica_count: self.replicas.len(),
        }
    }
}

/// Returns once every replica of every child has answered, or after [`CONNECT_TIMEOUT`].
pub(super) async fn collect_bookmarks(config: &CoordinatorConfig) -> Result<Collection> {
    let collector =
        Collector { coordinator: create_witnessless_machine(config)?, replicas: BTreeMap::new() };
    let (thread, deadline) = (IoThread::start()?, Instant::now() + CONNECT_TIMEOUT);
    let handle = thread.spawn_node(collector, build_node_options(config)?, |(), _| {})?;
    loop {
        sleep(POLL_INTERVAL).await;
        let collection = handle.call_machine(|collector, _| collector.create_collection()).await;
        let collection = collection.context("the connection to the children has stopped")?;
        let is_complete = collection.silent_replicas.is_empty()
            && (collection.replica_count > 0 || config.trees.is_empty());
        if is_complete || Instant::now() >= deadline {
            return Ok(collection);
        }
    }
}
