//! The file that keeps a coordinator's audit lines while its log does not accept them.
//!
//! It holds segments of complete lines, and zeros elsewhere. The zeros reserve its space, so it works on a
//! full disk. A segment never moves, and its space is reused once the log has its lines. Only the process
//! that holds the file's lock writes it.

use std::collections::BTreeMap;
use std::fs::{File, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nestsig_config::files;
use nestsig_host::audit_log::MAX_WRITE_DURATION;
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// Enough for about 12,000 lines. The file grows beyond it while its disk has space.
const RESERVED_BYTES: u64 = 4 << 20;
/// How often an idle spool retries a reservation that a full disk has cut short.
const RESERVATION_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) type Line = Arc<[u8]>;

enum Command {
    Append { lines: Vec<Line>, end_index: usize, sender: oneshot::Sender<bool> },
    Remove { end_index: usize },
}

/// A handle to the file's thread, which executes the commands in order.
pub(crate) struct AuditSpool {
    path: PathBuf,
    commands: mpsc::Sender<Command>,
    write_started_at: Arc<Mutex<Option<Instant>>>,
}

impl AuditSpool {
    /// Also returns the lines that an earlier process left, which are indexed from 0. Fails only if it
    /// cannot read those, or another process has the file.
    pub(crate) fn open(path: PathBuf) -> Result<(Self, Vec<Line>)> {
        let mut writer = Writer { path: path.clone(), ..Writer::default() };
        ensure!(
            !writer.lock_file().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock),
            "the audit spool {} is locked: this coordinator is already running, or another has the \
             same audit_spool_file",
            path.display()
        );
        let (lines, end_offset) =
            read_lines(&path).with_context(|| format!("cannot read {}", path.display()))?;
        if !lines.is_empty() {
            writer.segments.insert(0, Segment { end_offset, end_index: lines.len() });
        }
        let result = writer.open_file().map(drop);
        writer.log_error(&result);
        let (commands, receiver) = mpsc::channel();
        let spool = Self { path, commands, write_started_at: Arc::default() };
        let started_at = spool.write_started_at.clone();
        let thread = std::thread::Builder::new().name("audit-spool".into());
        thread.spawn(move || writer.execute_commands(&receiver, &started_at))?;
        Ok((spool, lines))
    }

    /// Queues `lines`, whose indexes are below `end_index`. The future returns whether they are durable,
    /// and does not wait for a blocked file.
    pub(crate) fn append_lines(
        &self,
        lines: Vec<Line>,
        end_index: usize,
    ) -> impl Future<Output = bool> + use<> {
        let (sender, receiver) = oneshot::channel();
        let _ = self.commands.send(Command::Append { lines, end_index, sender });
        let started_at = *self.write_started_at.lock();
        let is_blocked = started_at.is_some_and(|time| time.elapsed() > MAX_WRITE_DURATION);
        async move { !is_blocked && receiver.await == Ok(true) }
    }

    /// Returns the number of bytes that the file has reserved, or can add on its disk.
    pub(crate) async fn measure_capacity(&self) -> u64 {
        let path = self.path.clone();
        let result = tokio::task::spawn_blocking(move || nix::sys::statvfs::statvfs(&path)).await;
        let Ok(Ok(disk)) = result else { return RESERVED_BYTES };
        disk.blocks_available().saturating_mul(disk.fragment_size()).saturating_add(RESERVED_BYTES)
    }

    /// Removes the segments whose lines all have indexes below `end_index`.
    pub(crate) fn remove_lines(&self, end_index: usize) {
        let _ = self.commands.send(Command::Remove { end_index });
    }
}

/// Returns the lines that no crash has torn, and the offset after the last one. A line starts with its
/// time, so sorting restores their order.
fn read_lines(path: &Path) -> io::Result<(Vec<Line>, u64)> {
    let mut contents = Vec::new();
    match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        file => _ = file?.read_to_end(&mut contents)?,
    }
    let (mut lines, mut offset, mut end_offset) = (Vec::new(), 0, 0);
    for line in contents.split_inclusive(|byte| matches!(byte, b'\n' | 0)) {
        offset += line.len() as u64;
        if line.ends_with(b"\n") && serde_json::from_slice::<serde_json::Map<_, _>>(line).is_ok() {
            lines.push(Line::from(line));
            end_offset = offset;
        }
    }
    lines.sort();
    Ok((lines, end_offset))
}

struct Segment {
    end_offset: u64,
    /// Above the indexes of its lines.
    end_index: usize,
}

#[derive(Default)]
struct Writer {
    path: PathBuf,
    locked_file: Option<Arc<File>>,
    /// The locked file, while it has only zeros outside the segments.
    file: Option<Arc<File>>,
    /// By start offset.
    segments: BTreeMap<u64, Segment>,
    /// Where the search for free space starts. It is not inside a segment.
    next_offset: u64,
}

impl Writer {
    /// All commands that arrive during one sync share the next.
    fn execute_commands(
        mut self,
        receiver: &mpsc::Receiver<Command>,
        started_at: &Mutex<Option<Instant>>,
    ) {
        loop {
            let first = match receiver.recv_timeout(RESERVATION_INTERVAL) {
                Ok(command) => Some(command),
                Err(mpsc::RecvTimeoutError::Timeout) if self.has_reserved_space() => continue,
                Err(mpsc::RecvTimeoutError::Timeout) => {
                    self.file = None;
                    None
                }
                Err(mpsc::RecvTimeoutError::Disconnected) => return,
            };
            *started_at.lock() = Some(Instant::now());
            let (mut text, mut text_end_index, mut senders) = (Vec::new(), 0, Vec::new());
            for command in first.into_iter().chain(receiver.try_iter()) {
                match command {
                    Command::Append { lines, end_index, sender } => {
                        if !lines.is_empty() {
                            text.extend(lines.concat());
                            text_end_index = text_end_index.max(end_index);
                        }
                        senders.push(sender);
                    }
                    Command::Remove { end_index } => {
                        if text_end_index <= end_index {
                            text.clear();
                        }
                        self.remove_segments(end_index);
                    }
                }
            }
            let result = self.write_segment(&text, text_end_index);
            self.log_error(&result);
            *started_at.lock() = None;
            senders.into_iter().for_each(|sender| _ = sender.send(result.is_ok()));
        }
    }

    fn has_reserved_space(&self) -> bool {
        let metadata = self.locked_file.as_ref().and_then(|file| file.metadata().ok());
        metadata.is_some_and(|metadata| metadata.len() >= RESERVED_BYTES)
    }

    fn remove_segments(&mut self, end_index: usize) {
        let segment_count = self.segments.len();
        self.segments.retain(|_, segment| segment.end_index > end_index);
        if self.segments.len() < segment_count {
            (self.file, self.next_offset) = (None, 0);
        }
    }

    fn write_segment(&mut self, text: &[u8], end_index: usize) -> io::Result<()> {
        let file = self.file.take().map_or_else(|| self.open_file(), Ok)?;
        if !text.is_empty() {
            let (mut offset, length) = (self.next_offset, text.len() as u64);
            while let Some((_, segment)) = self.segments.range(offset..offset + length).next() {
                offset = segment.end_offset;
            }
            file.write_all_at(text, offset)?;
            file.sync_data()?;
            self.next_offset = offset + length;
            self.segments.insert(offset, Segment { end_offset: self.next_offset, end_index });
        }
        self.file = Some(file);
        Ok(())
    }

    /// Returns the file that has the name now. Fails with `WouldBlock` if another process has its lock.
    fn lock_file(&mut self) -> io::Result<Arc<File>> {
        let file = File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(&self.path)?;
        let read_id =
            |file: &File| file.metadata().map(|metadata| (metadata.dev(), metadata.ino()));
        if let Some(locked_file) = &self.locked_file
            && read_id(locked_file).ok() == Some(read_id(&file)?)
        {
            return Ok(locked_file.clone());
        }
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => Err(io::ErrorKind::WouldBlock.into()),
            // A file system without locks still keeps lines.
            Ok(()) | Err(TryLockError::Error(_)) => {
                Ok(self.locked_file.insert(file.into()).clone())
            }
        }
    }

    /// Opens the file, and overwrites everything outside the segments with zeros.
    fn open_file(&mut self) -> io::Result<Arc<File>> {
        let file = self.lock_file()?;
        let end_offsets = self.segments.values().map(|segment| segment.end_offset);
        let size = end_offsets.clone().fold(RESERVED_BYTES, u64::max);
        if file.metadata()?.len() > size {
            file.set_len(size)?;
        }
        let gaps = [0].into_iter().chain(end_offsets).zip(self.segments.keys().chain([&size]));
        for (start, end) in gaps {
            // A full disk still leaves the space that the file already has.
            match file.write_all_at(&vec![0; (end - start) as usize], start) {
                Err(error) if error.kind() == io::ErrorKind::StorageFull => {}
                result => result?,
            }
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

    fn create_line(id: usize) -> Line {
        format!("{{\"id\":{id}}}\n").as_bytes().into()
    }

    #[tokio::test]
    async fn lines_last_until_they_are_removed_and_a_torn_one_is_dropped() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("spool");
        let [first, second, third] = [0, 1, 2].map(create_line);
        std::fs::write(&path, [&second[..], b"{\"id\":333333\0\x003\n", &first].concat()).unwrap();
        let (spool, lines) = AuditSpool::open(path.clone()).unwrap();
        assert_eq!(lines, [first.clone(), second.clone()]);
        assert_eq!(path.metadata().unwrap().len(), RESERVED_BYTES);

        assert!(spool.append_lines(vec![third.clone()], 3).await);
        assert!(AuditSpool::open(path.clone()).is_err());
        assert_eq!(read_lines(&path).unwrap().0, [first, second, third.clone()]);
        spool.remove_lines(2);
        assert!(spool.append_lines(Vec::new(), 0).await);
        assert_eq!(read_lines(&path).unwrap().0, [third]);
    }

    #[tokio::test]
    async fn space_of_removed_lines_is_reused_while_later_ones_stay() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("spool");
        let (spool, _) = AuditSpool::open(path.clone()).unwrap();
        assert!(spool.append_lines(vec![create_line(7)], 8).await);
        for index in 8..14 {
            spool.remove_lines(index - 1);
            assert!(spool.append_lines(vec![create_line(index)], index + 1).await);
            let (lines, end_offset) = read_lines(&path).unwrap();
            let mut expected = [index - 1, index].map(create_line);
            expected.sort();
            assert_eq!(lines, expected);
            assert!(end_offset <= 30, "the lines end at {end_offset}");
        }
    }
}
