//! The leaf signer.
//!
//! A signing request passes through these stages, and its nonce is gone from the first one on:
//!
//! 1. [`Parents`] removes the nonce from its table.
//! 2. The policy allows the request, possibly after asking the approver.
//! 3. A job derives the session values and computes the partial signature.
//! 4. The witness acknowledges the batch, and only then is it sent.

mod approval;
mod chain;
mod generation;
mod locked_memory;
mod nonce;
mod policy;
mod signing;
mod witnesses;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use nestsig_musig::SecretKey;

use self::approval::PendingApprovals;
pub use self::approval::{Approval, ApprovalId, ApprovalRequest};
use self::generation::Generation;
pub use self::locked_memory::MemoryLockError;
use self::locked_memory::{Locked, run_and_zeroize_stack};
use self::nonce::{IssuedNonce, NonceSource};
use self::policy::{Decision, PolicyEngine};
pub use self::policy::{Policy, Rules};
use self::signing::SigningTask;
pub use self::witnesses::{
    ACKNOWLEDGEMENT_TIMEOUT, MAX_FAILOVER_TIMEOUT, MIN_FAILOVER_TIMEOUT, WitnessAddress,
};
use self::witnesses::{WitnessOutcome, Witnesses};
use crate::enrollment::Enrollments;
use crate::machine::{Action, Event, Metric, StateMachine};
use crate::parents::{ParentItem, ParentLimits, Parents, Request};
use crate::report::Reason;
use crate::wire::{NonceState, NoticeKind};

/// What a signer starts with.
#[derive(Clone, Debug)]
pub struct SignerSettings {
    /// The signer's name in errors and logs.
    pub name: Arc<str>,
    /// The key at the end of every enrolled path.
    pub secret_key: SecretKey,
    /// The trees that it signs for.
    pub enrollments: Enrollments,
    /// What it agrees to sign.
    pub policy: Policy,
    /// Its nonce quotas. Their sum is locked in memory, at 32 bytes per nonce.
    pub limits: ParentLimits,
    /// Its witnesses. The driver must accept only their pinned keys.
    pub witnesses: Vec<WitnessAddress>,
}

/// The signer's state machine.
pub struct Signer {
    name: Arc<str>,
    secret_key: Arc<Locked<SecretKey>>,
    parents: Parents<IssuedNonce>,
    witnesses: Witnesses,
    generation: Generation,
    policy: PolicyEngine,
    // The nonces in these three queues and in `parents` belong to the current incarnation.
    received_tasks: VecDeque<SigningTask>,
    pending_approvals: PendingApprovals,
    approved_tasks: Vec<SigningTask>,
    signing_job_count: usize,
    has_unsent_signatures: bool,
    is_shutting_down: bool,
    signing_request_count: u64,
    signature_count: u64,
    refusal_counts: BTreeMap<&'static str, u64>,
    erasure_counts: BTreeMap<&'static str, u64>,
}

impl Signer {
    /// Creates a signer without nonces. `seed` must be secret and differ at every start, and the
    /// caller should zeroize it.
    pub fn new(settings: SignerSettings, seed: &[u8; 32]) -> Result<Self, MemoryLockError> {
        run_and_zeroize_stack(|| {
            let SignerSettings { name, secret_key, enrollments, policy, limits, witnesses } =
                settings;
            let capacity = limits.max_pooled_nonces.saturating_add(limits.max_reserved_nonces);
            let key = secret_key.public_key().to_bytes();
            Ok(Self {
                secret_key: Arc::new(Locked::new(secret_key)?),
                generation: Generation::new(NonceSource::new(capacity, seed)?, &key),
                policy: PolicyEngine::new(policy, &enrollments),
                parents: Parents::new(name.clone(), key, enrollments, limits, *seed),
                witnesses: Witnesses::new(witnesses),
                name,
                received_tasks: VecDeque::new(),
                pending_approvals: PendingApprovals::default(),
                approved_tasks: Vec::new(),
                signing_job_count: 0,
                has_unsent_signatures: false,
                is_shutting_down: false,
                signing_request_count: 0,
                signature_count: 0,
                refusal_counts: BTreeMap::new(),
                // An alert on the increase of a counter needs a sample before the first conflict.
                erasure_counts: BTreeMap::from([("conflict", 0)]),
            })
        })
    }

    /// Replaces the enrollments, the policy and [`ParentLimits::parent_count`], keeping all nonces.
    /// Requests that wait for the approver are decided again.
    pub fn reload(&mut self, enrollments: Enrollments, policy: Policy, parent_count: usize) {
        self.policy.reload(policy, &enrollments);
        self.parents.reload(enrollments, parent_count);
        self.received_tasks.extend(self.pending_approvals.drain());
    }

    /// Consumes the answer to an [`ApprovalRequest`].
    pub fn handle_approval(&mut self, id: ApprovalId, approval: Approval) {
        let Some(task) = self.pending_approvals.remove(id) else { return };
        match approval {
            Approval::Approved => self.approved_tasks.push(task),
            Approval::Denied => self.refuse_task(task, "approver"),
            Approval::Unavailable => self.refuse_task(task, "approver_unavailable"),
        }
    }

    fn take_parent_items(&mut self, now: Instant) {
        while let Some(item) = self.parents.pop_item() {
            match item {
                ParentItem::Commit(request) => self.generation.queue_commit(request),
                ParentItem::Sign { request, context, nonce } => {
                    self.signing_request_count += 1;
                    self.received_tasks.push_back(SigningTask { request, context, nonce });
                }
                ParentItem::Query(query) => {
                    let is_live = self.witnesses.is_ready();
                    let state = if is_live { NonceState::Live } else { NonceState::Unknown };
                    self.parents.send_nonce_state(now, query, state);
                }
                ParentItem::Released(nonce) => drop(nonce),
                ParentItem::Cancel(_) | ParentItem::Repeat(_) => {}
            }
        }
    }

    fn take_witness_outcomes(&mut self, now: Instant) {
        while let Some(outcome) = self.witnesses.pop_outcome() {
            match outcome {
                WitnessOutcome::Acknowledged(batch) => {
                    self.has_unsent_signatures = true;
                    self.signature_count += batch.requests.len() as u64;
                    for (request, signature) in std::iter::zip(batch.requests, &*batch.signatures) {
                        self.parents.send_partial_signature(now, request, *signature);
                    }
                }
                WitnessOutcome::Stalled => self.parents.send_notice(now, NoticeKind::Lost, false),
                WitnessOutcome::Ended { cause, witness_name, requests } => {
                    tracing::warn!(signer = %self.name, %witness_name, cause, "erasing all nonces");
                    *self.erasure_counts.entry(cause).or_default() += 1;
                    self.erase_nonces(now);
                    self.reject_requests(requests, Reason::NonceLost);
                }
                WitnessOutcome::Registered { token, witness_name } => {
                    tracing::info!(signer = %self.name, %witness_name, "registered at a witness");
                    // A clone repeats its original's nonce IDs and epochs until it has a new token.
                    self.parents.mix_entropy(&token);
                    self.parents.send_notice(now, NoticeKind::Lost, true);
                }
            }
        }
    }

    /// Erases every nonce that no job holds. A job's results are discarded when it finishes.
    fn erase_nonces(&mut self, now: Instant) {
        self.parents.erase_nonces(now);
        let queued_tasks = self.received_tasks.drain(..).chain(self.approved_tasks.drain(..));
        for task in queued_tasks.chain(self.pending_approvals.drain()) {
            self.parents.reject_request(task.request, Reason::NonceLost);
        }
    }

    fn apply_policy(&mut self, now: Instant, actions: &mut Vec<Action<Self>>) {
        while let Some(task) = self.received_tasks.pop_front() {
            let (tree_key, selector) = (&task.request.header.tree_key, &task.context.selector);
            // A reload may have removed the enrollment since the request was admitted.
            let has_counterparty = selector.counterparty.is_some();
            let decision = match self.parents.enrollments().get_for_mode(tree_key, has_counterparty)
            {
                Some(_) => self.policy.decide_request(now, tree_key, selector.channel),
                None => Decision::Refuse("enrollment"),
            };
            match decision {
                Decision::Allow => self.approved_tasks.push(task),
                Decision::Refuse(rule) => self.refuse_task(task, rule),
                Decision::AskApprover { timeout } => {
                    actions.push(Action::Effect(self.pending_approvals.insert(now, timeout, task)));
                }
            }
        }
        while let Some(task) = self.pending_approvals.pop_expired(now) {
            self.refuse_task(task, "approver_unavailable");
        }
    }

    fn refuse_task(&mut self, task: SigningTask, rule: &'static str) {
        *self.refusal_counts.entry(rule).or_default() += 1;
        self.parents.reject_request(task.request, Reason::Refused);
    }

    fn reject_requests(&mut self, requests: Vec<Request>, reason: Reason) {
        requests.into_iter().for_each(|request| self.parents.reject_request(request, reason));
    }
}

impl StateMachine for Signer {
    type Effect = ApprovalRequest;

    /// Drains the resulting items at once, so that none is queued when an incarnation ends.
    fn handle_event(&mut self, now: Instant, event: Event) {
        match event {
            Event::OutboundOpened { peer }
            | Event::OutboundFrame { peer, .. }
            | Event::OutboundClosed { peer } => {
                self.witnesses.handle_event(now, peer, event);
                self.take_witness_outcomes(now);
            }
            _ => {
                self.parents.handle_event(now, event);
                self.take_parent_items(now);
            }
        }
    }

    fn advance(&mut self, now: Instant, actions: &mut Vec<Action<Self>>) {
        self.witnesses.advance(now, self.parents.has_reserved_nonces(), actions);
        self.take_witness_outcomes(now);
        self.expire_commits(now);
        self.apply_policy(now, actions);
        // Frames precede jobs in `actions`, since a driver may run a job inline.
        self.parents.advance(now, actions, |signer| &mut signer.parents);
        self.take_parent_items(now);
        self.start_signing(actions);
        let is_signing = self.signing_job_count > 0 || self.witnesses.has_pending_batches();
        let may_refill = std::mem::take(&mut self.has_unsent_signatures) || !is_signing;
        self.start_generation(now, may_refill, actions);
    }

    fn get_next_timeout(&self) -> Option<Instant> {
        let timeouts = [
            self.parents.get_next_timeout(),
            self.witnesses.get_next_timeout(),
            self.generation.get_next_timeout(),
            self.pending_approvals.get_next_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }

    fn is_ready(&self) -> bool {
        self.witnesses.is_ready() && !self.is_shutting_down
    }

    fn begin_shutdown(&mut self, now: Instant) {
        self.is_shutting_down = true;
        self.parents.begin_draining(now);
    }

    fn is_idle(&self) -> bool {
        self.parents.is_idle()
    }

    fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        self.parents.collect_metrics(metrics);
        let counters = [
            ("signer_nonces_total", "Nonces generated", self.generation.nonce_count),
            ("signer_requests_total", "Signing requests admitted", self.signing_request_count),
            ("signer_partial_signatures_total", "Partial signatures sent", self.signature_count),
        ];
        metrics.extend(counters.map(|(name, help, count)| Metric::new(name, help, count as f64)));
        metrics.extend(self.refusal_counts.iter().map(|(rule, &count)| {
            Metric::new("signer_refusals_total", "Requests refused by policy", count as f64)
                .with_label("rule", rule)
        }));
        metrics.extend(self.erasure_counts.iter().map(|(cause, &count)| {
            Metric::new("signer_nonce_erasures_total", "Incarnations ended", count as f64)
                .with_label("cause", cause)
        }));
        for (witness_name, is_connected, is_active) in self.witnesses.iter_states() {
            let gauges = [
                ("signer_witness_connected", "Whether the witness's link is open", is_connected),
                ("signer_witness_active", "Whether the witness holds the incarnation", is_active),
            ];
            metrics.extend(gauges.map(|(name, help, value)| {
                Metric::new(name, help, value.into()).with_label("witness", witness_name)
            }));
        }
    }
}
