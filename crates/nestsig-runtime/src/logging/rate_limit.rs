//! Limits repeated events per cause, so that a frequent cause cannot hide a rare one.
//!
//! An event's *cause* is its call site with the text of its `error` or `reason` field, without the
//! words that contain digits. Its *subject* is its cause with its spans and other text fields.

use std::collections::HashMap;
use std::fmt::{Debug, Write};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tracing::field::{Field, Visit};
use tracing::span::{Attributes, Id};
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::Layer;
use tracing_subscriber::layer::Context;
use tracing_subscriber::registry::LookupSpan;

pub(super) const WINDOW: std::time::Duration = std::time::Duration::from_secs(60);
pub(super) const UNLIMITED_SPAN_NAME: &str = "signal";
const MAX_LINES_PER_SUBJECT: u32 = 3;
const MAX_LINES_PER_CAUSE: u32 = 100;
/// Further causes of a call site count as one. This bounds memory if a peer chooses the text.
const MAX_CAUSES_PER_CALL_SITE: usize = 32;

#[derive(Default)]
pub(super) struct RateLimiter(Mutex<CallSites>);

type CallSites = HashMap<tracing::callsite::Identifier, HashMap<Option<u64>, CauseCounts>>;

#[derive(Default)]
struct CauseCounts {
    line_count: u32,
    subject_line_counts: HashMap<u64, u32>,
    suppressed_count: u64,
    last_suppressed_text: String,
}

impl RateLimiter {
    /// Resets the limits, and logs one summary for each cause that exceeded them.
    pub(super) fn finish_window(&self) {
        let call_sites = std::mem::take(&mut *self.lock_call_sites());
        for counts in call_sites.into_values().flat_map(HashMap::into_values) {
            let (line_count, last) = (counts.suppressed_count, counts.last_suppressed_text.trim());
            if line_count > 0 {
                tracing::warn!(line_count, last, "suppressed repeated log lines");
            }
        }
    }

    fn admit_event(&self, event: &Event<'_>, fields: Fields) -> bool {
        let mut call_sites = self.lock_call_sites();
        let causes = call_sites.entry(event.metadata().callsite()).or_default();
        let cause = Some(fields.cause.finish()).filter(|cause| {
            causes.len() < MAX_CAUSES_PER_CALL_SITE || causes.contains_key(&Some(*cause))
        });
        let counts = causes.entry(cause).or_default();
        if counts.line_count < MAX_LINES_PER_CAUSE {
            let line_count = counts.subject_line_counts.entry(fields.subject.finish()).or_default();
            if *line_count < MAX_LINES_PER_SUBJECT {
                *line_count += 1;
                counts.line_count += 1;
                return true;
            }
        }
        counts.suppressed_count += 1;
        counts.last_suppressed_text = fields.text;
        false
    }

    fn lock_call_sites(&self) -> MutexGuard<'_, CallSites> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The fields of an event or span.
#[derive(Default)]
struct Fields {
    cause: DefaultHasher,
    subject: DefaultHasher,
    text: String,
}

impl Visit for Fields {
    fn record_debug(&mut self, field: &Field, value: &dyn Debug) {
        let value = format!("{value:?}");
        let _ = write!(self.text, " {field}={value}");
        match field.name() {
            "message" | "error" | "reason" => (value.split_whitespace())
                .filter(|word| !word.contains(char::is_numeric))
                .for_each(|word| word.hash(&mut self.cause)),
            // Each connection has another source port.
            "remote_address" => value.rsplit_once(':').map(|(ip, _)| ip).hash(&mut self.subject),
            _ => value.hash(&mut self.subject),
        }
    }

    // Numbers are counts, indexes and durations, which differ between repeats.
    fn record_u64(&mut self, _: &Field, _: u64) {}
    fn record_i64(&mut self, _: &Field, _: i64) {}
    fn record_f64(&mut self, _: &Field, _: f64) {}
}

pub(super) struct RateLimitLayer(pub(super) Arc<RateLimiter>);

impl<S: Subscriber + for<'a> LookupSpan<'a>> Layer<S> for RateLimitLayer {
    fn on_new_span(&self, attributes: &Attributes<'_>, id: &Id, context: Context<'_, S>) {
        let mut fields = Fields::default();
        attributes.record(&mut fields);
        if let Some(span) = context.span(id) {
            span.extensions_mut().insert(fields);
        }
    }

    fn event_enabled(&self, event: &Event<'_>, context: Context<'_, S>) -> bool {
        let metadata = event.metadata();
        if *metadata.level() >= Level::DEBUG || metadata.target() == module_path!() {
            return true;
        }
        let mut fields = Fields::default();
        for span in context.event_scope(event).into_iter().flatten() {
            if span.name() == UNLIMITED_SPAN_NAME {
                return true;
            }
            let subject = span.extensions().get::<Fields>().map(|fields| fields.subject.finish());
            subject.hash(&mut fields.subject);
        }
        event.record(&mut fields);
        self.0.admit_event(event, fields)
    }
}

#[cfg(test)]
mod tests {
    use tracing_subscriber::prelude::*;

    use super::*;

    fn capture_log(log_events: impl FnOnce(&RateLimiter)) -> String {
        let (file, limiter) = (tempfile::NamedTempFile::new().unwrap(), Arc::default());
        let output = tracing_subscriber::fmt::layer().with_writer(file.reopen().unwrap());
        let subscriber = tracing_subscriber::registry()
            .with(output.with_ansi(false))
            .with(RateLimitLayer(Arc::clone(&limiter)));
        tracing::subscriber::with_default(subscriber, || log_events(&limiter));
        std::fs::read_to_string(file).unwrap()
    }

    fn log_failure(peer: &str, error: &str) {
        let _span = tracing::error_span!("dial", peer).entered();
        tracing::warn!(error, "failed");
    }

    #[test]
    fn frequent_event_hides_neither_another_cause_nor_another_peer() {
        let log = capture_log(|limiter| {
            (0..1000).for_each(|index| log_failure("a", &format!("timeout after {index}ms")));
            log_failure("a", "unknown issuer");
            log_failure("b", "timeout after 1ms");
            limiter.finish_window();
            log_failure("a", "timeout after 5000ms");
        });
        assert_eq!(log.lines().count(), 7, "{log}");
        for expected in ["unknown issuer", "peer=\"b\"", "line_count=997", "5000ms"] {
            assert!(log.contains(expected), "{expected}: {log}");
        }
    }

    #[test]
    fn distinct_subjects_and_causes_are_bounded() {
        let log = capture_log(|_| (0..1000).for_each(|index| log_failure(&index.to_string(), "x")));
        assert_eq!(log.lines().count(), MAX_LINES_PER_CAUSE as usize);
        let log = capture_log(|_| (0..1000).for_each(|index| log_failure("a", &"x".repeat(index))));
        assert_eq!(log.lines().count(), MAX_CAUSES_PER_CALL_SITE + MAX_LINES_PER_SUBJECT as usize);
    }

    #[test]
    fn responses_to_signals_are_not_limited() {
        let log = capture_log(|_| {
            let _span = crate::logging::create_unlimited_span().entered();
            (0..10).for_each(|_| log_failure("a", "x"));
        });
        assert_eq!(log.lines().count(), 10);
    }
}
