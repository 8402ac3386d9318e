//! Field elements as four 64-bit words, the form in which points store their coordinates.

/// A 256-bit integer, least significant word first.
pub type Words = [u64; 4];

/// `2^256 mod p`.
pub const FOLD_256: u64 = 0x1_0000_03D1;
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

/// Whether `words` is below `p`.
#[inline(always)]
pub(crate) fn is_reduced(&[w0, w1, w2, w3]: &Words) -> bool {
    w1 & w2 & w3 != u64::MAX || w0 < FIELD_PRIME[0]
}

#[cfg(test)]
pub(crate) mod tests {
    use k256::elliptic_curve::hazmat::FieldArithmetic;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::portable::field::subtract_words;

    type FieldElement = <k256::Secp256k1 as FieldArithmetic>::FieldElement;

    pub(crate) fn convert_to_element(words: &Words) -> FieldElement {
        FieldElement::from_bytes(&serialize_words(words).into()).expect("the element is below p")
    }

    pub(crate) fn convert_to_words(element: &FieldElement) -> Words {
        parse_words(&element.to_bytes().into())
    }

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
        let negations: Vec<_> = elements
            .iter()
            .map(|&words| subtract_words(FIELD_PRIME, words).0)
            .filter(is_reduced)
            .collect();
        [elements, negations].concat()
    }
}
