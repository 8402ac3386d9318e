//! What clients experience: the duration of sessions, and errors by client and by culprit.
//!
//! The series of errors and of culprits beyond 1,024 count as `(other)`.

use std::collections::BTreeMap;
use std::time::Instant;

use nestsig_proto::v1::call::Request;
use nestsig_proto::v1::{Error, ErrorCode};
use nestsig_wire::metrics::{Histogram, Metric};
use parking_lot::Mutex;

/// Includes 2 s, the default timeout and the objective of the alert rules.
const DURATION_BOUNDS_SECONDS: [f64; 14] =
    [0.002, 0.005, 0.01, 0.015, 0.02, 0.03, 0.05, 0.1, 0.25, 0.5, 1.0, 2.0, 5.0, 15.0];
/// A faulty group can report any number of culprit paths.
const MAX_SERIES_COUNT: usize = 1024;
/// The label of unlisted clients, and of series beyond the limit. It is not a valid name.
pub(crate) const OTHER_LABEL: &str = "(other)";

/// What is counted for a call, besides its error code.
#[derive(Clone, Copy)]
pub(crate) enum CallClass {
    Session {
        start_time: Instant,
    },
    Reservation,
    /// It asks no signer, so its culprits are those of an earlier call.
    Other,
}

impl CallClass {
    pub(crate) fn classify_request(request: &Request) -> Self {
        match request {
            Request::Sign(_) | Request::SignWithCounterparty(_) => {
                Self::Session { start_time: Instant::now() }
            }
            Request::ReserveNonce(_) => Self::Reservation,
            _ => Self::Other,
        }
    }
}

pub(crate) struct CallMetrics {
    signed_durations: Histogram,
    unsigned_durations: Histogram,
    errors: LabeledCounter,
    culprits: LabeledCounter,
}

impl CallMetrics {
    pub(crate) fn new() -> Self {
        let create_histogram = || {
            let help = "Time from a signing call's arrival to its answer.";
            Histogram::new("session_duration_seconds", help, &DURATION_BOUNDS_SECONDS)
        };
        Self {
            signed_durations: create_histogram(),
            unsigned_durations: create_histogram(),
            errors: LabeledCounter::new(
                "client_errors_total",
                "Calls that ended with an error.",
                ["client", "code"],
            ),
            culprits: LabeledCounter::new(
                "culprits_total",
                "Failed sessions and reservations by culprit.",
                ["culprit", "reason"],
            ),
        }
    }

    pub(crate) fn record_answer(&self, client: &str, class: CallClass, error: Option<&Error>) {
        if let CallClass::Session { start_time } = class {
            let seconds = start_time.elapsed().as_secs_f64();
            match error.map(Error::code) {
                None => self.signed_durations.observe(seconds),
                Some(
                    ErrorCode::Failed
                    | ErrorCode::NonceLost
                    | ErrorCode::OutcomeUnknown
                    | ErrorCode::Overloaded,
                ) => self.unsigned_durations.observe(seconds),
                // The request was at fault, not the service.
                Some(_) => {}
            }
        }
        let Some(error) = error else { return };
        self.errors.increment([client.into(), error.code().to_string()]);
        if !matches!(class, CallClass::Other) {
            for culprit in &error.culprits {
                self.culprits.increment([culprit.path.join("/"), culprit.reason.clone()]);
            }
        }
    }

    pub(crate) fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        metrics.push(self.signed_durations.to_metric().with_label("outcome", "signed"));
        metrics.push(self.unsigned_durations.to_metric().with_label("outcome", "unsigned"));
        self.errors.collect_metrics(metrics);
        self.culprits.collect_metrics(metrics);
    }
}

/// A counter with two labels and a bounded number of series.
struct LabeledCounter {
    template: Metric,
    label_names: [&'static str; 2],
    counts: Mutex<BTreeMap<[String; 2], u64>>,
}

impl LabeledCounter {
    fn new(name: &'static str, help: &'static str, label_names: [&'static str; 2]) -> Self {
        let counts = Mutex::new([([OTHER_LABEL; 2].map(String::from), 0)].into());
        Self { template: Metric::new(name, help, 0.0), label_names, counts }
    }

    fn increment(&self, mut label_values: [String; 2]) {
        let mut counts = self.counts.lock();
        if counts.len() >= MAX_SERIES_COUNT && !counts.contains_key(&label_values) {
            label_values = [OTHER_LABEL; 2].map(String::from);
        }
        *counts.entry(label_values).or_default() += 1;
    }

    fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        metrics.extend(self.counts.lock().iter().map(|(label_values, count)| Metric {
            labels: self.label_names.into_iter().zip(label_values.clone()).collect(),
            value: *count as f64,
            ..self.template.clone()
        }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn series_beyond_the_limit_are_counted_together() {
        let (counter, mut metrics) = (LabeledCounter::new("a_total", "A.", ["x", "y"]), Vec::new());
        (0..2000).for_each(|index| counter.increment([index.to_string(), String::new()]));
        counter.collect_metrics(&mut metrics);
        assert_eq!(metrics.len(), MAX_SERIES_COUNT);
        assert_eq!(metrics.iter().map(|metric| metric.value).sum::<f64>(), 2000.0);
    }
}
