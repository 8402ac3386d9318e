//! Round 2: computes and verifies partial signatures, which stay secret.

use std::iter::zip;

use nestsig_curve::run_and_erase;
use nestsig_musig::{Contribution, PublicKey, SignedSessions, SigningInput, sign_sessions};
use sha2::Digest;
use zeroize::{Zeroize, Zeroizing};

use crate::hash::{create_hasher, hash_parts};
use crate::nonce::{DERIVED_EXTRA_INPUT, NonceOrigin};
use crate::table::{Binding, EntryId};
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

/// A verified partial signature under a derived nonce, which only a [`BindingTable`](crate::table::BindingTable) can release.
///
/// ```compile_fail,E0616
/// fn read_signature(signature: nestsig_signer_core::UnboundSignature<()>) {
///     let scalar = signature.scalar;
/// }
/// ```
///
/// ```compile_fail,E0308
/// use nestsig_signer_core::{Chain, UnboundSignature};
/// fn skip_table(chain: &mut Chain<()>, signature: UnboundSignature<()>) {
///     let extension = chain.append_batch(signature);
/// }
/// ```
///
/// ```compile_fail,E0616
/// fn change_binding(mut signature: nestsig_signer_core::UnboundSignature<()>) {
///     signature.binding = [0; 32];
/// }
/// ```
///
/// ```compile_fail,E0277
/// fn print_signature(signature: nestsig_signer_core::UnboundSignature<()>) {
///     println!("{signature:?}");
/// }
/// ```
pub struct UnboundSignature<T> {
    pub(crate) request: T,
    /// Whoever has another key can forge the frames of that key's table.
    pub(crate) public_key: PublicKey,
    pub(crate) entry_id: EntryId,
    pub(crate) binding: Binding,
    /// Boxed, so that moving it leaves no copy behind.
    pub(crate) scalar: Box<Zeroizing<[u8; 32]>>,
}

/// The result of [`SigningKey::sign_batch`].
pub struct SigningOutput<T> {
    /// The requests that drawn nonces have signed, if there are any.
    pub batch: Option<UnreleasedBatch<T>>,
    /// The requests that derived nonces have signed.
    pub unbound_signatures: Vec<UnboundSignature<T>>,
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
        let mut origins = Vec::with_capacity(tasks.len());
        for (request, nonce) in tasks {
            if nonce.incarnation_id() == incarnation.id {
                published.push((request, nonce.contribution));
                origins.push(nonce.origin);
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
        let secrets = origins.iter_mut().map(|origin| match origin {
            NonceOrigin::Drawn(numbered) => {
                (numbered.secret.take(), numbered.create_extra_input(&incarnation.token))
            }
            NonceOrigin::Derived(entry_id) => (self.derive_secret(entry_id), DERIVED_EXTRA_INPUT),
        });
        let mut unbound_signatures = Vec::new();
        let Ok(SignedSessions { values, mut signatures, wrong_hint_count }) =
            sign_sessions(&self.0, &inputs, secrets)
        else {
            let requests = published.into_iter().map(|(request, _)| request);
            failures.extend(requests.map(|request| (request, SigningFailure::SelfVerification)));
            return SigningOutput {
                batch: None,
                unbound_signatures,
                failures,
                wrong_hint_count: 0,
            };
        };

        let mut hasher = create_hasher("nestsig/witness-batch");
        hasher.update(self.public_key().to_bytes());
        let mut requests = Vec::with_capacity(signatures.len());
        let mut derived_indexes = Vec::new();
        for (((request, contribution), origin), values) in zip(zip(published, origins), values) {
            let Ok(values) = values else {
                failures.push((request, SigningFailure::InvalidContext));
                continue;
            };
            let (nonce, values) = (contribution.nonce.to_bytes(), values.to_bytes());
            match origin {
                NonceOrigin::Drawn(_) => {
                    hasher.update(nonce);
                    hasher.update(values);
                    requests.push(Some(request));
                }
                NonceOrigin::Derived(entry_id) => {
                    derived_indexes.push(requests.len() + unbound_signatures.len());
                    let binding = hash_parts("nestsig/table-binding", &[&nonce, &values]);
                    let (entry_id, scalar) = (*entry_id, Box::default());
                    unbound_signatures.push(UnboundSignature {
                        public_key: self.public_key(),
                        request,
                        entry_id,
                        binding,
                        scalar,
                    });
                }
            }
        }
        if !derived_indexes.is_empty() {
            let targets = unbound_signatures.iter_mut().map(|signature| &mut **signature.scalar);
            move_derived_scalars(&mut signatures, &derived_indexes, targets.collect());
        }
        let digest = hasher.finalize().into();
        let batch = UnreleasedBatch { incarnation, digest, requests, signatures };
        let batch = Some(batch).filter(|batch| !batch.requests.is_empty());
        SigningOutput { batch, unbound_signatures, failures, wrong_hint_count }
    }
}

/// Moves the elements of `scalars` at the ascending `indexes` into `targets`, and keeps the order of the others.
// Neither generic nor inlined, so that every caller runs the code that the taint check covers.
#[inline(never)]
fn move_derived_scalars(
    scalars: &mut Vec<[u8; 32]>,
    indexes: &[usize],
    targets: Vec<&mut [u8; 32]>,
) {
    let (mut targets, mut all_indexes) = (zip(indexes, targets).peekable(), 0..);
    run_and_erase(|| {
        scalars.retain(|scalar| {
            let index = all_indexes.next();
            let target = targets.next_if(|(target_index, _)| Some(**target_index) == index);
            target.map(|(_, target)| *target = *scalar).is_none()
        })
    });
    // A second signature under a derived nonce reveals the key, so no copy may wait for the witness.
    scalars.spare_capacity_mut().zeroize();
}
