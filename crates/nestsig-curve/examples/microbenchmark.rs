//! Prints the time per item of each batch function, by back end and batch size.
//!
//! Usage: `cargo run --release -p nestsig-curve --example microbenchmark [ROW_FILTER]`

use std::hint::black_box;
use std::ops::Range;
use std::time::{Duration, Instant};

use nestsig_curve::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const BATCH_SIZES: [usize; 8] = [1, 4, 8, 16, 32, 64, 128, 256];
/// Enough distinct inputs that neither the branch predictor nor the L2 cache can retain them.
const INPUT_COUNT: usize = 1 << 14;
const CELL_DURATION: Duration = Duration::from_millis(60);

/// Prints, for each batch size, the median microseconds per item of `operation`.
fn print_row<Output>(name: &str, operation: impl Fn(Range<usize>) -> Output) {
    let backend_name = if is_vector_backend_active() { "vector" } else { "library" };
    let label = format!("{backend_name}: {name}");
    if std::env::args().nth(1).is_some_and(|filter| !label.contains(&filter)) {
        return;
    }
    print!("{label:32}");
    for batch_size in BATCH_SIZES {
        let deadline = Instant::now() + CELL_DURATION;
        let mut samples = Vec::new();
        while samples.len() < 5 || Instant::now() < deadline {
            let start_index = samples.len() * batch_size % INPUT_COUNT;
            let start_time = Instant::now();
            black_box(operation(start_index..start_index + batch_size));
            samples.push(start_time.elapsed());
        }
        samples.sort();
        print!("{:8.3}", samples[samples.len() / 2].as_secs_f64() * 1e6 / batch_size as f64);
    }
    println!();
}

fn main() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let scalars: Vec<_> = (0..INPUT_COUNT + 2).map(|_| reduce_scalar(&rng.random())).collect();
    let weights: Vec<_> = scalars.iter().map(|_| Scalar::from(rng.random::<u128>())).collect();
    let points = multiply_generator_secret(&scalars);
    let encodings: Vec<_> = points.iter().map(Point::to_raw).collect();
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
    };

    println!(
        "{:32}{}",
        "µs per item at batch size",
        BATCH_SIZES.map(|size| format!("{size:8}")).concat()
    );
    set_vector_nonce_generation(true);
    for backend in [Backend::Library, Backend::Auto] {
        set_backend(backend);
        print_row("parse x || y", |range| {
            encodings[range].iter().all(|bytes| Point::from_raw(bytes).is_ok())
        });
        print_row("sum of 3 points", |range| sum_point_lists(&lists[range]));
        print_row("P + k*G", |range| add_generator_multiples(&pairs[range]));
        print_row("P + k*Q", |range| add_point_multiples(&triples[range]));
        print_row("verify hinted P + k*Q", verify_hints);
        print_row("secret k*G", |range| multiply_generator_secret(&scalars[range]));
    }
    set_backend(Backend::Library);
    print_row("secret k*G, one by one", |range| {
        scalars[range].iter().map(derive_public_key).collect::<Vec<_>>()
    });
    let peer_time = measure_peer(30, Duration::from_millis(500));
    println!("libsecp256k1 flat MuSig2, 30 signers: {peer_time:.2?} of CPU per session");
}
