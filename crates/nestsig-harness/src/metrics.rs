//! Reading a process's plain HTTP endpoints.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use http_body_util::BodyExt;
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns the body of a successful `GET` of an `http://` URL.
pub async fn fetch_text(url: &str) -> Result<String> {
    let request = async {
        let client = Client::builder(TokioExecutor::new()).build_http::<String>();
        let response = client.get(url.parse()?).await?;
        ensure!(response.status().is_success(), "GET {url}: status {}", response.status());
        Ok(String::from_utf8(response.collect().await?.to_bytes().into())?)
    };
    tokio::time::timeout(REQUEST_TIMEOUT, request).await.with_context(|| format!("GET {url}"))?
}

/// Sums the samples of the metric `name` that have all `labels`, in Prometheus text format.
/// Returns `None` if there is no such sample.
pub fn sum_metric(text: &str, name: &str, labels: &[(&str, &str)]) -> Option<f64> {
    let values = text.lines().filter_map(|line| {
        let (label_set, value) = line.strip_prefix(name)?.rsplit_once(' ')?;
        let pairs: Vec<_> = label_set.trim_matches(['{', '}']).split(',').collect();
        let has_label =
            |(key, value): &(&str, &str)| pairs.contains(&&*format!("{key}=\"{value}\""));
        let is_match =
            (label_set.is_empty() || label_set.starts_with('{')) && labels.iter().all(has_label);
        value.parse::<f64>().ok().filter(|_| is_match)
    });
    values.reduce(|sum, value| sum + value)
}
