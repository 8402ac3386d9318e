//! The AVX2 SHA-256 against `sha2`. The back end selects it only on processors without the SHA
//! extensions, so this test compiles its source files instead.

#![allow(unsafe_code)]

#[cfg(target_arch = "x86_64")]
#[path = "../../../crates/nestsig-curve/src"]
mod source {
    #[allow(unused_imports, unused_macros)]
    pub(crate) mod intrinsics;
    pub(crate) mod sha256_rounds;
    pub(crate) mod sha256 {
        pub(crate) type Block = [u8; 64];
        pub(crate) type State = [u32; 8];
    }
}
#[cfg(target_arch = "x86_64")]
use source::*;
#[cfg(target_arch = "x86_64")]
#[path = "../../../crates/nestsig-curve/src/avx2/sha256.rs"]
mod avx2;

#[cfg(target_arch = "x86_64")]
fn compare_digests() -> Result<(), libtest_mimic::Failed> {
    use rand::{RngExt, SeedableRng};

    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for digest_count in (1..=8).cycle().take(200) {
        let (initial_state, blocks): (sha256::State, [[sha256::Block; 4]; 8]) = rng.random();
        let messages = blocks.each_ref().map(|blocks| &blocks[..rng.random_range(0..=4)]);
        let mut digests = vec![[0; 32]; digest_count];
        // SAFETY: `main` skips this test unless the processor has AVX2.
        unsafe { avx2::compress_messages(&initial_state, &messages, &mut digests) };
        for (digest, message) in digests.iter().zip(messages) {
            let mut expected = initial_state;
            sha2::block_api::compress256(&mut expected, message);
            assert_eq!(digest, expected.map(u32::to_be_bytes).as_flattened());
        }
    }
    Ok(())
}

fn main() -> std::process::ExitCode {
    let trials = vec![
        #[cfg(target_arch = "x86_64")]
        libtest_mimic::Trial::test("digests_match_sha2", compare_digests)
            .with_ignored_flag(!is_x86_feature_detected!("avx2")),
    ];
    libtest_mimic::run(&libtest_mimic::Arguments::from_args(), trials).exit_code()
}
