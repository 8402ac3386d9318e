//! The reference for CPU per session: libsecp256k1's own flat MuSig2 in one thread.
//!
//! A session is nonce generation, nonce processing and signing by each signer, one aggregation of
//! the nonces and of the partial signatures, and one BIP-340 verification. Keys are aggregated
//! once, outside the measurement. There is no tweak, serialization or partial verification.

#![allow(unsafe_code)]

use std::ptr::{NonNull, from_ref, null};
use std::time::Duration;

use nix::time::{ClockId, clock_gettime};
use secp256k1::ffi;

/// Returns the CPU time of one flat MuSig2 session of `signer_count` signers in libsecp256k1,
/// averaged over `duration` of CPU time on the calling thread.
///
/// # Panics
///
/// If `signer_count` is 0.
pub(crate) fn measure_peer(signer_count: usize, duration: Duration) -> Duration {
    assert!(signer_count > 0, "signer_count is 0, expected at least 1");
    let group = FlatGroup::generate(signer_count);
    let start_time = get_thread_cpu_time();
    let mut session_count = 0;
    loop {
        group.run_session();
        session_count += 1;
        let elapsed = get_thread_cpu_time() - start_time;
        if elapsed >= duration {
            return elapsed / session_count;
        }
    }
}

fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).expect("no thread CPU clock").into()
}

#[track_caller]
fn assert_success(status: i32) {
    assert_eq!(status, 1, "libsecp256k1 returned status {status}, expected 1");
}

fn collect_pointers<T>(values: &[T]) -> Vec<*const T> {
    values.iter().map(from_ref).collect()
}

struct FlatGroup {
    context: NonNull<ffi::Context>,
    keypairs: Vec<ffi::Keypair>,
    public_keys: Vec<ffi::PublicKey>,
    aggregate_key: ffi::XOnlyPublicKey,
    cache: ffi::MusigKeyAggCache,
}

impl FlatGroup {
    fn generate(signer_count: usize) -> Self {
        // SAFETY: the FFI types are byte arrays, for which zeros are valid. Every pointer refers to
        // a live value of the documented size, and each is initialized before it is an input.
        unsafe {
            let owned_context = ffi::secp256k1_context_create(ffi::SECP256K1_START_NONE);
            let context = owned_context.as_ptr();
            let mut keypairs = vec![ffi::Keypair::new(); signer_count];
            let mut public_keys = vec![ffi::PublicKey::new(); signer_count];
            for (keypair, public_key) in keypairs.iter_mut().zip(&mut public_keys) {
                let secret: [u8; 32] = rand::random();
                assert_success(ffi::secp256k1_keypair_create(context, keypair, secret.as_ptr()));
                assert_success(ffi::secp256k1_keypair_pub(context, public_key, keypair));
            }
            let (mut aggregate_key, mut cache) = std::mem::zeroed();
            assert_success(ffi::secp256k1_musig_pubkey_agg(
                context,
                &mut aggregate_key,
                &mut cache,
                collect_pointers(&public_keys).as_ptr(),
                signer_count,
            ));
            Self { context: owned_context, keypairs, public_keys, aggregate_key, cache }
        }
    }

    fn run_session(&self) {
        let context = self.context.as_ptr();
        let signer_count = self.keypairs.len();
        let message: [u8; 32] = rand::random();
        // SAFETY: as in `generate`. The null arguments are documented as optional.
        unsafe {
            let mut secret_nonces: Vec<ffi::MusigSecNonce> = vec![std::mem::zeroed(); signer_count];
            let mut public_nonces: Vec<ffi::MusigPubNonce> = vec![std::mem::zeroed(); signer_count];
            for (index, public_key) in self.public_keys.iter().enumerate() {
                // The keys are discarded, so the message can serve as the seed. That keeps a
                // system call per signer out of the peer's cost.
                let mut seed = message;
                assert_success(ffi::secp256k1_musig_nonce_gen(
                    context,
                    &mut secret_nonces[index],
                    &mut public_nonces[index],
                    seed.as_mut_ptr(),
                    null(),
                    public_key,
                    null(),
                    null(),
                    null(),
                ));
            }
            let (mut aggregate_nonce, mut session) = std::mem::zeroed();
            assert_success(ffi::secp256k1_musig_nonce_agg(
                context,
                &mut aggregate_nonce,
                collect_pointers(&public_nonces).as_ptr(),
                signer_count,
            ));
            let mut partial_signatures = vec![std::mem::zeroed(); signer_count];
            for (index, keypair) in self.keypairs.iter().enumerate() {
                assert_success(ffi::secp256k1_musig_nonce_process(
                    context,
                    &mut session,
                    &aggregate_nonce,
                    message.as_ptr(),
                    &self.cache,
                ));
                assert_success(ffi::secp256k1_musig_partial_sign(
                    context,
                    &mut partial_signatures[index],
                    &mut secret_nonces[index],
                    keypair,
                    &self.cache,
                    &session,
                ));
            }
            let mut signature = [0; 64];
            assert_success(ffi::secp256k1_musig_partial_sig_agg(
                context,
                signature.as_mut_ptr(),
                &session,
                collect_pointers(&partial_signatures).as_ptr(),
                signer_count,
            ));
            assert_success(ffi::secp256k1_schnorrsig_verify(
                context,
                signature.as_ptr(),
                message.as_ptr(),
                message.len(),
                &self.aggregate_key,
            ));
        }
    }
}

impl Drop for FlatGroup {
    fn drop(&mut self) {
        // SAFETY: `generate` created the context, and nothing else refers to it.
        unsafe { ffi::secp256k1_context_destroy(self.context) }
    }
}

#[test]
fn peer_produces_a_valid_signature() {
    // `measure_peer` panics unless its signature verifies.
    assert!(!measure_peer(3, Duration::from_millis(1)).is_zero());
}
