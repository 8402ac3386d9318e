//! The keys under which a PostgreSQL store holds signatures.
//!
//! The current one derives from `audit_secret_key`, which all coordinators share. The file `record.keys` keeps
//! every key that a coordinator has used, one per line in hex, so that replacing the secret loses no record.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use nestsig_config::{CoordinatorConfig, files};
use nestsig_records::records::{CompletionRecord, SessionRecord, StoredRecord};
use nestsig_signer_core::hash::hash_parts;
use nestsig_store_postgres::RecordCipher;
use zeroize::Zeroizing;

const FILE_NAME: &str = "record.keys";

/// The record keys of one coordinator.
pub struct RecordKeys {
    path: PathBuf,
    /// The current key is the first.
    keys: Zeroizing<Vec<[u8; 32]>>,
    is_saved: bool,
}

impl RecordKeys {
    /// Returns the file with the keys, which is beside the history of trees.
    pub fn get_path(config: &CoordinatorConfig, config_path: &Path) -> PathBuf {
        config.get_tree_history_path(config_path).with_file_name(FILE_NAME)
    }

    /// Derives the current key, and reads the earlier ones.
    pub fn load(config: &CoordinatorConfig, config_path: &Path) -> Result<Self> {
        let path = Self::get_path(config, config_path);
        let text =
            if path.exists() { files::read_secret_text(&path)? } else { Zeroizing::default() };
        let secret = config.read_audit_secret_key()?;
        let mut keys = Zeroizing::new(vec![hash_parts("nestsig/record-key", &[&*secret])]);
        let mut is_saved = false;
        for (index, line) in
            text.lines().map(str::trim).enumerate().filter(|(_, line)| !line.is_empty())
        {
            let mut key = Zeroizing::new([0; 32]);
            hex::decode_to_slice(line, &mut *key).ok().with_context(|| {
                format!("{}: expected 64 hexadecimal digits in line {}", path.display(), index + 1)
            })?;
            is_saved |= *key == keys[0];
            if !keys.contains(&key) {
                keys.push(*key);
            }
        }
        Ok(Self { path, keys, is_saved })
    }

    /// Adds the current key to the file. It must precede the first encryption, since the secret may be replaced.
    pub fn save_current_key(&self) -> Result<()> {
        if self.is_saved {
            return Ok(());
        }
        let text =
            Zeroizing::new(String::from_iter(self.keys.iter().map(|key| hex::encode(key) + "\n")));
        files::replace_secret_file(&self.path, &*text)
            .context("cannot save the key that encrypts signatures in PostgreSQL")
    }

    /// Returns the cipher of the records that can hold a signature.
    pub fn create_cipher(&self) -> Arc<RecordCipher> {
        RecordCipher::new(
            self.keys.iter(),
            &[SessionRecord::KEY_PREFIX, CompletionRecord::KEY_PREFIX],
        )
        .into()
    }
}
