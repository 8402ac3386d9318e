//! Parsing of uncompressed points, with one curve equation per lane.

use super::field::{Field, Loose};
use crate::scratch::Scratch;
use crate::words::is_reduced;
use crate::{Point, PointError};

#[inline(always)]
pub(crate) fn parse_raw_points<F: Field<N>, const N: usize>(
    encodings: &[&[u8; 64]],
    _: &Scratch,
) -> Vec<Result<Point, PointError>> {
    // A separate pass, because a vector load directly after narrower stores would stall.
    let mut results = Vec::with_capacity(encodings.len());
    for bytes in encodings {
        results.push(Ok(Point::from_raw_unchecked(bytes)));
    }
    for chunk in results.chunks_mut(N) {
        reject_invalid_points::<F, N>(chunk);
    }
    results
}

/// Replaces each of up to `N` points with an error, unless it is infinity or its coordinates are
/// below `p` and satisfy `y^2 = x^3 + 7`.
#[inline(always)]
pub(crate) fn reject_invalid_points<F: Field<N>, const N: usize>(
    results: &mut [Result<Point, PointError>],
) {
    let mut points = [&Point::INFINITY; N];
    for (point, result) in points.iter_mut().zip(&*results) {
        *point = result.as_ref().unwrap_or(point);
    }
    let (x, y) = F::load_coordinates(&points);
    let difference = y.square() - x.square().carry() * x - F::splat([7, 0, 0, 0]);
    let on_curve = difference.carry().find_zeros();
    for (lane, result) in results.iter_mut().enumerate() {
        if let Ok(point) = result
            && !((on_curve >> lane) & 1 == 1 && is_reduced(&point.x) && is_reduced(&point.y))
            && *point != Point::INFINITY
        {
            *result = Err(PointError::NotOnCurve);
        }
    }
}
