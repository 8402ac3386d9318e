//! Converts samples to the data model of the `prometheus` crate, which encodes them.

use std::collections::BTreeMap;

use nestsig_tls::Credentials;
use nestsig_wire::machine::Metric;
use prometheus::TextEncoder;
use prometheus::proto::{self, LabelPair, MetricFamily, MetricType};

pub(crate) const CONTENT_TYPE: &str = prometheus::TEXT_FORMAT;

/// Groups `metrics` into families, and returns them in the text format.
pub(crate) fn encode_metrics(metrics: Vec<Metric>) -> prometheus::Result<String> {
    let mut families = BTreeMap::<_, MetricFamily>::new();
    for metric in metrics {
        let (name, help) = (metric.name, metric.help);
        let (kind, sample) = convert_metric(metric);
        let family = families.entry(name).or_insert_with(|| {
            let mut family = MetricFamily::default();
            family.set_name(format!("nestsig_{name}"));
            family.set_help(help.into());
            family.set_field_type(kind);
            family
        });
        family.mut_metric().push(sample);
    }
    TextEncoder::new().encode_to_string(&Vec::from_iter(families.into_values()))
}

/// Appends the times at which the certificates of a node and of its peers expire.
pub(crate) fn collect_expiries(credentials: &Credentials, metrics: &mut Vec<Metric>) {
    for (file, _, expiry) in credentials.list_expiries() {
        let (name, help) =
            ("certificate_expiry_timestamp_seconds", "The earliest expiry in a file.");
        metrics.push(Metric::new(name, help, expiry.unix_seconds as f64).with_label("file", file));
    }
    for (peer, expiry) in credentials.get_peer_expiries().list_expiries() {
        let name = "peer_certificate_expiry_timestamp_seconds";
        let help = "The earliest expiry among a peer's open connections and its latest handshake.";
        metrics.push(Metric::new(name, help, expiry.unix_seconds as f64).with_label("peer", peer));
    }
}

fn convert_metric(metric: Metric) -> (MetricType, proto::Metric) {
    let convert_label = |(name, value): (&str, String)| {
        let mut label = LabelPair::default();
        label.set_name(name.into());
        label.set_value(value);
        label
    };
    let mut sample =
        proto::Metric::from_label(metric.labels.into_iter().map(convert_label).collect());
    let kind = if let Some(histogram) = metric.histogram {
        sample.set_histogram(histogram);
        MetricType::HISTOGRAM
    } else if metric.name.ends_with("_total") {
        let mut counter = proto::Counter::default();
        counter.set_value(metric.value);
        sample.set_counter(counter);
        MetricType::COUNTER
    } else {
        let mut gauge = proto::Gauge::default();
        gauge.set_value(metric.value);
        sample.set_gauge(gauge);
        MetricType::GAUGE
    };
    (kind, sample)
}

#[cfg(test)]
mod tests {
    use nestsig_wire::metrics::Histogram;

    use super::*;

    #[test]
    fn samples_are_grouped_typed_and_escaped() {
        let histogram = Histogram::new("b", "B.", &[1.0]);
        [0.5, 3.0].into_iter().for_each(|value| histogram.observe(value));
        let metrics = vec![
            Metric::new("a_total", "A.", 1.0).with_label("x", "\"\\\n"),
            histogram.to_metric().with_label("x", 1),
            Metric::new("c_count", "C.", 0.5),
            Metric::new("a_total", "A.", 3.0).with_label("x", 1).with_label("y", 2),
        ];
        let expected = r#"# HELP nestsig_a_total A.
# TYPE nestsig_a_total counter
nestsig_a_total{x="\"\\\n"} 1
nestsig_a_total{x="1",y="2"} 3
# HELP nestsig_b B.
# TYPE nestsig_b histogram
nestsig_b_bucket{x="1",le="1"} 1
nestsig_b_bucket{x="1",le="+Inf"} 2
nestsig_b_sum{x="1"} 3.5
nestsig_b_count{x="1"} 2
# HELP nestsig_c_count C.
# TYPE nestsig_c_count gauge
nestsig_c_count 0.5
"#;
        assert_eq!(encode_metrics(metrics).unwrap(), expected);
    }
}
