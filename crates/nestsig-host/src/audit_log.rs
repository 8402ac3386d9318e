//! Appends JSON Lines to an audit log, on a thread of its own.
//!
//! Each write goes to the file that has the configured name at that moment, so renaming the file
//! rotates the log. It holds that file's lock, so undoing it removes no line of another process.
//!
//! The file has mode 0600. Start-up fails if it cannot be opened, or is no audit log. `nestsig_audit_log_failing`
//! is 1 while writes fail, or while one takes over 1 s.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nestsig_config::{AuditLogConfig, files};
use nestsig_runtime::Dependency;
use nestsig_wire::machine::Metric;
use nix::errno::Errno;
use nix::fcntl::{FallocateFlags, fallocate};
use parking_lot::Mutex;
use serde::Serialize;
use time::UtcDateTime;
use time::format_description::well_known::Iso8601;

/// The space that a write without entries allocates for the next ones.
const PROBE_BYTES: i64 = 64 << 10;
/// The `version` of every line.
const FORMAT_VERSION: u32 = 1;
const LINE_PREFIX: &[u8] = br#"{"version":1,"time":"#;
/// While this many entries wait for the disk, further ones fail.
pub const MAX_QUEUED_ENTRIES: usize = 131_072;
/// A write that takes longer counts as blocked.
pub const MAX_WRITE_DURATION: Duration = Duration::from_secs(1);

/// A handle to the log's thread.
pub struct AuditLog {
    batches: mpsc::Sender<Batch>,
    status: Arc<Status>,
}

/// Appends a batch's lines to a buffer.
type Encoder = Box<dyn Fn(&mut Vec<u8>) -> io::Result<()> + Send>;

struct Batch {
    entry_count: usize,
    encode_lines: Encoder,
    report_result: Box<dyn FnOnce(bool) + Send>,
}

#[derive(Serialize)]
struct Line<'a, E> {
    version: u32,
    time: &'a str,
    #[serde(flatten)]
    entry: &'a E,
}

#[derive(Default)]
struct Status {
    queued_count: AtomicUsize,
    /// Indexed by whether the entries were written.
    finished_counts: [AtomicU64; 2],
    has_last_failed: AtomicBool,
    write_started_at: Mutex<Option<Instant>>,
}

impl Status {
    fn finish_batch(&self, batch: Batch, is_written: bool) {
        self.queued_count.fetch_sub(batch.entry_count, Relaxed);
        self.finished_counts[usize::from(is_written)].fetch_add(batch.entry_count as u64, Relaxed);
        self.has_last_failed.store(!is_written, Relaxed);
        (batch.report_result)(is_written);
    }
}

impl AuditLog {
    /// Opens or creates the file, and starts the thread.
    pub fn open(config: &AuditLogConfig) -> Result<Arc<Self>> {
        let mut writer = Writer { config: config.clone(), file: None };
        check_path(config)?;
        writer
            .prepare_file()
            .with_context(|| format!("audit_log.file {}", config.file.display()))?;
        let (batches, receiver) = mpsc::channel();
        let log = Self { batches, status: Arc::default() };
        let status = log.status.clone();
        let thread = std::thread::Builder::new().name("audit-log".into());
        thread.spawn(move || writer.write_batches(&receiver, &status))?;
        Ok(Arc::new(log))
    }

    /// Queues one line per entry, with the current time. `E` serializes as a JSON object. `report_result`
    /// receives whether all of them were written, and must not block.
    pub fn append_entries<E: Serialize + Send + 'static>(
        &self,
        entries: Vec<E>,
        report_result: impl FnOnce(bool) + Send + 'static,
    ) {
        let time = UtcDateTime::now();
        self.queue_batch(Batch {
            entry_count: entries.len(),
            encode_lines: Box::new(move |lines| encode_lines(time, &entries, lines)),
            report_result: Box::new(report_result),
        });
    }

    /// Queues results of [`encode_line`]. The future returns whether all of them were written.
    pub fn append_lines(&self, lines: Vec<Arc<[u8]>>) -> impl Future<Output = bool> + use<> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.queue_batch(Batch {
            entry_count: lines.len(),
            encode_lines: Box::new(move |text| {
                lines.iter().try_for_each(|line| text.write_all(line))
            }),
            report_result: Box::new(|is_written| _ = sender.send(is_written)),
        });
        async { receiver.await == Ok(true) }
    }

    fn queue_batch(&self, batch: Batch) {
        let is_full =
            self.status.queued_count.fetch_add(batch.entry_count, Relaxed) >= MAX_QUEUED_ENTRIES;
        let result = if is_full { Err(mpsc::SendError(batch)) } else { self.batches.send(batch) };
        if let Err(mpsc::SendError(batch)) = result {
            self.status.finish_batch(batch, false);
        }
    }

    /// Reports the log as failing until a write succeeds, and counts the entries that the caller dropped.
    pub fn record_failure(&self, dropped_count: usize) {
        self.status.finished_counts[0].fetch_add(dropped_count as u64, Relaxed);
        self.status.has_last_failed.store(true, Relaxed);
    }
}

impl Dependency for AuditLog {
    fn get_name(&self) -> &str {
        "audit log"
    }

    /// Only a further request can show that the disk has recovered.
    fn is_ready(&self) -> bool {
        true
    }

    fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        let [failed_count, written_count] =
            self.status.finished_counts.each_ref().map(|count| count.load(Relaxed) as f64);
        let started_at = *self.status.write_started_at.lock();
        let is_blocked = started_at.is_some_and(|time| time.elapsed() > MAX_WRITE_DURATION);
        let is_failing = (is_blocked || self.status.has_last_failed.load(Relaxed)).into();
        metrics.extend([
            Metric::new("audit_log_entries_total", "Audit log entries written.", written_count),
            Metric::new("audit_log_failures_total", "Audit log entries not written.", failed_count),
            Metric::new(
                "audit_log_failing",
                "1 if the last audit log write failed or is blocked.",
                is_failing,
            ),
        ]);
    }
}

/// Fails unless the log can be a regular file. A pipe or a device cannot confirm that it has an entry.
pub fn check_path(config: &AuditLogConfig) -> Result<()> {
    files::check_file_path(&config.file).context("audit_log.file")?;
    // A crash can leave part of the first line, or zeros in its place.
    let is_log = |header: &[u8]| {
        let first_line = header.iter().take_while(|byte| !b"\n\0".contains(byte));
        first_line.zip(LINE_PREFIX).all(|(actual, expected)| actual == expected)
    };
    files::check_output(&config.file, "an audit log", is_log).context("audit_log.file")
}

struct Writer {
    config: AuditLogConfig,
    /// The open file, with its device and inode numbers.
    file: Option<(File, (u64, u64))>,
}

impl Writer {
    /// All batches that arrive during one write share the next.
    fn write_batches(mut self, receiver: &mpsc::Receiver<Batch>, status: &Status) {
        let (mut batches, mut lines) = (Vec::<Batch>::new(), Vec::new());
        for first in receiver {
            batches.extend(std::iter::once(first).chain(receiver.try_iter()));
            lines.clear();
            *status.write_started_at.lock() = Some(Instant::now());
            let result = (batches.iter().try_for_each(|batch| (batch.encode_lines)(&mut lines)))
                .and_then(|()| self.write_lines(&lines));
            *status.write_started_at.lock() = None;
            if let Err(error) = &result {
                let file = self.config.file.display();
                tracing::error!(%file, %error, "cannot write the audit log");
            }
            batches.drain(..).for_each(|batch| status.finish_batch(batch, result.is_ok()));
        }
    }

    fn write_lines(&mut self, lines: &[u8]) -> io::Result<()> {
        let needs_sync = self.config.sync;
        let file = self.prepare_file()?;
        let result = file
            .lock()
            .and_then(|()| append_lines(file, lines, needs_sync))
            .and_then(|()| file.unlock());
        if result.is_err() {
            self.file = None;
        }
        result
    }

    /// Returns the file that now has the configured name.
    fn prepare_file(&mut self) -> io::Result<&File> {
        let path = &self.config.file;
        if let (Some((file, id)), Ok(metadata)) = (self.file.take(), fs::metadata(path))
            && id == (metadata.dev(), metadata.ino())
        {
            return Ok(&self.file.insert((file, id)).0);
        }
        let path = &files::resolve_file(path).map_err(io::Error::other)?;
        let file = File::options().read(true).append(true).create(true).mode(0o600).open(path)?;
        File::open(files::get_parent_directory(path))?.sync_all()?;
        let metadata = file.metadata()?;
        Ok(&self.file.insert((file, (metadata.dev(), metadata.ino()))).0)
    }
}

/// Without `lines`, it fails unless the file can grow.
fn append_lines(mut file: &File, lines: &[u8], needs_sync: bool) -> io::Result<()> {
    // A crash or a failed truncation can leave an incomplete line, which must not absorb the next entry.
    let (length, mut last_byte) = (file.metadata()?.len(), *b"\n");
    file.read_at(&mut last_byte, length.saturating_sub(1))?;
    if last_byte != *b"\n" {
        file.write_all(b"\n")?;
    }
    if lines.is_empty()
        && let Err(errno @ (Errno::ENOSPC | Errno::EDQUOT | Errno::EFBIG)) =
            fallocate(file, FallocateFlags::FALLOC_FL_KEEP_SIZE, length as i64, PROBE_BYTES)
    {
        return Err(errno.into());
    }
    let result =
        file.write_all(lines).and_then(|()| if needs_sync { file.sync_data() } else { Ok(()) });
    result.inspect_err(|_| _ = file.set_len(length))
}

/// Returns the line of `entry`, with the current time.
pub fn encode_line(entry: &impl Serialize) -> io::Result<Arc<[u8]>> {
    let mut line = Vec::new();
    encode_lines(UtcDateTime::now(), &[entry], &mut line).map(|()| line.into())
}

fn encode_lines(
    time: UtcDateTime,
    entries: &[impl Serialize],
    lines: &mut Vec<u8>,
) -> io::Result<()> {
    let time = &time.format(&Iso8601::DEFAULT).map_err(io::Error::other)?;
    for entry in entries {
        serde_json::to_writer(&mut *lines, &Line { version: FORMAT_VERSION, time, entry })?;
        lines.push(b'\n');
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use serde_json::{Value, json};

    use super::*;

    fn append_number(log: &AuditLog, number: u64) -> bool {
        let (sender, receiver) = mpsc::channel();
        let entries = vec![json!({ "number": number, "text": "a\nb" })];
        log.append_entries(entries, move |is_written| sender.send(is_written).unwrap());
        receiver.recv().unwrap()
    }

    fn read_numbers(path: &Path) -> Vec<Option<u64>> {
        let parse_line = |line| serde_json::from_str::<Value>(line).ok()?["number"].as_u64();
        fs::read_to_string(path).unwrap().lines().map(parse_line).collect()
    }

    #[test]
    fn file_of_another_kind_is_not_opened() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for text in ["age-encryption.org/v1\n", r#"{"version":1,"tree":"main"}"#] {
            fs::write(&file, text).unwrap();
            let config = AuditLogConfig { file: file.path().into(), sync: true };
            assert!(AuditLog::open(&config).is_err());
            assert_eq!(fs::read_to_string(&file).unwrap(), text);
        }
    }

    #[test]
    fn write_waits_for_that_of_another_process() {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        let log =
            AuditLog::open(&AuditLogConfig { file: file.path().into(), sync: false }).unwrap();
        file.as_file().lock().unwrap();
        let writer = std::thread::spawn(move || append_number(&log, 2));
        std::thread::sleep(std::time::Duration::from_millis(50));
        file.write_all(b"{\"number\":1}\n").unwrap();
        file.as_file().unlock().unwrap();
        assert!(writer.join().unwrap());
        assert_eq!(read_numbers(file.path()), [Some(1), Some(2)]);
    }

    #[test]
    fn log_continues_after_an_incomplete_line_a_rotation_and_a_failure() {
        let root = tempfile::tempdir().unwrap();
        let (directory, rotated) = (root.path().join("logs"), root.path().join("audit.1"));
        let file = directory.join("audit.jsonl");
        fs::create_dir(&directory).unwrap();
        fs::write(&file, "{\"version\":1,\"ti").unwrap();
        let log = AuditLog::open(&AuditLogConfig { file: file.clone(), sync: true }).unwrap();
        assert!(append_number(&log, 1));
        fs::rename(&file, &rotated).unwrap();
        assert!(append_number(&log, 2));
        assert_eq!(read_numbers(&rotated), [None, Some(1)]);
        assert_eq!(read_numbers(&file), [Some(2)]);

        fs::remove_dir_all(&directory).unwrap();
        assert!(!append_number(&log, 3));
        fs::create_dir(&directory).unwrap();
        assert!(append_number(&log, 4));
        assert_eq!(read_numbers(&file), [Some(4)]);
    }
}
