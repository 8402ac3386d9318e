//! Prints the time per item of each batch function, by back end and batch size.
//!
//! Usage: `cargo run --release -p nestsig-curve --example microbenchmark [ROW_FILTER]`

use std::hint::black_box;
use std::ops::Range;
use std::time::{Duration, Instant};

use nestsig_curve::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const BATCH_SIZES: [usize; 8] = [1, 2, 4, 8, 16, 32, 64, 256];
/// Enough distinct inputs that neither the branch predictor nor the L2 cache can retain them.
const INPUT_COUNT: usize = 1 << 14;
const ROUND_COUNT: usize = 31;

type Operation<'a> = &'a dyn Fn(Range<usize>) -> Vec<Point>;

/// Returns the microseconds per item for the inputs of one round.
fn measure_cell(operation: Operation, batch_size: usize, cell_index: usize) -> f64 {
    let item_count = (16 * batch_size).min(256);
    let first_index = cell_index * 256 % INPUT_COUNT;
    let start_time = Instant::now();
    for index in (first_index..first_index + item_count).step_by(batch_size) {
        black_box(operation(index..index + batch_size));
    }
    start_time.elapsed().as_secs_f64() * 1e6 / item_count as f64
}

/// Prints medians. Every round measures every cell, so that noise affects all of them alike.
fn print_table(rows: &[(String, Backend, Operation)]) {
    let mut samples = vec![[[0.0; ROUND_COUNT]; BATCH_SIZES.len()]; rows.len()];
    let mut cell_index = 0;
    for round in 0..ROUND_COUNT {
        for ((_, backend, operation), row) in rows.iter().zip(&mut samples) {
            set_backend(*backend);
            for (batch_size, cell) in BATCH_SIZES.into_iter().zip(row) {
                cell[round] = measure_cell(operation, batch_size, cell_index);
                cell_index += 1;
            }
        }
    }
    let header = BATCH_SIZES.map(|size| format!("{size:8}")).concat();
    println!("{:36}{header}", "µs per item at batch size");
    for ((label, ..), row) in rows.iter().zip(samples) {
        let medians = row.map(|mut cell| {
            cell.sort_by(f64::total_cmp);
            format!("{:8.2}", cell[ROUND_COUNT / 2])
        });
        println!("{label:36}{}", medians.concat());
    }
}

fn main() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let scalars: Vec<_> = (0..INPUT_COUNT + 2).map(|_| reduce_scalar(&rng.random())).collect();
    let weights: Vec<_> = scalars.iter().map(|_| Scalar::from(rng.random::<u128>())).collect();
    let points = multiply_generator_secret(&scalars);
    let encodings: Vec<_> = points.iter().map(Point::to_raw).collect();
    let compressed: Vec<_> = points.iter().map(Point::to_compressed).collect();
    let lists: Vec<_> = points.windows(3).collect();
    let pairs: Vec<_> = lists.iter().zip(&scalars).map(|(list, k)| (list[1], *k)).collect();
    let triples: Vec<_> =
        lists.iter().zip(&scalars).map(|(list, k)| (list[1], *k, list[2])).collect();
    let hints = add_point_multiples(&triples);

    // The alternative to computing `R = P + k*Q`: a random linear combination of `P - R + k*Q`.
    let verify_hints = |range: Range<usize>| {
        let lists: Vec<_> = range.clone().map(|index| [triples[index].0, -hints[index]]).collect();
        let mut terms = Vec::with_capacity(2 * range.len());
        for (index, difference) in range.zip(sum_point_lists(&lists)) {
            let (_, scalar, base) = triples[index];
            terms.extend([(weights[index], difference), (weights[index] * scalar, base)]);
        }
        assert!(is_linear_combination_infinity(&terms));
        Vec::new()
    };

    let multiply_secrets = |range: Range<usize>, vector_nonce_generation| {
        set_vector_nonce_generation(vector_nonce_generation);
        multiply_generator_secret(&scalars[range])
    };

    let public_operations: [(&str, Operation); 4] = [
        ("sum of 3 points", &|range| sum_point_lists(&lists[range])),
        ("P + k*G", &|range| add_generator_multiples(&pairs[range])),
        ("P + k*Q", &|range| add_point_multiples(&triples[range])),
        ("verify hinted P + k*Q", &verify_hints),
    ];
    let other_operations: [(&str, Operation); 4] = [
        ("decompress", &|range| {
            compressed[range].iter().flat_map(Point::from_compressed).collect()
        }),
        ("parse x || y", &|range| encodings[range].iter().flat_map(Point::from_raw).collect()),
        ("secret k*G, default", &|range| multiply_secrets(range, false)),
        ("secret k*G, vector nonce generation", &|range| multiply_secrets(range, true)),
    ];
    let mut rows = Vec::new();
    for (name, operation) in public_operations {
        rows.push((format!("{name}, library"), Backend::Library, operation));
        rows.push((format!("{name}, portable"), Backend::Portable, operation));
        rows.push((format!("{name}, auto"), Backend::Auto, operation));
    }
    rows.extend(other_operations.map(|(name, operation)| (name.into(), Backend::Auto, operation)));
    let filter = std::env::args().nth(1).unwrap_or_default();
    rows.retain(|(label, ..)| label.contains(&filter));

    println!("AVX-512 IFMA available: {}", is_vector_backend_active());
    print_table(&rows);
    let peer_time = measure_peer(30, Duration::from_millis(500));
    println!("libsecp256k1 flat MuSig2, 30 signers: {peer_time:.2?} of CPU per session");
}
