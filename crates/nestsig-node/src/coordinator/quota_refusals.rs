//! Explains the reservations that a full quota leaves unanswered.
//!
//! A node answers only a limited rate of requests beyond a quota, so the others look late. They share the
//! refusal that the same subtree has given the same client at that time.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::blame::{Blame, Inquiry, Suspicion};
use super::call::{Culprit, CulpritReason};
use crate::control::TreeId;
use crate::fanout::ChildId;
use crate::report::Reason;
use crate::wire::reservation_id::{ClientTag, get_client_tag};

/// The period over which a node limits its refusals.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(1);

/// The latest refusal of each client, tree and child, with its time.
#[derive(Default)]
pub(super) struct QuotaRefusals(BTreeMap<(ClientTag, TreeId, ChildId), (Instant, Culprit)>);

impl QuotaRefusals {
    /// Keeps the `suspicion` of `inquiry` if it is a refusal.
    pub(super) fn record_suspicion(&mut self, inquiry: &Inquiry, suspicion: &Suspicion) {
        if suspicion.culprit.reason == Reason::QuotaExceeded.into() {
            let refusal = (suspicion.found_at, suspicion.culprit.clone());
            self.0.extend(create_key(inquiry).map(|key| (key, refusal)));
        }
    }

    /// Replaces the `blame` for `inquiry` with the refusal that explains it, if any.
    pub(super) fn explain_lateness(&self, inquiry: &Inquiry, blame: Blame) -> Blame {
        match (&blame, create_key(inquiry).and_then(|key| self.0.get(&key))) {
            (Blame::Awaited(Some(late)), Some((refused_at, refusal)))
                if late.reason == CulpritReason::Late
                    && refusal.path.starts_with(&late.path)
                    && inquiry.opened_at <= *refused_at + REFUSAL_LIFETIME =>
            {
                Blame::Awaited(Some(refusal.clone()))
            }
            _ => blame,
        }
    }
}

fn create_key(inquiry: &Inquiry) -> Option<(ClientTag, TreeId, ChildId)> {
    let evidence = inquiry.evidence.as_ref()?;
    Some((get_client_tag(&evidence.attempt_id)?, inquiry.tree.id, evidence.child_id?))
}
