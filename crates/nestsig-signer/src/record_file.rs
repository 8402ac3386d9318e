//! The file that keeps a witness's record of each signer.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use nestsig_config::{HexBytes, WitnessConfig, files};
use nestsig_node::witness::{
    LegacyRegisters, SettingsVersion, SignerRecord, SignerRecords, Witness,
};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

/// The file of 21bc6881, in which each line is a JSON array of a signer's name, a token and a value.
const LEGACY_FILE_EXTENSION: &str = "registers";
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

type Hash = HexBytes<32>;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredRecord {
    freeze_id: Option<Hash>,
    /// The number and digest of each replica's settings.
    replicas: BTreeMap<Hash, (u64, Hash)>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    legacy_registers: BTreeMap<Hash, Hash>,
}

impl From<SignerRecord> for StoredRecord {
    fn from(SignerRecord { freeze_id, replicas, legacy_registers }: SignerRecord) -> Self {
        Self {
            freeze_id: freeze_id.map(HexBytes),
            replicas: (replicas.into_iter())
                .map(|(id, settings)| (HexBytes(id), (settings.number, HexBytes(settings.digest))))
                .collect(),
            legacy_registers: (legacy_registers.0.into_iter())
                .map(|(token, value)| (HexBytes(token), HexBytes(value)))
                .collect(),
        }
    }
}

impl From<StoredRecord> for SignerRecord {
    fn from(StoredRecord { freeze_id, replicas, legacy_registers }: StoredRecord) -> Self {
        let registers = legacy_registers.into_iter().map(|(token, value)| (token.0, value.0));
        Self {
            freeze_id: freeze_id.map(|id| id.0),
            replicas: (replicas.into_iter())
                .map(|(id, (number, HexBytes(digest)))| (id.0, SettingsVersion { number, digest }))
                .collect(),
            legacy_registers: LegacyRegisters(registers.collect()),
        }
    }
}

pub(crate) struct RecordFile {
    config_path: PathBuf,
    /// The latest change's number, and all records after it.
    changes: watch::Receiver<(u64, SignerRecords)>,
}

impl RecordFile {
    /// Fills the records of `witness` from the file beside `config_path`. If the witness `has_signers`, the file
    /// must exist, since it may have had a freeze.
    pub(crate) fn load(
        witness: &mut Witness,
        config_path: &Path,
        has_signers: bool,
    ) -> Result<Self> {
        let records = read_records(config_path, has_signers).with_context(|| {
            format!(
                "cannot read the signers' freezes from {}. Restore that file. If it is lost or never existed, \
                 write `{{}}` to it, and repeat `nestsig freeze` for each frozen signer",
                WitnessConfig::get_signer_records_path(config_path).display()
            )
        })?;
        let (sender, changes) = watch::channel(Default::default());
        witness.enable_storage(records, move |change_count, records| {
            _ = sender.send((change_count, records));
        });
        Ok(Self { config_path: config_path.into(), changes })
    }

    /// Saves each change, repeats a failed write, and passes the number of each saved change to `finish_save`.
    pub(crate) async fn save_changes(mut self, finish_save: impl Fn(u64)) {
        let mut has_failed = false;
        loop {
            tokio::select! {
                result = self.changes.changed() => if result.is_err() { return },
                () = tokio::time::sleep(RETRY_INTERVAL), if has_failed => {}
            }
            let (change_count, records) = self.changes.borrow_and_update().clone();
            let config_path = self.config_path.clone();
            let result = tokio::task::spawn_blocking(move || write_records(&config_path, records));
            let result = result.await.unwrap_or_else(|error| Err(error.into()));
            match (std::mem::replace(&mut has_failed, result.is_err()), result) {
                (_, Ok(())) => finish_save(change_count),
                (false, Err(error)) => tracing::error!(
                    error = format!("{error:#}"),
                    "cannot save the signers' records, so `nestsig freeze` fails"
                ),
                (true, Err(_)) => {}
            }
        }
    }
}

fn read_records(config_path: &Path, has_signers: bool) -> Result<SignerRecords> {
    let legacy_content = match std::fs::read(config_path.with_extension(LEGACY_FILE_EXTENSION)) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        result => Some(result.context("cannot read the registers of the previous release")?),
    };
    let stored: BTreeMap<String, StoredRecord> =
        match std::fs::read(WitnessConfig::get_signer_records_path(config_path)) {
            Err(error)
                if error.kind() == ErrorKind::NotFound
                    && (legacy_content.is_some() || !has_signers) =>
            {
                BTreeMap::new()
            }
            result => serde_json::from_slice(&result?)?,
        };
    let mut records: SignerRecords =
        stored.into_iter().map(|(name, record)| (name.into(), record.into())).collect();
    for line in
        serde_json::Deserializer::from_slice(&legacy_content.unwrap_or_default()).into_iter()
    {
        let (name, token, value): (String, Hash, Hash) =
            line.context("invalid registers of the previous release")?;
        records.entry(name.into()).or_default().legacy_registers.0.insert(token.0, value.0);
    }
    Ok(records)
}

fn write_records(config_path: &Path, records: SignerRecords) -> Result<()> {
    let stored: BTreeMap<_, StoredRecord> =
        records.into_iter().map(|(name, record)| (name.to_string(), record.into())).collect();
    let path = WitnessConfig::get_signer_records_path(config_path);
    files::replace_public_file(&path, serde_json::to_vec_pretty(&stored)?)?;
    // That call skips a file with these contents, although the sync of its rename may have failed.
    std::fs::File::open(files::get_parent_directory(&files::resolve_file(&path)?))?.sync_all()?;
    Ok(files::remove_file(&config_path.with_extension(LEGACY_FILE_EXTENSION))?)
}
