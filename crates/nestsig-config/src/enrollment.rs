//! The key paths that a node's owner has approved.
//!
//! The file is JSON Lines, one enrollment per line, so that 10,000 of them parse as a stream.

use std::collections::HashSet;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::error::{FileContext, Result, invalid};
use crate::{FormatVersion, HexBytes, Name, files};

/// A node's membership in one tree.
///
/// Trees with equal children share a key, so several enrollments may have the same `key_path`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Enrollment {
    /// The format version.
    pub version: FormatVersion,
    /// The tree's name.
    pub tree: Name,
    /// The only parent that may send requests for this tree. It may be absent only while the
    /// node has at most one parent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parent: Option<Name>,
    /// The sorted child keys of each ancestor, top node first. The last level has this node's key.
    pub key_path: Vec<Vec<HexBytes<33>>>,
    /// The X25519 key to which this node seals its failure reports.
    pub audit_public_key: HexBytes<32>,
    /// Whether the owner chose that key, so that a later invitation does not replace it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_own_audit_key: bool,
    /// Whether a signer takes part in sessions with a BIP-327 counterparty.
    #[serde(default)]
    pub allow_counterparty: bool,
}

/// Reads an enrollment file. Each tree name appears at most once.
pub fn read_enrollments(path: &Path) -> Result<Vec<Enrollment>> {
    let enrollments: Vec<Enrollment> = serde_json::Deserializer::from_str(&files::read_text(path)?)
        .into_iter()
        .collect::<Result<_, _>>()
        .in_file(path)?;
    let mut trees = HashSet::new();
    if let Some(duplicate) = enrollments.iter().find(|entry| !trees.insert(&entry.tree)) {
        return Err(format!("tree `{}` is enrolled twice", duplicate.tree)).in_file(path);
    }
    Ok(enrollments)
}

/// Returns the contents of an enrollment file.
pub fn encode_enrollments(enrollments: &[Enrollment]) -> Result<Vec<u8>> {
    let mut contents = Vec::new();
    for enrollment in enrollments {
        serde_json::to_writer(&mut contents, enrollment)
            .map_err(|error| invalid!("cannot encode tree `{}`: {error}", enrollment.tree))?;
        contents.push(b'\n');
    }
    Ok(contents)
}
