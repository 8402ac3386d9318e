//! The wiring that all roles share, between their configuration files and the runtime.

pub mod audit_log;
mod enrollment_file;
mod key_paths;
pub mod owner;
pub mod process;
pub mod reload;
mod revocation_file;
pub mod settings;
pub mod tls_directory;

pub use enrollment_file::EnrollmentFile;
pub use key_paths::{load_enrollments, verify_enrollments};
pub use revocation_file::persist_revocations;

/// The version with the commit, target, profile and features of this build.
pub const VERSION: &str = env!("NESTSIG_VERSION");
