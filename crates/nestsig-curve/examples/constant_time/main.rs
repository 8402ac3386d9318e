//! Checks that nonce generation does not depend on the secret scalars, and that each check detects
//! a planted leak. Exits with a failure status if any result is not the expected one.
//!
//! Usage: `cargo run --release -p nestsig-curve --example constant_time [SAMPLE_COUNT]`

mod timing;
#[cfg(all(target_arch = "x86_64", target_os = "linux"))]
mod trace;

use std::hint::black_box;

use anyhow::{Context, ensure};
use nestsig_curve::*;

type Secrets = [Scalar; 8];
type Operation = fn(&Secrets);

fn multiply_secrets(secrets: &Secrets) {
    black_box(multiply_generator_secret(secrets));
}

/// Spends one more scalar multiplication on each even secret.
fn multiply_with_branch_leak(secrets: &Secrets) {
    for secret in secrets.iter().filter(|secret| serialize_scalar(secret)[31] & 1 == 0) {
        black_box(black_box(secret).square());
    }
    multiply_secrets(secrets);
}

fn main() -> anyhow::Result<()> {
    ensure!(!cfg!(debug_assertions), "k256's debug assertions branch on secrets: use --release");
    let sample_count = std::env::args().nth(1).map_or(Ok(200_000), |text| text.parse());
    let sample_count: usize = sample_count.context("SAMPLE_COUNT is not an integer")?;
    ensure!(sample_count >= 1000, "SAMPLE_COUNT is {sample_count}, expected at least 1000");
    println!("AVX-512 IFMA available: {}", is_vector_backend_active());

    let subjects: [(_, _, Operation, _); _] = [
        ("libsecp256k1", false, multiply_secrets, false),
        ("vector nonce generation", true, multiply_secrets, false),
        ("planted branch", true, multiply_with_branch_leak, true),
    ];
    for (name, vector_nonce_generation, operation, expects_leak) in subjects {
        set_vector_nonce_generation(vector_nonce_generation);
        let statistic = timing::measure_leak(operation, sample_count);
        println!("{name}: max |t| = {statistic:.1} over {sample_count} samples");
        let has_leak = statistic > timing::LEAK_THRESHOLD;
        ensure!(
            has_leak == expects_leak,
            "{name}: timing leak is {has_leak}, expected {expects_leak}"
        );
        #[cfg(all(target_arch = "x86_64", target_os = "linux"))]
        trace::check_traces(name, operation, expects_leak)?;
    }
    #[cfg(all(target_arch = "x86_64", target_os = "linux"))]
    trace::check_traces("planted table lookup", trace::read_at_secret_index, true)?;
    Ok(())
}
