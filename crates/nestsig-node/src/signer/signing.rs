//! Round 2: computes partial signatures in jobs and hands them to the witness's chain.

use std::iter::zip;
use std::time::Instant;

use nestsig_musig::{SecretKey, SessionInput, derive_sessions, sign};
use sha2::Digest;
use zeroize::Zeroizing;

use super::Signer;
use super::locked_memory::run_and_zeroize_stack;
use super::nonce::IssuedNonce;
use super::witnesses::IncarnationId;
use crate::hash::create_hasher;
use crate::machine::{Action, create_job};
use crate::parents::Request;
use crate::report::Reason;
use crate::wire::SigningContext;

/// About 2 ms. Each job costs a round trip to the witness and a frame to the parent.
const MAX_SIGNATURES_PER_JOB: usize = 256;
/// A job of a multiple of this size leaves no lane of the vector back end idle.
const JOB_SIZE_STEP: usize = 16;

/// A signing request with the nonce that it consumes.
pub(super) struct SigningTask {
    pub request: Request,
    pub context: Box<SigningContext>,
    pub nonce: IssuedNonce,
}

/// Partial signatures that stay secret until the witness has acknowledged `digest`.
pub(super) struct SignedBatch {
    pub incarnation: IncarnationId,
    pub digest: [u8; 32],
    pub requests: Vec<Request>,
    pub signatures: Zeroizing<Vec<[u8; 32]>>,
}

/// Signs `tasks`, and also returns the requests whose context is invalid.
fn sign_batch(
    secret_key: &SecretKey,
    incarnation: IncarnationId,
    tasks: Vec<SigningTask>,
) -> (SignedBatch, Vec<Request>) {
    // Only an empty secret nonce has no digest, and `sign` rejects it.
    let compute_digest = |task: &SigningTask| {
        task.nonce.nonce.compute_digest(secret_key, &incarnation.token).unwrap_or_default()
    };
    let digests: Vec<_> = tasks.iter().map(compute_digest).collect();
    let inputs: Vec<_> = zip(&tasks, &digests)
        .map(|(SigningTask { request, context, .. }, digest)| SessionInput {
            key_path: &request.enrollment.key_path,
            selector: &context.selector,
            message: &context.message,
            nonce_path: &context.nonce_path,
            digest,
        })
        .collect();
    let sessions = derive_sessions(&inputs);

    let mut hasher = create_hasher("nestsig/witness-batch");
    hasher.update(secret_key.public_key().to_bytes());
    let (mut requests, mut invalid_requests) = (Vec::with_capacity(tasks.len()), Vec::new());
    // The capacity suffices, so no reallocation leaves a copy behind.
    let mut signatures = Zeroizing::new(Vec::with_capacity(tasks.len()));
    for (SigningTask { request, nonce: mut issued, .. }, values) in zip(tasks, sessions) {
        let extra_input = issued.nonce.create_extra_input(&incarnation.token);
        let secret_nonce = issued.nonce.secret.take();
        if let Ok(values) = values
            && let Ok(signature) = sign(secret_key, secret_nonce, &extra_input, &values)
        {
            hasher.update(issued.public_nonce_hash);
            hasher.update(values.to_bytes());
            signatures.push(signature.to_bytes());
            requests.push(request);
        } else {
            invalid_requests.push(request);
        }
    }
    let digest = hasher.finalize().into();
    (SignedBatch { incarnation, digest, requests, signatures }, invalid_requests)
}

impl Signer {
    /// Divides the approved tasks evenly among as few jobs as possible.
    pub(super) fn start_signing(&mut self, actions: &mut Vec<Action<Self>>) {
        let Some(incarnation) = self.witnesses.get_incarnation() else { return };
        let job_count = self.approved_tasks.len().div_ceil(MAX_SIGNATURES_PER_JOB);
        let mut remaining_tasks = self.approved_tasks.drain(..);
        for remaining_job_count in (1..=job_count).rev() {
            let task_count =
                remaining_tasks.len().div_ceil(remaining_job_count).next_multiple_of(JOB_SIZE_STEP);
            let tasks = remaining_tasks.by_ref().take(task_count).collect();
            let secret_key = self.secret_key.clone();
            actions.push(Action::RunJob(create_job(
                move || run_and_zeroize_stack(|| sign_batch(&secret_key, incarnation, tasks)),
                Self::finish_signing,
            )));
        }
        self.signing_job_count += job_count;
    }

    fn finish_signing(&mut self, now: Instant, (batch, invalid): (SignedBatch, Vec<Request>)) {
        self.signing_job_count -= 1;
        self.reject_requests(invalid, Reason::InvalidContext);
        if !batch.requests.is_empty()
            && let Some(stale_batch) = self.witnesses.submit_batch(now, batch)
        {
            self.reject_requests(stale_batch.requests, Reason::NonceLost);
        }
    }
}
