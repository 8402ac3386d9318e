//! Reading a process's plain HTTP endpoints.

use std::time::Duration;

use anyhow::Result;
pub use nestsig_client::metrics::sum_metric;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns the body of a successful `GET` of an `http://` URL.
pub async fn fetch_text(url: &str) -> Result<String> {
    Ok(nestsig_client::metrics::fetch_text(url, REQUEST_TIMEOUT).await?)
}
