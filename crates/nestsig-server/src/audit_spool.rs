//! Reads the file in which release 21bc6881 kept the lines that a coordinator's audit log lacked.
//!
//! It holds complete lines, torn ones, and zeros elsewhere.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

pub(crate) struct AuditSpool {
    path: PathBuf,
    lines: Vec<Arc<[u8]>>,
}

impl AuditSpool {
    /// Returns `None` if the file does not exist.
    pub(crate) fn read(path: &Path) -> io::Result<Option<Self>> {
        let contents = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let is_intact = |line: &&[u8]| {
            line.ends_with(b"\n") && serde_json::from_slice::<serde_json::Map<_, _>>(line).is_ok()
        };
        let lines = contents.split_inclusive(|byte| matches!(byte, b'\n' | 0)).filter(is_intact);
        let mut lines = Vec::from_iter(lines.map(Arc::from));
        // A line starts with its time, so this restores their order.
        lines.sort();
        Ok(Some(Self { path: path.into(), lines }))
    }

    pub(crate) fn get_lines(&self) -> &[Arc<[u8]>] {
        &self.lines
    }

    /// After a failure, the next start logs the lines again.
    pub(crate) fn delete_file(&self) {
        if let Err(error) = fs::remove_file(&self.path) {
            tracing::error!(file = %self.path.display(), %error, "cannot delete the audit spool");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn intact_lines_are_read_in_order_until_the_file_is_deleted() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("spool");
        fs::write(&path, b"{\"id\":2}\n{\"id\":333\0\x003\n{\"id\":1}\n\0\0").unwrap();
        let spool = AuditSpool::read(&path).unwrap().unwrap();
        assert_eq!(spool.get_lines().concat(), b"{\"id\":1}\n{\"id\":2}\n");
        spool.delete_file();
        assert!(AuditSpool::read(&path).unwrap().is_none());
    }
}
