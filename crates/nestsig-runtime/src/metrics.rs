//! The Prometheus text format, version 0.0.4.

use std::collections::{BTreeMap, HashSet};

use nestsig_node::machine::Metric;

pub(crate) const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

/// Groups `metrics` into families. Samples named `X_bucket`, `X_sum` and `X_count` form a histogram.
pub(crate) fn encode_metrics(metrics: &[Metric]) -> String {
    let histograms: HashSet<_> =
        metrics.iter().filter_map(|metric| metric.name.strip_suffix("_bucket")).collect();
    let mut families = BTreeMap::new();
    for metric in metrics {
        let (family, kind) = match metric.name.rsplit_once('_') {
            Some((stem, "bucket" | "sum" | "count")) if histograms.contains(stem) => {
                (stem, "histogram")
            }
            Some((_, "total")) => (metric.name, "counter"),
            _ => (metric.name, "gauge"),
        };
        let text = families.entry(family).or_insert_with(|| {
            format!("# HELP nestsig_{family} {}\n# TYPE nestsig_{family} {kind}\n", metric.help)
        });
        text.push_str(&encode_sample(metric));
    }
    families.into_values().collect()
}

fn encode_sample(Metric { name, labels, value, .. }: &Metric) -> String {
    if labels.is_empty() {
        return format!("nestsig_{name} {value}\n");
    }
    let escape = |text: &str| text.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
    let labels: Vec<_> =
        labels.iter().map(|(label, text)| format!("{label}=\"{}\"", escape(text))).collect();
    format!("nestsig_{name}{{{}}} {value}\n", labels.join(","))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn samples_are_grouped_typed_and_escaped() {
        let metrics = [
            Metric::new("a_total", "A.", 1.0).with_label("x", "\"\\\n"),
            Metric::new("b_bucket", "B.", 2.0).with_label("le", "+Inf"),
            Metric::new("c_count", "C.", 0.5),
            Metric::new("b_count", "B.", 2.0),
            Metric::new("a_total", "A.", 3.0).with_label("x", 1).with_label("y", 2),
        ];
        let expected = r#"# HELP nestsig_a_total A.
# TYPE nestsig_a_total counter
nestsig_a_total{x="\"\\\n"} 1
nestsig_a_total{x="1",y="2"} 3
# HELP nestsig_b B.
# TYPE nestsig_b histogram
nestsig_b_bucket{le="+Inf"} 2
nestsig_b_count 2
# HELP nestsig_c_count C.
# TYPE nestsig_c_count gauge
nestsig_c_count 0.5
"#;
        assert_eq!(encode_metrics(&metrics), expected);
    }
}
