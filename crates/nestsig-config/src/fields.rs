//! Reads single settings from a configuration file that may be invalid as a whole.

use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;

use crate::error::Result;
use crate::statements::parse_valid_statements;
use crate::{TlsFiles, files};

/// The settings of a configuration file, each of which is validated only when it is read.
pub struct ConfigFields {
    directory: PathBuf,
    document: toml::Value,
}

impl ConfigFields {
    /// Reads the file at `path`, which must be valid TOML.
    pub fn read(path: &Path) -> Result<Self> {
        let directory = files::get_parent_directory(path).to_owned();
        Ok(Self { directory, document: files::read_toml(path)? })
    }

    /// Like [`read`](Self::read), but a syntax error invalidates only its own statement, provided that
    /// `node.name` still identifies the file as a node's configuration.
    pub fn read_valid_statements(path: &Path) -> Result<Self> {
        Self::read(path).or_else(|error| {
            let directory = files::get_parent_directory(path).to_owned();
            let document =
                files::read_lossy_text(path).ok().and_then(|text| parse_valid_statements(&text));
            let fields = document.map(|document| Self { directory, document });
            fields.filter(|fields| fields.get::<String>("node.name").is_some()).ok_or(error)
        })
    }

    /// Returns the setting with the dotted `name`, or `None` if it is absent or invalid.
    pub fn get<T: DeserializeOwned>(&self, name: &str) -> Option<T> {
        self.find_value(name)?.clone().try_into().ok()
    }

    pub(crate) fn find_value(&self, name: &str) -> Option<&toml::Value> {
        name.split('.').try_fold(&self.document, toml::Value::get)
    }

    /// Like [`get`](Self::get), for a path relative to the file's directory.
    pub fn get_path(&self, name: &str) -> Option<PathBuf> {
        Some(self.directory.join(self.get::<PathBuf>(name)?))
    }

    /// Like [`get`](Self::get), for the `[tls]` table.
    pub fn get_tls_files(&self) -> Option<TlsFiles> {
        let mut tls: TlsFiles = self.get("tls")?;
        tls.paths_mut().into_iter().for_each(|path| *path = self.directory.join(&path));
        Some(tls)
    }
}
