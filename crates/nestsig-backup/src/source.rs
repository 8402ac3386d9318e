//! The directory that a backup reads, and the evidence that it is the live store.

use std::path::{Path, PathBuf};

use nestsig_chain::{Checkpoint, SETTINGS_KEY, Settings};
use nestsig_store::StoreError;
use nestsig_store_rocksdb::OpenError;
use nestsig_store_rocksdb::checkpoint::StoreView;
use nestsig_store_rocksdb::directory::lock_directory;

use crate::BackupError;

/// A store directory. A bare path converts to one that is read as it is.
pub struct BackupSource {
    /// The directory of an embedded store or a replicated member.
    pub directory: PathBuf,
    /// The replies of the store's witnesses, from before the backup.
    pub witnessed: Vec<Checkpoint>,
    /// How many witnesses are a quorum.
    pub quorum_size: usize,
    /// Whether a process must have the directory open.
    pub is_owner_required: bool,
}

impl<P: AsRef<Path> + ?Sized> From<&P> for BackupSource {
    fn from(directory: &P) -> Self {
        Self {
            directory: directory.as_ref().into(),
            witnessed: Vec::new(),
            quorum_size: 0,
            is_owner_required: false,
        }
    }
}

impl BackupSource {
    /// Returns the checkpoint that a quorum of the witnesses holds.
    pub(crate) fn find_confirmed_checkpoint(&self) -> Option<Checkpoint> {
        let count_holders =
            |checkpoint| self.witnessed.iter().filter(|other| *other == checkpoint).count();
        self.witnessed
            .iter()
            .find(|checkpoint| count_holders(*checkpoint) >= self.quorum_size)
            .cloned()
    }

    /// Returns the view that `open_view` creates, unless it is of a copy that is not in use.
    pub fn open_checked_view(
        self,
        open_view: fn(&Path) -> Result<StoreView, OpenError>,
    ) -> Result<StoreView, BackupError> {
        let Self { directory, witnessed, quorum_size, is_owner_required } = self;
        if is_owner_required && lock_directory(&directory).is_ok() {
            let cause = "the member is running, but no process has this directory open".into();
            return Err(BackupError::StaleDirectory { directory, cause });
        }
        let view = open_view(&directory)?;
        if witnessed.is_empty() {
            return Ok(view);
        }
        match view.tolerate_error(describe_missing_checkpoint(&view, &witnessed, quorum_size)) {
            // Damage explains the missing commits.
            Some(Some(cause)) if view.get_damage().is_some() => {
                view.record_unverified_cause(cause);
                Ok(view)
            }
            Some(Some(cause)) => Err(BackupError::StaleDirectory { directory, cause }),
            _ => Ok(view),
        }
    }
}

/// Returns why `view` is not the witnessed store, if so many of `witnessed` contradict it that the other
/// witnesses are no quorum.
fn describe_missing_checkpoint(
    view: &StoreView,
    witnessed: &[Checkpoint],
    quorum_size: usize,
) -> Result<Option<String>, StoreError> {
    let chain = view.read_chain()?;
    let branch = Settings::read_branch(view.get_record(SETTINGS_KEY)?.as_deref());
    let first_sequence = chain.iterate_links().next().map_or(0, |(_, link)| link.sequence);
    // A witness on an earlier branch, or before the first link that is kept, only lags.
    let is_missing = |checkpoint: &&Checkpoint| {
        let mut links = checkpoint.heads.iterate_links();
        checkpoint.branch > branch
            || checkpoint.branch == branch
                && links.any(|(index, link)| {
                    link.sequence >= first_sequence && !chain.has_link(index, link)
                })
    };
    let missing = Vec::from_iter(witnessed.iter().filter(is_missing));
    // A quorum leaves out at most `quorum_size - 2` witnesses.
    let checkpoint = missing.get(quorum_size.saturating_sub(2));
    Ok(checkpoint.map(|checkpoint| {
        let (own, count) = (Checkpoint { branch, heads: chain.get_heads() }, missing.len());
        format!("it is at {own}, and lacks the commits of {count} witnesses, such as {checkpoint}")
    }))
}
