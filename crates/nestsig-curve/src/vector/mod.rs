//! The AVX-512 IFMA back end, which computes on eight points at once.
//!
//! All submodules are private, and the methods of [`VectorBackend`] are their only entry points.
//! Their code therefore runs only after the processor features were detected.

#![allow(unsafe_code)]

mod field;
mod lanes;
mod scalar;
mod secret;
mod sha256;
#[cfg(test)]
mod tests;

use self::field::VectorField;
use crate::algorithms::instantiate_operations;
use crate::backend::Operations;
use crate::sha256::{Block, MESSAGES_PER_VECTOR, State};
use crate::{Point, Scalar};

/// Proof that the processor supports AVX-512 F, DQ and IFMA.
#[derive(Clone, Copy)]
pub(crate) struct VectorBackend(());

impl VectorBackend {
    pub(crate) fn detect() -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512ifma");
        is_supported.then_some(Self(()))
    }

    pub(crate) fn get_operations(self) -> Operations {
        instantiate_operations::<VectorField, _>()
    }

    pub(crate) fn compress_messages(
        self,
        initial_state: &State,
        messages: &[&[Block]; MESSAGES_PER_VECTOR],
        digests: &mut [[u8; 32]],
    ) {
        // SAFETY: `self` proves that the target features are available.
        unsafe { sha256::compress_messages(initial_state, messages, digests) }
    }

    pub(crate) fn multiply_generator_secret(self, scalars: &[Scalar]) -> Vec<Point> {
        // SAFETY: `self` proves that the target features are available.
        unsafe { secret::multiply_generator(scalars) }
    }
}
