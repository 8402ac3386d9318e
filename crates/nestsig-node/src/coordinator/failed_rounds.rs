//! Selects, among a call's failed rounds, the one that explains the call's failure.

use std::time::{Duration, Instant};

use super::blame::Evidence;
use crate::fanout::ChildId;
use crate::report::is_blank_report;

#[derive(Default)]
pub(super) struct FailedRounds {
    evidence: Option<Box<Evidence>>,
    /// The time that each child's failed rounds, and the waits after them, have cost.
    lost_times: Vec<(ChildId, Duration)>,
    /// The child of the latest failed round that names one, and that round's end.
    latest: Option<(ChildId, Instant)>,
}

impl FailedRounds {
    /// Keeps the earliest verdict. Otherwise it keeps the longest round, preferably one with a path, of
    /// the child that has cost the most time.
    pub(super) fn record_round(&mut self, evidence: Box<Evidence>) {
        if let Some(child_id) = evidence.child_id {
            let period = &evidence.period;
            if let Some((previous_id, failed_at)) = self.latest.replace((child_id, period.end)) {
                self.add_lost_time(previous_id, period.start.saturating_duration_since(failed_at));
            }
            self.add_lost_time(child_id, period.end - period.start);
        }
        let rank_round = |Evidence { fault, child_id, period, .. }: &Evidence| {
            (
                !fault.is_retryable,
                child_id.is_some() && !fault.report.as_ref().is_some_and(is_blank_report),
                self.lost_times
                    .iter()
                    .find(|(id, _)| Some(*id) == *child_id)
                    .map(|(_, time)| *time),
                period.end - period.start,
            )
        };
        if self.evidence.as_ref().is_none_or(|earlier| {
            earlier.fault.is_retryable && rank_round(&evidence) > rank_round(earlier)
        }) {
            self.evidence = Some(evidence);
        }
    }

    pub(super) fn get_latest_child(&self) -> Option<ChildId> {
        self.latest.map(|(child_id, _)| child_id)
    }

    pub(super) fn take_evidence(&mut self) -> Option<Box<Evidence>> {
        self.evidence.take()
    }

    fn add_lost_time(&mut self, child_id: ChildId, time: Duration) {
        match self.lost_times.iter_mut().find(|(id, _)| *id == child_id) {
            Some((_, total)) => *total += time,
            None => self.lost_times.push((child_id, time)),
        }
    }
}
