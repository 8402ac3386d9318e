//! Locks that belong to an open file description.
//!
//! SQLite's locks belong to the process. Closing any descriptor of the file releases them, and
//! another SQLite library in the same process does not see them, so it deletes the log.

use std::collections::BTreeMap;
use std::fs::{File, TryLockError};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};

use nix::errno::Errno;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;

use crate::{Error, Result};

static LOCKED_FILES: Mutex<BTreeMap<u64, File>> = Mutex::new(BTreeMap::new());
static NEXT_LOCK_ID: AtomicU64 = AtomicU64::new(0);

/// Who else may open a database. No other [`Database`](crate::Database) may in either case.
#[derive(Clone, Copy)]
pub enum Access {
    /// No SQLite connection, also in this process.
    Exclusive,
    /// SQLite connections of other processes.
    WithReaders,
}

pub(crate) struct Lock {
    id: u64,
    inode: u64,
}

impl Lock {
    pub(crate) fn acquire(path: &Path, access: Access, is_writable: bool) -> Result<Self> {
        let file = File::options().read(true).write(is_writable).open(path)?;
        let result = match access {
            Access::Exclusive if is_writable => set_record_lock(&file, libc::F_WRLCK),
            Access::Exclusive => set_record_lock(&file, libc::F_RDLCK),
            Access::WithReaders => file.try_lock(),
        };
        result.map_err(|error| match error {
            TryLockError::WouldBlock => Error::InUse,
            TryLockError::Error(error) => error.into(),
        })?;
        let (inode, id) = (file.metadata()?.ino(), NEXT_LOCK_ID.fetch_add(1, Ordering::Relaxed));
        get_locked_files().insert(id, file);
        Ok(Self { id, inode })
    }

    pub(crate) fn get_inode(&self) -> u64 {
        self.inode
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        // Closing is not enough while a child that has not reached `exec` shares the description.
        if let Some(file) = get_locked_files().remove(&self.id) {
            let _ = (set_record_lock(&file, libc::F_UNLCK), file.unlock());
        }
    }
}

/// Call it in a forked child, which would otherwise keep its parent's databases locked after that
/// has crashed. No thread may have been opening or dropping a database at the fork.
pub fn close_inherited_locks() {
    get_locked_files().clear();
}

fn get_locked_files() -> MutexGuard<'static, BTreeMap<u64, File>> {
    LOCKED_FILES.lock().unwrap_or_else(PoisonError::into_inner)
}

/// It covers the whole file, and so the bytes that SQLite locks.
fn set_record_lock(file: &File, lock_type: libc::c_int) -> Result<(), TryLockError> {
    let (l_type, l_whence) = (lock_type as libc::c_short, libc::SEEK_SET as libc::c_short);
    let lock = libc::flock { l_type, l_whence, l_start: 0, l_len: 0, l_pid: 0 };
    match fcntl(file, FcntlArg::F_OFD_SETLK(&lock)) {
        Ok(_) => Ok(()),
        Err(Errno::EAGAIN | Errno::EACCES) => Err(TryLockError::WouldBlock),
        Err(errno) => Err(TryLockError::Error(errno.into())),
    }
}
