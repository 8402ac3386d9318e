//! Edits of a configuration file that keep its owner's comments and formatting.

use std::path::Path;

use anyhow::Result;
use nestsig_config::files::{self, FileLock};
use serde::Serialize;
use toml_edit::ser::ValueSerializer;
use toml_edit::{DocumentMut, Item};

use crate::NodeDirectory;
use crate::file_names::{CLUSTER, CONFIG, ENROLLMENTS, REVOKED_KEYS, TLS_REQUEST};

impl NodeDirectory {
    /// Excludes concurrent edits until the returned lock is dropped.
    pub(crate) fn lock_directory(&self) -> Result<FileLock> {
        let names = [CONFIG, CLUSTER, ENROLLMENTS, REVOKED_KEYS, TLS_REQUEST];
        Ok(files::lock_files(names.map(|name| self.join(name)))?)
    }

    pub(crate) fn edit_config(
        &self,
        edit: impl FnOnce(&mut DocumentMut) -> Result<()>,
    ) -> Result<()> {
        let path = self.join(CONFIG);
        Ok(files::replace_public_file(&path, edit_toml(&path, edit)?)?)
    }
}

/// Returns the text of the file at `path` after `edit`.
pub(crate) fn edit_toml(
    path: &Path,
    edit: impl FnOnce(&mut DocumentMut) -> Result<()>,
) -> Result<String> {
    let mut document = files::read_text(path)?.parse()?;
    edit(&mut document)?;
    Ok(document.to_string())
}

pub(crate) fn encode_item(value: &impl Serialize) -> Result<Item> {
    Ok(Item::Value(value.serialize(ValueSerializer::new())?))
}
