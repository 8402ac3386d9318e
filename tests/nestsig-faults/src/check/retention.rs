//! Retention: an ID expires only after its period, and is never recorded afterwards.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};

use super::sessions::{Fingerprint, compute_fingerprint};
use crate::history::{Call, CallKind};

/// The length of a UUID's text.
const UUID_LENGTH: usize = 36;

/// A cluster's retention period, on the clock of a history.
#[derive(Clone, Copy, Debug)]
pub struct Retention {
    /// The value of `retention_s`, in milliseconds.
    pub period_ms: f64,
    /// The Unix time at which the history's clock is 0.
    pub start_unix_ms: f64,
}

/// What the answers so far reveal about the expiry of one session ID.
#[derive(Default)]
struct Expiry {
    /// When a client first knew that the ID has expired.
    expired_ms: Option<f64>,
    /// The start of the first signing call that may have recorded the ID.
    submitted_ms: Option<f64>,
    has_record: bool,
    has_complete_counterparty_signature: bool,
    has_erase_call: bool,
}

#[derive(Default)]
pub(super) struct Expiries {
    /// Without it, no ID may expire.
    pub(super) retention: Option<Retention>,
    by_id: BTreeMap<Fingerprint, Expiry>,
    /// The reservations that an earlier session has named without a rejection. The others are live, and never expire.
    used_nonce_ids: BTreeSet<Fingerprint>,
}

impl Expiries {
    /// Checks `call` against the calls that ended before it.
    pub(super) fn check_call(&mut self, call: &Call) -> Result<()> {
        let error_code = call.error_code.as_deref();
        let missing_nonce_id = call.nonce_id.as_ref().filter(|_| error_code == Some("not_found"));
        if let Some(id) =
            missing_nonce_id.or((error_code == Some("expired")).then_some(&call.session_id))
        {
            let retention = self.retention.context("the cluster has no retention period")?;
            let is_live = missing_nonce_id.is_some()
                && !self.used_nonce_ids.contains(&compute_fingerprint(id));
            ensure!(!is_live, "a live reservation was deleted");
            let id =
                call.nonce_id.as_ref().filter(|_| call.kind == CallKind::Reserve).unwrap_or(id);
            let created_ms = parse_unix_time_ms(id).context("the ID has no time")?;
            let age_ms = retention.start_unix_ms + call.get_end_ms() - created_ms;
            ensure!(age_ms >= retention.period_ms, "the ID is only {age_ms} ms old");
        }
        if self.retention.is_none() || call.kind == CallKind::Reserve {
            return Ok(());
        }
        let is_rejected =
            matches!(error_code, Some("overloaded" | "unauthorized" | "invalid_request"));
        if !is_rejected && missing_nonce_id.is_none() {
            self.used_nonce_ids.extend(call.nonce_id.iter().map(compute_fingerprint));
        }
        let expiry = self.by_id.entry(compute_fingerprint(&call.session_id)).or_default();
        expiry.has_erase_call |= call.kind == CallKind::Erase;
        expiry.has_complete_counterparty_signature |=
            call.signature.is_some() && call.partial_signature.is_some();
        expiry.has_record |= matches!(error_code, None | Some("failed" | "nonce_lost" | "erased"));
        match error_code {
            Some("expired") => _ = expiry.expired_ms.get_or_insert(call.get_end_ms()),
            Some("not_found") if missing_nonce_id.is_some() => {}
            Some("not_found") => ensure!(
                expiry.expired_ms.is_none_or(|expired_ms| call.start_ms <= expired_ms),
                "the ID had expired"
            ),
            _ if is_rejected => {}
            _ if call.kind == CallKind::Sign => {
                expiry.submitted_ms =
                    Some(expiry.submitted_ms.unwrap_or(f64::INFINITY).min(call.start_ms));
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns the violations that a call still in progress could have explained.
    pub(super) fn find_unexplained_answers(&self) -> impl Iterator<Item = &'static str> {
        self.by_id.values().filter(|expiry| expiry.expired_ms.is_some()).filter_map(|expiry| {
            if expiry.has_complete_counterparty_signature && !expiry.has_erase_call {
                Some("a complete counterparty signature expired without an erase call")
            } else if expiry.has_record && expiry.submitted_ms > expiry.expired_ms {
                Some("an ID was first recorded after it had expired")
            } else {
                None
            }
        })
    }
}

/// Returns the time of an ID that ends in a UUIDv7 (RFC 9562).
fn parse_unix_time_ms(id: &str) -> Option<f64> {
    let fields: Vec<_> = id.get(id.len().checked_sub(UUID_LENGTH)?..)?.split('-').collect();
    let [high, low, version, _, _] = fields[..] else { return None };
    let time_ms = u64::from_str_radix(&[high, low].concat(), 16).ok()?;
    version.starts_with('7').then_some(time_ms as f64)
}
