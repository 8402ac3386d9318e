//! Every back end against libsecp256k1, on random and on chosen inputs.

mod oracle;

use std::iter::successors;

use libtest_mimic::Trial;
use nestsig_curve::*;
use oracle::{check_batch, check_parsing, compute_expected};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sha2::{Digest, Sha256};

const G: Point = Point::GENERATOR;
const LAMBDA: &str = "5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72";
const FIELD_PRIME: k256::U256 =
    k256::U256::from_be_hex("fffffffffffffffffffffffffffffffffffffffffffffffffffffffefffffc2f");

fn main() -> std::process::ExitCode {
    macro_rules! list_tests {
        ($($test:ident,)*) => { [$((stringify!($test), $test as fn()),)*] };
    }
    let tests = list_tests![
        random_inputs_match_at_every_batch_size,
        edge_scalars_and_coordinates_match,
        every_joint_digit_matches_in_the_first_and_last_windows,
        equal_and_opposite_operands_match,
        twice_a_top_window_entry_matches,
        table_multiples_match,
        large_linear_combinations_match,
        sums_of_related_points_match,
        secret_multiples_match_across_reseeds_of_the_blinding,
        encodings_round_trip_and_reject_altered_bytes,
        digests_match_sha2_for_mixed_lengths_and_every_lane_count,
    ];
    let trials = Backend::ALL.into_iter().flat_map(|backend| {
        tests.map(|(name, test)| {
            let trial = Trial::test(format!("{backend:?}::{name}").to_lowercase(), move || {
                set_backend(backend);
                set_vector_nonce_generation(true);
                assert_eq!(get_active_backend(), backend);
                test();
                Ok(())
            });
            trial.with_ignored_flag(!backend.is_supported())
        })
    });
    // The back end is a setting of the whole process.
    let mut arguments = libtest_mimic::Arguments::from_args();
    arguments.test_threads = Some(1);
    libtest_mimic::run(&arguments, trials.collect()).exit_code()
}

/// Checks `items` in batches whose sizes cycle through `batch_sizes`.
fn check_batches(mut items: &[(Point, Scalar, Point)], batch_sizes: &[usize]) {
    for &batch_size in batch_sizes.iter().cycle() {
        let (batch, remainder) = items.split_at(batch_size.min(items.len()));
        check_batch(batch);
        if remainder.is_empty() {
            return;
        }
        items = remainder;
    }
}

fn get_lambda() -> Scalar {
    reduce_scalar(&k256::U256::from_be_hex(LAMBDA).to_be_bytes().into())
}

fn generate_scalar(rng: &mut ChaCha8Rng) -> Scalar {
    reduce_scalar(&rng.random())
}

fn generate_point(rng: &mut ChaCha8Rng) -> Point {
    derive_public_key(&generate_scalar(rng))
}

/// Returns scalars around each power of two, n/2 and lambda, with extreme digits in every window,
/// and at the boundary of the GLV decomposition.
fn generate_edge_scalars() -> Vec<Scalar> {
    let powers: Vec<_> = successors(Some(Scalar::ONE), |k| Some(*k + k)).take(257).collect();
    let (half, lambda) = (Scalar::HALF, get_lambda());
    let mut centers = vec![half, lambda, lambda * lambda, powers[252] * Scalar::from(30_u64)];
    centers.extend([half * lambda, half * lambda * lambda]);
    for window_bits in [3, 4, 5, 6, 7, 8, 11, 13] {
        for bit_count in [125, 128, 256] {
            let top_bits: Scalar =
                powers[window_bits - 1..bit_count].iter().step_by(window_bits).copied().sum();
            centers.extend([top_bits, top_bits * lambda, top_bits + top_bits * lambda]);
        }
    }
    centers.extend(powers);
    let neighbors = centers.into_iter().flat_map(|k| [k - Scalar::ONE, k, k + Scalar::ONE]);
    neighbors.flat_map(|k| [k, -k]).collect()
}

/// Returns points whose x is near 0, p or a limb boundary.
fn generate_edge_points() -> Vec<Point> {
    let powers =
        [4_u32, 32, 52, 64, 104, 128, 156, 192, 208, 255].map(|bit| k256::U256::ONE << bit);
    let candidates = powers.into_iter().chain([FIELD_PRIME]).flat_map(|center| {
        (0..16_u64).map(move |index| center + k256::U256::from(index) - k256::U256::from(12_u64))
    });
    let points = candidates.filter_map(|x| Point::from_x_only(&x.to_be_bytes().into()).ok());
    points.flat_map(|point| [point, -point]).collect()
}

fn random_inputs_match_at_every_batch_size() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let batch_sizes: Vec<_> = (0..=20).chain([31, 32, 33, 64, 65, 129, 300]).collect();
    let items: Vec<_> = (0..batch_sizes.iter().sum())
        .map(|_: usize| (generate_point(rng), generate_scalar(rng), generate_point(rng)))
        .collect();
    check_batches(&items, &batch_sizes);
}

fn edge_scalars_and_coordinates_match() {
    let rng = &mut ChaCha8Rng::seed_from_u64(2);
    let points = [generate_edge_points(), vec![Point::INFINITY; 8], vec![G; 8]].concat();
    let mut choose_point = || *points.choose(rng).expect("points is not empty");
    let items: Vec<_> =
        generate_edge_scalars().into_iter().map(|k| (choose_point(), k, choose_point())).collect();
    check_batches(&items, &[1, 2, 3, 8, 13, 40, 400]);
}

fn every_joint_digit_matches_in_the_first_and_last_windows() {
    let rng = &mut ChaCha8Rng::seed_from_u64(4);
    let (lambda, base) = (get_lambda(), generate_point(rng));
    let coordinates = (0..=16_u64).map(|value| Scalar::from(value) - Scalar::from(8_u64));
    let mut items = Vec::new();
    for weight in [1, 1_u128 << 123, 1 << 125].map(Scalar::from) {
        for a in coordinates.clone() {
            items.extend(coordinates.clone().map(|b| (base, (a + b * lambda) * weight, base)));
        }
    }
    check_batches(&items, &[2, 4, 24]);
}

fn equal_and_opposite_operands_match() {
    let rng = &mut ChaCha8Rng::seed_from_u64(3);
    let small = [0_u64, 1, 2, 16, 1 << 12, 1 << 13, 1 << 16, 1 << 26].map(Scalar::from);
    let large = [get_lambda(), Scalar::from(1_u128 << 64), generate_scalar(rng)];
    let scalars: Vec<_> = small.iter().chain(&large).flat_map(|&k| [k, -k]).collect();
    let points: Vec<_> = scalars.iter().map(derive_public_key).collect();
    let mut items = Vec::new();
    for &scalar in &scalars {
        // The addend equals a partial sum of the table entries, or its negation.
        items.extend(
            points
                .iter()
                .map(|&addend| (addend, scalar, *points.choose(rng).expect("points is not empty"))),
        );
        for base in [G, Point::INFINITY, generate_point(rng)] {
            let product = compute_expected(&[(scalar, base)]);
            items.extend([product, -product, base, -base].map(|addend| (addend, scalar, base)));
        }
    }
    for batch_sizes in [&[1][..], &[2, 4, 3], &[8, 100]] {
        check_batches(&items, batch_sizes);
    }
}

/// Blinding does not protect the last addition: its operands are `k*G - T` and `T` for one of the
/// few entries `T` of the top window.
fn twice_a_top_window_entry_matches() {
    let top_weight = Scalar::from(1_u128 << 126) * Scalar::from(1_u128 << 126);
    let scalars = (0..128_u64).map(|digit| -(top_weight * Scalar::from(digit)));
    let items: Vec<_> = scalars.cycle().take(1024).map(|k| (G, k, G)).collect();
    check_batches(&items, &[32]);
}

fn encodings_round_trip_and_reject_altered_bytes() {
    for point in generate_edge_points().into_iter().chain([G, Point::INFINITY]) {
        assert_eq!(Point::from_raw(&point.to_raw()), Ok(point));
        assert_eq!(Point::from_compressed_or_infinity(&point.to_compressed()), Ok(point));
        check_parsing(&point.to_raw());
        for bit in 0..512 {
            let mut raw = point.to_raw();
            raw[bit / 8] ^= 1 << (bit % 8);
            check_parsing(&raw);
        }
        // For a small x, x + p still fits in 32 bytes and satisfies the curve equation.
        let unreduced_x = k256::U256::from_be_slice(&point.to_x_only()).wrapping_add(&FIELD_PRIME);
        let mut raw = point.to_raw();
        raw[..32].copy_from_slice(&unreduced_x.to_be_bytes());
        assert_eq!(Point::from_raw(&raw), Err(PointError::NotOnCurve));
    }
    assert_eq!(Point::from_compressed(&[0; 33]), Err(PointError::InvalidPrefix(0)));
    assert_eq!(parse_scalar(&secp256k1::constants::CURVE_ORDER), None);
}

fn table_multiples_match() {
    let rng = &mut ChaCha8Rng::seed_from_u64(8);
    let tables =
        [generate_point(rng), Point::INFINITY, G].map(|base| (base, PointTable::new(base)));
    let random_scalars: Vec<_> = (0..1200).map(|_| generate_scalar(rng)).collect();
    let scalars = [generate_edge_scalars(), random_scalars].concat();
    let (items, expected): (Vec<_>, Vec<_>) = (scalars.into_iter().zip(tables.iter().cycle()))
        .map(|(scalar, (base, table))| ((scalar, table), compute_expected(&[(scalar, *base)])))
        .unzip();
    for batch_size in [1, 2, 4, 13, 200] {
        assert!(items.chunks(batch_size).flat_map(multiply_tables).eq(expected.iter().copied()));
    }
}

/// Every window size, with distinct points and with buckets full of equal and opposite ones.
fn large_linear_combinations_match() {
    let rng = &mut ChaCha8Rng::seed_from_u64(5);
    let logarithms: Vec<_> = (0..1000).map(|_| generate_scalar(rng)).collect();
    let points: Vec<_> = logarithms.iter().map(derive_public_key).collect();
    for term_count in (5..16).map(|exponent| 1 << exponent) {
        for point_count in [1, 3, points.len()] {
            let mut logarithm = Scalar::ZERO;
            let mut generate_term = |index: usize| {
                let scalar = generate_scalar(rng);
                logarithm += scalar * logarithms[index % point_count];
                (scalar, points[index % point_count])
            };
            let terms: Vec<_> = (0..term_count).map(&mut generate_term).collect();
            let expected = derive_public_key(&logarithm);
            assert_eq!(compute_linear_combination(&terms), expected, "{term_count} terms");
        }
    }
}

/// Small multiples of `G` and of its images under the endomorphism make nearly every addition a
/// doubling, a cancellation or one with infinity, beside regular lanes.
fn sums_of_related_points_match() {
    let (rng, lambda) = (&mut ChaCha8Rng::seed_from_u64(7), get_lambda());
    let mut entries = Vec::new();
    for base in [Scalar::ONE, lambda, lambda * lambda, generate_scalar(rng)] {
        for k in [1_u64, 2, 3, 4, 0, 8, 16, 256].map(|factor| base * Scalar::from(factor)) {
            entries.extend([k, -k].map(|k| (k, derive_public_key(&k))));
        }
    }
    for iteration in 0..180 {
        let pool = &entries[..[2, 4, 10, 18, 48, 64][iteration % 6]];
        let weights = [rng.random(), u128::MAX, rng.random::<u64>().into(), u64::MAX.into()];
        let (mut terms, mut points) = (Vec::new(), Vec::new());
        let (mut weighted_sum, mut sum) = (Scalar::ZERO, Scalar::ZERO);
        for _ in 0..rng.random_range(0..[4, 12, 40, 130, 400][iteration % 5]) {
            let weight = Scalar::from(weights[rng.random_range(0..weights.len())]);
            let (logarithm, point) = pool[rng.random_range(0..pool.len())];
            let power = Scalar::from(1_u128 << rng.random_range(0..128));
            let scalar = [weight, -weight * lambda, logarithm, power][rng.random_range(0..4)];
            (weighted_sum, sum) = (weighted_sum + scalar * logarithm, sum + logarithm);
            terms.push((scalar, point));
            points.push(point);
        }
        assert_eq!(sum_point_lists(&[points]), [derive_public_key(&sum)]);
        assert_eq!(compute_linear_combination(&terms), derive_public_key(&weighted_sum));
    }
}

fn secret_multiples_match_across_reseeds_of_the_blinding() {
    let rng = &mut ChaCha8Rng::seed_from_u64(6);
    let scalars: Vec<_> = (0..4200).map(|_| SecretScalar::from(generate_scalar(rng))).collect();
    let expected: Vec<_> = scalars.iter().map(derive_public_key).collect();
    assert_eq!(multiply_generator_secret(&scalars), expected);
}

fn digests_match_sha2_for_mixed_lengths_and_every_lane_count() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let prefix: [u8; 64] = rng.random();
    let lengths = (0..331).map(|index| index * 97 % 331).chain([4096, 0, 1, 2, 3, 4]);
    let messages: Vec<Vec<u8>> =
        lengths.map(|length| (0..length).map(|_| rng.random()).collect()).collect();
    let expected: Vec<[u8; 32]> = messages
        .iter()
        .map(|message| Sha256::new_with_prefix(prefix).chain_update(message).finalize().into())
        .collect();
    let hasher = BatchHasher::new(&[prefix]);
    for batch_size in 1..=40 {
        let actual: Vec<_> = messages
            .chunks(batch_size)
            .flat_map(|batch| hasher.hash_items(batch, |message, buffer| buffer.extend(message)))
            .collect();
        assert_eq!(actual, expected, "batch_size {batch_size}");
    }
}
