//! Promise 4: a call ends by its deadline, and a failure names the responsible subtree.

use std::ops::Range;

use nestsig_records::call::{Call, CallError, Culprit, ErrorCode, SignCall};
use nestsig_records::records::Consumption;

use crate::{COORDINATOR, CallIndex, Simulation};

impl Simulation {
    pub(super) fn check_deadline(&self, index: CallIndex) {
        let entry = &self.calls[index];
        let (resumed_at, wakeup) =
            (self.processes[entry.coordinator].resumed_at, self.timing.wakeup);
        // A paused coordinator accepts no call, and answers an expired one as soon as it resumes.
        let deadline = self.checkers.traffic.acceptance_times[&index] + entry.timeout;
        let [latency, limit] =
            [self.now, deadline.max(resumed_at) + wakeup].map(|time| time - entry.submitted_at);
        assert!(
            latency <= limit,
            "promise 4: call {index} was answered after {latency:?}, expected at most {limit:?}"
        );
    }

    /// Checks what must hold under any combination of faults.
    pub(super) fn check_culprits(&self, index: CallIndex, error: &CallError) {
        let (Some(tree), ErrorCode::Failed | ErrorCode::NonceLost) =
            (self.calls[index].get_tree(), error.code)
        else {
            return;
        };
        assert!(
            !error.culprits.is_empty(),
            "promise 4: call {index} failed without a culprit: {error}"
        );
        let has_reservation =
            matches!(&self.calls[index].call, Call::Sign(call) if call.nonce_id.is_some());
        for Culprit { path, reason, .. } in &error.culprits {
            let reason = reason.as_str();
            assert!(
                reason != "interrupted"
                    || self.has_claim(index)
                    || self.has_competing_request(index, path),
                "promise 4: call {index} had not signed, but returned {error}"
            );
            assert!(
                self.cluster.paths[tree].values().any(|known| known == path),
                "promise 4: call {index} blames {path:?}, which is not a path of tree {tree}"
            );
            // A copy of a signer can hold another nonce under an ID that the original issued. Only
            // a reserved nonce outlives its link, and so can be requested from the copy.
            let is_mismatch = has_reservation && reason == "invalid_context";
            let is_faulty = |node: &str| {
                self.checkers.dishonest_nodes.contains(node)
                    || is_mismatch && self.checkers.copied_signers.contains(node)
            };
            let mut nodes = path.iter().map(String::as_str).chain([COORDINATOR]);
            assert!(
                !reason.starts_with("invalid_") || nodes.any(is_faulty),
                "promise 4: call {index} blames the honest path {path:?} for {reason}"
            );
        }
    }

    /// Returns whether the session of the call `index` has claimed its reserved nonce, which follows its signature.
    fn has_claim(&self, index: CallIndex) -> bool {
        let Call::Sign(call) = &self.calls[index].call else { return false };
        let claim = Consumption::Session(call.session_id.as_str().into());
        call.nonce_id
            .iter()
            .any(|nonce_id| self.list_consumptions(nonce_id, self.now).contains(&claim))
    }

    /// Returns whether another request can have bound the nonce of the call `index` at the end of `path`.
    pub(super) fn has_competing_request(&self, index: CallIndex, path: &[String]) -> bool {
        let Call::Sign(SignCall { nonce_id: Some(nonce_id), message, .. }) =
            &self.calls[index].call
        else {
            return false;
        };
        let is_altered = |name: &String| {
            self.checkers.altered_requests.contains(&(name.clone(), message.clone()))
        };
        let mut nodes = path.iter().map(String::as_str).chain([COORDINATOR]);
        self.has_different_requests(nonce_id, self.now)
            || path.last().is_some_and(is_altered)
            || nodes.any(|node| self.checkers.dishonest_nodes.contains(node))
    }

    /// Waits for the calls `indexes`, which must all succeed.
    pub fn check_success(&mut self, indexes: Range<CallIndex>) {
        for (entry, index) in self.wait_for_calls(indexes.clone()).into_iter().zip(indexes) {
            assert!(
                matches!(entry.result, Some(Ok(_))),
                "availability: call {index} returned {:?}, expected success",
                entry.result
            );
        }
    }

    /// Waits for the calls `indexes`, during which only `node` is faulty. Those on trees without it
    /// must succeed. The others must blame exactly `node` for one of `reasons`, or succeed if `may_succeed`.
    pub(crate) fn check_exact_culprit(
        &mut self,
        indexes: Range<CallIndex>,
        node: &str,
        reasons: &[&str],
        may_succeed: bool,
    ) {
        for (entry, index) in self.wait_for_calls(indexes.clone()).into_iter().zip(indexes) {
            let Some(path) = entry.get_tree().and_then(|tree| self.cluster.paths[tree].get(node))
            else {
                self.check_success(index..index + 1);
                continue;
            };
            let is_expected = match &entry.result {
                Some(Ok(_)) => may_succeed,
                Some(Err(error)) => {
                    error.culprits.iter().map(|culprit| &culprit.path).eq([path]) && {
                        let reason = error.culprits[0].reason.as_str();
                        let code = if reason == "late" {
                            ErrorCode::OutcomeUnknown
                        } else {
                            ErrorCode::Failed
                        };
                        error.code == code && reasons.contains(&reason)
                    }
                }
                None => false,
            };
            assert!(
                is_expected,
                "promise 4: call {index} returned {:?}, expected the culprit {path:?} for {reasons:?}",
                entry.result
            );
        }
    }
}
