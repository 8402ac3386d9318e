//! Conversion of a batch to affine coordinates with one field inversion (Montgomery's trick).

use zeroize::Zeroizing;

use super::field::Field;
use super::group::{Jacobian, scale_coordinates, store_points};
use super::lanes::{LANE_COUNT, Mask};
use crate::Point;

/// Returns the first `point_count` points of `vectors`, and overwrites `vectors`.
///
/// Apart from `invert_element`, the running time depends only on which points are infinity.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub(super) fn normalize_points(
    vectors: &mut [Jacobian],
    point_count: usize,
    invert_element: fn(&Field) -> Field,
) -> Vec<Point> {
    if vectors.iter().all(|vector| vector.infinity == Mask::MAX) {
        return vec![Point::INFINITY; point_count];
    }
    let mut products = Zeroizing::new(vec![Field::ZERO; vectors.len()].into_boxed_slice());
    for (index, vector) in vectors.iter_mut().enumerate() {
        vector.z = vector.z.blend(vector.infinity, Field::ONE);
        products[index] =
            if index == 0 { vector.z } else { (products[index - 1] * vector.z).carry() };
    }
    let mut inverse = invert_lanes(products[vectors.len() - 1], invert_element);
    let mut points = vec![[Point::INFINITY; LANE_COUNT]; vectors.len()];
    for (index, vector) in vectors.iter().enumerate().rev() {
        let mut z_inverse = inverse;
        if index > 0 {
            z_inverse = (inverse * products[index - 1]).carry();
            inverse = (inverse * vector.z).carry();
        }
        let factor = z_inverse.blend(vector.infinity, Field::ZERO);
        let (x, y) = scale_coordinates(vector.x, vector.y, factor);
        points[index] = store_points(&x.carry(), &y.carry());
    }
    let mut points = points.into_flattened();
    points.truncate(point_count);
    points
}

/// Inverts eight nonzero elements: each inverse is the product of the seven other elements divided
/// by the product of all eight.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn invert_lanes(elements: Field, invert_element: fn(&Field) -> Field) -> Field {
    let mut others = elements.swap_lanes(1);
    let mut product = (elements * others).carry();
    for distance in [2, 4] {
        let swapped = product.swap_lanes(distance);
        product = (product * swapped).carry();
        others = (others * swapped).carry();
    }
    (others * invert_element(&product)).carry()
}
