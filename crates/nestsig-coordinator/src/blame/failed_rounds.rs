//! Selects, among a call's failed rounds, the one that explains the call's failure.

use std::ops::Range;
use std::time::{Duration, Instant};

use nestsig_node::fanout::ChildId;
use nestsig_wire::report::is_blank_report;

use super::Evidence;

#[derive(Default)]
pub(crate) struct FailedRounds {
    evidence: Option<Box<Evidence>>,
    /// The period of each failed round and of the wait after it, by their starts. Hedges overlap.
    lost_periods: Vec<(ChildId, Range<Instant>)>,
    /// The child of the latest failed round that names one, and that round's end.
    latest: Option<(ChildId, Instant)>,
}

impl FailedRounds {
    /// Keeps the earliest verdict. Otherwise it keeps the longest round, preferably one with a path, of
    /// the child that has cost the most time.
    pub(crate) fn record_round(&mut self, evidence: Box<Evidence>) {
        if let Some(child_id) = evidence.child_id {
            let period = &evidence.period;
            if let Some((previous_id, failed_at)) = self.latest.replace((child_id, period.end)) {
                self.insert_period(previous_id, failed_at..period.start.max(failed_at));
            }
            self.insert_period(child_id, period.clone());
        }
        let rank_round = |Evidence { fault, child_id, period, .. }: &Evidence| {
            (
                !fault.is_retryable,
                child_id.is_some() && !fault.report.as_ref().is_some_and(is_blank_report),
                child_id.map(|child_id| self.sum_lost_time(child_id)),
                period.end - period.start,
            )
        };
        if self.evidence.as_ref().is_none_or(|earlier| {
            earlier.fault.is_retryable && rank_round(&evidence) > rank_round(earlier)
        }) {
            self.evidence = Some(evidence);
        }
    }

    pub(crate) fn get_latest_child(&self) -> Option<ChildId> {
        self.latest.map(|(child_id, _)| child_id)
    }

    pub(crate) fn take_evidence(&mut self) -> Option<Box<Evidence>> {
        self.evidence.take()
    }

    fn insert_period(&mut self, child_id: ChildId, period: Range<Instant>) {
        let index = self.lost_periods.partition_point(|(_, other)| other.start <= period.start);
        self.lost_periods.insert(index, (child_id, period));
    }

    /// Returns the length of the union of the periods of `child_id`.
    fn sum_lost_time(&self, child_id: ChildId) -> Duration {
        let (mut total, mut counted_until) = (Duration::ZERO, None);
        for (_, period) in self.lost_periods.iter().filter(|(id, _)| *id == child_id) {
            let start = period.start.max(counted_until.unwrap_or(period.start));
            total += period.end.saturating_duration_since(start);
            counted_until = counted_until.max(Some(period.end));
        }
        total
    }
}
