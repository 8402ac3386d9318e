//! The batch functions, which dispatch to the active back end.

use crate::backend::{get_operations, iterate_backends};
use crate::{
    Backend, Point, PointError, PointTable, Scalar, SecretScalar,
    is_vector_nonce_generation_active, library, run_and_erase,
};

/// Returns [`Point::from_raw`] of each encoding.
pub fn parse_raw_points(encodings: &[&[u8; 64]]) -> Vec<Result<Point, PointError>> {
    (get_operations().parse_raw_points)(encodings)
}

/// Returns [`Point::from_compressed`] of each encoding.
pub fn parse_compressed_points(encodings: &[&[u8; 33]]) -> Vec<Result<Point, PointError>> {
    (get_operations().parse_compressed_points)(encodings)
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

/// Returns `k*Q` for each public `(k, table of Q)`.
pub fn multiply_tables(items: &[(Scalar, &PointTable)]) -> Vec<Point> {
    (get_operations().multiply_tables)(items)
}

/// Returns the sum of `k*Q` over all public `(k, Q)`. A scalar below 2^128 costs half as much as
/// a full one, and one below 2^64 a quarter.
pub fn compute_linear_combination(terms: &[(Scalar, Point)]) -> Point {
    (get_operations().compute_linear_combination)(terms)
}

/// [`compute_linear_combination`] on the next slower back end, whose field arithmetic differs from
/// that of the active one. Returns `None` if only libsecp256k1 remains.
pub fn compute_linear_combination_on_second_backend(terms: &[(Scalar, Point)]) -> Option<Point> {
    let (backend, operations) = iterate_backends().nth(1)?;
    (backend != Backend::Library).then(|| (operations.compute_linear_combination)(terms))
}

/// Whether [`compute_linear_combination`] of `terms` is infinity.
pub fn is_linear_combination_infinity(terms: &[(Scalar, Point)]) -> bool {
    compute_linear_combination(terms).is_infinity()
}

/// Returns `k*G` for each secret nonce `k`, in constant time. Zero gives infinity.
///
/// The results are treated as public. Uses libsecp256k1 if
/// [vector nonce generation](crate::set_vector_nonce_generation) is off.
pub fn multiply_generator_secret(scalars: &[SecretScalar]) -> Vec<Point> {
    let operations =
        if is_vector_nonce_generation_active() { get_operations() } else { library::OPERATIONS };
    run_and_erase(|| (operations.multiply_generator_secret)(scalars))
}
