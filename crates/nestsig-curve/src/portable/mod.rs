//! The portable back end, which computes on one point at a time in 64-bit integers.

pub(crate) mod field;
pub(crate) mod scalar;
pub(crate) mod word;

use self::field::WordField;
use crate::algorithms::Operations;

/// The field for public data.
pub(crate) type PortableField = WordField<false>;

pub(crate) fn get_operations() -> Operations {
    let Operations { multiply_generator_secret, .. } = Operations::new::<WordField<true>, _>();
    Operations { multiply_generator_secret, ..Operations::new::<PortableField, _>() }
}
