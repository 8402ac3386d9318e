//! A reservation is lost only for a cause that `docs/payment-channels.md` lists.
//!
//! The cause must precede the record of the loss, and concern a process that held a part. Only with a holder
//! that lacks capabilities can the attempt itself lose the nonce.

use std::time::Duration;

use nestsig_records::call::{Answer, Call, CallError, ErrorCode, ReservationState, SignCall};
use nestsig_records::records::{
    Consumption, ConsumptionRecord, ReservationRecord, SessionOutcome, SessionRecord,
};

use super::history::{FaultPeriod, Period};
use super::witnesses::WitnessSet;
use crate::cluster::Role;
use crate::process::ProcessId;
use crate::{COORDINATOR, CallEntry, CallIndex, Fault, Simulation, WITNESS};

/// The shortest timeout of a request to such a holder, less the margins of five levels.
const MIN_STALL_DURATION: Duration = Duration::from_secs(7);
/// After its fault has ended, a replica has dialed, registered and copied the table within this time.
const MAX_REJOIN_DURATION: Duration = Duration::from_secs(1);

impl Simulation {
    pub(super) fn check_reservation_loss(
        &self,
        index: CallIndex,
        result: &Result<Answer, CallError>,
    ) {
        let Some((nonce_id, lost_at)) = self.find_loss(index, result) else { return };
        let lifetime = self.find_reservation_call(nonce_id).submitted_at..=lost_at;
        let holders = self.list_holders(nonce_id);
        let witnesses =
            holders.iter().flat_map(|id| self.list_issuing_witnesses(*id, nonce_id)).collect();
        let has_lost_part = if holders.iter().all(|id| self.is_replaceable(*id)) {
            self.has_lost_shared_part(&lifetime)
        } else {
            self.has_lost_part(&holders, &witnesses, &lifetime)
        };
        if self.checkers.has_frame_edits || has_lost_part {
            return;
        }
        // A release ends a claim whose session has no record.
        let is_release = |entry: &CallEntry| {
            entry.submitted_at <= lost_at
                && matches!(&entry.call, Call::ReleaseNonce { nonce_id: other } if other == nonce_id)
        };
        let is_claimed =
            matches!(self.read_consumption(nonce_id, self.now), Some(Consumption::Session(_)));
        if is_claimed && self.calls.iter().any(is_release)
            || self.has_different_requests(nonce_id, lost_at)
        {
            return;
        }
        assert!(
            holders.iter().any(|id| self
                .cluster
                .spec
                .unannounced_nodes
                .contains(&self.processes[*id].name)),
            "reservations: call {index} returned {result:?}, but no holder of {nonce_id} restarted"
        );
        let attempts = self.calls.iter().filter_map(|entry| match &entry.call {
            Call::Sign(call) if call.nonce_id.as_deref() == Some(nonce_id) => {
                self.checkers.traffic.first_attempts.get(&call.message)
            }
            _ => None,
        });
        let Some(&(sent_at, sender)) = attempts.min() else {
            panic!(
                "reservations: call {index} returned {result:?}, but no holder of {nonce_id} restarted and no attempt was sent"
            );
        };
        let is_top_level_device = |id: &ProcessId| {
            let name = &self.processes[*id].name;
            self.cluster.spec.unannounced_nodes.contains(name)
                && self
                    .cluster
                    .paths
                    .values()
                    .any(|paths| paths.get(name).is_some_and(|path| path.len() == 1))
        };
        assert!(
            holders.iter().any(is_top_level_device) && self.has_moved_after_no_result(nonce_id)
                || self.is_attempt_interrupted(sender, &holders, &witnesses, &(sent_at..=lost_at)),
            "reservations: call {index} returned {result:?}, but no holder of {nonce_id} restarted and nothing interrupted the attempt sent at {sent_at:?}"
        );
    }

    /// Returns whether a session with `nonce_id` got no result from one coordinator, and another was asked about it.
    pub(super) fn has_moved_after_no_result(&self, nonce_id: &str) -> bool {
        let calls = Vec::from_iter(self.calls.iter().filter(|entry| {
            matches!(&entry.call, Call::GetNonce { nonce_id: id } | Call::Sign(SignCall { nonce_id: Some(id), .. }) if id == nonce_id)
        }));
        let has_no_result = |entry: &CallEntry| match (&entry.call, &entry.result) {
            (Call::Sign(_), None) => true,
            (Call::Sign(call), Some(Err(error))) => match error.code {
                ErrorCode::OutcomeUnknown | ErrorCode::Overloaded | ErrorCode::Failed => true,
                ErrorCode::Conflict => self.is_erased_during_call(&call.session_id, entry),
                _ => false,
            },
            _ => false,
        };
        calls.iter().any(|first| {
            has_no_result(first) && calls.iter().any(|other| other.coordinator != first.coordinator)
        })
    }

    /// Returns whether an erasure has occupied `session_id` after the start of the call `entry`.
    fn is_erased_during_call(&self, session_id: &str, entry: &CallEntry) -> bool {
        let record = self.store.read_record::<SessionRecord>(session_id, self.now);
        record.is_some_and(|record| matches!(record.outcome, SessionOutcome::ErasedUnused))
            && self.store.find_creation_time::<SessionRecord>(session_id) > Some(entry.submitted_at)
    }

    /// Returns whether requests that differ in what binds a nonce have named `nonce_id` by `time`.
    pub(super) fn has_different_requests(&self, nonce_id: &str, time: Duration) -> bool {
        let calls = self.calls.iter().filter(|entry| entry.submitted_at <= time);
        let mut requests = calls.filter_map(|entry| match &entry.call {
            Call::Sign(call) if call.nonce_id.as_deref() == Some(nonce_id) => {
                Some((&call.message, &call.selector))
            }
            _ => None,
        });
        requests.next().is_some_and(|first| requests.any(|other| other != first))
    }

    /// Lists the consumption of each generation of `nonce_id` that the store holds at `time`.
    pub(super) fn list_consumptions(&self, nonce_id: &str, time: Duration) -> Vec<Consumption> {
        let ids = (0..).map(|generation| ConsumptionRecord::format_id(nonce_id, generation));
        ids.map_while(|id| {
            Some(self.store.read_record::<ConsumptionRecord>(&id, time)?.consumption)
        })
        .collect()
    }

    /// Returns the first of those that is no claim of a failed session.
    pub fn read_consumption(&self, nonce_id: &str, time: Duration) -> Option<Consumption> {
        let mut consumptions = self.list_consumptions(nonce_id, time).into_iter();
        consumptions.find(|consumption| !self.is_void_claim(consumption, time))
    }

    pub(super) fn is_void_claim(&self, consumption: &Consumption, time: Duration) -> bool {
        let Consumption::Session(session_id) = consumption else { return false };
        let session = self.store.read_record::<SessionRecord>(session_id, time);
        session.is_some_and(|session| matches!(session.outcome, SessionOutcome::Failed(_)))
    }

    pub(super) fn is_pending_claim(&self, consumption: &Consumption, time: Duration) -> bool {
        matches!(consumption, Consumption::Session(session_id)
            if self.store.read_record::<SessionRecord>(session_id, time).is_none())
    }

    pub(super) fn is_finished(&self, nonce_id: &str) -> bool {
        let record = self.store.read_record::<ReservationRecord>(nonce_id, self.now);
        record.is_some_and(|record| record.is_finished())
    }

    /// Lists the processes that were asked for a part of the reservation `nonce_id`, if that is recorded.
    pub(super) fn list_holders(&self, nonce_id: &str) -> Vec<ProcessId> {
        let versions = self.store.list_versions::<ReservationRecord>(nonce_id, Duration::MAX);
        let Some(&ReservationRecord { attempt_id, .. }) = versions.first() else {
            return Vec::new();
        };
        (0..self.processes.len())
            .filter(|id| {
                self.processes[*id].issued_nonces.reservation_attempts.contains(&attempt_id)
            })
            .collect()
    }

    pub(super) fn find_reservation_call(&self, nonce_id: &str) -> &CallEntry {
        let reservation = self.calls.iter().find(
            |entry| matches!(&entry.call, Call::ReserveNonce { nonce_id: other, .. } if other == nonce_id),
        );
        reservation.expect("a lost nonce was reserved")
    }

    /// Returns the nonce ID that `result` shows to be lost, and when that was recorded.
    fn find_loss(
        &self,
        index: CallIndex,
        result: &Result<Answer, CallError>,
    ) -> Option<(&str, Duration)> {
        let (Call::GetNonce { nonce_id }
        | Call::ReleaseNonce { nonce_id }
        | Call::Sign(SignCall { nonce_id: Some(nonce_id), .. })) = &self.calls[index].call
        else {
            return None;
        };
        let claimant = match self.read_consumption(nonce_id, self.now) {
            Some(Consumption::Session(session_id)) => Some(session_id),
            _ => None,
        };
        let is_lost = match (&self.calls[index].call, result) {
            (_, Ok(Answer::ReservationState(_, state, _))) => *state == ReservationState::Lost,
            (_, result) => result.as_ref().is_err_and(|error| error.code == ErrorCode::NonceLost),
        };
        let lost_at = match claimant {
            Some(session_id) => self.store.find_creation_time::<SessionRecord>(&session_id),
            None => {
                let generation = self.list_consumptions(nonce_id, self.now).len().saturating_sub(1);
                let id = ConsumptionRecord::format_id(nonce_id, generation as u32);
                self.store.find_creation_time::<ConsumptionRecord>(&id)
            }
        };
        is_lost.then_some((nonce_id, lost_at.unwrap_or(self.now)))
    }

    /// Returns whether the process `id` is a group or a replica with a table of bindings, in a cluster that has such tables.
    fn is_replaceable(&self, id: ProcessId) -> bool {
        let (spec, process) = (&self.cluster.spec, &self.processes[id]);
        !(spec.table_signers.is_empty() || spec.unannounced_nodes.contains(&process.name))
            && (process.role == Role::Group || spec.table_signers.contains(&process.name))
    }

    /// Only a second fault before the recovery from the first loses a shared nonce, or a fault that all replicas of a
    /// signer must take for a rollback, or a parent that ends it.
    fn has_lost_shared_part(&self, lifetime: &Period) -> bool {
        let period = lifetime.start().saturating_sub(MAX_REJOIN_DURATION)..=*lifetime.end();
        let faults = self.checkers.faults.list_faults(&period);
        let is_sufficient = |period: &&FaultPeriod| match period.fault {
            Fault::Dishonest(_) => true,
            Fault::UnreliableLinks => period.name == WITNESS,
            _ => false,
        };
        let is_overlapping = |(index, first): (usize, &&FaultPeriod)| {
            faults[index + 1..]
                .iter()
                .any(|second| second.starts_within(first, MAX_REJOIN_DURATION))
        };
        faults.iter().any(is_sufficient) || faults.iter().enumerate().any(is_overlapping)
    }

    fn has_lost_part(
        &self,
        holders: &[ProcessId],
        witnesses: &WitnessSet,
        lifetime: &Period,
    ) -> bool {
        // A group rebuilds its part, unless a holder lacks the capability for that.
        let lacks_capability = (holders.iter())
            .any(|id| self.cluster.spec.unannounced_nodes.contains(&self.processes[*id].name));
        let is_irreplaceable =
            |id: &&ProcessId| self.processes[**id].role == Role::Signer || lacks_capability;
        let has_conflict =
            holders.iter().any(|id| self.checkers.copies.has_conflict(*id, lifetime));
        holders.iter().filter(is_irreplaceable).any(|id| self.has_stopped_by(*id, *lifetime.end()))
            || holders.iter().any(|id| self.checkers.copies.has_detection(*id, lifetime))
            || self.checkers.faults.list_faults(lifetime).iter().any(|period| {
                let holder = (holders.iter().map(|id| &self.processes[*id]))
                    .find(|holder| period.is_fault_of(holder));
                match period.fault {
                    Fault::Crash | Fault::GracefulRestart => period.is_fault_of_any(witnesses),
                    Fault::MemoryClone | Fault::MemoryRollback => holder.is_some(),
                    Fault::Dishonest(_) => holder.is_some() || period.name == COORDINATOR,
                    // A witness takes a lost or repeated frame, which TLS rules out, for a rollback. Its conflict
                    // erases the nonces of the other witnesses too.
                    Fault::UnreliableLinks => {
                        period.is_fault_of_any(witnesses)
                            || period.name == WITNESS && has_conflict
                            || holder.is_some_and(|holder| holder.role == Role::Signer)
                    }
                    _ => false,
                }
            })
    }

    fn is_attempt_interrupted(
        &self,
        sender: ProcessId,
        holders: &[ProcessId],
        witnesses: &WitnessSet,
        attempt: &Period,
    ) -> bool {
        let (sent_at, lost_at) = (*attempt.start(), *attempt.end());
        let participants = [holders, &[sender]].concat();
        let has_closed_link =
            self.checkers.traffic.closed_links.iter().any(|(time, dialer, address)| {
                attempt.contains(time)
                    && participants.contains(dialer)
                    && holders.iter().any(|id| self.processes[*id].address == **address)
            });
        let has_expired = lost_at.saturating_sub(sent_at) >= MIN_STALL_DURATION;
        has_closed_link
            || self.has_stopped_by(sender, lost_at)
            || self.checkers.faults.list_faults(attempt).iter().any(|period| {
                let is_involved = period.is_fault_of_any(witnesses)
                    || participants.iter().any(|id| period.is_fault_of(&self.processes[*id]));
                // TLS closes a link that drops or repeats a frame.
                let corrupts_link =
                    matches!(period.fault, Fault::UnreliableLinks | Fault::Dishonest(_));
                // The emulated signer refuses while it lacks its witness, which any fault of either can cause.
                let can_refuse = period.is_fault_of_any(witnesses)
                    || holders.iter().map(|id| &self.processes[*id]).any(|holder| {
                        holder.role == Role::Signer
                            && self.cluster.spec.unannounced_nodes.contains(&holder.name)
                            && period.is_fault_of(holder)
                    });
                is_involved && (has_expired || corrupts_link) || can_refuse
            })
    }

    pub(super) fn has_stopped_by(&self, id: ProcessId, time: Duration) -> bool {
        self.processes[id].stopped_at.is_some_and(|stopped_at| stopped_at <= time)
    }
}
