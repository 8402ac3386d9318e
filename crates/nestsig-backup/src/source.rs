//! The directory that a backup reads, and the evidence that it is the live store.

use std::path::{Path, PathBuf};

use nestsig_store::{CollectedBookmarks, StoreError};
use nestsig_store_rocksdb::OpenError;
use nestsig_store_rocksdb::checkpoint::StoreView;
use nestsig_store_rocksdb::directory::lock_directory;

use crate::BackupError;

/// A store directory. A bare path converts to one that is read as it is.
pub struct BackupSource {
    /// The directory of an embedded store or a replicated member.
    pub directory: PathBuf,
    /// Bookmarks that the records must pass.
    pub bookmarks: Option<CollectedBookmarks>,
    /// Whether a process must have the directory open.
    pub is_owner_required: bool,
}

impl<P: AsRef<Path> + ?Sized> From<&P> for BackupSource {
    fn from(directory: &P) -> Self {
        Self { directory: directory.as_ref().into(), bookmarks: None, is_owner_required: false }
    }
}

impl BackupSource {
    /// Returns the view that `open_view` creates, unless it is of a copy that is not in use.
    pub(crate) fn open_checked_view(
        self,
        open_view: fn(&Path) -> Result<StoreView, OpenError>,
    ) -> Result<StoreView, BackupError> {
        let Self { directory, bookmarks, is_owner_required } = self;
        if is_owner_required && lock_directory(&directory).is_ok() {
            let cause = "the member is running, but no process has this directory open".into();
            return Err(BackupError::StaleDirectory { directory, cause });
        }
        let view = open_view(&directory)?;
        let Some(bookmarks) = bookmarks else { return Ok(view) };
        match futures::executor::block_on(bookmarks.check_store(&view)) {
            Err(StoreError::Refused(cause)) => {
                Err(BackupError::StaleDirectory { directory, cause })
            }
            result => {
                view.tolerate_error(result);
                Ok(view)
            }
        }
    }
}
