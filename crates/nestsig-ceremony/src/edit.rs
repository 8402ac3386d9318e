//! Edits of a configuration file that keep its owner's comments and formatting.

use std::fs::File;

use anyhow::{Context, Result};
use nestsig_config::files;
use serde::Serialize;
use toml_edit::ser::ValueSerializer;
use toml_edit::{DocumentMut, Item};

use crate::{NodeDirectory, file_names};

impl NodeDirectory {
    /// Excludes concurrent edits until the returned handle is dropped.
    pub(crate) fn lock_directory(&self) -> Result<File> {
        let handle = File::open(self.path()).with_context(|| self.path().display().to_string())?;
        handle.lock()?;
        Ok(handle)
    }

    pub(crate) fn edit_config(
        &self,
        edit: impl FnOnce(&mut DocumentMut) -> Result<()>,
    ) -> Result<()> {
        let path = self.join(file_names::CONFIG);
        let mut document = files::read_text(&path)?.parse()?;
        edit(&mut document)?;
        Ok(files::replace_public_file(&path, document.to_string())?)
    }
}

pub(crate) fn encode_item(value: &impl Serialize) -> Result<Item> {
    Ok(Item::Value(value.serialize(ValueSerializer::new())?))
}
