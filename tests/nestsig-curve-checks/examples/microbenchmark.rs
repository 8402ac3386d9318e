//! Prints the time per item of each batch function, by back end and batch size.
//!
//! Usage: `cargo run --release -p nestsig-curve-checks --example microbenchmark [ROW_FILTER [BATCH_SIZE]]`

use std::hint::black_box;
use std::ops::Range;
use std::time::Instant;

use nestsig_curve::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BATCH_SIZES: [usize; 8] = [1, 2, 4, 8, 16, 32, 64, 256];
/// Enough distinct inputs that neither the branch predictor nor the L2 cache can retain them.
const INPUT_COUNT: usize = 1 << 14;
const ROUND_COUNT: usize = 61;

type Operation<'a> = &'a dyn Fn(Range<usize>) -> Vec<Point>;

/// Returns the microseconds per item for the inputs of one round.
fn measure_cell(operation: Operation, batch_size: usize, cell_index: usize) -> f64 {
    let item_count = batch_size * (256 / batch_size).min(16);
    let first_index = cell_index * 256 % INPUT_COUNT;
    let start_time = Instant::now();
    for index in (first_index..first_index + item_count).step_by(batch_size) {
        black_box(operation(index..index + batch_size));
    }
    start_time.elapsed().as_secs_f64() * 1e6 / item_count as f64
}

/// Prints the first decile of each cell, because other load only adds time. Every round measures
/// every cell, so that noise affects all of them alike.
fn print_table(rows: &[(String, Backend, Operation)], batch_sizes: &[usize]) {
    let mut samples = vec![vec![[0.0; ROUND_COUNT]; batch_sizes.len()]; rows.len()];
    let mut cell_index = 0;
    for round in 0..ROUND_COUNT {
        for ((_, backend, operation), row) in rows.iter().zip(&mut samples) {
            set_backend(*backend);
            for (&batch_size, cell) in batch_sizes.iter().zip(row) {
                cell[round] = measure_cell(operation, batch_size, cell_index);
                cell_index += 1;
            }
        }
    }
    let header: String = batch_sizes.iter().map(|size| format!("{size:8}")).collect();
    println!("{:36}{header}", "µs per item at batch size");
    for ((label, ..), row) in rows.iter().zip(samples) {
        let deciles = row.into_iter().map(|mut cell| {
            cell.sort_by(f64::total_cmp);
            format!("{:8.2}", cell[ROUND_COUNT / 10])
        });
        println!("{label:36}{}", deciles.collect::<String>());
    }
}

fn main() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let scalars: Vec<_> = (0..INPUT_COUNT + 2).map(|_| reduce_scalar(&rng.random())).collect();
    let weights: Vec<_> = scalars.iter().map(|_| Scalar::from(rng.random::<u128>())).collect();
    let secrets: Vec<_> = scalars.iter().copied().map(SecretScalar::from).collect();
    let points = multiply_generator_secret(&secrets);
    let encodings: Vec<_> = points.iter().map(Point::to_raw).collect();
    let lists: Vec<_> = points.windows(3).collect();
    let pairs: Vec<_> = lists.iter().zip(&scalars).map(|(list, k)| (list[1], *k)).collect();
    let triples: Vec<_> =
        lists.iter().zip(&scalars).map(|(list, k)| (list[1], *k, list[2])).collect();
    let terms: Vec<_> = (0..4 * INPUT_COUNT)
        .map(|index| (index % (INPUT_COUNT + 1), [&weights, &scalars][index % 2]))
        .map(|(index, coefficients)| (coefficients[index], points[index]))
        .collect();
    let hasher = BatchHasher::new(&[]);

    let operations: [(&str, Operation); _] = [
        ("sum of 3 points", &|range| sum_point_lists(&lists[range])),
        ("P + k*G", &|range| add_generator_multiples(&pairs[range])),
        ("P + k*Q", &|range| add_point_multiples(&triples[range])),
        // Two 128-bit and two full coefficients per item, as in a group's verification.
        ("linear combination", &|range| {
            vec![compute_linear_combination(&terms[4 * range.start..4 * range.end])]
        }),
        ("secret k*G", &|range| multiply_generator_secret(&secrets[range])),
        ("parse x || y", &|range| {
            parse_raw_points(&Vec::from_iter(&encodings[range])).into_iter().flatten().collect()
        }),
        ("SHA-256 of 64 bytes", &|range| {
            black_box(hasher.hash_items(&encodings[range], |raw, buffer| buffer.extend(raw)));
            Vec::new()
        }),
    ];
    let filter = std::env::args().nth(1).unwrap_or_default();
    let mut rows = Vec::new();
    for (name, operation) in operations {
        let backends = Backend::ALL.into_iter().filter(|backend| backend.is_supported());
        rows.extend(backends.map(|backend| (format!("{name}, {backend:?}"), backend, operation)));
    }
    rows.retain(|(label, ..)| label.contains(&filter));
    set_vector_nonce_generation(true);
    let batch_size = std::env::args().nth(2).map(|text| {
        let size = text.parse().ok().filter(|size| (1..=256).contains(size));
        size.expect("BATCH_SIZE is not an integer from 1 to 256")
    });
    print_table(&rows, &BATCH_SIZES.map(|size| batch_size.unwrap_or(size)));
}
