//! The AVX-512 IFMA back end, which computes on eight points at once.
//!
//! All submodules are private, and [`get_operations`] is their only entry point. Their code
//! therefore runs only after the processor features were detected.

#![allow(unsafe_code)]

mod field;
mod lanes;
mod sha256;

use crate::algorithms::Operations;

/// Returns `None` unless the processor supports AVX-512 F, DQ and IFMA, and BMI2.
pub(crate) fn get_operations() -> Option<Operations> {
    let is_supported = is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("avx512ifma")
        && is_x86_feature_detected!("bmi2");
    is_supported.then(|| Operations {
        compress_messages: |state, messages, digests| match digests.len() {
            // These are faster one at a time, on the processor's SHA instructions.
            ..9 => crate::sha256::compress_serially(state, messages, digests),
            // SAFETY: the target features were just detected.
            _ => unsafe { sha256::compress_messages(state, messages, digests) },
        },
        ..Operations::new::<field::IfmaField, _>()
    })
}
