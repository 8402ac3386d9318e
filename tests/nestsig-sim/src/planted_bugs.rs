//! Defects that show each checker to work. Each rewrites what a correct machine emits into what a
//! defective one would, so the production crates contain none of this code.

use std::time::Duration;

use nestsig_node::witness::{WitnessReply, WitnessRequest, compute_next_head};
use nestsig_records::call::{Answer, CallError, Culprit, CulpritReason, ErrorCode};
use nestsig_records::records::{SessionOutcome, SessionRecord, decode_record, encode_record};
use nestsig_store::{Change, Entry, Request, Write};
use nestsig_wire::machine::PeerId;
use nestsig_wire::report::Reason;
use nestsig_wire::{
    ChildRecord, NoticeKind, ParentRecord, REPORT_BYTES, REPORT_SLOT_BYTES, decode_frame,
    encode_frame,
};
use rand::RngExt;

use crate::cluster::Role;
use crate::driver::{Output, Socket};
use crate::faults::rewrite_frame;
use crate::process::ProcessId;
use crate::{CallIndex, Simulation};

const PLANTED_DELAY: Duration = Duration::from_millis(300);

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
    /// A signer omits the dummy slots of its failure reports.
    VariableSizeReport,
    /// A group withdraws its nonces as stale, which a signer does only when they expire.
    StaleNoticeOfGroup,
    /// A group reports a timeout that has already passed.
    ExpiredTimeout,
    /// A parent does not tell its children to discard pooled nonces.
    NoRelease,
    /// A parent does not tell its children to discard reserved nonces.
    NoCancellation,
    /// A parent releases a nonce before it requests a signature with it.
    ReleaseBeforeSign,
    /// A coordinator names only the first node of a culprit's path.
    TruncatedCulpritPath,
    /// A coordinator names another child of the top node than the culprit's.
    WrongCulpritPath,
    /// A coordinator gives every lost nonce the reason `interrupted`.
    LossAsInterruption,
    /// A coordinator that resumes from a pause answers its expired calls 300 ms later.
    DelayedAnswersAfterPause,
    /// A coordinator answers `overloaded` as soon as any node has a limited capacity.
    SpuriousRejections,
    /// A coordinator answers `outcome_unknown` while any coordinator is unreachable.
    RejectionsWithoutPeer,
    /// A coordinator answers `overloaded` for 300 ms after it resumes from a pause.
    RejectionsAfterPause,
    /// A coordinator gives every culprit this reason.
    FixedReason(Reason),
    /// A coordinator answers each signed session as `late` for the first signer of its tree.
    SpuriousLateness,
    /// The store's witnesses agree with every request.
    NoStoreWitnesses,
    /// Retention deletes every record behind the horizon, also those of open channels.
    ExpiryOfEveryRecord,
}

impl Simulation {
    pub(crate) fn plant_timer_bug(&self, id: ProcessId, timeout: Duration) -> Duration {
        match (self.options.planted_bug, self.processes[id].role) {
            (Some(PlantedBug::LateTimers), Role::Coordinator) => timeout + PLANTED_DELAY,
            (Some(PlantedBug::ExpiredTimeout), Role::Group) => self.now,
            _ => timeout,
        }
    }

    fn is_active_witness(&self, id: ProcessId, socket: Socket) -> bool {
        self.find_active_witness(id)
            .is_some_and(|index| socket == Socket::Outbound(PeerId(index as u32)))
    }

    pub(crate) fn plant_output_bug(&mut self, id: ProcessId, output: &mut Output) {
        let Some(bug) = self.options.planted_bug else { return };
        match (bug, self.processes[id].role, output) {
            (
                PlantedBug::UnverifiedSignature,
                _,
                Output::StartStoreOperation(
                    _,
                    Request::Write(Write { change: Change::Insert(entries), .. }),
                ),
            ) => {
                for Entry { value, .. } in entries {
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
            (
                PlantedBug::StaleNoticeOfGroup,
                Role::Group,
                Output::Send(Socket::Inbound(_), frame),
            ) => {
                *frame = rewrite_frame(frame, |record| match record {
                    ChildRecord::Notice { epoch, kind: NoticeKind::Lost } => {
                        vec![ChildRecord::Notice { epoch, kind: NoticeKind::Stale }]
                    }
                    _ => vec![record],
                });
            }
            (_, Role::Group | Role::Coordinator, Output::Send(Socket::Outbound(_), frame)) => {
                *frame = rewrite_frame(frame, |record| match (bug, &record) {
                    (PlantedBug::NoRelease, ParentRecord::Release { .. })
                    | (PlantedBug::NoCancellation, ParentRecord::Cancel { .. }) => Vec::new(),
                    (PlantedBug::ReleaseBeforeSign, ParentRecord::Sign(request)) => {
                        vec![ParentRecord::Release { nonce_id: request.nonce_id }, record]
                    }
                    _ => vec![record],
                });
            }
            (PlantedBug::DelayedAnswersAfterPause, _, output @ Output::Answer(..))
                if self.processes[id].resumed_at == self.now =>
            {
                // The simulator ignores a `Redial`.
                let answer = std::mem::replace(output, Output::Redial);
                self.schedule_task(PLANTED_DELAY, move |simulation| {
                    simulation.execute_output(id, answer)
                });
            }
            (_, _, Output::Answer(index, result)) => self.plant_answer_bug(bug, *index, result),
            _ => {}
        }
    }

    fn plant_answer_bug(
        &self,
        bug: PlantedBug,
        index: CallIndex,
        result: &mut Result<Answer, CallError>,
    ) {
        let is_rejected = match bug {
            PlantedBug::SpuriousRejections => !self.capacities.is_empty(),
            PlantedBug::RejectionsWithoutPeer => (self.processes.iter()).any(|process| {
                process.role == Role::Coordinator
                    && process.driver.is_some()
                    && !process.faults.is_reachable()
            }),
            PlantedBug::RejectionsAfterPause => {
                self.now < self.processes[self.calls[index].coordinator].resumed_at + PLANTED_DELAY
            }
            _ => false,
        };
        if let (PlantedBug::SpuriousLateness, Ok(_), Some(tree)) =
            (bug, &result, self.calls[index].get_tree())
        {
            let mut paths = self.cluster.paths[tree].iter();
            let signer = paths.find(|(name, _)| self.cluster.roles[*name] == Role::Signer);
            let culprits = Vec::from_iter(signer.map(|(_, path)| Culprit {
                path: path.clone(),
                reason: CulpritReason::Late,
                sealed_report: None,
            }));
            *result = Err(CallError {
                culprits,
                ..CallError::new(ErrorCode::OutcomeUnknown, "planted lateness")
            });
        }
        if is_rejected {
            let code = match bug {
                PlantedBug::RejectionsWithoutPeer => ErrorCode::OutcomeUnknown,
                _ => ErrorCode::Overloaded,
            };
            *result = Err(CallError::new(code, "planted rejection"));
        }
        let (Err(error), Some(tree)) = (result, self.calls[index].get_tree()) else { return };
        for Culprit { path, reason, .. } in &mut error.culprits {
            match bug {
                PlantedBug::TruncatedCulpritPath => path.truncate(1),
                PlantedBug::WrongCulpritPath => {
                    let other = self.cluster.paths[tree]
                        .values()
                        .find(|other| other.first() != path.first());
                    *path = other.map_or(Vec::new(), |other| other[..1].to_vec());
                }
                PlantedBug::FixedReason(fixed) => *reason = fixed.into(),
                PlantedBug::LossAsInterruption if error.code == ErrorCode::NonceLost => {
                    *reason = CulpritReason::Interrupted
                }
                _ => {}
            }
        }
    }
}
