//! Compares the batch functions with libsecp256k1. Points are built from earlier ones, so that
//! equal and opposite operands are frequent.

#![no_main]

#[path = "../../tests/nestsig-curve-checks/tests/differential/oracle.rs"]
mod oracle;

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use libfuzzer_sys::fuzz_target;
use nestsig_curve::{
    Backend, Point, derive_public_key, reduce_scalar, set_backend, set_vector_nonce_generation,
};

const MAX_ITEM_COUNT: usize = 40;

#[derive(Arbitrary, Debug)]
enum PointInput {
    Raw([u8; 64]),
    XOnly([u8; 32]),
    GeneratorMultiple([u8; 32]),
    Earlier { distance: u8, is_negated: bool },
}

impl PointInput {
    fn build_point(&self, history: &mut Vec<Point>) -> Point {
        let point = match self {
            Self::Raw(bytes) => {
                oracle::check_parsing(bytes);
                Point::from_raw(bytes).unwrap_or(Point::INFINITY)
            }
            Self::XOnly(bytes) => Point::from_x_only(bytes).unwrap_or(Point::GENERATOR),
            Self::GeneratorMultiple(bytes) => derive_public_key(&reduce_scalar(bytes)),
            Self::Earlier { distance, is_negated } => {
                let point = history[history.len() - 1 - usize::from(*distance) % history.len()];
                if *is_negated { -point } else { point }
            }
        };
        history.push(point);
        point
    }
}

#[derive(Arbitrary, Debug)]
struct Item {
    addend: PointInput,
    scalar: [u8; 32],
    is_scalar_negated: bool,
    base: PointInput,
}

#[derive(Arbitrary, Debug)]
struct Input {
    vector_nonce_generation: bool,
    items: Vec<Item>,
}

fuzz_target!(|input: Input| {
    set_vector_nonce_generation(input.vector_nonce_generation);
    let mut history = vec![Point::GENERATOR];
    let mut items = Vec::new();
    for item in input.items.iter().take(MAX_ITEM_COUNT) {
        let scalar = reduce_scalar(&item.scalar);
        let scalar = if item.is_scalar_negated { -scalar } else { scalar };
        let base = item.base.build_point(&mut history);
        history.push(oracle::compute_expected(&[(scalar, base)]));
        items.push((item.addend.build_point(&mut history), scalar, base));
    }
    for backend in [Backend::Ifma, Backend::Avx2, Backend::Portable] {
        set_backend(backend);
        oracle::check_batch(&items);
    }
});
