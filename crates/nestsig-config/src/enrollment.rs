//! The key paths that a node's owner has approved.
//!
//! The file is JSON Lines, one enrollment per line, so that 10,000 of them parse as a stream.

use std::collections::HashSet;
use std::path::Path;

use serde::{Deserialize, Serialize};
use serde_json::Value;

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

/// The fields of an [`Enrollment`] that grant access. Each is `None` if it is invalid.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EnrollmentFields {
    /// The tree's name.
    pub tree: Option<Name>,
    /// The parent, which is also `None` if absent.
    pub parent: Option<Name>,
    /// The sorted child keys of each ancestor.
    pub key_path: Option<Vec<Vec<HexBytes<33>>>>,
    /// Whether a signer takes part in sessions with a counterparty.
    pub allow_counterparty: Option<bool>,
}

/// Reads each JSON value of an enrollment file that may be invalid, and skips the other lines. Fails for
/// text in which no object even starts, which is a file of another kind.
pub fn read_enrollment_fields(path: &Path) -> Result<Vec<EnrollmentFields>> {
    let (text, mut entries) = (files::read_lossy_text(path)?, Vec::new());
    let mut remainder = text.trim_start();
    if !remainder.is_empty() && !remainder.contains('{') {
        return Err("expected JSON objects").in_file(path);
    }
    while !remainder.is_empty() {
        let mut values = serde_json::Deserializer::from_str(remainder).into_iter::<Value>();
        remainder = match values.next() {
            Some(Ok(entry)) => {
                let allow_counterparty = entry.get("allow_counterparty");
                entries.push(EnrollmentFields {
                    tree: Deserialize::deserialize(&entry["tree"]).ok(),
                    parent: Deserialize::deserialize(&entry["parent"]).ok(),
                    key_path: Deserialize::deserialize(&entry["key_path"]).ok(),
                    allow_counterparty: allow_counterparty.map_or(Some(false), Value::as_bool),
                });
                &remainder[values.byte_offset()..]
            }
            _ => remainder.split_once('\n').unwrap_or_default().1,
        }
        .trim_start();
    }
    Ok(entries)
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
