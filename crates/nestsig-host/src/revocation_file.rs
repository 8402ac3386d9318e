//! The file in which a node keeps its own and its peers' signed revocations.
//!
//! It is `config.revocations`, and holds up to 256 keys of each name. A replicated store's member connects to the
//! others only once a quorum of `store.witnesses` has answered it, since those return its own revocations.

use std::io::ErrorKind;
use std::path::Path;

use nestsig_config::files::replace_public_file;
use nestsig_tls::Credentials;

const FILE_EXTENSION: &str = "revocations";
const RETRY_INTERVAL: std::time::Duration = std::time::Duration::from_secs(10);

/// Loads the file beside `config_path` into `credentials`, and starts a task that saves every change. Errors are
/// only logged, since a node must start on a full disk, and each new link sends the statements again.
pub fn persist_revocations(credentials: &Credentials, config_path: &Path) {
    let path = config_path.with_extension(FILE_EXTENSION);
    let mut saved_contents = match std::fs::read(&path) {
        Err(error) if error.kind() != ErrorKind::NotFound => {
            tracing::warn!(%error, "cannot read {}", path.display());
            Vec::new()
        }
        result => result.unwrap_or_default(),
    };
    if let Err(error) = credentials.load_statements(&saved_contents) {
        tracing::warn!(%error, "cannot use all of {}", path.display());
    }
    let (credentials, mut changes) = (credentials.clone(), credentials.subscribe_to_statements());
    tokio::spawn(async move {
        loop {
            let contents = credentials.encode_statements();
            if contents != saved_contents {
                let (path, new_contents) = (path.clone(), contents.clone());
                let save_file = move || replace_public_file(&path, new_contents);
                let Ok(result) = tokio::task::spawn_blocking(save_file).await else { return };
                if let Err(error) = result {
                    tracing::warn!(%error, "cannot save the revocations");
                    tokio::time::sleep(RETRY_INTERVAL).await;
                    continue;
                }
                saved_contents = contents;
            }
            changes.wait_for_change().await;
        }
    });
}
