//! The library back end: libsecp256k1, one item at a time.

pub(crate) mod ffi;

use crate::algorithms::Operations;
use crate::{Point, Scalar};

pub(crate) const OPERATIONS: Operations = Operations {
    parse_raw_points: |encodings| encodings.iter().copied().map(Point::from_raw).collect(),
    parse_compressed_points: |encodings| {
        encodings.iter().copied().map(Point::from_compressed).collect()
    },
    sum_point_lists: |lists| lists.iter().copied().map(ffi::sum_points).collect(),
    add_generator_multiples: |items| items.iter().map(ffi::add_generator_multiple).collect(),
    add_point_multiples: |items| items.iter().map(ffi::add_point_multiple).collect(),
    multiply_tables: |items| {
        items.iter().map(|(scalar, table)| ffi::multiply_point(scalar, &table.base)).collect()
    },
    compute_linear_combination,
    multiply_generator_secret: |scalars| scalars.iter().map(ffi::derive_public_key).collect(),
    compress_messages: crate::sha256::compress_serially,
};

fn compute_linear_combination(terms: &[(Scalar, Point)]) -> Point {
    let products: Vec<_> =
        terms.iter().map(|(scalar, base)| ffi::multiply_point(scalar, base)).collect();
    ffi::sum_points(&products)
}
