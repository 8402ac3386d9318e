//! The files of a nestsig deployment: role configurations, keys and enrollments.
//!
//! Every loader rejects unknown fields and resolves relative paths against the directory of the
//! file that contains them, so a node's directory can be moved.

mod enrollment;
mod error;
mod fields;
pub mod files;
mod key_file;
mod roles;
mod statements;
mod topology;
mod values;

pub use enrollment::{
    Enrollment, EnrollmentFields, encode_enrollments, read_enrollment_fields, read_enrollments,
};
pub use error::{Error, Result};
pub use fields::ConfigFields;
pub use key_file::{KeyFile, KeyProtection, SecretBytes, decrypt_secret, read_identity};
pub use roles::*;
pub use topology::Topology;
pub use values::{Address, FormatVersion, HexBytes, Name};
