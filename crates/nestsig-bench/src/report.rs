//! The result of a run, as JSON and as a table.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use crate::channel_updates::{Step, UpdateResult};
use crate::recorder::{ErrorSummary, Recorder};
use crate::resources::Usage;
use crate::verifier::Outcome;
use crate::workload::Workload;

/// Stands for infinity, which JSON lacks. Unlike `null`, it fails every `p99_ms < limit` check.
const INFINITE_MS: f64 = f64::MAX;

/// The result of a run. `Serialize` gives the JSON form and `Display` the table.
#[derive(Debug, Serialize)]
pub struct Report {
    #[serde(flatten)]
    pub(crate) total: Statistics,
    pub(crate) offered_rate: f64,
    pub(crate) duration_s: f64,
    /// The start of the run, which is the origin of the history's `start_ms`.
    pub(crate) start_unix_ms: f64,
    #[serde(flatten)]
    pub(crate) usage: Usage,
    pub(crate) errors: Vec<ErrorSummary>,
    pub(crate) failed_reservations: usize,
    /// A signal ended the run early, after `duration_s`.
    #[serde(skip)]
    pub is_interrupted: bool,
    /// With `--channel-updates`, the latency of each call and of the whole update. A call that did not
    /// succeed in time counts as infinitely slow, and so do the later ones of its update.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) calls: BTreeMap<Step, Percentiles>,
    /// Entry `i` covers the sessions whose intended send time is in second `i`.
    pub(crate) seconds: Vec<Statistics>,
}

#[derive(Debug, Serialize)]
pub(crate) struct Statistics {
    pub(crate) sent: usize,
    pub(crate) signed: usize,
    failed: usize,
    pub(crate) rejected: usize,
    unknown: usize,
    invalid: usize,
    /// The signed sessions that took longer than their timeout.
    late: usize,
    /// Over all sessions. One that was not signed in time counts as infinitely slow.
    #[serde(flatten)]
    latency: Percentiles,
    /// Over the signed sessions only, including late ones.
    signed_latency: Percentiles,
}

#[derive(Debug, PartialEq, Serialize)]
pub(crate) struct Percentiles {
    p50_ms: f64,
    p90_ms: f64,
    p99_ms: f64,
    p999_ms: f64,
    max_ms: f64,
}

pub(crate) fn convert_to_ms(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1e3
}

impl Percentiles {
    /// Nearest-rank percentiles of `count` values, of which those beyond `sorted` are infinite.
    fn compute(sorted: &[Duration], count: usize) -> Self {
        let [p50_ms, p90_ms, p99_ms, p999_ms, max_ms] =
            [500, 900, 990, 999, 1000].map(|per_mille| {
                let index = (count * per_mille).div_ceil(1000).saturating_sub(1);
                sorted.get(index).copied().map_or(INFINITE_MS, convert_to_ms)
            });
        Self { p50_ms, p90_ms, p99_ms, p999_ms, max_ms }
    }

    pub(crate) fn compute_steps(
        workload: &Workload,
        updates: &[UpdateResult],
    ) -> BTreeMap<Step, Self> {
        let timeout = Duration::from_millis(workload.options.timeout_ms.into());
        let steps = Step::ALL.into_iter().filter(|_| !updates.is_empty()).map(|step| {
            let mut latencies: Vec<_> =
                (updates.iter().filter_map(|update| update.latencies[step as usize]))
                    .filter(|latency| *latency <= timeout || step == Step::WholeUpdate)
                    .collect();
            latencies.sort_unstable();
            (step, Self::compute(&latencies, updates.len()))
        });
        steps.collect()
    }
}

impl Statistics {
    pub(crate) fn compute(
        workload: &Workload,
        recorder: &Recorder,
        outcomes: &[Outcome],
        indexes: Range<usize>,
    ) -> Self {
        let count_outcome = |expected| {
            outcomes[indexes.clone()].iter().filter(|outcome| **outcome == expected).count()
        };
        let mut latencies: Vec<_> = (indexes.clone())
            .filter(|index| outcomes[*index] == Outcome::Signed)
            .map(|index| recorder.wait_for_session(index).latency)
            .collect();
        latencies.sort_unstable();
        let timeout = Duration::from_millis(workload.options.timeout_ms.into());
        let on_time_count = latencies.partition_point(|latency| *latency <= timeout);
        Self {
            sent: indexes.len(),
            signed: latencies.len(),
            failed: count_outcome(Outcome::Failed),
            rejected: count_outcome(Outcome::Rejected),
            unknown: count_outcome(Outcome::Unknown),
            invalid: count_outcome(Outcome::Invalid),
            late: latencies.len() - on_time_count,
            latency: Percentiles::compute(&latencies[..on_time_count], indexes.len()),
            signed_latency: Percentiles::compute(&latencies, latencies.len()),
        }
    }

    pub(crate) fn compute_series(
        workload: &Workload,
        recorder: &Recorder,
        outcomes: &[Outcome],
    ) -> Vec<Self> {
        let find_first_index =
            |second| workload.sessions.partition_point(|session| session.start.as_secs() < second);
        (0..workload.options.duration_s.ceil() as u64)
            .map(|second| find_first_index(second)..find_first_index(second + 1))
            .map(|indexes| Self::compute(workload, recorder, outcomes, indexes))
            .collect()
    }
}

impl Report {
    /// Returns the number of answers that reported a success and did not verify.
    pub fn get_invalid_count(&self) -> usize {
        self.total.invalid
    }

    fn write_usage(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let usage = &self.usage;
        let format_cpu = |ms: Option<f64>| ms.map_or("-".into(), |ms| format!("{ms:.3}"));
        if !usage.roles.is_empty() {
            writeln!(output, "\nrole          processes  CPU ms/session  largest RSS, MB")?;
            for (role, usage) in &usage.roles {
                let (role, cpu) = (role.as_str(), format_cpu(usage.cpu_ms_per_session));
                writeln!(
                    output,
                    "{role:13} {:9} {cpu:>15} {:16.1}",
                    usage.process_count, usage.max_resident_mb
                )?;
            }
            writeln!(output, "{:23} {:>15}\n", "total", format_cpu(usage.cpu_ms_per_session))?;
        }
        if usage.unmeasured_process_count > 0 {
            writeln!(
                output,
                "processes not measured (remote, stopped or restarted): {}",
                usage.unmeasured_process_count
            )?;
        }
        if let Some(peer_ms) = usage.peer_cpu_ms_per_session {
            let ratio = usage.peer_cpu_ratio.map(|ratio| format!(", {ratio:.2} times the total"));
            writeln!(
                output,
                "flat libsecp256k1 MuSig2: {peer_ms:.3} CPU ms/session{}",
                ratio.unwrap_or_default()
            )?;
        }
        if let Some(peer_ms) = usage.loaded_peer_cpu_ms_per_session {
            writeln!(output, "  the same during the load: {peer_ms:.3} CPU ms/session")?;
        }
        if let Some(attempts) = usage.attempts_per_session {
            writeln!(output, "attempts per session: {attempts:.3}")?;
        }
        write!(output, "load generator: {:.2} cores", usage.bench_cpu_s / self.duration_s)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Statistics { sent, signed, failed, rejected, unknown, invalid, late, .. } = self.total;
        let rate = (signed - late) as f64 / self.duration_s;
        writeln!(
            output,
            "sent {sent} sessions in {} s; {rate:.0}/s signed in time and verified",
            self.duration_s
        )?;
        writeln!(
            output,
            "signed {signed} ({late} late), failed {failed}, rejected {rejected}, \
             unknown {unknown}, invalid {invalid}"
        )?;
        for ErrorSummary { count, first } in &self.errors {
            writeln!(output, "  first of {count}: {first}")?;
        }
        if self.failed_reservations > 0 {
            writeln!(output, "failed reservations: {}", self.failed_reservations)?;
        }
        writeln!(output, "\nlatency, ms         p50       p90       p99     p99.9       max")?;
        writeln!(output, "all sessions {}", self.total.latency)?;
        if self.total.signed_latency != self.total.latency {
            writeln!(output, "signed only  {}", self.total.signed_latency)?;
        }
        for (step, latency) in &self.calls {
            writeln!(output, "{:13}{latency}", step.get_label())?;
        }
        self.write_usage(output)
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        [self.p50_ms, self.p90_ms, self.p99_ms, self.p999_ms, self.max_ms].into_iter().try_for_each(
            |ms| write!(output, "{:10.2}", if ms == INFINITE_MS { f64::INFINITY } else { ms }),
        )
    }
}

#[cfg(test)]
mod tests {
    use nestsig_client::{Response, Session};

    use super::*;
    use crate::workload::tests::generate_workload;

    #[test]
    fn rejected_and_late_sessions_count_as_infinitely_slow() {
        let workload = generate_workload("--rate 1000 --timeout-ms 999");
        let recorder = Recorder::new(&workload);
        for index in 0..1000 {
            let latency = Duration::from_millis(index as u64 + 1);
            recorder.record_session(index, latency, Ok(Response::Session(Session::default())));
        }
        let mut outcomes = [Outcome::Signed; 1000];
        outcomes[0] = Outcome::Rejected;
        let Statistics { signed, late, rejected, latency, signed_latency, .. } =
            Statistics::compute(&workload, &recorder, &outcomes, 0..1000);
        assert_eq!((signed, late, rejected), (999, 1, 1));
        assert_eq!((latency.p50_ms, latency.p99_ms, latency.p999_ms), (501.0, 991.0, INFINITE_MS));
        assert_eq!(signed_latency.max_ms, 1000.0);
    }
}
