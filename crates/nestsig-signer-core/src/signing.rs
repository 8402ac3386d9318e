//! Round 2: computes and verifies partial signatures, which stay secret.

use std::iter::zip;

use nestsig_musig::{Contribution, SignedSessions, SigningInput, sign_sessions};
use sha2::Digest;
use zeroize::Zeroizing;

use crate::hash::create_hasher;
use crate::{Incarnation, Nonce, SigningKey};

/// What the caller keeps per signing request. It comes back with the request's result.
pub trait SigningRequest {
    /// Returns what to sign with the nonce that has `contribution`.
    fn create_input<'a>(&'a self, contribution: &'a Contribution) -> SigningInput<'a>;
}

/// Why a request has no partial signature. Its nonce is erased.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SigningFailure {
    /// The nonce path or the key selector is invalid.
    InvalidContext,
    /// The nonce belongs to another incarnation.
    ForeignNonce,
    /// A signature of the batch does not verify, so the processor or the memory is faulty.
    SelfVerification,
}

/// Verified partial signatures that only a [`Chain`](crate::Chain) can release.
///
/// ```compile_fail,E0616
/// fn read_signatures(batch: nestsig_signer_core::UnreleasedBatch<()>) {
///     let signatures = batch.signatures;
/// }
/// ```
pub struct UnreleasedBatch<T> {
    pub(crate) incarnation: Incarnation,
    /// Covers the key and, for each signature, its public nonce and session values.
    pub(crate) digest: [u8; 32],
    /// One per signature, or `None` once it is withdrawn.
    pub(crate) requests: Vec<Option<T>>,
    pub(crate) signatures: Zeroizing<Vec<[u8; 32]>>,
}

impl<T> UnreleasedBatch<T> {
    /// Erases the signatures and returns their requests.
    pub fn into_requests(self) -> impl Iterator<Item = T> {
        self.requests.into_iter().flatten()
    }
}

/// The result of [`SigningKey::sign_batch`].
pub struct SigningOutput<T> {
    /// The signed requests, if there are any.
    pub batch: Option<UnreleasedBatch<T>>,
    /// The other requests.
    pub failures: Vec<(T, SigningFailure)>,
    /// The number of requests that were signed despite a wrong hint.
    pub wrong_hint_count: usize,
}

impl SigningKey {
    /// Signs each request with its nonce, and erases every nonce.
    pub fn sign_batch<T: SigningRequest>(
        &self,
        incarnation: Incarnation,
        tasks: Vec<(T, Nonce)>,
    ) -> SigningOutput<T> {
        let mut failures = Vec::new();
        let mut published = Vec::with_capacity(tasks.len());
        let mut secrets = Vec::with_capacity(tasks.len());
        for (request, nonce) in tasks {
            if nonce.incarnation_id() == incarnation.id {
                published.push((request, nonce.contribution));
                secrets.push(nonce.numbered);
            } else {
                failures.push((request, SigningFailure::ForeignNonce));
            }
        }
        let inputs = published.iter().map(|(request, contribution)| {
            let mut input = request.create_input(contribution);
            // The path check and the verification must not depend on the caller for these.
            (input.session.digest, input.public_nonce) =
                (&contribution.digest, &contribution.nonce);
            input
        });
        let inputs: Vec<_> = inputs.collect();
        let secrets = secrets.into_iter().map(|mut numbered| {
            (numbered.secret.take(), numbered.create_extra_input(&incarnation.token))
        });
        let Ok(SignedSessions { values, signatures, wrong_hint_count }) =
            sign_sessions(&self.0, &inputs, secrets)
        else {
            let requests = published.into_iter().map(|(request, _)| request);
            failures.extend(requests.map(|request| (request, SigningFailure::SelfVerification)));
            return SigningOutput { batch: None, failures, wrong_hint_count: 0 };
        };

        let mut hasher = create_hasher("nestsig/witness-batch");
        hasher.update(self.public_key().to_bytes());
        let mut requests = Vec::with_capacity(signatures.len());
        for ((request, contribution), values) in zip(published, values) {
            if let Ok(values) = values {
                hasher.update(contribution.nonce.to_bytes());
                hasher.update(values.to_bytes());
                requests.push(Some(request));
            } else {
                failures.push((request, SigningFailure::InvalidContext));
            }
        }
        let digest = hasher.finalize().into();
        let batch = UnreleasedBatch { incarnation, digest, requests, signatures };
        let batch = Some(batch).filter(|batch| !batch.requests.is_empty());
        SigningOutput { batch, failures, wrong_hint_count }
    }
}
