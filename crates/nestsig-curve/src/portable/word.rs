//! The machine word of the portable back end, and the selections that must not become branches.
//!
//! The bounds check replaces this module with one of symbolic words.

#![allow(unsafe_code)]

use std::arch::asm;

use crate::Point;
use crate::algorithms::field::{Mask, SecretWindow};

pub(super) type Word = u64;
pub(super) type Carry = bool;

pub(super) const fn to_word(value: u64) -> Word {
    value
}

pub(super) fn from_word(word: Word) -> u64 {
    word
}

pub(super) fn is_set(carry: Carry) -> bool {
    carry
}

/// Code for secrets must not set `ALLOWS_BMI2`: the taint check would run only one of its copies.
#[inline(never)]
pub(super) fn run_in_own_frame<const ALLOWS_BMI2: bool, Output>(
    operation: impl FnOnce() -> Output,
) -> Output {
    #[cfg(target_arch = "x86_64")]
    if ALLOWS_BMI2 && is_x86_feature_detected!("bmi2") {
        #[target_feature(enable = "bmi2")]
        fn run_with_bmi2<Output>(operation: impl FnOnce() -> Output) -> Output {
            operation()
        }
        // SAFETY: the target feature was just detected.
        return unsafe { run_with_bmi2(operation) };
    }
    operation()
}

/// Returns `value`, about which the optimizer then knows nothing.
#[inline(always)]
pub(crate) fn hide_value(mut value: u64) -> u64 {
    // SAFETY: the template is a comment.
    unsafe { asm!("/* {} */", inout(reg) value, options(pure, nomem, nostack, preserves_flags)) };
    value
}

/// Returns all ones if `condition` is true, otherwise zero.
#[inline(always)]
pub(super) fn expand_bit(condition: bool) -> Word {
    hide_value(u64::from(condition).wrapping_neg())
}

/// Returns `other` if `left` equals `right`, otherwise `words`.
#[inline(always)]
fn select_if_equal(mut words: [Word; 4], [left, right]: [u64; 2], other: [Word; 4]) -> [Word; 4] {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: the instructions write only their register operands and the flags.
    unsafe {
        asm!(
            "cmp {}, {}", "cmove {}, {}", "cmove {}, {}", "cmove {}, {}", "cmove {}, {}",
            in(reg) left, in(reg) right,
            inout(reg) words[0], in(reg) other[0], inout(reg) words[1], in(reg) other[1],
            inout(reg) words[2], in(reg) other[2], inout(reg) words[3], in(reg) other[3],
            options(pure, nomem, nostack),
        );
    }
    #[cfg(not(target_arch = "x86_64"))]
    {
        let ones = expand_bit(left == right);
        words = std::array::from_fn(|index| words[index] ^ ((words[index] ^ other[index]) & ones));
    }
    words
}

/// Returns `other` if bit 0 of `mask` is set, otherwise `words`.
#[inline(always)]
pub(super) fn blend_words(words: [Word; 4], mask: Mask, other: [Word; 4]) -> [Word; 4] {
    select_if_equal(words, [u64::from(mask & 1), 1], other)
}

#[inline(always)]
pub(super) fn load_words([Point { x, y }]: &[&Point; 1]) -> [Word; 8] {
    [x[0], x[1], x[2], x[3], y[0], y[1], y[2], y[3]]
}

#[inline(always)]
pub(super) fn store_words(x: [Word; 4], y: [Word; 4]) -> [Point; 1] {
    [Point { x, y }]
}

/// Loads every entry of `window`, and returns the words of entry `selected_index`.
#[inline(always)]
pub(super) fn select_words(window: &SecretWindow, [selected_index]: [u64; 1]) -> [Word; 8] {
    let mut coordinates = [[0; 4]; 2];
    for (words, rows) in coordinates.iter_mut().zip(window.words.as_chunks::<4>().0) {
        for index in 0..rows[0].len() {
            let candidate = rows.each_ref().map(|row| row[index]);
            *words = select_if_equal(*words, [index as u64, selected_index], candidate);
        }
    }
    let [x, y] = coordinates;
    load_words(&[&Point { x, y }])
}
