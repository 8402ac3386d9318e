//! The file that keeps a coordinator's audit lines while its log does not accept them.
//!
//! It holds complete lines followed by zeros. The zeros reserve its space, so it works on a full disk.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Instant;

use anyhow::{Context, Result};
use nestsig_config::files;
use nestsig_host::audit_log::MAX_WRITE_DURATION;
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// Enough for about 12,000 lines. The file grows beyond it while its disk has space.
const RESERVED_BYTES: u64 = 4 << 20;

pub(super) type Line = Arc<[u8]>;

enum Command {
    Append(Vec<Line>, oneshot::Sender<bool>),
    Clear,
}

/// A handle to the file's thread, which executes the commands in order.
pub(super) struct AuditSpool {
    commands: mpsc::Sender<Command>,
    write_started_at: Arc<Mutex<Option<Instant>>>,
}

impl AuditSpool {
    /// Also returns the lines that an earlier process left. Fails only if it cannot read those.
    pub(super) fn open(path: PathBuf) -> Result<(Self, Vec<Line>)> {
        let lines = read_lines(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let length = lines.iter().map(|line| line.len() as u64).sum();
        let writer = Writer { path, file: None, length };
        let result = writer.open_file().map(drop);
        writer.log_error(&result);
        let (commands, receiver) = mpsc::channel();
        let spool = Self { commands, write_started_at: Arc::default() };
        let started_at = spool.write_started_at.clone();
        let thread = std::thread::Builder::new().name("audit-spool".into());
        thread.spawn(move || writer.execute_commands(&receiver, &started_at))?;
        Ok((spool, lines))
    }

    /// Queues `lines`. The future returns whether they are durable, and does not wait for a blocked file.
    pub(super) fn append_lines(&self, lines: Vec<Line>) -> impl Future<Output = bool> + use<> {
        let (sender, receiver) = oneshot::channel();
        let _ = self.commands.send(Command::Append(lines, sender));
        let started_at = *self.write_started_at.lock();
        let is_blocked = started_at.is_some_and(|time| time.elapsed() > MAX_WRITE_DURATION);
        async move { !is_blocked && receiver.await == Ok(true) }
    }

    /// Removes the lines of all earlier calls.
    pub(super) fn clear_lines(&self) {
        let _ = self.commands.send(Command::Clear);
    }
}

/// Stops at the zeros, or at a line that a crash has torn.
fn read_lines(path: &Path) -> io::Result<Vec<Line>> {
    let mut contents = Vec::new();
    match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        file => _ = file?.read_to_end(&mut contents)?,
    }
    let is_complete = |line: &&[u8]| {
        line.ends_with(b"\n") && serde_json::from_slice::<serde_json::Value>(line).is_ok()
    };
    Ok(contents
        .split_inclusive(|byte| *byte == b'\n')
        .take_while(is_complete)
        .map(Line::from)
        .collect())
}

struct Writer {
    path: PathBuf,
    file: Option<File>,
    /// The bytes of the complete lines.
    length: u64,
}

impl Writer {
    /// All commands that arrive during one sync share the next.
    fn execute_commands(
        mut self,
        receiver: &mpsc::Receiver<Command>,
        started_at: &Mutex<Option<Instant>>,
    ) {
        for first in receiver {
            *started_at.lock() = Some(Instant::now());
            let (mut text, mut senders) = (Vec::new(), Vec::new());
            for command in std::iter::once(first).chain(receiver.try_iter()) {
                match command {
                    Command::Append(lines, sender) => {
                        text.extend(lines.concat());
                        senders.push(sender);
                    }
                    Command::Clear => {
                        text.clear();
                        (self.file, self.length) = (None, 0);
                    }
                }
            }
            let result = self.write_text(&text);
            self.log_error(&result);
            *started_at.lock() = None;
            senders.into_iter().for_each(|sender| _ = sender.send(result.is_ok()));
        }
    }

    fn write_text(&mut self, text: &[u8]) -> io::Result<()> {
        let file = self.file.take().map_or_else(|| self.open_file(), Ok)?;
        file.write_all_at(text, self.length)?;
        file.sync_data()?;
        self.length += text.len() as u64;
        self.file = Some(file);
        Ok(())
    }

    /// Opens the file, and overwrites everything after the complete lines with zeros.
    fn open_file(&self) -> io::Result<File> {
        let file = File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(&self.path)?;
        let size = self.length.max(RESERVED_BYTES);
        if file.metadata()?.len() > size {
            file.set_len(size)?;
        }
        // A full disk still leaves the space that the file already has.
        match file.write_all_at(&vec![0; (size - self.length) as usize], self.length) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {}
            result => result?,
        }
        file.sync_all()?;
        File::open(files::get_parent_directory(&self.path))?.sync_all()?;
        Ok(file)
    }

    fn log_error(&self, result: &io::Result<()>) {
        if let Err(error) = result {
            tracing::error!(file = %self.path.display(), %error, "cannot write the audit spool");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn lines_last_until_they_are_cleared_and_a_torn_one_is_dropped() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("spool");
        let [first, second] = [b"{\"id\":1}\n", b"{\"id\":2}\n"].map(|text| Line::from(&text[..]));
        std::fs::write(&path, [&first[..], b"{\"id\":333333\0\0\n", &first].concat()).unwrap();
        let (spool, lines) = AuditSpool::open(path.clone()).unwrap();
        assert_eq!(lines, std::slice::from_ref(&first));
        assert_eq!(path.metadata().unwrap().len(), RESERVED_BYTES);

        assert!(spool.append_lines(vec![second.clone()]).await);
        assert_eq!(read_lines(&path).unwrap(), [first, second.clone()]);
        spool.clear_lines();
        assert!(spool.append_lines(vec![second.clone()]).await);
        assert_eq!(read_lines(&path).unwrap(), [second]);
    }
}
