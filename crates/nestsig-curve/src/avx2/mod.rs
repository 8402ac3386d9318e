//! The AVX2 back end, which computes on four points at once.
//!
//! All submodules are private, and [`get_operations`] is their only entry point. Their code
//! therefore runs only after the processor features were detected.

#![allow(unsafe_code)]

mod field;
mod lanes;
mod sha256;

use crate::algorithms::Operations;

/// Returns `None` unless the processor supports AVX2 and BMI2.
pub(crate) fn get_operations() -> Option<Operations> {
    let is_supported = is_x86_feature_detected!("avx2") && is_x86_feature_detected!("bmi2");
    is_supported.then(|| Operations {
        compress_messages: |state, messages, digests| {
            // The SHA extensions are faster than eight lanes.
            if digests.len() < 3 || is_x86_feature_detected!("sha") {
                return crate::sha256::compress_serially(state, messages, digests);
            }
            for (messages, digests) in messages.as_chunks().0.iter().zip(digests.chunks_mut(8)) {
                // SAFETY: the target features were just detected.
                unsafe { sha256::compress_messages(state, messages, digests) }
            }
        },
        ..Operations::new::<field::Avx2Field, _>()
    })
}
