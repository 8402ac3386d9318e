//! Conversion of a batch to affine coordinates with one field inversion (Montgomery's trick).

use zeroize::Zeroize;

use super::field::{Field, Loose, Mask};
use super::group::{Jacobian, scale_coordinates};
use crate::Point;
use crate::scratch::{Scratch, ScratchVec, fill_vector};
use crate::words::Words;

/// Returns the points of all lanes, and overwrites `vectors`.
///
/// Apart from `invert_element`, the running time depends only on which points are infinity.
#[inline(always)]
pub(crate) fn normalize_points<'a, F: Field<N>, const N: usize>(
    vectors: &mut [Jacobian<F, N>],
    invert_element: fn(&Words) -> Words,
    scratch: &'a Scratch,
) -> ScratchVec<'a, [Point; N]> {
    F::run_with_features(
        #[inline(always)]
        || {
            let mut points = fill_vector(vectors.len(), [Point::INFINITY; N], scratch);
            if vectors.iter().all(|vector| vector.infinity == Mask::MAX) {
                return points;
            }
            let mut products = fill_vector(vectors.len(), F::ZERO, scratch);
            for (index, vector) in vectors.iter_mut().enumerate() {
                vector.z = vector.z.blend(vector.infinity, F::ONE);
                products[index] =
                    if index == 0 { vector.z } else { (products[index - 1] * vector.z).carry() };
            }
            let mut inverse = invert_lanes(products[vectors.len() - 1], invert_element);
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
            products.iter_mut().zeroize();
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
