//! `k*G` for secret `k`, with no branch or address that depends on `k` or on the blinding.
//!
//! The sum starts at `-r*G` for a secret random `r`, and the table entries are selected by
//! `k + r + offset`. That blinds the digits and the coordinates. The additions are incomplete: for
//! a random `k`, two operands are equal or opposite with probability below 2^-240. Such a lane ends
//! with `z = 0`, and is computed again by libsecp256k1.
//!
//! Each lookup loads all 64 entries of its window. On x86-64, every selection by a secret is inline assembly, which no
//! optimizer can turn into a branch or a masked load.

use std::any::Any;
use std::array::from_fn;
use std::cell::Cell;
use std::iter::zip;

use zeroize::{Zeroize, ZeroizeOnDrop};

use super::field::{BYTE_ONES, Field, Loose, Mask, collect_mask};
use super::group::{Jacobian, scale_coordinates};
use super::inverse::invert_secret;
use super::normalize::normalize_points;
use crate::portable::word::hide_value;
use crate::scratch::Scratch;
use crate::secret_scalar::generate_secret_scalar;
use crate::tables::{
    SECRET_ENTRY_COUNT, SECRET_TABLE, SECRET_WINDOW_BITS, SECRET_WINDOW_COUNT,
    compute_secret_offset,
};
use crate::{Point, Scalar, SecretScalar, declassify_value, derive_public_key};

/// The number of vectors after which the blinding is drawn again. In between it is doubled.
const BLINDING_RESEED_INTERVAL: usize = 256;

thread_local! {
    /// The [`Blinding`] in the field of the back end that this thread used last.
    static BLINDING: Cell<Option<Box<dyn Any>>> = const { Cell::new(None) };
}

#[derive(ZeroizeOnDrop)]
struct Blinding<F: Field<N>, const N: usize> {
    /// `r`, per lane.
    scalars: [Scalar; N],
    /// `-r*G`, per lane.
    points: Jacobian<F, N>,
    offset: Scalar,
    remaining_uses: usize,
}

#[inline(always)]
pub(crate) fn multiply_generator_secret<F: Field<N>, const N: usize>(
    scalars: &[SecretScalar],
    scratch: &Scratch,
) -> Vec<Point> {
    let blinding = BLINDING.take().and_then(|blinding| blinding.downcast().ok());
    let mut blinding = match blinding {
        Some(blinding) => blinding,
        None => Box::new(Blinding::<F, N>::new()),
    };
    let sums = scratch.alloc_slice_fill_copy(scalars.len().div_ceil(N), Jacobian::INFINITY);
    for (sum, chunk) in sums.iter_mut().zip(scalars.chunks(N)) {
        blinding.advance_state();
        *sum = blinding.multiply_chunk(chunk);
        sum.infinity = declassify_value(sum.z.find_zeros());
    }
    BLINDING.set(Some(blinding));
    let all_points = normalize_points(sums, invert_secret, scratch);
    let mut points = all_points.as_flattened()[..scalars.len()].to_vec();
    sums.iter_mut().zeroize();
    for (point, scalar) in points.iter_mut().zip(scalars) {
        *point = declassify_value(*point);
        if point.is_infinity() {
            *point = derive_public_key(scalar);
        }
    }
    points
}

impl<F: Field<N>, const N: usize> Blinding<F, N> {
    /// Returns `r = -1`, which serves only to compute the first random blinding.
    #[inline(always)]
    fn new() -> Self {
        let (x, y) = F::load_coordinates(&[&Point::GENERATOR; N]);
        Self {
            scalars: [-Scalar::ONE; N],
            points: Jacobian { x, y, z: F::ONE, infinity: 0 },
            offset: compute_secret_offset(),
            remaining_uses: 0,
        }
    }

    #[inline(always)]
    fn advance_state(&mut self) {
        if self.remaining_uses == 0 {
            self.randomize_coordinates();
            let scalars = [(); N].map(|()| generate_secret_scalar());
            self.points = self.multiply_chunk(&scalars);
            self.scalars = scalars.map(|scalar| -Scalar::from(scalar));
            self.remaining_uses = BLINDING_RESEED_INTERVAL;
        }
        self.remaining_uses -= 1;
        self.points.double_repeatedly(1);
        for scalar in &mut self.scalars {
            *scalar += *scalar;
        }
    }

    /// Multiplies `z` by a random factor, without changing the points.
    #[inline(always)]
    fn randomize_coordinates(&mut self) {
        let [w0, w1, w2, w3] = Scalar::from(generate_secret_scalar()).0;
        // An odd integer of at most `n` is not zero modulo `p`.
        let factor = F::splat([w0 | 1, w1, w2, w3]);
        let Jacobian { x, y, z, .. } = &mut self.points;
        let (scaled_x, scaled_y) = scale_coordinates(*x, *y, factor);
        (*x, *y, *z) = (scaled_x.carry(), scaled_y.carry(), (*z * factor).carry());
    }

    /// Returns `k*G` for each of up to `N` scalars. The other lanes multiply zero.
    #[inline(always)]
    fn multiply_chunk(&self, scalars: &[SecretScalar]) -> Jacobian<F, N> {
        F::run_with_features(
            #[inline(always)]
            || {
                let mut values = [[0; 8]; SECRET_WINDOW_COUNT];
                for (lane, blinding) in self.scalars.iter().enumerate() {
                    let scalar = scalars.get(lane).map_or(Scalar::ZERO, |&scalar| scalar.into());
                    store_windows(&mut values, lane, &(scalar + blinding + self.offset));
                }
                let signs = convert_to_digits(&mut values);
                let mut sum = self.points;
                for ((window, indices), negative) in zip(zip(SECRET_TABLE, &values), signs) {
                    let (x, y) =
                        F::select_coordinates(window, from_fn(|lane| indices[lane].into()));
                    sum.add_affine_incomplete(x, y, negative);
                }
                sum
            },
        )
    }
}

/// One byte per window and lane.
type WindowBytes = [[u8; 8]; SECRET_WINDOW_COUNT];

/// Writes each window of `scalar` to the low bits of its byte in `lane`.
#[inline(never)]
fn store_windows(values: &mut WindowBytes, lane: usize, &Scalar([w0, w1, w2, w3]): &Scalar) {
    let words = [w0, w1, w2, w3, 0];
    for (index, row) in values.iter_mut().enumerate() {
        let bit_offset = index * SECRET_WINDOW_BITS;
        let (low, high) = (words[bit_offset / 64], words[bit_offset / 64 + 1]);
        row[lane] = ((u128::from(low) | (u128::from(high) << 64)) >> (bit_offset % 64)) as u8;
    }
}

/// Replaces the window values with entry indices, and returns the lanes with a negative digit. A
/// value `u` of `w` bits stands for the odd digit `2u - (2^w - 1)`.
#[inline(never)]
fn convert_to_digits(values: &mut WindowBytes) -> [Mask; SECRET_WINDOW_COUNT] {
    values.each_mut().map(|row| {
        // All lanes are in one word, so no comparison is left for the optimizer to select by.
        let (bytes, index_mask) = (u64::from_le_bytes(*row), SECRET_ENTRY_COUNT as u64 - 1);
        let negative = hide_value((!bytes >> (SECRET_WINDOW_BITS - 1)) & BYTE_ONES);
        *row =
            ((bytes ^ negative.wrapping_mul(index_mask)) & (BYTE_ONES * index_mask)).to_le_bytes();
        collect_mask(negative)
    })
}
