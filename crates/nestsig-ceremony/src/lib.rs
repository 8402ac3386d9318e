//! The key ceremony, by which separate owners set up a deployment without sharing a secret.
//!
//! Each process has a private [`NodeDirectory`]. Only public files move between owners:
//! [`Descriptor`]s up the tree, [`Invitation`]s down the tree, and certificate signing requests and
//! certificates to and from a [`CertificateAuthority`].

mod authority;
mod backup;
mod backup_shares;
mod certificate;
mod check;
mod checklist;
pub mod defaults;
mod descriptor;
mod directory;
mod edit;
mod enroll;
mod export;
mod file_kind;
mod guided;
mod init;
mod invitation;
mod replication;
mod tls_key;
mod tls_settings;
mod tree;
mod upgrade;

pub use authority::CertificateAuthority;
pub use backup::{BackupEncryption, BackupSecret, RestoreOptions};
pub use backup_shares::{RECIPIENT_FILE, ShareThreshold};
pub use certificate::NewCertificate;
pub use check::{CheckReport, check_file};
pub use checklist::{EnrolledTree, review_trees};
pub use descriptor::{Descriptor, WitnessDescriptor};
pub use directory::{NodeDirectory, file_names};
pub use enroll::{EnrollmentOptions, Review};
pub use export::{DescriptorOptions, build_output_descriptor};
pub use file_kind::FileKind;
pub use guided::GuidedCeremony;
pub use invitation::Invitation;
use nestsig_host::settings::load_credentials;
use nestsig_host::verify_enrollments;
pub use replication::ReplicaComparison;
pub use upgrade::ConfigUpgrade;
