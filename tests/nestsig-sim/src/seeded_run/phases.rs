//! The phases of a randomized run.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use nestsig_coordinator::HedgingPolicy;
use nestsig_records::call::{Answer, Call, DEFAULT_TIMEOUT, ErrorCode, ReservationState};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::cluster::Role;
use crate::{COORDINATOR, CallIndex, Fault, Misbehavior, Simulation, StoreFault};

/// Exceeds the keepalive timeout, the longest quarantine and the longest drain.
pub(super) const DRAIN_DURATION: Duration = Duration::from_secs(6);

/// What a fault of one process does to the sessions that depend on that process.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Impact {
    /// They succeed.
    None,
    /// They fail for this reason, unless a retry uses another replica.
    Failure(&'static str),
    /// They time out, unless a hedge uses another replica.
    Stall,
    /// They fail for this reason if they use the process, whatever other replicas there are.
    Refusal(&'static str),
}

/// Returns `None` for the faults whose effect on a session is not determined.
fn predict_impact(fault: Fault) -> Option<Impact> {
    use Misbehavior::{
        CorruptSignatures, ForgedReports, InvalidNonces, SpuriousNotices, SubstitutedNonces,
        WithheldRefills, WithheldSignatures, WrongHints, WrongReplyTypes,
    };

    Some(match fault {
        Fault::GracefulRestart
        | Fault::LinkReset
        | Fault::SlowNetwork(_)
        | Fault::SlowJobs(_)
        | Fault::DelayedReplies(_)
        | Fault::HeldRequests(_)
        | Fault::Dishonest(SpuriousNotices | WrongHints) => Impact::None,
        Fault::Crash | Fault::Dishonest(WithheldRefills) => Impact::Failure("timeout"),
        Fault::Dishonest(CorruptSignatures | SubstitutedNonces | WrongReplyTypes) => {
            Impact::Failure("invalid_partial_signature")
        }
        Fault::Dishonest(InvalidNonces) => Impact::Failure("invalid_nonce"),
        Fault::Pause
        | Fault::Partition
        | Fault::OneWayPartition
        | Fault::Dishonest(WithheldSignatures) => Impact::Stall,
        Fault::Freeze => Impact::Refusal("refused"),
        Fault::Dishonest(ForgedReports) => Impact::Refusal("undisclosed"),
        _ => return None,
    })
}

const SINGLE_USE_TIMEOUT: Duration = Duration::from_secs(8);

impl Simulation {
    /// Injects one fault under load, and checks the exact outcome of every session.
    pub(super) fn run_single_fault(&mut self) {
        let faults = Fault::list_all(self.draw_delay(Duration::from_millis(50)));
        let (name, replica, fault, impact) = loop {
            if let Some((name, replica, fault)) = self.choose_fault(&faults)
                && let Some(impact) = predict_impact(fault)
                && (self.cluster.roles[&name].is_child()
                    || name != COORDINATOR && self.cluster.spec.count_replicas(&name) > 1)
            {
                break (name, replica, fault, impact);
            }
        };
        let has_other_replica = self.cluster.spec.count_replicas(&name) > 1;
        let is_masked = match impact {
            Impact::None => true,
            Impact::Failure(_) => has_other_replica,
            Impact::Stall => {
                has_other_replica
                    && (self.cluster.spec.hedging != HedgingPolicy::Off
                        || self.cluster.roles[&name] == Role::Witness)
            }
            Impact::Refusal(_) => false,
        };

        let earlier_calls = self.run_sessions(5);
        self.inject_fault(&name, replica, fault);
        let later_calls = self.run_sessions(25);
        if is_masked {
            self.check_success(earlier_calls.start..later_calls.end);
        } else {
            // A stall is a verdict if every replica is silent, or if one admits a reply that it has dropped.
            let is_evident = match fault {
                Fault::Dishonest(_) => !self.cluster.spec.unannounced_nodes.contains(&name),
                _ => !has_other_replica,
            };
            let has_replicated_ancestor = (self.cluster.spec.replica_counts.iter())
                .any(|(other, count)| *count > 1 && self.cluster.is_ancestor(other, &name));
            let reasons = match impact {
                Impact::Failure(reason) | Impact::Refusal(reason) => &[reason][..],
                _ if !is_evident => &["late"],
                // A group's verdict does not count once its sibling has signed with the other replica.
                _ if has_other_replica && has_replicated_ancestor => &["timeout", "late"],
                _ => &["timeout"],
            };
            let has_valid_pool = matches!(
                fault,
                Fault::Dishonest(
                    Misbehavior::InvalidNonces
                        | Misbehavior::SubstitutedNonces
                        | Misbehavior::WithheldRefills
                )
            );
            self.check_exact_culprit(earlier_calls, &name, reasons, true);
            self.check_exact_culprit(
                later_calls,
                &name,
                reasons,
                has_other_replica || has_valid_pool,
            );
        }
        self.clear_faults(&name, replica);
        self.run_for(DRAIN_DURATION);
    }

    /// Stops, pauses or isolates one coordinator under load. The sessions of the others must succeed.
    pub(super) fn run_coordinator_fault(&mut self) {
        let faults =
            [Fault::Crash, Fault::GracefulRestart, Fault::Pause, Fault::Partition, Fault::OldDisk];
        let fault = faults[self.rng.random_range(0..faults.len())];
        let replica = self.rng.random_range(0..self.cluster.spec.count_replicas(COORDINATOR));
        let first_index = self.run_sessions(5).start;
        self.inject_fault(COORDINATOR, replica, fault);
        let calls = first_index..self.run_sessions(15).end;
        self.clear_faults(COORDINATOR, replica);
        self.run_for(DRAIN_DURATION);
        for index in calls {
            if self.processes[self.calls[index].coordinator].replica != replica {
                self.check_success(index..index + 1);
            }
        }
    }

    /// Runs every type of call under a random subset of the faults, several at a time.
    pub(super) fn run_overlapping_faults(&mut self) {
        let duration = Duration::from_millis(250 << self.rng.random_range(0..6));
        let all_faults = Fault::list_all(self.draw_delay(duration / 8));
        let (kind_count, has_store_faults) = (self.rng.random_range(1..12), self.rng.random());
        let faults: Vec<_> = all_faults.sample(&mut self.rng, kind_count).copied().collect();
        for _ in 0..self.rng.random_range(2..20) {
            let start_delay = self.rng.random_range(Duration::ZERO..duration);
            let length = self.draw_delay(duration - start_delay) / self.rng.random_range(1..8);
            match self.rng.random_range(0..16) {
                0..4 if has_store_faults => {
                    let fault = StoreFault::ALL.choose(&mut self.rng).copied();
                    self.schedule_task(start_delay, move |simulation| {
                        simulation.set_store_fault(fault)
                    });
                    self.schedule_task(start_delay + length, |simulation| {
                        simulation.set_store_fault(None)
                    });
                }
                4 => self.schedule_task(start_delay, Self::change_replica_count),
                _ => {
                    let Some((name, replica, fault)) = self.choose_fault(&faults) else { continue };
                    let target = name.clone();
                    self.schedule_task(start_delay, move |simulation| {
                        simulation.inject_fault(&target, replica, fault)
                    });
                    self.schedule_task(start_delay + length, move |simulation| {
                        simulation.clear_faults(&name, replica)
                    });
                }
            }
        }
        self.run_load(compute_rate(150, duration), duration, Self::submit_random_call);
    }

    /// Checks that signing resumes, that every ID can be resolved, and that nothing is left over. An
    /// earlier recovery has resolved the sessions before the call `first_index`.
    pub(super) fn run_recovery(&mut self, first_index: CallIndex) {
        self.set_store_fault(None);
        self.clear_capacities();
        for (name, replica) in self.list_replicas() {
            self.clear_faults(&name, replica);
        }
        self.run_for(DRAIN_DURATION);
        let history = self.wait_for_calls(0..self.calls.len());
        self.wait_until_ready();
        let calls = self.run_sessions(15);
        self.check_success(calls);

        let (mut repeats, mut releases) = (BTreeMap::new(), BTreeMap::new());
        let mut released_ids = BTreeSet::new();
        for (index, entry) in history.into_iter().enumerate() {
            let is_released = matches!(
                entry.result,
                Some(Ok(Answer::ReservationState(_, ReservationState::Released, _)))
            );
            // A signed ID needs no release, even for an attempt that was never recorded.
            if let (Call::Sign(call), Some(Ok(_))) = (&entry.call, &entry.result)
                && !self.may_lose_cancellation(entry.submitted_at)
            {
                released_ids.extend(call.nonce_id.clone());
            }
            match entry.call {
                Call::ReleaseNonce { nonce_id }
                    if is_released && !self.may_lose_cancellation(entry.submitted_at) =>
                {
                    _ = released_ids.insert(nonce_id)
                }
                Call::Sign(call) if index >= first_index => {
                    _ = repeats.entry(call.session_id.clone()).or_insert(Call::Sign(call))
                }
                Call::ReserveNonce { nonce_id, .. } => {
                    _ = releases.insert(nonce_id.clone(), Call::ReleaseNonce { nonce_id })
                }
                _ => {}
            }
        }
        self.resolve_calls(repeats.into_values());
        releases.retain(|nonce_id, _| !released_ids.contains(nonce_id));
        self.resolve_calls(releases.into_values());
        self.check_quiescence();
    }

    fn resolve_calls(&mut self, calls: impl Iterator<Item = Call>) {
        let indexes: Vec<_> =
            calls.filter_map(|call| self.submit_call(call, DEFAULT_TIMEOUT)).collect();
        for index in indexes {
            let mut result = self.wait_for_result(index);
            // A node without capabilities gets one request for a reserved nonce, and a fault may have dropped it.
            let is_reserved =
                matches!(&self.calls[index].call, Call::Sign(call) if call.nonce_id.is_some());
            if is_reserved
                && !self.cluster.spec.unannounced_nodes.is_empty()
                && result.as_ref().is_err_and(|error| error.code == ErrorCode::OutcomeUnknown)
            {
                self.run_for(SINGLE_USE_TIMEOUT);
                result = self.execute_call(self.calls[index].call.clone());
            }
            if let Err(error) = result {
                let is_resolved =
                    !matches!(error.code, ErrorCode::OutcomeUnknown | ErrorCode::Overloaded);
                assert!(
                    is_resolved,
                    "availability: call {index} returned {error} after all faults ended"
                );
            }
        }
    }

    /// Submits about `count` new sessions, as a burst or over up to 2 s.
    pub(super) fn run_sessions(&mut self, count: u32) -> Range<CallIndex> {
        let duration = Duration::from_millis(4 << self.rng.random_range(0..10));
        self.run_load(compute_rate(count, duration), duration, Self::submit_new_session)
    }

    pub(super) fn choose_fault(&mut self, faults: &[Fault]) -> Option<(String, usize, Fault)> {
        let fault = *faults.choose(&mut self.rng)?;
        let targets = self
            .list_replicas()
            .into_iter()
            .filter(|(name, _)| fault.applies_to(self.cluster.roles[name]));
        targets.choose(&mut self.rng).map(|(name, replica)| (name, replica, fault))
    }

    fn change_replica_count(&mut self) {
        let children = self.cluster.roles.iter().filter(|(name, role)| {
            // A table has exactly three replicas.
            role.is_child() && !self.cluster.spec.table_signers.contains(*name)
        });
        let Some(name) = children.map(|(name, _)| name.clone()).choose(&mut self.rng) else {
            return;
        };
        let count = if self.cluster.spec.count_replicas(&name) == 1 { 2 } else { 1 };
        self.increment_count("reconfiguration".into());
        self.reconfigure_cluster(|spec| _ = spec.replica_counts.insert(name, count));
    }
}

fn compute_rate(count: u32, duration: Duration) -> u32 {
    (f64::from(count) / duration.as_secs_f64()) as u32
}
