//! The portable back end, built on libsecp256k1 and k256.

pub(crate) mod ffi;

use crate::{Point, Scalar};

pub(crate) fn compute_linear_combination(terms: &[(Scalar, Point)]) -> Point {
    let products: Vec<_> =
        terms.iter().map(|(scalar, base)| ffi::multiply_point(scalar, base)).collect();
    ffi::sum_points(&products)
}
