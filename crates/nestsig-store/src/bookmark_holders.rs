//! Decides when a bookmark is held outside the store.
//!
//! A bookmark is *confirmed* once a child holds it and the coordinator's file is synced. A child suffices
//! while the file is unavailable. The file suffices only if no child is known to keep bookmarks, because a
//! snapshot rolls it back with the store, and the coordinator after a failover lacks it.
//!
//! Bookmarks are numbered by the attempt that issued them, from 1, and each implies the earlier ones.

use crate::StoreError;

/// What a coordinator knows about the children that keep bookmarks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HolderStatus {
    /// Whether any replica keeps bookmarks, or `None` if only one that has never answered might.
    pub has_holders: Option<bool>,
    /// Whether such a replica has not been found silent.
    pub is_reachable: bool,
}

/// Why no bookmark can be confirmed at present.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MissingHolder {
    Child,
    ChildAndFile,
}

impl From<MissingHolder> for StoreError {
    fn from(missing: MissingHolder) -> Self {
        let detail = match missing {
            MissingHolder::Child => "a failover or rollback could undo the result unnoticed",
            MissingHolder::ChildAndFile => "bookmark_file cannot be written",
        };
        Self::Unavailable(format!("no child that keeps bookmarks is reachable, and {detail}"))
    }
}

#[derive(Default)]
pub(crate) struct BookmarkHolders {
    status: HolderStatus,
    child_attempt: u64,
    file_attempt: u64,
    has_file_failed: bool,
    confirmed_attempt: u64,
}

impl BookmarkHolders {
    pub(crate) fn get_status(&self) -> HolderStatus {
        self.status
    }

    pub(crate) fn set_status(&mut self, status: HolderStatus) {
        self.status = status;
        self.update_confirmation();
    }

    pub(crate) fn record_child_reply(&mut self, attempt: u64) {
        self.child_attempt = self.child_attempt.max(attempt);
        self.update_confirmation();
    }

    /// Records the attempt that the file now holds, or with `None` a failed write.
    pub(crate) fn record_file_write(&mut self, attempt: Option<u64>) {
        self.has_file_failed = attempt.is_none();
        self.file_attempt = attempt.unwrap_or(self.file_attempt);
        self.update_confirmation();
    }

    /// Confirms what a child holds, because the file's write is overdue.
    pub(crate) fn skip_file(&mut self) {
        self.confirmed_attempt = self.confirmed_attempt.max(self.child_attempt);
    }

    /// Returns the last confirmed attempt, or 0.
    pub(crate) fn get_confirmed_attempt(&self) -> u64 {
        self.confirmed_attempt
    }

    /// Returns whether `attempt` waits at most for the file.
    pub(crate) fn has_holder(&self, attempt: u64) -> bool {
        self.child_attempt.max(self.confirmed_attempt) >= attempt
    }

    pub(crate) fn find_missing_holder(&self) -> Option<MissingHolder> {
        match (self.status.is_reachable, self.needs_child()) {
            (true, _) => None,
            (false, true) => Some(MissingHolder::Child),
            (false, false) => self.has_file_failed.then_some(MissingHolder::ChildAndFile),
        }
    }

    fn needs_child(&self) -> bool {
        self.status.has_holders == Some(true)
    }

    fn update_confirmation(&mut self) {
        let attempt = match (self.has_file_failed, self.needs_child()) {
            (true, _) => self.child_attempt,
            (false, true) => self.child_attempt.min(self.file_attempt),
            (false, false) => self.file_attempt,
        };
        self.confirmed_attempt = self.confirmed_attempt.max(attempt);
    }
}
