//! Field elements as four 64-bit words, the form in which points store their coordinates.

#![cfg_attr(not(target_arch = "x86_64"), allow(dead_code, reason = "no vector back end"))]

use k256::Secp256k1;
use k256::elliptic_curve::hazmat::FieldArithmetic;

/// k256's element of the base field.
pub(crate) type FieldElement = <Secp256k1 as FieldArithmetic>::FieldElement;

/// A 256-bit integer, least significant word first.
pub(crate) type Words = [u64; 4];

/// `2^256 mod p`.
pub(crate) const FOLD_256: u64 = 0x1_0000_03D1;
pub(crate) const FIELD_PRIME: Words = [FOLD_256.wrapping_neg(), u64::MAX, u64::MAX, u64::MAX];

#[inline]
pub(crate) fn parse_words(bytes: &[u8; 32]) -> Words {
    let (chunks, _) = bytes.as_chunks();
    std::array::from_fn(|index| u64::from_be_bytes(chunks[3 - index]))
}

#[inline]
pub(crate) fn serialize_words(words: &Words) -> [u8; 32] {
    let mut bytes = [0; 32];
    for (chunk, word) in bytes.as_chunks_mut().0.iter_mut().zip(words.iter().rev()) {
        *chunk = word.to_be_bytes();
    }
    bytes
}

/// Converts `words`, which must be below `p`, in constant time.
pub(crate) fn convert_to_element(words: &Words) -> FieldElement {
    FieldElement::from_bytes(&serialize_words(words).into()).unwrap_or(FieldElement::ZERO)
}

pub(crate) fn convert_to_words(element: &FieldElement) -> Words {
    parse_words(&element.to_bytes().into())
}

/// Returns `p - words`.
#[inline]
pub(crate) fn negate_words(words: &Words) -> Words {
    let (mut result, mut borrow) = (FIELD_PRIME, false);
    for (result_word, &word) in result.iter_mut().zip(words) {
        (*result_word, borrow) = result_word.borrowing_sub(word, borrow);
    }
    result
}

/// Whether `x` and `y` are below `p` and `y^2 = x^3 + 7`, in variable time.
///
/// Every point of every received record passes through here; k256 takes several times as long.
pub(crate) fn is_on_curve(x: &Words, y: &Words) -> bool {
    is_reduced(x)
        && is_reduced(y)
        && multiply_add(&multiply_add(x, x, 0), x, 7) == multiply_add(y, y, 0)
}

#[inline]
fn is_reduced(&[w0, w1, w2, w3]: &Words) -> bool {
    w1 & w2 & w3 != u64::MAX || w0 < FIELD_PRIME[0]
}

/// Returns `left * right + addend`, reduced below `p`.
#[inline(always)]
fn multiply_add(left: &Words, right: &Words, addend: u64) -> Words {
    let mut product = [addend, 0, 0, 0, 0, 0, 0, 0];
    for (row, &left_word) in left.iter().enumerate() {
        let mut carry = 0;
        for (word, &right_word) in product[row..].iter_mut().zip(right) {
            (*word, carry) = left_word.carrying_mul_add(right_word, *word, carry);
        }
        product[row + 4] = carry;
    }
    let (mut result, mut overflow) = ([0; 4], 0);
    for (index, word) in result.iter_mut().enumerate() {
        (*word, overflow) = product[index + 4].carrying_mul_add(FOLD_256, product[index], overflow);
    }
    // Modulo 2^256, adding FOLD_256 once more also subtracts p.
    if fold_overflow(&mut result, overflow) || !is_reduced(&result) {
        fold_overflow(&mut result, 1);
    }
    result
}

/// Adds `overflow * FOLD_256` to `words`, and returns whether the sum wrapped.
#[inline(always)]
fn fold_overflow(words: &mut Words, overflow: u64) -> bool {
    let mut carry = u128::from(overflow) * u128::from(FOLD_256);
    for word in words {
        carry += u128::from(*word);
        *word = carry as u64;
        carry >>= 64;
    }
    carry != 0
}

#[cfg(test)]
pub(crate) mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Returns elements near 0, `p` and each power of two, with long runs of equal bits, and random.
    pub(crate) fn generate_edge_elements() -> Vec<Words> {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let mut elements = vec![[FOLD_256, 0, 0, 0], [FOLD_256 - 1, 0, 0, 0]];
        let mut power = FieldElement::ONE;
        for _ in 0..256 {
            let neighbors = [power - FieldElement::ONE, power, power + FieldElement::ONE];
            elements.extend(neighbors.iter().map(convert_to_words));
            power = power.double().normalize();
            let runs = (0..4).map(|_| k256::U256::MAX >> rng.random_range(0..256_u32));
            elements.push(runs.fold(k256::U256::ZERO, |left, right| left ^ right).to_words());
            elements.push(rng.random());
        }
        elements.retain(is_reduced);
        let negations: Vec<_> = elements.iter().map(negate_words).filter(is_reduced).collect();
        [elements, negations].concat()
    }

    #[test]
    fn multiply_add_matches_k256() {
        let elements = generate_edge_elements();
        for (index, left) in elements.iter().enumerate() {
            for right in elements.iter().skip(index % 7).step_by(7) {
                let product = convert_to_element(left) * convert_to_element(right);
                let expected = convert_to_words(&(product + FieldElement::from_u64(7)));
                assert_eq!(multiply_add(left, right, 7), expected, "{left:x?} * {right:x?}");
            }
        }
    }
}
