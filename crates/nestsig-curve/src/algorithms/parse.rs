//! Parsing of points, with one curve equation or square root per lane.

use super::field::{Field, Loose};
use crate::scratch::Scratch;
use crate::words::{is_reduced, parse_words};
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

#[inline(always)]
pub(crate) fn parse_compressed_points<F: Field<N>, const N: usize>(
    encodings: &[&[u8; 33]],
    _: &Scratch,
) -> Vec<Result<Point, PointError>> {
    let mut results = Vec::with_capacity(encodings.len());
    for chunk in encodings.chunks(N) {
        let mut points = [Point::INFINITY; N];
        for (point, [_, x @ ..]) in points.iter_mut().zip(chunk) {
            point.x = parse_words(x);
        }
        let (x, _) = F::load_coordinates(&points.each_ref());
        let y_squared = (x.square().carry() * x + F::splat([7, 0, 0, 0]).into()).carry();
        let roots = F::store_points(&x, &compute_square_root(y_squared));
        let start = results.len();
        for (lane, [prefix, ..]) in chunk.iter().enumerate() {
            let point = Point { x: points[lane].x, y: roots[lane].y };
            results.push(match prefix {
                2 | 3 if point.has_even_y() == (*prefix == 2) => Ok(point),
                2 | 3 => Ok(-point),
                _ => Err(PointError::InvalidPrefix(*prefix)),
            });
        }
        reject_invalid_points::<F, N>(&mut results[start..]);
    }
    results
}

/// Returns `value^((p + 1) / 4)`, which is a square root in the lanes that have one.
#[inline(always)]
fn compute_square_root<F: Field<N>, const N: usize>(value: F) -> F {
    // The exponent of `ones_k` is `k` one bits.
    let ones_2 = append_bits(value, 1, value);
    let ones_5 = append_bits(append_bits(ones_2, 2, ones_2), 1, value);
    let ones_11 = append_bits(append_bits(ones_5, 5, ones_5), 1, value);
    let ones_22 = append_bits(ones_11, 11, ones_11);
    let mut power = ones_22;
    // `(p + 1) / 4` is 223 ones, a zero, 22 ones, and `00001100`.
    let last_runs = [(2, ones_2), (1, value), (23, ones_22), (6, ones_2), (2, F::ONE)];
    for (bit_count, run) in [(22, ones_22); 9].into_iter().chain(last_runs) {
        power = append_bits(power, bit_count, run);
    }
    power
}

/// Returns `base^(2^bit_count) * factor`.
#[inline(always)]
fn append_bits<F: Field<N>, const N: usize>(mut base: F, bit_count: usize, factor: F) -> F {
    for _ in 0..bit_count {
        base = base.square().carry();
    }
    (base * factor).carry()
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
