//! The file that keeps a witness's registers across its restart. It has no incarnation, so an old or
//! missing one lets no nonce sign.
//!
//! Each line is a JSON array of a signer's name, a token and a value.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use nestsig_config::{HexBytes, files};
use nestsig_node::witness::{SavedRegister, Witness};
use nestsig_runtime::Handle;
use tokio::sync::watch;

use crate::witness_router::WitnessRouter;

const FILE_EXTENSION: &str = "registers";
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

type Line = (String, HexBytes<32>, HexBytes<32>);

/// Signing does not depend on the file, so errors are only logged and reported to the signers.
pub(crate) struct RegisterFile {
    path: PathBuf,
    /// The latest change's number, and all registers after it.
    changes: watch::Receiver<(u64, Vec<SavedRegister>)>,
}

impl RegisterFile {
    /// Fills the registers of `witness` from the file beside `config_path`.
    pub(crate) fn load(witness: &mut Witness, config_path: &Path) -> Self {
        let path = config_path.with_extension(FILE_EXTENSION);
        let content = std::fs::read(&path).unwrap_or_else(|error| {
            if error.kind() != ErrorKind::NotFound {
                tracing::warn!(%error, "cannot read the signers' registers from {}", path.display());
            }
            Vec::new()
        });
        let lines = content.split(|byte| *byte == b'\n').flat_map(serde_json::from_slice::<Line>);
        let registers = lines.map(|(name, HexBytes(token), HexBytes(value))| SavedRegister {
            signer_name: name.into(),
            token,
            value,
        });
        let (sender, changes) = watch::channel((0, Vec::new()));
        witness.enable_storage(registers, move |change_count, registers| {
            _ = sender.send((change_count, registers));
        });
        Self { path, changes }
    }

    /// Saves each change, and repeats a failed write.
    pub(crate) async fn save_changes(mut self, handle: Handle<WitnessRouter>) {
        let mut has_failed = false;
        loop {
            tokio::select! {
                result = self.changes.changed() => if result.is_err() { return },
                () = tokio::time::sleep(RETRY_INTERVAL), if has_failed => {}
            }
            let (change_count, registers) = self.changes.borrow_and_update().clone();
            let path = self.path.clone();
            let result = tokio::task::spawn_blocking(move || write_registers(&path, registers));
            let result = result.await.unwrap_or_else(|error| Err(error.into()));
            let is_saved = result.is_ok();
            if let (false, Err(error)) = (std::mem::replace(&mut has_failed, !is_saved), result) {
                let error = format!("{error:#}");
                tracing::warn!(error, "cannot save the signers' registers; a restart loses them");
            }
            handle.apply_update(Box::new(move |router, now| {
                router.get_signer_witness().finish_save(now, change_count, is_saved)
            }));
        }
    }
}

fn write_registers(path: &Path, registers: Vec<SavedRegister>) -> Result<()> {
    let mut content = Vec::new();
    for SavedRegister { signer_name, token, value } in registers {
        let line: Line = (signer_name.to_string(), HexBytes(token), HexBytes(value));
        serde_json::to_writer(&mut content, &line)?;
        content.push(b'\n');
    }
    Ok(files::replace_public_file(path, content)?)
}
