//! The `[audit_log]` table of a signer or a coordinator.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// Where and how a node writes its audit log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuditLogConfig {
    /// The JSON Lines file.
    pub file: PathBuf,
    /// Whether an entry counts as written only once it is synced to disk.
    #[serde(default = "get_default_sync")]
    pub sync: bool,
}

fn get_default_sync() -> bool {
    true
}
