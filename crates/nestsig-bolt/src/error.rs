//! Why a description stands for no transaction.

/// The result of reading a description.
pub type Result<T> = std::result::Result<T, InvalidDescription>;

/// Names the field, and the expected and actual values.
#[derive(Debug, thiserror::Error)]
#[error("description: {0}")]
pub struct InvalidDescription(pub(crate) String);

macro_rules! ensure_valid {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::InvalidDescription(format!($($message)+)));
        }
    };
}

pub(crate) use ensure_valid;

pub(crate) fn require_field<'a, T>(name: &str, value: &'a Option<T>) -> Result<&'a T> {
    value.as_ref().ok_or_else(|| InvalidDescription(format!("missing field `{name}`")))
}

pub(crate) fn name_error<E: std::fmt::Display>(name: &str) -> impl Fn(E) -> InvalidDescription {
    move |error| InvalidDescription(format!("{name}: {error}"))
}
