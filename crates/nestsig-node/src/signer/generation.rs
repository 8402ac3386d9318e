//! Schedules nonce generation around signing.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use nestsig_curve::is_vector_nonce_generation_active;

use super::Signer;
use super::locked_memory::run_and_zeroize_stack;
use super::nonce::{GeneratedNonce, NonceSource, compute_public_nonces};
use super::witnesses::IncarnationId;
use crate::machine::{Action, create_job};
use crate::parents::{NonceTicket, Request};
use crate::report::Reason;

/// About 0.6 ms on libsecp256k1, which is how long a job can delay a signing request.
const NONCES_PER_JOB: usize = 16;
/// Vector nonce generation takes less time than that for this many, and shares one inversion.
const MAX_VECTOR_NONCES_PER_JOB: usize = 128;
/// Non-urgent refills that do not fill a job are served at most this often, because a job and a
/// batch of the vector back end each have a fixed cost.
const PARTIAL_JOB_INTERVAL: Duration = Duration::from_millis(5);
const MAX_GENERATION_JOBS: usize = 8;
/// Refills that nobody waits for get one job at a time, and one more per this many due nonces.
const DUE_NONCES_PER_EXTRA_JOB: usize = 64;

pub(super) struct Generation {
    source: NonceSource,
    /// Commit requests that wait for an incarnation or a job, earliest deadline first.
    commits: VecDeque<Request>,
    /// How many non-urgent nonces may be generated before the next partial signatures are sent.
    refill_budget: usize,
    /// From when the budget may be renewed for less than a full job.
    partial_job_allowed_at: Option<Instant>,
    is_refill_postponed: bool,
    job_count: usize,
    pub nonce_count: u64,
}

impl Generation {
    pub(super) fn new(source: NonceSource) -> Self {
        Self {
            source,
            commits: VecDeque::new(),
            refill_budget: 0,
            partial_job_allowed_at: None,
            is_refill_postponed: false,
            job_count: 0,
            nonce_count: 0,
        }
    }

    pub(crate) fn queue_commit(&mut self, request: Request) {
        let index = self.commits.partition_point(|queued| queued.deadline <= request.deadline);
        self.commits.insert(index, request);
    }

    pub(super) fn get_next_timeout(&self) -> Option<Instant> {
        let refill_time = self.partial_job_allowed_at.filter(|_| self.is_refill_postponed);
        self.commits.front().map(|request| request.deadline).into_iter().chain(refill_time).min()
    }

    fn renew_refill_budget(&mut self, now: Instant, due_count: usize) {
        let is_allowed = due_count >= NONCES_PER_JOB
            || self.partial_job_allowed_at.is_none_or(|time| time <= now);
        self.is_refill_postponed = due_count > 0 && !is_allowed;
        if due_count > 0 && is_allowed {
            let remainder = if due_count > NONCES_PER_JOB { due_count % NONCES_PER_JOB } else { 0 };
            self.refill_budget = due_count - remainder;
            self.partial_job_allowed_at = Some(now + PARTIAL_JOB_INTERVAL);
        }
    }
}

impl Signer {
    pub(super) fn expire_commits(&mut self, now: Instant) {
        while let Some(request) = self.generation.commits.pop_front_if(|next| next.deadline <= now)
        {
            self.parents.reject_request(request, Reason::Timeout);
        }
    }

    /// Starts generation jobs. Non-urgent refills are served only if they were due at a call with
    /// `may_refill`.
    pub(super) fn start_generation(
        &mut self,
        now: Instant,
        may_refill: bool,
        actions: &mut Vec<Action<Self>>,
    ) {
        self.generation.is_refill_postponed = false;
        let Some(incarnation) = self.witnesses.get_incarnation() else { return };
        if may_refill {
            self.generation.renew_refill_budget(now, self.parents.get_refill_demand().count);
        }
        loop {
            let tickets = self.take_job_tickets();
            if tickets.is_empty() {
                return;
            }
            let source = &mut self.generation.source;
            let nonces = run_and_zeroize_stack(|| {
                tickets.iter().map_while(|_| source.draw_nonce()).collect()
            });
            let secret_key = self.secret_key.clone();
            let compute = move || compute_public_nonces(&secret_key, &incarnation.token, nonces);
            self.generation.job_count += 1;
            actions.push(Action::RunJob(create_job(
                || run_and_zeroize_stack(compute),
                move |signer: &mut Self, now, nonces| {
                    signer.finish_generation(now, incarnation, tickets, nonces);
                },
            )));
        }
    }

    fn take_job_tickets(&mut self) -> Vec<NonceTicket> {
        let Generation { commits, refill_budget, job_count, .. } = &mut self.generation;
        if *job_count >= MAX_GENERATION_JOBS {
            return Vec::new();
        }
        let mut refill_count = self.parents.get_refill_demand().urgent_count;
        if *job_count <= *refill_budget / DUE_NONCES_PER_EXTRA_JOB {
            refill_count = refill_count.max(*refill_budget);
        }
        let job_size = if is_vector_nonce_generation_active() {
            MAX_VECTOR_NONCES_PER_JOB
        } else {
            NONCES_PER_JOB
        };
        // Each kind gets half of a job, so a batch of reservations cannot empty the pools.
        let commit_count = commits.len().min(job_size / 2);
        let mut tickets =
            self.parents.take_refill_tickets(refill_count.min(job_size - commit_count));
        *refill_budget = refill_budget.saturating_sub(tickets.len());
        let commit_count = commits.len().min(job_size - tickets.len());
        tickets.extend(commits.drain(..commit_count).map(NonceTicket::Commit));
        tickets
    }

    fn finish_generation(
        &mut self,
        now: Instant,
        incarnation: IncarnationId,
        tickets: Vec<NonceTicket>,
        mut nonces: Vec<GeneratedNonce>,
    ) {
        self.generation.job_count -= 1;
        self.generation.nonce_count += nonces.len() as u64;
        if self.witnesses.get_incarnation() != Some(incarnation) {
            nonces.clear();
        }
        let mut nonces = nonces.into_iter();
        for ticket in tickets {
            match (nonces.next(), ticket) {
                (Some(GeneratedNonce { issued, public_nonce, digest }), ticket) => {
                    self.parents.issue_nonce(now, ticket, public_nonce, digest, issued);
                }
                (None, NonceTicket::Commit(request)) => self.generation.queue_commit(request),
                (None, ticket) => self.parents.cancel_ticket(ticket),
            }
        }
    }
}
