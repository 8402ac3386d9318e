//! The rule for a backup's key or passphrase: it is generated only if none has existed.

use std::path::Path;

use anyhow::{Result, bail};
use nestsig_config::files;

use super::paths::is_present;

const MARKER_EXTENSION: &str = "used";
const MARKER_TEXT: &str =
    "A backup has used the secret beside this file, so none is generated in its place.\n";

/// Calls `create_secret` if the file `path` is absent, unless it has encrypted `earlier_backup` or another backup.
///
/// The file `PATH.used` shows the latter, even if each backup has its own directory.
pub(super) fn prepare_secret(
    path: &Path,
    earlier_backup: Option<&Path>,
    create_secret: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let marker_path = path.with_added_extension(MARKER_EXTENSION);
    // The marker follows the secret, so this order tolerates a concurrent first backup.
    let was_used = is_present(&marker_path);
    if !is_present(path) {
        if let Some(backup) = earlier_backup {
            bail!(
                "{} is missing; expected the secret of the earlier {}, so bring it back or name its file",
                path.display(),
                backup.display()
            );
        }
        if was_used {
            bail!(
                "{} is missing, but an earlier backup has used it; bring it back, or delete {} to \
                 generate one that opens no earlier backup",
                path.display(),
                marker_path.display()
            );
        }
        create_secret()?;
    }
    // A full or read-only disk must not prevent a backup.
    let _ = files::ensure_public_file(&marker_path, MARKER_TEXT);
    Ok(())
}
