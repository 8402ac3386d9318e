//! Round 1: secret nonces and their generation.

use std::iter::zip;
use std::sync::atomic::{AtomicU64, Ordering};

use nestsig_curve::{declassify_value, mark_secret, run_and_erase};
use nestsig_musig::{Contribution, NonceInput, SecretNonce, generate_nonces};

use crate::hash::hash_parts;
use crate::locked_memory::{Locked, LockedSlab, MemoryLockError};
use crate::table::EntryId;
use crate::{Chain, Incarnation, IncarnationId, SigningKey, Token};

/// `NonceGen`'s `extra_in` for a derived nonce, which must be equal at all replicas.
pub(crate) const DERIVED_EXTRA_INPUT: [u8; 40] = [0; 40];

/// A secret nonce and its position in the sequence that this process drew.
pub(crate) struct NumberedSecret {
    pub(crate) secret: Locked<SecretNonce>,
    counter: u64,
}

impl NumberedSecret {
    /// Returns `NonceGen`'s `extra_in`. The token makes the nonce scalars differ between clones that
    /// share a random state but have registered separately.
    pub(crate) fn create_extra_input(&self, token: &Token) -> [u8; 40] {
        let mut extra_input = [0; 40];
        let (token_bytes, counter_bytes) = extra_input.split_at_mut(token.len());
        token_bytes.copy_from_slice(token);
        counter_bytes.copy_from_slice(&self.counter.to_be_bytes());
        extra_input
    }
}

pub(crate) enum NonceOrigin {
    Drawn(NumberedSecret),
    /// The secret exists only during a computation.
    Derived(Box<EntryId>),
}

/// A nonce that can sign once, in the incarnation that generated it. Dropping it erases the secret.
///
/// ```compile_fail,E0599
/// fn copy_nonce(nonce: nestsig_signer_core::Nonce) {
///     let copy = nonce.clone();
/// }
/// ```
pub struct Nonce {
    pub(crate) origin: NonceOrigin,
    pub(crate) contribution: Contribution,
    incarnation_id: IncarnationId,
}

impl Nonce {
    /// The round 1 output to send to a parent.
    pub fn contribution(&self) -> &Contribution {
        &self.contribution
    }

    /// The only incarnation in which the nonce signs.
    pub fn incarnation_id(&self) -> IncarnationId {
        self.incarnation_id
    }

    /// Returns the entry of the table from which it is derived, if any.
    pub fn get_entry_id(&self) -> Option<&EntryId> {
        match &self.origin {
            NonceOrigin::Drawn(_) => None,
            NonceOrigin::Derived(entry_id) => Some(entry_id),
        }
    }
}

/// Secret nonces that await [`SigningKey::compute_nonces`].
pub struct DrawnNonces {
    incarnation: Incarnation,
    secrets: Vec<NumberedSecret>,
}

/// Starts incarnations, and draws their secret nonces into locked memory.
pub struct NonceSource {
    slabs: Vec<LockedSlab<SecretNonce>>,
    /// Replaced by its hash at each draw. A stream cipher's key would reproduce every erased nonce.
    ratchet_key: Locked<[u8; 32]>,
    nonce_count: u64,
}

impl NonceSource {
    /// Locks memory for `capacity` nonces. `seed` must be secret and differ at every start.
    #[inline(never)]
    pub fn new(capacity: usize, seed: &[u8; 32]) -> Result<Self, MemoryLockError> {
        let ratchet_key = run_and_erase(|| {
            let mut seed = *seed;
            mark_secret(&mut seed);
            Locked::new(hash_parts("nestsig/nonce-seed", &[&seed]))
        })?;
        let slabs = vec![LockedSlab::new(capacity)?];
        Ok(Self { slabs, ratchet_key, nonce_count: 0 })
    }

    /// Locks memory for `count` further nonces.
    pub fn add_capacity(&mut self, count: usize) -> Result<(), MemoryLockError> {
        self.slabs.push(LockedSlab::new(count)?);
        Ok(())
    }

    /// Makes all later nonces depend on the secret `seed`, so that copies of this source diverge.
    #[inline(never)]
    pub fn mix_seed(&mut self, seed: &[u8; 32]) {
        run_and_erase(|| {
            let mut seed = *seed;
            mark_secret(&mut seed);
            *self.ratchet_key = hash_parts("nestsig/nonce-reseed", &[&*self.ratchet_key, &seed]);
        });
    }

    /// Starts an incarnation with the `token` from a witness, and returns its only chain.
    pub fn start_incarnation<T>(&mut self, token: Token) -> Chain<T> {
        // Shared by all sources, so that no other chain can pass for this one.
        static INCARNATION_COUNT: AtomicU64 = AtomicU64::new(0);
        let id = IncarnationId(INCARNATION_COUNT.fetch_add(1, Ordering::Relaxed));
        Chain::new(Incarnation { id, token })
    }

    /// Draws `count` secret nonces, or fewer if `capacity` nonces exist.
    pub fn draw_nonces(&mut self, incarnation: Incarnation, count: usize) -> DrawnNonces {
        let mut secrets = Vec::with_capacity(count);
        run_and_erase(|| secrets.extend((0..count).map_while(|_| self.draw_secret())));
        DrawnNonces { incarnation, secrets }
    }

    /// Returns random bytes that say nothing about any nonce.
    #[inline(never)]
    pub(crate) fn draw_public_bytes(&mut self) -> [u8; 32] {
        run_and_erase(|| {
            let random_bytes = hash_parts("nestsig/public-output", &[&*self.ratchet_key]);
            *self.ratchet_key = hash_parts("nestsig/nonce-ratchet", &[&*self.ratchet_key]);
            declassify_value(random_bytes)
        })
    }

    // Not inlined, so that every caller runs the code that the taint check covers.
    #[inline(never)]
    fn draw_secret(&mut self) -> Option<NumberedSecret> {
        let mut random_bytes = hash_parts("nestsig/nonce-output", &[&*self.ratchet_key]);
        *self.ratchet_key = hash_parts("nestsig/nonce-ratchet", &[&*self.ratchet_key]);
        self.nonce_count += 1;
        let secret = SecretNonce::from_random_bytes(&mut random_bytes);
        let secret = self.slabs.iter().find(|slab| slab.has_free_slot())?.insert(secret)?;
        Some(NumberedSecret { secret, counter: self.nonce_count })
    }
}

impl SigningKey {
    /// Computes the contribution of each nonce, omitting any whose scalar is zero.
    pub fn compute_nonces(&self, drawn: DrawnNonces) -> Vec<Nonce> {
        let DrawnNonces { incarnation: Incarnation { id: incarnation_id, token }, secrets } = drawn;
        let extra_inputs: Vec<_> =
            secrets.iter().map(|numbered| numbered.create_extra_input(&token)).collect();
        let inputs: Vec<_> = zip(&secrets, &extra_inputs)
            .map(|(numbered, extra_in)| NonceInput { secret_nonce: &numbered.secret, extra_in })
            .collect();
        let contributions = generate_nonces(&self.0, &inputs);
        let mut nonces = Vec::with_capacity(secrets.len());
        nonces.extend(zip(secrets, contributions).filter_map(|(numbered, contribution)| {
            let origin = NonceOrigin::Drawn(numbered);
            Some(Nonce { origin, contribution: contribution.ok()?, incarnation_id })
        }));
        nonces
    }

    /// Computes the nonce of each entry, which is equal at all replicas, or `None` if its scalar is zero.
    pub fn derive_nonces(&self, entry_ids: &[EntryId]) -> Vec<Option<Nonce>> {
        // The capacity is exact, so no reallocation leaves a copy of a secret behind.
        let mut secrets = Vec::with_capacity(entry_ids.len());
        run_and_erase(|| secrets.extend(entry_ids.iter().map(|id| self.derive_secret(id))));
        let inputs: Vec<_> = (secrets.iter())
            .map(|secret_nonce| NonceInput { secret_nonce, extra_in: &DERIVED_EXTRA_INPUT })
            .collect();
        let create_nonce = |(entry_id, contribution): (&EntryId, Result<_, _>)| {
            let origin = NonceOrigin::Derived(Box::new(*entry_id));
            let incarnation_id = entry_id.incarnation_id;
            Some(Nonce { origin, contribution: contribution.ok()?, incarnation_id })
        };
        zip(entry_ids, generate_nonces(&self.0, &inputs)).map(create_nonce).collect()
    }

    // Not inlined, for the same reason as `draw_secret`.
    #[inline(never)]
    pub(crate) fn derive_secret(&self, entry_id: &EntryId) -> SecretNonce {
        let parts = [&self.0.to_bytes()[..], &entry_id.nonce_name];
        SecretNonce::from_random_bytes(&mut hash_parts("nestsig/reserved-nonce", &parts))
    }
}
