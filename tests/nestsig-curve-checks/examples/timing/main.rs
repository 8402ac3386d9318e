//! Measures whether the time of nonce generation depends on the secret scalars, and that a planted
//! leak is detected. Unlike the taint check, it makes no assumption about instruction timing.
//!
//! Usage: `cargo run --release -p nestsig-curve-checks --example timing [SAMPLE_COUNT]`

mod statistic;

use std::hint::black_box;

use anyhow::{Context, ensure};
use nestsig_curve::*;

type Secrets = [SecretScalar; 8];
type Operation = fn(&Secrets);

fn multiply_secrets(secrets: &Secrets) {
    black_box(multiply_generator_secret(secrets));
}

/// Spends one more scalar multiplication on each even secret.
fn multiply_with_branch_leak(secrets: &Secrets) {
    for secret in secrets.iter().filter(|secret| serialize_secret_scalar(secret)[31] & 1 == 0) {
        black_box(black_box(secret).square());
    }
    multiply_secrets(secrets);
}

fn main() -> anyhow::Result<()> {
    ensure!(!cfg!(debug_assertions), "k256's debug assertions branch on secrets: use --release");
    let sample_count = std::env::args().nth(1).map_or(Ok(200_000), |text| text.parse());
    let sample_count: usize = sample_count.context("SAMPLE_COUNT is not an integer")?;
    ensure!(sample_count >= 1000, "SAMPLE_COUNT is {sample_count}, expected at least 1000");

    let backends = Backend::ALL.into_iter().filter(|backend| backend.is_supported());
    let mut subjects: Vec<(_, _, Operation, _)> = backends
        .map(|backend| (format!("{backend:?}"), backend, multiply_secrets as _, false))
        .collect();
    subjects.push(("planted branch".into(), Backend::Auto, multiply_with_branch_leak, true));
    set_vector_nonce_generation(true);
    for (name, backend, operation, expects_leak) in subjects {
        set_backend(backend);
        let statistic = statistic::measure_leak(operation, sample_count);
        println!("{name}: max |t| = {statistic:.1} over {sample_count} samples");
        let has_leak = statistic > statistic::LEAK_THRESHOLD;
        ensure!(
            has_leak == expects_leak,
            "{name}: timing leak is {has_leak}, expected {expects_leak}"
        );
    }
    Ok(())
}
