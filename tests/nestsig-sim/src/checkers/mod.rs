//! One checker per promise, and the checks on memory and scheduling. The message of a violation
//! starts with the name of its checker.

mod blame;
mod client_history;
mod copies;
mod durability;
mod history;
mod nonces;
mod rejections;
mod reservations;
mod resources;
mod signatures;
mod timeouts;
mod uniformity;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use nestsig_records::call::{Answer, CallError};
use nestsig_wire::machine::LinkId;

pub(crate) use self::nonces::IssuedNonces;
pub use self::uniformity::RecordShape;
use crate::process::ProcessId;
use crate::{CallIndex, Simulation};

#[derive(Default)]
pub(crate) struct Checkers {
    /// The nodes that have deviated from the protocol at any time.
    pub dishonest_nodes: BTreeSet<String>,
    /// The signers whose memory has been rolled back or cloned.
    pub copied_signers: BTreeSet<String>,
    /// The signer and the original message of each signing request that a copy has received with another context.
    pub altered_requests: BTreeSet<(String, Bytes)>,
    /// Whether a process may have sent arbitrary records, such as a release of any nonce.
    pub has_frame_edits: bool,
    pub faults: history::FaultHistory,
    pub store_faults: history::ConditionHistory,
    pub slow_disks: history::ConditionHistory,
    pub capacity_limits: history::ConditionHistory,
    pub parent_views: uniformity::ParentViews,
    /// For each signer process, when its active witness changed, and to which replica.
    active_witnesses: BTreeMap<ProcessId, Vec<(Duration, Option<usize>)>>,
    /// For each coordinator process, when it knew that its store was not ready.
    unready_stores: BTreeMap<ProcessId, history::ConditionHistory>,
    pub client_history: client_history::ClientHistory,
    copies: copies::CopyHistory,
    traffic: history::TrafficHistory,
    nonces: nonces::NonceHistory,
    sessions: durability::SessionHistory,
}

impl Simulation {
    /// Checks a frame that the signer or group `id` produced for a parent.
    pub(crate) fn check_child_frame(&mut self, id: ProcessId, link: LinkId, frame: &Bytes) {
        let process = &self.processes[id];
        let may_forward_padding = (self.checkers.dishonest_nodes.iter())
            .any(|node| self.cluster.is_ancestor(&process.name, node));
        uniformity::check_record_sizes(&process.address, frame, may_forward_padding);
        self.check_record_shapes(id, link, frame);
        self.check_nonce_use(id, link, frame);
    }

    pub(crate) fn check_answer(&mut self, index: CallIndex, result: &Result<Answer, CallError>) {
        self.check_deadline(index);
        self.check_client_history(index, result);
        // The other checkers compare with the records of one modelled store, from which nothing is deleted.
        if self.count_store_copies() > 0 || self.members.is_some() {
            return result.iter().for_each(|answer| self.check_signatures(index, answer));
        }
        self.check_reservation_loss(index, result);
        match result {
            Ok(answer) => self.check_signatures(index, answer),
            Err(error) => {
                self.check_rejection_cause(index, error);
                self.check_culprits(index, error);
                self.check_culprit_causes(index, error);
            }
        }
        self.check_durability(index, result);
    }
}
