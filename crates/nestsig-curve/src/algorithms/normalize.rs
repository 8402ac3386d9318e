//! Conversion of a batch to affine coordinates with one field inversion (Montgomery's trick).

use zeroize::Zeroizing;

use super::field::{Field, Loose, Mask};
use super::group::{Jacobian, scale_coordinates};
use crate::Point;
use crate::words::Words;

/// Returns the first `point_count` points of `vectors`, and overwrites `vectors`.
///
/// Apart from `invert_element`, the running time depends only on which points are infinity.
#[inline(always)]
pub(crate) fn normalize_points<F: Field<N>, const N: usize>(
    vectors: &mut [Jacobian<F, N>],
    point_count: usize,
    invert_element: fn(&Words) -> Words,
) -> Vec<Point> {
    F::run_with_features(
        #[inline(always)]
        || {
            if vectors.iter().all(|vector| vector.infinity == Mask::MAX) {
                return vec![Point::INFINITY; point_count];
            }
            let mut products = Zeroizing::new(vec![F::ZERO; vectors.len()].into_boxed_slice());
            for (index, vector) in vectors.iter_mut().enumerate() {
                vector.z = vector.z.blend(vector.infinity, F::ONE);
                products[index] =
                    if index == 0 { vector.z } else { (products[index - 1] * vector.z).carry() };
            }
            let mut inverse = invert_lanes(products[vectors.len() - 1], invert_element);
            let mut points = vec![[Point::INFINITY; N]; vectors.len()];
            for (index, vector) in vectors.iter().enumerate().rev() {
                let mut z_inverse = inverse;
                if index > 0 {
                    z_inverse = (inverse * products[index - 1]).carry();
                    inverse = (inverse * vector.z).carry();
                }
                let factor = z_inverse.blend(vector.infinity, F::ZERO);
                let (x, y) = scale_coordinates(vector.x, vector.y, factor);
                points[index] = F::store_points(&x.carry(), &y.carry());
            }
            let mut points = points.into_flattened();
            points.truncate(point_count);
            points
        },
    )
}

/// Inverts nonzero elements: each inverse is the product of the other lanes divided by the product
/// of all lanes.
#[inline(always)]
pub(super) fn invert_lanes<F: Field<N>, const N: usize>(
    elements: F,
    invert_element: fn(&Words) -> Words,
) -> F {
    let (mut product, mut others) = (elements, F::ONE);
    for level in 0..N.ilog2() {
        let swapped = product.swap_lanes(1 << level);
        product = (product * swapped).carry();
        others = (others * swapped).carry();
    }
    (others * F::splat(invert_element(&product.get_first_lane()))).carry()
}
