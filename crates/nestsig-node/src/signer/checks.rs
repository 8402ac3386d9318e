//! Answers whether a reserved nonce can sign.
//!
//! A signing request consumes its nonce whatever the result. A check therefore passes only if the witness
//! of the nonce's incarnation has just answered, the audit log accepts entries, and no request waits for the
//! rate limit.

use std::collections::VecDeque;
use std::time::Instant;

use nestsig_signer_core::IncarnationId;

use super::Signer;
use crate::parents::Query;
use crate::report::Reason;
use crate::wire::NonceState;

/// The checks that wait for the witness of each incarnation, earliest deadline first.
#[derive(Default)]
pub(super) struct PendingChecks(Vec<(IncarnationId, VecDeque<Query>)>);

impl PendingChecks {
    pub(super) fn get_next_timeout(&self) -> Option<Instant> {
        self.0.iter().filter_map(|(_, checks)| Some(checks.front()?.deadline)).min()
    }

    fn insert_check(&mut self, id: IncarnationId, check: Query) {
        match self.0.iter_mut().find(|(other_id, _)| *other_id == id) {
            Some((_, checks)) => {
                let index = checks.partition_point(|other| other.deadline <= check.deadline);
                checks.insert(index, check);
            }
            None => self.0.push((id, [check].into())),
        }
    }
}

impl Signer {
    pub(super) fn handle_query(&mut self, now: Instant, query: Query) {
        let Some(id) = self.parents.get_queried_nonce(&query).map(|nonce| nonce.incarnation_id())
        else {
            return self.parents.reject_query(now, query, Reason::NonceLost);
        };
        if query.header.is_some() && self.replies.probe_audit_log_failure(now) {
            self.parents.reject_query(now, query, Reason::Unavailable);
        } else if query.header.is_some() && !self.throttled_tasks.is_empty() {
            self.parents.reject_query(now, query, Reason::RateLimited);
        } else if query.header.is_some() && self.witnesses.probe_unless_confirmed(now, id) {
            self.pending_checks.insert_check(id, query);
        } else if self.witnesses.is_responsive(now, id) {
            self.parents.send_nonce_state(now, query, NonceState::Live);
        } else {
            self.parents.reject_query(now, query, Reason::Unavailable);
        }
    }

    /// Answers the checks whose witness has answered, whose nonce is erased, or whose deadline has passed.
    pub(super) fn finish_checks(&mut self, now: Instant) {
        for (id, mut checks) in std::mem::take(&mut self.pending_checks.0) {
            if !self.witnesses.probe_unless_confirmed(now, id) {
                checks.into_iter().for_each(|check| self.handle_query(now, check));
                continue;
            }
            while let Some(check) = checks.pop_front_if(|check| check.deadline <= now) {
                self.parents.reject_query(now, check, Reason::Unavailable);
            }
            self.pending_checks.0.extend((!checks.is_empty()).then_some((id, checks)));
        }
    }
}
