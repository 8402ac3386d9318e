//! Snapshots of a node's counters. They are taken only for a scrape, so counting costs an increment.

use prometheus::core::Metric as _;
use prometheus::{HistogramOpts, proto};

/// Upper bounds from 2 ms to 2 s, close enough to interpolate a percentile.
pub const LATENCY_BOUNDS_SECONDS: [f64; 21] = [
    0.002, 0.003, 0.004, 0.006, 0.008, 0.011, 0.016, 0.023, 0.032, 0.045, 0.064, 0.09, 0.128, 0.18,
    0.25, 0.36, 0.5, 0.72, 1.0, 1.4, 2.0,
];

/// One sample of a metric.
#[derive(Clone, Debug, PartialEq)]
pub struct Metric {
    /// Name without the `nestsig_` prefix. It ends in `_total` for a counter.
    pub name: &'static str,
    /// One-line description.
    pub help: &'static str,
    /// Label names and values.
    pub labels: Vec<(&'static str, String)>,
    /// Current value, or a histogram's number of observations.
    pub value: f64,
    /// The buckets, if this is a histogram.
    pub histogram: Option<proto::Histogram>,
}

impl Metric {
    /// Creates a counter or gauge without labels.
    pub fn new(name: &'static str, help: &'static str, value: f64) -> Self {
        Self { name, help, labels: Vec::new(), value, histogram: None }
    }

    /// Adds a label.
    pub fn with_label(mut self, name: &'static str, value: impl ToString) -> Self {
        self.labels.push((name, value.to_string()));
        self
    }

    /// Turns a number of observations into a histogram, given their `sum` and each bucket's upper
    /// bound and cumulative count.
    pub fn with_buckets(self, sum: f64, buckets: impl IntoIterator<Item = (f64, u64)>) -> Self {
        let convert_bucket = |(upper_bound, cumulative_count)| {
            let mut bucket = proto::Bucket::default();
            bucket.set_upper_bound(upper_bound);
            bucket.set_cumulative_count(cumulative_count);
            bucket
        };
        let mut histogram = proto::Histogram::default();
        histogram.set_sample_count(self.value as u64);
        histogram.set_sample_sum(sum);
        histogram.set_bucket(buckets.into_iter().map(convert_bucket).collect());
        Self { histogram: Some(histogram), ..self }
    }
}

/// A distribution of observed values.
#[derive(Clone, Debug)]
pub struct Histogram {
    name: &'static str,
    help: &'static str,
    buckets: prometheus::Histogram,
}

impl Histogram {
    /// Creates an empty histogram.
    ///
    /// # Panics
    ///
    /// If `name` is not a valid metric name, or `upper_bounds` are not ascending.
    pub fn new(name: &'static str, help: &'static str, upper_bounds: &[f64]) -> Self {
        let options = HistogramOpts::new(name, help).buckets(upper_bounds.to_vec());
        let buckets = prometheus::Histogram::with_opts(options).expect("the options are constant");
        Self { name, help, buckets }
    }

    /// Counts `value`.
    pub fn observe(&self, value: f64) {
        self.buckets.observe(value);
    }

    /// Returns the current counts.
    pub fn to_metric(&self) -> Metric {
        let histogram = self.buckets.metric().get_histogram().clone();
        let metric = Metric::new(self.name, self.help, histogram.get_sample_count() as f64);
        Metric { histogram: Some(histogram), ..metric }
    }
}
