//! Defects that show each checker to work. Each rewrites what a correct machine emits into what a
//! defective one would, so the production crates contain none of this code.

use std::time::Duration;

use nestsig_node::coordinator::StoreOperation;
use nestsig_node::coordinator::records::{
    SessionOutcome, SessionRecord, decode_record, encode_record,
};
use nestsig_node::machine::PeerId;
use nestsig_node::wire::{
    ChildRecord, ParentRecord, REPORT_BYTES, REPORT_SLOT_BYTES, decode_frame, encode_frame,
};
use nestsig_node::witness::{WitnessReply, WitnessRequest, compute_next_head};
use rand::RngExt;

use crate::Simulation;
use crate::cluster::Role;
use crate::driver::{Output, Socket};
use crate::faults::rewrite_frame;
use crate::process::ProcessId;

/// A defect that the simulator adds to the system under test.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedBug {
    /// A coordinator records a signature although a partial signature was wrong.
    UnverifiedSignature,
    /// A signer treats each of its batches as acknowledged.
    NoWitnessCheck,
    /// A signer does so only in an incarnation that no longer issues nonces.
    NoInactiveWitnessCheck,
    /// The store acknowledges a write before it is durable.
    ReplyBeforeSync,
    /// A group forwards the sum of its children's partial signatures although one was wrong.
    NoGroupVerification,
    /// A coordinator's timers fire 300 ms late.
    LateTimers,
    /// A parent sends no heartbeats, and takes their missing answers for a child's silence.
    LostHeartbeats,
    /// A signer omits the dummy slots of its failure reports.
    VariableSizeReport,
    /// A group reports a timeout that has already passed.
    ExpiredTimeout,
    /// A parent does not tell its children to discard pooled nonces.
    NoRelease,
    /// A parent does not tell its children to discard reserved nonces.
    NoCancellation,
}

impl Simulation {
    pub(crate) fn plant_timer_bug(&self, id: ProcessId, timeout: Duration) -> Duration {
        match (self.options.planted_bug, self.processes[id].role) {
            (Some(PlantedBug::LateTimers), Role::Coordinator) => {
                timeout + Duration::from_millis(300)
            }
            (Some(PlantedBug::ExpiredTimeout), Role::Group) => self.now,
            _ => timeout,
        }
    }

    fn is_active_witness(&self, id: ProcessId, socket: Socket) -> bool {
        let metrics = self.processes[id].driver.iter().flat_map(|driver| driver.collect_metrics());
        let mut gauges = metrics.filter(|metric| metric.name == "signer_witness_active");
        gauges
            .position(|gauge| gauge.value == 1.0)
            .is_some_and(|index| socket == Socket::Outbound(PeerId(index as u32)))
    }

    pub(crate) fn plant_output_bug(&mut self, id: ProcessId, output: &mut Output) {
        let Some(bug) = self.options.planted_bug else { return };
        match (bug, self.processes[id].role, output) {
            (
                PlantedBug::UnverifiedSignature,
                _,
                Output::StartStoreOperation(_, StoreOperation::InsertIfAbsent { entries }),
            ) => {
                for (_, value) in entries {
                    if let Ok(record) = decode_record::<SessionRecord>(value.clone())
                        && let SessionOutcome::Failed(culprits) = &record.outcome
                        && culprits
                            .iter()
                            .any(|culprit| culprit.reason.as_str() == "invalid_partial_signature")
                    {
                        *value = encode_record(&SessionRecord {
                            outcome: SessionOutcome::Signed([1; 64]),
                            ..record
                        });
                    }
                }
            }
            (
                PlantedBug::NoWitnessCheck | PlantedBug::NoInactiveWitnessCheck,
                Role::Signer,
                Output::Send(socket @ Socket::Outbound(_), frame),
            ) if bug == PlantedBug::NoWitnessCheck || !self.is_active_witness(id, *socket) => {
                *frame = rewrite_frame(frame, |request| {
                    let WitnessRequest::Extend { token, previous_head, batch_digest } = request
                    else {
                        return vec![request];
                    };
                    let head = compute_next_head(&previous_head, &batch_digest);
                    self.inject_frame(
                        id,
                        *socket,
                        encode_frame([WitnessReply::Extended { token, head }]),
                    );
                    Vec::new()
                });
            }
            (
                PlantedBug::NoGroupVerification,
                Role::Group,
                Output::Send(Socket::Inbound(link), frame),
            ) if self.processes[id].read_metric("child_quarantined") > 0 => {
                let issued_nonces = &self.processes[id].issued_nonces;
                *frame = rewrite_frame(frame, |record| match record {
                    ChildRecord::Failure { request_id, .. }
                        if issued_nonces.is_signing_request(*link, request_id) =>
                    {
                        vec![ChildRecord::PartialSignature {
                            request_id,
                            signature: self.rng.random(),
                        }]
                    }
                    _ => vec![record],
                });
            }
            (
                PlantedBug::VariableSizeReport,
                Role::Signer,
                Output::Send(Socket::Inbound(_), frame),
            ) => {
                if let Some(Ok(ChildRecord::Failure { .. })) = decode_frame(frame.clone()).last() {
                    frame.truncate(frame.len() - (REPORT_BYTES - REPORT_SLOT_BYTES));
                }
            }
            (_, Role::Group | Role::Coordinator, Output::Send(Socket::Outbound(_), frame)) => {
                *frame = rewrite_frame(frame, |record| match (bug, &record) {
                    (PlantedBug::NoRelease, ParentRecord::Release { .. })
                    | (PlantedBug::NoCancellation, ParentRecord::Cancel { .. }) => Vec::new(),
                    (PlantedBug::LostHeartbeats, ParentRecord::Query { .. }) => Vec::new(),
                    _ => vec![record],
                });
            }
            _ => {}
        }
    }
}
