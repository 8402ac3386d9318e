//! Decides which subtree a call names, and whether its failure is recorded.
//!
//! A call uses another round's evidence only if that concerns the child rather than the request, and
//! either still holds or has held for most of the call's time. Evidence lags by a round trip, so it counts
//! only if a child that had returned before the call would have been noticed.
//!
//! Evidence about the child is a timeout, invalid data, or the failure of a probe. A silence that has ended counts only
//! if it lasted for the child's heartbeat timeout within the call. The silence of the signer that holds a reserved
//! nonce is a verdict even if another replica works, once a fetch has shown that none can replace it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use nestsig_node::control::TreeId;
use nestsig_node::control::admission::Stage;
use nestsig_node::fanout::{ChildId, ReplicaSet};
use nestsig_records::call::{Culprit, CulpritReason};
use nestsig_wire::report::Reason;
use rustc_hash::FxHashMap;

use super::{Blame, Inquiry, Suspicion};
use crate::trees::Tree;

/// A verdict that no later round confirms expires this long after that round would have ended.
const VERDICT_GRACE_PERIOD: Duration = Duration::from_secs(2);
/// Two rounds with at most this time between them are consecutive.
const MAX_ROUND_GAP: Duration = Duration::from_millis(50);

/// Consecutive verdicts on one child, without a delivery between them.
struct Outage {
    /// The latest one.
    verdict: Suspicion,
    /// Whether that is from a probe. A child that cannot sign may still supply nonces from its pools.
    lacks_nonces: bool,
    started_at: Instant,
    recovered_at: Option<Instant>,
}

/// The best explanation of why a child is late.
struct Finding {
    suspicion: Suspicion,
    /// The time of the child's next partial signature, which needed every node below it.
    refuted_at: Option<Instant>,
}

impl Finding {
    /// Returns whether it names what `other` has waited for. A round with a delayed report ends at an
    /// ancestor of the late node, and one with little time also misses healthy nodes.
    fn explains_suspicion(&self, other: &Suspicion) -> bool {
        let Suspicion { culprit, found_at, duration, .. } = &self.suspicion;
        let started_at = other.found_at - other.duration;
        let is_ancestor = culprit.path.starts_with(&other.culprit.path)
            && started_at <= *found_at + MAX_ROUND_GAP
            && self.covers_period(started_at..other.found_at);
        is_ancestor || other.found_at <= *found_at + *duration && *duration > 2 * other.duration
    }

    /// Returns whether it held for at least the first half of `period`.
    fn covers_period(&self, period: Range<Instant>) -> bool {
        self.refuted_at.is_none_or(|refuted_at| refuted_at - period.start > period.end - refuted_at)
    }
}

#[derive(Default)]
struct Diagnosis {
    /// A timeout concerns every tree, and has the key `None`.
    outages: BTreeMap<Option<TreeId>, Outage>,
    finding: Option<Finding>,
    delivered_at: Option<Instant>,
}

impl Diagnosis {
    /// Ends the outages that concern `tree_id`, if a round that ended at `found_at` `refutes` them.
    fn end_outages(
        &mut self,
        found_at: Instant,
        tree_id: TreeId,
        refutes: impl Fn(&Outage) -> bool,
    ) {
        for key in [None, Some(tree_id)] {
            if let Some(outage) = self.outages.get_mut(&key)
                && outage.verdict.found_at < found_at
                && refutes(outage)
            {
                outage.recovered_at.get_or_insert(found_at);
            }
        }
    }
}

/// What all rounds have shown about each child. Calls that wait for it share that.
#[derive(Default)]
pub(crate) struct Diagnoses(FxHashMap<ChildId, Diagnosis>);

impl Diagnoses {
    pub(crate) fn record_delivery(&mut self, now: Instant, child_id: ChildId, stage: Stage) {
        let Diagnosis { outages, finding, delivered_at } = self.0.entry(child_id).or_default();
        *delivered_at = Some(now);
        outages.retain(|tree_id, outage| {
            outage.recovered_at.get_or_insert(now);
            tree_id.is_none()
        });
        // A leaf that is late to sign may still reserve nonces at once.
        if let (Stage::Signing(_), Some(finding)) = (stage, finding) {
            finding.refuted_at.get_or_insert(now);
        }
    }

    /// Notes that a probe for `tree_id` has obtained a nonce.
    pub(crate) fn record_successful_probe(
        &mut self,
        now: Instant,
        child_id: ChildId,
        tree_id: TreeId,
    ) {
        if let Some(diagnosis) = self.0.get_mut(&child_id) {
            diagnosis.end_outages(now, tree_id, |outage| outage.lacks_nonces);
        }
    }

    /// A probe has no request, so every verdict of a round that `is_probe` concerns the child.
    pub(crate) fn record_suspicion(&mut self, suspicion: &Suspicion, is_probe: bool) {
        use Reason::{InvalidNonce, InvalidPartialSignature, Timeout};

        let Suspicion { culprit, is_verdict, tree_id, child_id, found_at, duration } = suspicion;
        let diagnosis = self.0.entry(*child_id).or_default();
        if !is_verdict {
            // The node's parent would have given a verdict if it were still silent.
            diagnosis.end_outages(*found_at, *tree_id, |outage| {
                outage.verdict.culprit.path == culprit.path
            });
        }
        let Diagnosis { outages, finding, delivered_at } = diagnosis;
        let concerns_child = is_probe
            || matches!(
                culprit.reason,
                CulpritReason::Reported(Timeout | InvalidNonce | InvalidPartialSignature)
            );
        let key = (culprit.reason != Timeout.into()).then_some(*tree_id);
        let known = outages.get(&key);
        if *is_verdict
            && concerns_child
            && known.is_none_or(|known| known.verdict.found_at <= *found_at)
        {
            let round_start = *found_at - *duration;
            let continued =
                known.filter(|known| round_start <= known.verdict.found_at + VERDICT_GRACE_PERIOD);
            let started_at =
                continued.map_or(round_start, |known| known.started_at.min(round_start));
            let outage = Outage {
                verdict: suspicion.clone(),
                lacks_nonces: is_probe,
                started_at: started_at.max(delivered_at.unwrap_or(started_at)),
                recovered_at: delivered_at.filter(|delivered_at| delivered_at > found_at),
            };
            outages.insert(key, outage);
        }
        match finding {
            Some(Finding { suspicion: known, refuted_at: None })
                if known.culprit.path == culprit.path =>
            {
                known.found_at = known.found_at.max(*found_at);
                known.duration = known.duration.max(*duration);
            }
            Some(known)
                if known.explains_suspicion(suspicion)
                    && !(is_probe && known.refuted_at.is_some()) => {}
            _ => *finding = Some(Finding { suspicion: suspicion.clone(), refuted_at: None }),
        }
    }

    /// Takes the path that the trace of a stalled attempt has found, unless a round has explained the stall.
    /// A trace says nothing about silence, so it ends no outage.
    pub(crate) fn record_stall(&mut self, suspicion: Suspicion) {
        let Diagnosis { finding, delivered_at, .. } = self.0.entry(suspicion.child_id).or_default();
        let known = finding.as_ref().filter(|known| known.refuted_at.is_none());
        let known_path =
            known.map_or(&suspicion.culprit.path[..1], |known| &known.suspicion.culprit.path);
        let path = &suspicion.culprit.path;
        if path.len() > known_path.len()
            && path.starts_with(known_path)
            && *delivered_at < Some(suspicion.found_at - suspicion.duration)
        {
            *finding = Some(Finding { suspicion, refuted_at: None });
        }
    }

    /// Returns the latest verdict on `child_id`, if it has delivered nothing since.
    pub(crate) fn get_current_verdict(&self, child_id: ChildId) -> Option<&Culprit> {
        let outages =
            self.0.get(&child_id)?.outages.values().filter(|outage| outage.recovered_at.is_none());
        Some(&outages.max_by_key(|outage| outage.verdict.found_at)?.verdict.culprit)
    }

    /// Returns the culprit to record for a call that ran during `period`, has the evidence `own` and waited for
    /// `blocker`. Of several children that it lacked, that is the one that it lacked for longest.
    pub(crate) fn find_verdict<'a>(
        &'a self,
        tree: &Tree,
        period: Range<Instant>,
        own: Option<&'a Suspicion>,
        blocker: Option<ChildId>,
        replicas: &ReplicaSet,
    ) -> Option<&'a Culprit> {
        let awaited_ids = [own.map(|own| own.child_id), blocker];
        let own = own.filter(|own| own.is_verdict);
        if let Some(own) = own.filter(|own| own.culprit.reason != Reason::Timeout.into()) {
            return Some(&own.culprit);
        }
        let own = own.filter(|own| replicas.can_detect_return(own.child_id, &period));
        let mut longest = own.map(|own| (own.duration, own));
        for Diagnosis { outages, delivered_at, .. } in
            tree.child_ids.iter().filter_map(|id| self.0.get(id))
        {
            // A child that fails only some requests would have signed this one on a retry.
            let tree_outage =
                outages.get(&Some(tree.id)).filter(|_| *delivered_at < Some(period.start));
            for Outage { verdict, started_at, recovered_at, .. } in
                outages.get(&None).into_iter().chain(tree_outage)
            {
                let expires_at = verdict.found_at + verdict.duration + VERDICT_GRACE_PERIOD;
                let missing_time = recovered_at.unwrap_or(period.end).min(expires_at)
                    - period.start.max(*started_at);
                let detection_time = replicas.estimate_detection_time(verdict.child_id);
                let is_current = recovered_at.is_none()
                    && (period.start + detection_time.start..=expires_at).contains(&period.end);
                let is_confirmed =
                    is_current || period.start + detection_time.end <= verdict.found_at;
                let is_cause = is_confirmed && 2 * missing_time >= period.end - period.start
                    || is_current && awaited_ids.contains(&Some(verdict.child_id));
                let is_longest =
                    longest.is_none_or(|(longest_time, _)| longest_time < missing_time);
                if is_cause && is_longest && verdict.found_at >= period.start {
                    longest = Some((missing_time, verdict));
                }
            }
        }
        let (_, longest) = longest?;
        Some(&own.filter(|own| own.child_id == longest.child_id).unwrap_or(longest).culprit)
    }

    /// Answers `inquiry`, whose evidence has been opened as `own`.
    pub(crate) fn assign_blame(
        &self,
        now: Instant,
        inquiry: &Inquiry,
        own: Option<&Suspicion>,
        replicas: &ReplicaSet,
    ) -> Blame {
        let &Inquiry { ref tree, opened_at, blocker, .. } = inquiry;
        if let Some(culprit) = self.find_verdict(tree, opened_at..now, own, blocker, replicas) {
            return Blame::Verdict(culprit.clone());
        }
        // A lost pooled nonce is only why the call had to wait, and a short round only its consequence.
        let own = own.filter(|own| match own.culprit.reason {
            CulpritReason::Reported(Reason::NonceLost) => blocker.is_none(),
            CulpritReason::Late => blocker.is_none() || 2 * own.duration >= now - opened_at,
            _ => true,
        });
        let late_reasons = [CulpritReason::Late, Reason::Timeout.into()];
        if let Some(own) = own.filter(|own| !late_reasons.contains(&own.culprit.reason)) {
            return Blame::Awaited(Some(own.culprit.clone()));
        }
        let Some(child_id) = own.map(|own| own.child_id).or(blocker) else {
            return Blame::Awaited(None);
        };
        Blame::Awaited(Some(self.name_late_subtree(child_id, opened_at..now, own, replicas)))
    }

    /// Returns the culprit of a call that has the evidence `own`, and waited for `child_id` during `period`.
    pub(crate) fn name_late_subtree(
        &self,
        child_id: ChildId,
        period: Range<Instant>,
        own: Option<&Suspicion>,
        replicas: &ReplicaSet,
    ) -> Culprit {
        let finding = self.0.get(&child_id).and_then(|diagnosis| diagnosis.finding.as_ref());
        let finding = finding.filter(|finding| {
            finding.covers_period(period) && own.is_none_or(|own| finding.explains_suspicion(own))
        });
        let path = match finding.map(|finding| &finding.suspicion).or(own) {
            Some(suspicion) => suspicion.culprit.path.clone(),
            None => vec![replicas.get_child_name(child_id).to_string()],
        };
        Culprit::new(path, CulpritReason::Late)
    }
}
