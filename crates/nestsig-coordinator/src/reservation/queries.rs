//! Queries and fetches of reserved nonces, while they wait for their turn on the children's links.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use nestsig_node::control::admission::{Blocker, FlowKey, Stage, Stages, Waiter};
use nestsig_node::control::shares::Shares;
use nestsig_node::fanout::FetchTarget;
use nestsig_records::call::TaskId;
use nestsig_records::records::ReservationRecord;
use nestsig_wire::{AttemptId, NonceState};

use crate::task::{Event, FetchResult};
use crate::trees::Tree;

/// The [`FlowKey::kind`] of queries. The fetches of sessions have the next one, so that no scan delays a session.
const FLOW_KIND: u8 = 3;

pub(crate) struct Query {
    pub(crate) id: TaskId,
    pub(crate) tree: Arc<Tree>,
    pub(crate) record: Arc<ReservationRecord>,
    pub(crate) queued_at: Instant,
    pub(crate) deadline: Instant,
    pub(crate) kind: QueryKind,
}

pub(crate) enum QueryKind {
    State,
    /// The attempt ID binds its reports.
    Fetch(AttemptId, FetchTarget),
}

impl Query {
    /// Returns its result if it is never sent.
    pub(crate) fn create_unanswered_event(&self) -> (TaskId, Event) {
        let event = match self.kind {
            QueryKind::State => Event::Queried(NonceState::Unknown),
            QueryKind::Fetch(..) => Event::Fetched(FetchResult::Unknown),
        };
        (self.id, event)
    }
}

impl Waiter for Query {
    fn get_flow_key(&self) -> FlowKey {
        FlowKey {
            client: self.record.owner.clone(),
            tree_id: self.tree.id,
            kind: FLOW_KIND
                + u8::from(matches!(
                    self.kind,
                    QueryKind::Fetch(_, FetchTarget { awaits_holders: true, .. })
                )),
        }
    }

    fn get_period(&self) -> (Instant, Instant) {
        (self.queued_at, self.deadline)
    }

    fn is_first(&self) -> bool {
        true
    }
}

impl Stages<Query> for Shares {
    fn find_blocker(&self, _: Instant, query: &Query, _: bool) -> Option<Blocker> {
        let flow_load = self.get_flow_load(&query.get_flow_key());
        let mut stages = query.tree.child_ids.iter().copied().map(Stage::Querying);
        let stage = stages.find(|stage| self.count_free_requests(*stage, flow_load) == 0)?;
        Some(Blocker { stage, lacks_nonce: false })
    }

    /// A query is never rejected. One that gets no turn answers that the state is unknown.
    fn get_run_period(&self, _: Instant, _: Blocker) -> Option<Range<Instant>> {
        None
    }

    fn has_enough_time(&self, now: Instant, query: &Query) -> bool {
        now < query.deadline
    }
}
