//! Tells the role configurations and the topology apart by their top-level fields.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context, Result};
use nestsig_config::files;
use serde::de::IgnoredAny;

/// What a TOML file configures.
#[derive(Clone, Copy)]
#[expect(missing_docs, reason = "each variant is the name of a role or a file")]
pub enum FileKind {
    Coordinator,
    Signer,
    Group,
    Topology,
    Witness,
}

impl FileKind {
    /// Each kind has several marker fields, so that one misspelled field is reported as such.
    pub fn detect(path: &Path) -> Result<Self> {
        let markers: [(_, &[_]); _] = [
            (Self::Coordinator, &["grpc_listen", "http_listen", "store"]),
            (Self::Signer, &["key", "policy", "witnesses"]),
            (Self::Group, &["children", "parents"]),
            (Self::Witness, &["listen", "node"]),
            (Self::Topology, &["signers", "trees"]),
        ];
        let fields: HashMap<String, IgnoredAny> = files::read_toml(path)?;
        let (kind, _) = markers
            .into_iter()
            .find(|(_, markers)| markers.iter().any(|marker| fields.contains_key(*marker)))
            .with_context(|| {
                format!("{}: expected a role's configuration or a topology", path.display())
            })?;
        Ok(kind)
    }
}
