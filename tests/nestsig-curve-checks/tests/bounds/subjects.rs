//! The shipped source files of the fields, compiled against symbolic words.

use crate::algorithms::field::Field;
use crate::integer::Integer;
use crate::machine::Word;

/// A field's representation, as its documentation states it.
pub(crate) trait Subject<const N: usize>: Field<N> {
    /// The largest value of each limb of an element.
    const LIMB_BOUNDS: &[u64];
    /// False if `Loose` is the field's own type, so that each operator can be proved by itself.
    const HAS_LAZY_CARRIES: bool = true;
    /// False if a result of `subtract_for_product` must be within [`Self::LIMB_BOUNDS`].
    const HAS_LAZY_DIFFERENCES: bool = false;

    fn get_limbs(&mut self) -> &mut [Word];

    /// Returns the integer that the limbs represent.
    fn evaluate_limbs(self) -> Integer;

    fn convert_from_words(words: [Word; 4]) -> Self;

    fn convert_to_words(self) -> [Word; 4];
}

pub(crate) fn evaluate_words(words: [Word; 4]) -> Integer {
    Integer::from_limbs(words.map(Word::to_unsigned), 64)
}

/// The functions that only move words between memory and lanes, which no proof calls.
mod memory {
    use crate::Point;
    use crate::algorithms::field::SecretWindow;
    pub(crate) use crate::machine::{Word, Word as Lanes};

    pub(crate) fn run_with_features<Output>(operation: impl FnOnce() -> Output) -> Output {
        operation()
    }

    pub(crate) fn load_words<const N: usize>(_: &[&Point; N]) -> [Word; 8] {
        unreachable!("proofs start at `from_words`")
    }

    pub(crate) fn select_words<const N: usize>(_: &SecretWindow, _: [u64; N]) -> [Word; 8] {
        unreachable!("proofs start at `from_words`")
    }

    pub(crate) fn store_words<const N: usize>(_: [Word; 4], _: [Word; 4]) -> [Point; N] {
        unreachable!("proofs end at `to_words`")
    }
}

macro_rules! implement_conversions {
    ($from_words:expr) => {
        fn get_limbs(&mut self) -> &mut [Word] {
            &mut self.0
        }

        fn convert_from_words(words: [Word; 4]) -> Self {
            $from_words(words)
        }

        fn convert_to_words(self) -> [Word; 4] {
            self.to_words()
        }
    };
}

#[path = "../../../../crates/nestsig-curve/src/ifma"]
pub(crate) mod ifma {
    use super::*;

    mod field;
    mod lanes {
        pub(super) use crate::subjects::memory::*;
        pub(super) const LANE_COUNT: usize = 8;
    }

    impl Subject<8> for field::IfmaField {
        const LIMB_BOUNDS: &[u64] = &[u64::MAX, u64::MAX, u64::MAX, u64::MAX, (1 << 50) - 1];

        implement_conversions!(Self::from_words);

        fn evaluate_limbs(self) -> Integer {
            Integer::from_limbs(self.0.map(|limb| limb.get_low_bits(52)), 52)
        }
    }

    crate::define_field_tests!(field::IfmaField);

    #[test]
    fn planted_overflow_is_rejected() {
        crate::check_overflow::<field::IfmaField, _>(6, 9);
    }
}

#[path = "../../../../crates/nestsig-curve/src/avx2"]
pub(crate) mod avx2 {
    use super::*;

    mod field;
    mod lanes {
        pub(super) use crate::subjects::memory::*;
        pub(super) const LANE_COUNT: usize = 4;
    }

    impl Subject<4> for field::Avx2Field {
        const LIMB_BOUNDS: &[u64] = &{
            let mut bounds = [(1 << 29) + (1 << 15) - 1; 9];
            (bounds[0], bounds[8]) = ((1 << 29) - 1, (1 << 24) - 1);
            bounds
        };
        const HAS_LAZY_DIFFERENCES: bool = true;

        implement_conversions!(Self::from_words);

        fn evaluate_limbs(self) -> Integer {
            Integer::from_limbs(self.0.map(Word::to_unsigned), 29)
        }
    }

    crate::define_field_tests!(field::Avx2Field);

    #[test]
    fn planted_overflow_is_rejected() {
        crate::check_overflow::<field::Avx2Field, _>(1, 3);
    }
}

#[path = "../../../../crates/nestsig-curve/src/portable"]
pub(crate) mod portable {
    use super::*;

    mod field;
    mod scalar;
    mod word {
        use crate::algorithms::field::Mask;
        pub(super) use crate::subjects::memory::*;

        pub(super) type Carry = Word;

        pub(super) fn run_in_own_frame<const ALLOWS_BMI2: bool, Output>(
            operation: impl FnOnce() -> Output,
        ) -> Output {
            operation()
        }

        pub(super) const fn to_word(value: u64) -> Word {
            Word::Constant(value)
        }

        /// Returns 1 for all values but 0 and `u64::MAX`, which are those that the field tests for.
        pub(super) fn from_word(word: Word) -> u64 {
            [0, u64::MAX].into_iter().find(|&value| !is_set(word - value)).unwrap_or(1)
        }

        pub(super) fn is_set(carry: Carry) -> bool {
            carry.find_zeros() == 0
        }

        pub(super) fn expand_bit(condition: Carry) -> Word {
            Word::ZERO - condition
        }

        pub(super) fn blend_words(words: [Word; 4], mask: Mask, other: [Word; 4]) -> [Word; 4] {
            if mask & 1 == 1 { other } else { words }
        }
    }

    impl<const IS_CONSTANT_TIME: bool> Subject<1> for field::WordField<IS_CONSTANT_TIME> {
        const LIMB_BOUNDS: &[u64] = &[u64::MAX; 4];
        const HAS_LAZY_CARRIES: bool = false;

        implement_conversions!(Self);

        fn evaluate_limbs(self) -> Integer {
            evaluate_words(self.0)
        }
    }

    mod constant_time {
        crate::define_field_tests!(super::field::WordField<true>);
    }

    mod variable_time {
        crate::define_field_tests!(super::field::WordField<false>);
    }

    #[test]
    fn sums_of_products_are_the_default_methods() {
        let source = include_str!("../../../../crates/nestsig-curve/src/portable/field.rs");
        assert!(!source.contains("fn multiply_add_"), "`list_operators` would skip the override");
    }

    #[test]
    fn scalar_operations_are_exact_and_fully_reduce() -> anyhow::Result<()> {
        use scalar::*;
        crate::prove_scalar_operation(|a, _| reduce_words(a), |x, _| x, false)?;
        crate::prove_scalar_operation(add_scalars, |x, y| x + y, true)?;
        crate::prove_scalar_operation(subtract_scalars, |x, y| x - y, true)?;
        crate::prove_scalar_operation(multiply_scalars, |x, y| x * y, false)
    }

    #[test]
    fn scalar_sum_of_unreduced_operands_is_rejected() {
        crate::prove_scalar_operation(scalar::add_scalars, |x, y| x + y, false)
            .expect_err("the operands must be below n");
    }

    #[test]
    fn scalar_halves_are_congruent_and_below_128_bits() -> anyhow::Result<()> {
        use scalar::*;
        crate::prove_decomposition([A1, MINUS_B1, A2, B2], split_scalar, |value| {
            [B2_QUOTIENT, MINUS_B1_QUOTIENT].map(|factor| round_product(value, factor))
        })
    }
}
