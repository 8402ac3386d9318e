//! The batch functions, which dispatch to the active back end.

use crate::backend::get_operations;
use crate::{Point, PointError, Scalar, library};

/// Returns [`Point::from_raw`] of each encoding.
pub fn parse_raw_points(encodings: &[&[u8; 64]]) -> Vec<Result<Point, PointError>> {
    (get_operations().parse_raw_points)(encodings)
}

/// Returns the sum of each list. Lists may differ in length; an empty list sums to infinity.
pub fn sum_point_lists<List: AsRef<[Point]>>(lists: &[List]) -> Vec<Point> {
    let lists: Vec<_> = lists.iter().map(AsRef::as_ref).collect();
    (get_operations().sum_point_lists)(&lists)
}

/// Returns `P + k*G` for each public `(P, k)`.
pub fn add_generator_multiples(items: &[(Point, Scalar)]) -> Vec<Point> {
    (get_operations().add_generator_multiples)(items)
}

/// Returns `P + k*Q` for each public `(P, k, Q)`.
pub fn add_point_multiples(items: &[(Point, Scalar, Point)]) -> Vec<Point> {
    (get_operations().add_point_multiples)(items)
}

/// Returns `k*Q` for each public `(k, Q)`.
pub fn multiply_points(items: &[(Scalar, Point)]) -> Vec<Point> {
    let items: Vec<_> =
        items.iter().map(|&(scalar, base)| (Point::INFINITY, scalar, base)).collect();
    add_point_multiples(&items)
}

/// Returns the sum of `k*Q` over all public `(k, Q)`. A scalar below 2^128 costs half as much as
/// a full one.
pub fn compute_linear_combination(terms: &[(Scalar, Point)]) -> Point {
    (get_operations().compute_linear_combination)(terms)
}

/// Whether [`compute_linear_combination`] of `terms` is infinity.
pub fn is_linear_combination_infinity(terms: &[(Scalar, Point)]) -> bool {
    compute_linear_combination(terms).is_infinity()
}

/// Returns `k*G` for each secret nonce `k`, in constant time. Zero gives infinity.
///
/// Uses libsecp256k1 unless [vector nonce generation](crate::set_vector_nonce_generation) is on.
pub fn multiply_generator_secret(scalars: &[Scalar]) -> Vec<Point> {
    #[cfg(target_arch = "x86_64")]
    if let Some(vector) = crate::backend::get_vector_backend_for_secrets() {
        return vector.multiply_generator_secret(scalars);
    }
    scalars.iter().map(library::ffi::derive_public_key).collect()
}
