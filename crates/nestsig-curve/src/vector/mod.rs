//! The AVX-512 IFMA back end, which computes on eight points at once.
//!
//! All submodules are private, and the methods of [`VectorBackend`] are their only entry points.
//! Their code therefore runs only after the processor features were detected.

#![allow(unsafe_code)]

mod digits;
mod field;
mod fixed_base;
mod group;
mod inverse;
mod lanes;
mod linear_combination;
mod normalize;
mod secret;
mod sum;
mod tables;
#[cfg(test)]
mod tests;
mod variable_base;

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

    pub(crate) fn sum_point_lists<List: AsRef<[Point]>>(self, lists: &[List]) -> Vec<Point> {
        let lists: Vec<_> = lists.iter().map(AsRef::as_ref).collect();
        // SAFETY: `self` proves that the target features are available.
        unsafe { sum::sum_point_lists(&lists) }
    }

    pub(crate) fn add_generator_multiples(self, items: &[(Point, Scalar)]) -> Vec<Point> {
        // SAFETY: `self` proves that the target features are available.
        unsafe { fixed_base::add_generator_multiples(items) }
    }

    pub(crate) fn add_point_multiples(self, items: &[(Point, Scalar, Point)]) -> Vec<Point> {
        // SAFETY: `self` proves that the target features are available.
        unsafe { variable_base::add_point_multiples(items) }
    }

    pub(crate) fn compute_linear_combination(self, terms: &[(Scalar, Point)]) -> Point {
        // SAFETY: `self` proves that the target features are available.
        unsafe { linear_combination::compute_linear_combination(terms) }
    }

    pub(crate) fn multiply_generator_secret(self, scalars: &[Scalar]) -> Vec<Point> {
        // SAFETY: `self` proves that the target features are available.
        unsafe { secret::multiply_generator(scalars) }
    }
}
