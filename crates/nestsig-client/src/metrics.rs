//! Reads the Prometheus metrics of a nestsig process.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Empty, Limited};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;

const MAX_BODY_BYTES: usize = 64 * 1024 * 1024;

type BoxError = Box<dyn std::error::Error + Send + Sync>;

/// A `GET` request failed, timed out or had a status other than 2xx.
#[derive(Debug, thiserror::Error)]
#[error("cannot fetch {url}")]
pub struct FetchError {
    url: String,
    source: BoxError,
}

/// Returns the body at an `http://` URL.
pub async fn fetch_text(url: &str, timeout: Duration) -> Result<String, FetchError> {
    let fetch = async {
        let client = Client::builder(TokioExecutor::new()).build_http::<Empty<Bytes>>();
        let response = client.get(url.parse()?).await?;
        if !response.status().is_success() {
            return Err(format!("expected status 200, got {}", response.status()).into());
        }
        let body = Limited::new(response.into_body(), MAX_BODY_BYTES).collect().await?;
        Ok::<_, BoxError>(String::from_utf8(body.to_bytes().into())?)
    };
    let result = tokio::time::timeout(timeout, fetch).await;
    result
        .unwrap_or_else(|elapsed| Err(elapsed.into()))
        .map_err(|source| FetchError { url: url.into(), source })
}

/// One line of the text exposition format.
#[derive(Clone, Copy, Debug)]
pub struct Sample<'a> {
    /// The metric's name.
    pub name: &'a str,
    /// The sample's value.
    pub value: f64,
    labels: &'a str,
}

impl<'a> Sample<'a> {
    /// Returns a label's value. nestsig's label values contain no commas and need no escapes.
    pub fn get_label(&self, name: &str) -> Option<&'a str> {
        let mut pairs = self.labels.split(',').filter_map(|pair| pair.split_once('='));
        pairs.find(|(key, _)| *key == name).map(|(_, value)| value.trim_matches('"'))
    }
}

/// Returns the samples in `text`.
pub fn parse_samples(text: &str) -> impl Iterator<Item = Sample<'_>> {
    text.lines().filter(|line| !line.starts_with('#')).filter_map(|line| {
        let (series, value) = line.rsplit_once(' ')?;
        let (name, labels) = series.trim_end_matches('}').split_once('{').unwrap_or((series, ""));
        Some(Sample { name, labels, value: value.parse().ok()? })
    })
}

/// Sums the samples of the metric `name` that have all of `labels`, or returns `None` if none does.
pub fn sum_metric(text: &str, name: &str, labels: &[(&str, &str)]) -> Option<f64> {
    parse_samples(text)
        .filter(|sample| sample.name == name)
        .filter(|sample| labels.iter().all(|(key, value)| sample.get_label(key) == Some(value)))
        .map(|sample| sample.value)
        .reduce(|sum, value| sum + value)
}
