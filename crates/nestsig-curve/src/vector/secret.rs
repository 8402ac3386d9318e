//! `k*G` for secret `k`, with no branch or address that depends on `k`.
//!
//! The sum starts at `-r*G` for a secret random `r`, and the table entries are selected by
//! `k + r + offset`. That blinds the digits and the coordinates. It also makes the incomplete
//! addition sufficient: for a random `k`, two operands are equal or opposite with probability below
//! 2^-240. Such a lane ends with `z = 0`, and is computed again by libsecp256k1.

use std::cell::RefCell;

use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::field::VectorField;
use super::lanes::{LANE_COUNT, Lanes};
use super::scalar::ScalarVector;
use crate::algorithms::field::Field;
use crate::algorithms::group::{Jacobian, Selection};
use crate::algorithms::inverse::invert_secret;
use crate::algorithms::normalize::normalize_points;
use crate::scalar::generate_secret_scalar;
use crate::tables::{
    SECRET_ENTRY_COUNT, SECRET_TABLE, SECRET_WINDOW_BITS, SecretWindow, compute_secret_offset,
};
use crate::{Point, Scalar, derive_public_key};

/// Exceeds the stack that `multiply_batch` and its callees use in an optimized build.
const ERASED_STACK_BYTES: usize = 32 * 1024;

/// The number of vectors after which the blinding is drawn again. In between it is doubled.
const BLINDING_RESEED_INTERVAL: usize = 4096;

#[derive(ZeroizeOnDrop)]
struct Blinding {
    /// `r`, per lane.
    scalars: ScalarVector,
    /// `-r*G`, per lane.
    points: Jacobian<VectorField, LANE_COUNT>,
    offset: ScalarVector,
    remaining_uses: usize,
}

thread_local! {
    static BLINDING: RefCell<Blinding> = const {
        RefCell::new(Blinding {
            scalars: ScalarVector::ZERO,
            points: Jacobian::INFINITY,
            offset: ScalarVector::ZERO,
            remaining_uses: 0,
        })
    };
}

impl Blinding {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn advance_state(&mut self) {
        if self.remaining_uses == 0 {
            let scalars = [(); LANE_COUNT].map(|()| generate_secret_scalar());
            let points = scalars.map(|scalar| derive_public_key(&-scalar));
            self.scalars = ScalarVector::from_scalars(&scalars);
            self.points = Selection::from_points(points.iter()).load_points();
            self.offset = ScalarVector::from_scalars(&[compute_secret_offset(); LANE_COUNT]);
            self.remaining_uses = BLINDING_RESEED_INTERVAL;
        }
        self.remaining_uses -= 1;
        self.points.double_repeatedly(1);
        self.scalars = self.scalars + self.scalars;
    }
}

#[target_feature(enable = "avx512ifma,avx512dq")]
pub(super) fn multiply_generator(scalars: &[Scalar]) -> Vec<Point> {
    let mut points = BLINDING.with_borrow_mut(|blinding| multiply_batch(scalars, blinding));
    for (point, scalar) in points.iter_mut().zip(scalars).filter(|(point, _)| point.is_infinity()) {
        *point = derive_public_key(scalar);
    }
    zeroize::zeroize_stack::<ERASED_STACK_BYTES>();
    points
}

/// Not inlined, so that its frame lies in the part of the stack that the caller erases.
#[inline(never)]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn multiply_batch(scalars: &[Scalar], blinding: &mut Blinding) -> Vec<Point> {
    let sums = vec![Jacobian::INFINITY; scalars.len().div_ceil(LANE_COUNT)];
    let mut sums = Zeroizing::new(sums.into_boxed_slice());
    for (sum, chunk) in sums.iter_mut().zip(scalars.chunks(LANE_COUNT)) {
        blinding.advance_state();
        let ScalarVector(mut words) =
            ScalarVector::from_scalars(chunk) + blinding.scalars + blinding.offset;
        *sum = blinding.points;
        for window in SECRET_TABLE {
            add_secret_window(sum, &mut words, window);
        }
        sum.infinity = sum.z.find_zeros();
    }
    normalize_points(&mut sums, scalars.len(), invert_secret)
}

/// Shifts the lowest window out of `words` and adds the entry that it selects.
///
/// Not inlined, so that its machine code can be checked: it must be straight-line code that moves
/// no vector or mask into a general-purpose register.
#[inline(never)]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn add_secret_window(
    sum: &mut Jacobian<VectorField, LANE_COUNT>,
    words: &mut [Lanes; 4],
    window: &SecretWindow,
) {
    const BITS: u64 = SECRET_WINDOW_BITS as u64;
    let [w0, w1, w2, w3] = *words;
    *words = [
        (w0 >> BITS) | (w1 << (64 - BITS)),
        (w1 >> BITS) | (w2 << (64 - BITS)),
        (w2 >> BITS) | (w3 << (64 - BITS)),
        w3 >> BITS,
    ];
    let negative = !w0.test_bits(SECRET_ENTRY_COUNT as u64);
    let indices = w0.blend(negative, w0 ^ u64::MAX);
    let mut entry = [Lanes::ZERO; 8];
    for (word, candidates) in entry.iter_mut().zip(window) {
        *word = select_word(candidates, indices);
    }
    let [x0, x1, x2, x3, y @ ..] = entry;
    let (x, y) = (VectorField::from_words([x0, x1, x2, x3]), VectorField::from_words(y));
    sum.add_affine_incomplete(x, y, negative);
}

/// Loads all 64 candidates and selects in registers, by the low 6 bits of each index.
#[inline(always)]
fn select_word(candidates: &[u64; 64], indices: Lanes) -> Lanes {
    let (rows, _) = candidates.as_chunks();
    let mut quarters = [Lanes::ZERO; 4];
    for (quarter, &[low, high]) in quarters.iter_mut().zip(rows.as_chunks().0) {
        *quarter = indices.select_from(Lanes::from_array(low), Lanes::from_array(high));
    }
    let (bit_4, bit_5) = (indices.test_bits(16), indices.test_bits(32));
    quarters[0].blend(bit_4, quarters[1]).blend(bit_5, quarters[2].blend(bit_4, quarters[3]))
}
