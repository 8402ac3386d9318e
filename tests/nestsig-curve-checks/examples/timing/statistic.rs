//! The dudect method: Welch's t-test on the running times of a fixed and of random inputs.

use std::hint::black_box;
use std::time::Instant;

use nestsig_curve::{SecretScalar, reduce_secret_scalar};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Operation, Secrets};

/// A larger |t| counts as a leak.
pub(crate) const LEAK_THRESHOLD: f64 = 5.0;

/// Whether the input was the fixed one, and the running time in nanoseconds.
type Sample = (bool, f64);

/// Returns the largest |t| between the two classes of inputs, which run in random order.
pub(crate) fn measure_leak(operation: Operation, sample_count: usize) -> f64 {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let generate_input = |_| match rng.random() {
        true => (true, [SecretScalar::ONE; _]),
        false => (false, std::array::from_fn(|_| reduce_secret_scalar(&rng.random()))),
    };
    let inputs: Vec<(bool, Secrets)> = (0..sample_count).map(generate_input).collect();
    let samples = inputs.iter().map(|(is_fixed, secrets)| {
        let start_time = Instant::now();
        operation(black_box(secrets));
        (*is_fixed, start_time.elapsed().as_nanos() as f64)
    });
    compute_max_statistic(samples.collect())
}

/// Interrupts add a long tail, so the test is repeated with the slowest samples removed.
fn compute_max_statistic(mut samples: Vec<Sample>) -> f64 {
    samples.sort_by(|left, right| left.1.total_cmp(&right.1));
    let statistics = [10, 25, 50, 75, 90, 99, 100]
        .map(|percentile| compute_statistic(&samples[..samples.len() * percentile / 100]));
    statistics.into_iter().fold(0.0, f64::max)
}

fn compute_statistic(samples: &[Sample]) -> f64 {
    let [(fixed_mean, fixed_error), (random_mean, random_error)] = [true, false].map(|class| {
        let times = samples.iter().filter(|sample| sample.0 == class).map(|sample| sample.1);
        let count = times.clone().count() as f64;
        let mean = times.clone().sum::<f64>() / count;
        let variance = times.map(|time| (time - mean).powi(2)).sum::<f64>() / (count - 1.0);
        (mean, variance / count)
    });
    (fixed_mean - random_mean).abs() / (fixed_error + random_error).sqrt()
}

#[test]
fn statistic_detects_a_small_shift_despite_outliers() {
    for (shift_ns, expects_leak) in [(0.0, false), (30.0, true)] {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let samples = (0..20_000).map(|_| {
            let is_fixed: bool = rng.random();
            let interrupt_ns = if rng.random_bool(0.02) { 1e6 } else { 0.0 };
            let time_ns = rng.random_range(10_000.0..10_500.0) + interrupt_ns;
            (is_fixed, if is_fixed { time_ns } else { time_ns + shift_ns })
        });
        assert_eq!(compute_max_statistic(samples.collect()) > LEAK_THRESHOLD, expects_leak);
    }
}
