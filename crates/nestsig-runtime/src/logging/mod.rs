//! The log of a long-running process. Writing to it never blocks, and repeated lines are limited.
//!
//! Beyond 1 MiB of unread lines, it drops them. In each minute, one cause is logged at most 3 times for one peer,
//! and 100 times in all. Libraries log at most warnings.

mod filter;
mod rate_limit;
mod writer;

use std::env::VarError;
use std::io::{IsTerminal, Write};
use std::sync::{Arc, OnceLock};

use nestsig_wire::machine::Metric;
use rate_limit::{RateLimitLayer, RateLimiter};
use tracing_subscriber::prelude::*;
use writer::LogQueue;

use crate::error::{Error, Result, describe_failure};

static QUEUE: OnceLock<Arc<LogQueue>> = OnceLock::new();

/// Returns a span whose events are not rate-limited. It is for the response to an operator's
/// signal, which the operator expects each time.
pub fn create_unlimited_span() -> tracing::Span {
    tracing::error_span!(rate_limit::UNLIMITED_SPAN_NAME)
}

/// Waits until the queued lines are written, or briefly if standard error is blocked.
pub fn flush_log() {
    if let Some(queue) = QUEUE.get() {
        queue.flush_lines();
    }
}

/// Logs to standard error as `NESTSIG_LOG` and `NESTSIG_LOG_FORMAT` select.
pub(crate) fn initialize_logging() -> Result<()> {
    let filter = filter::parse_filter(&read_variable(filter::VARIABLE)?)?;
    let (queue, limiter) = (Arc::new(LogQueue::default()), Arc::new(RateLimiter::default()));
    let layer = tracing_subscriber::fmt::layer().with_writer(queue.clone());
    let layer = match read_variable("NESTSIG_LOG_FORMAT")?.trim() {
        "text" | "" => layer.with_ansi(std::io::stderr().is_terminal()).boxed(),
        "json" => layer.json().flatten_event(true).with_current_span(false).boxed(),
        actual => {
            let (variable, expected) = ("NESTSIG_LOG_FORMAT", "`text` or `json`");
            return Err(Error::Environment { variable, expected, actual: actual.into() });
        }
    };
    let registry = tracing_subscriber::registry().with(layer).with(RateLimitLayer(limiter.clone()));
    if registry.with(filter).try_init().is_err() {
        // A program that embeds a node has installed its own subscriber.
        return Ok(());
    }
    let shared_queue = queue.clone();
    let write_lines = move || {
        loop {
            shared_queue.write_lines(&mut std::io::stderr(), rate_limit::WINDOW);
            limiter.finish_window();
        }
    };
    let thread = std::thread::Builder::new().name("log".into()).spawn(write_lines);
    thread.map_err(describe_failure("start the log thread"))?;
    // Without that thread, the last line must bypass the queue.
    QUEUE.get_or_init(|| queue);
    Ok(())
}

/// Writes why the process exits. Unlike `eprintln!`, it does not keep a node with a blocked standard
/// error from exiting.
pub fn write_last_line(line: std::fmt::Arguments<'_>) {
    match QUEUE.get() {
        Some(queue) => queue.push_line(format!("{line}\n").as_bytes()),
        None => _ = writeln!(std::io::stderr(), "{line}"),
    }
    flush_log();
}

pub(crate) fn collect_metrics(metrics: &mut Vec<Metric>) {
    let help = "Log lines that were lost because standard error was blocked.";
    let dropped_count = QUEUE.get().map_or(0, |queue| queue.get_dropped_count());
    metrics.push(Metric::new("log_lines_dropped_total", help, dropped_count as f64));
}

/// Returns an empty string if `variable` is not set.
fn read_variable(variable: &'static str) -> Result<String> {
    std::env::var(variable).or_else(|error| match error {
        VarError::NotPresent => Ok(String::new()),
        VarError::NotUnicode(value) => {
            let actual = value.to_string_lossy().into_owned();
            Err(Error::Environment { variable, expected: "UTF-8", actual })
        }
    })
}
