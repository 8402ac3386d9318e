//! The file that keeps the bookmarks of a node's parents across its restart.
//!
//! Each line is a JSON array of a parent's name, an issuer and a payload. The file is written in place:
//! an older bookmark is still valid, and a coordinator ignores a damaged one.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use nestsig_config::HexBytes;
use nestsig_node::parents::Bookmarks;
use nestsig_wire::{BOOKMARK_PAYLOAD_BYTES, Bookmark};
use tokio::sync::watch;

const FILE_EXTENSION: &str = "bookmarks";
const MIN_WRITE_INTERVAL: Duration = Duration::from_millis(20);

type Line = (String, HexBytes<16>, HexBytes<BOOKMARK_PAYLOAD_BYTES>);
type Entries = Vec<(Arc<str>, Bookmark)>;

/// Fills `bookmarks` from the file beside `config_path`, and saves each change in a task of the
/// current runtime. Signing depends on neither, so errors are only logged.
pub fn persist_bookmarks(bookmarks: &mut Bookmarks, config_path: &Path) {
    let path = config_path.with_extension(FILE_EXTENSION);
    let content = fs::read(&path).unwrap_or_else(|error| {
        if error.kind() != ErrorKind::NotFound {
            tracing::warn!(%error, "cannot read the parents' bookmarks from {}", path.display());
        }
        Vec::new()
    });
    let lines = content.split(|byte| *byte == b'\n').flat_map(serde_json::from_slice::<Line>);
    for (name, HexBytes(issuer), HexBytes(payload)) in lines {
        bookmarks.restore_bookmark(&name.into(), Bookmark { issuer, payload });
    }
    let (sender, receiver) = watch::channel(Entries::new());
    bookmarks.set_listener(move |bookmarks| _ = sender.send(bookmarks.list_bookmarks().collect()));
    tokio::spawn(save_changes(path.into(), receiver));
}

async fn save_changes(path: Arc<Path>, mut receiver: watch::Receiver<Entries>) {
    let mut has_failed = false;
    while receiver.changed().await.is_ok() {
        let (entries, file_path) = (receiver.borrow_and_update().clone(), path.clone());
        let result = tokio::task::spawn_blocking(move || write_entries(&file_path, entries)).await;
        let result = result.unwrap_or_else(|error| Err(error.into()));
        if let (false, Err(error)) = (std::mem::replace(&mut has_failed, result.is_err()), result) {
            let path = path.display();
            tracing::warn!(%error, "cannot write {path}; a restart loses the parents' bookmarks");
        }
        tokio::time::sleep(MIN_WRITE_INTERVAL).await;
    }
}

fn write_entries(path: &Path, entries: Entries) -> io::Result<()> {
    let mut content = Vec::new();
    for (name, Bookmark { issuer, payload }) in entries {
        let line: Line = (name.to_string(), HexBytes(issuer), HexBytes(payload));
        serde_json::to_writer(&mut content, &line)?;
        content.push(b'\n');
    }
    overwrite_file(path, &content)
}

/// Writes `content` durably and in place, which needs no free space once the file has its length.
pub fn overwrite_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
    let previous_length = file.metadata()?.len();
    file.write_all(content)?;
    if previous_length > content.len() as u64 {
        file.set_len(content.len() as u64)?;
    }
    file.sync_data()?;
    if previous_length == 0 {
        File::open(path.with_file_name("."))?.sync_all()?;
    }
    Ok(())
}
