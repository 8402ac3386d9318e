//! A file of everything that a node received and released on its inbound links, except those between replicas.
//!
//! The file starts with `nestsig-capture-1\n`. Each entry is a [`CaptureKind`] (1 byte), the Unix
//! time in microseconds (8), the link ID (8), a length (4) and that many bytes, all big-endian.
//!
//! A node writes it only if `NESTSIG_CAPTURE_DIR` names a directory.

use std::fs::File;
use std::io::{self, BufReader, ErrorKind, Read, Write};
use std::path::Path;
use std::time::UNIX_EPOCH;

use bytes::{Buf, BufMut, Bytes};
use nestsig_wire::machine::LinkId;

use crate::error::describe_failure;

/// If this environment variable is set, each node writes `NAME.PID.START_TIME.capture` there.
pub const CAPTURE_DIRECTORY_VARIABLE: &str = "NESTSIG_CAPTURE_DIR";
const FILE_HEADER: &str = "nestsig-capture-1\n";
const ENTRY_HEADER_BYTES: usize = 21;

/// What a capture entry records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CaptureKind {
    /// A link opened. The payload is the peer's name.
    Opened = 0,
    /// The machine is about to consume the frame in the payload.
    Received = 1,
    /// The machine released the frame in the payload. Injected faults apply afterwards.
    Released = 2,
    /// A link closed.
    Closed = 3,
}

/// One entry of a capture file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CaptureEntry {
    /// What happened.
    pub kind: CaptureKind,
    /// When it happened.
    pub unix_time_us: u64,
    /// The link on which it happened.
    pub link: LinkId,
    /// See [`CaptureKind`].
    pub payload: Bytes,
}

pub(super) struct CaptureWriter(File);

impl CaptureWriter {
    pub(super) fn create(directory: &Path, node_name: &str) -> crate::Result<Self> {
        let (process_id, start_time) = (std::process::id(), get_unix_time_us());
        let path = directory.join(format!("{node_name}.{process_id}.{start_time}.capture"));
        std::fs::create_dir_all(directory)
            .and_then(|()| File::options().append(true).create_new(true).open(&path))
            .and_then(|mut file| file.write_all(FILE_HEADER.as_bytes()).map(|()| Self(file)))
            .map_err(describe_failure(format!("create {}", path.display())))
    }

    /// Writes without buffering, so the kernel has the entry before the frame can reach a socket
    /// and SIGKILL cannot lose it. Panics on failure: an incomplete capture could hide a violation.
    pub(super) fn append_entry(&mut self, kind: CaptureKind, link: LinkId, payload: &[u8]) {
        let mut entry = Vec::with_capacity(ENTRY_HEADER_BYTES + payload.len());
        entry.put_u8(kind as u8);
        entry.put_u64(get_unix_time_us());
        entry.put_u64(link.0);
        entry.put_u32(payload.len() as u32);
        entry.put_slice(payload);
        self.0.write_all(&entry).expect("cannot write to the capture file");
    }
}

/// Iterates over a capture file. It skips a truncated last entry, whose frame was never sent.
#[derive(Debug)]
pub struct CaptureReader(BufReader<File>);

impl CaptureReader {
    /// Opens the capture file at `path`.
    pub fn open(path: &Path) -> io::Result<Self> {
        let (mut reader, mut header) = (BufReader::new(File::open(path)?), String::new());
        reader.by_ref().take(FILE_HEADER.len() as u64).read_to_string(&mut header)?;
        // A process that was killed while it started leaves an empty file.
        if !FILE_HEADER.starts_with(&header) {
            return Err(io::Error::other(format!(
                "expected header {FILE_HEADER:?}, got {header:?}"
            )));
        }
        Ok(Self(reader))
    }

    fn read_entry(&mut self) -> io::Result<CaptureEntry> {
        let mut header = [0; ENTRY_HEADER_BYTES];
        self.0.read_exact(&mut header)?;
        let mut fields = header.as_slice();
        let kind = match fields.get_u8() {
            0 => CaptureKind::Opened,
            1 => CaptureKind::Received,
            2 => CaptureKind::Released,
            3 => CaptureKind::Closed,
            kind => {
                return Err(io::Error::other(format!("expected entry kind 0 to 3, got {kind}")));
            }
        };
        let (unix_time_us, link) = (fields.get_u64(), LinkId(fields.get_u64()));
        let mut payload = vec![0; fields.get_u32() as usize];
        self.0.read_exact(&mut payload)?;
        Ok(CaptureEntry { kind, unix_time_us, link, payload: payload.into() })
    }
}

impl Iterator for CaptureReader {
    type Item = io::Result<CaptureEntry>;

    fn next(&mut self) -> Option<Self::Item> {
        match self.read_entry() {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => None,
            result => Some(result),
        }
    }
}

fn get_unix_time_us() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn complete_entries_are_readable_while_the_writer_is_open() {
        let directory = tempfile::tempdir().unwrap();
        let mut writer = CaptureWriter::create(directory.path(), "node").unwrap();
        writer.append_entry(CaptureKind::Released, LinkId(7), b"frame");
        writer.append_entry(CaptureKind::Received, LinkId(7), b"truncated");
        writer.0.set_len(writer.0.metadata().unwrap().len() - 1).unwrap();

        let path = directory.path().read_dir().unwrap().next().unwrap().unwrap().path();
        let entries = CaptureReader::open(&path).unwrap().map(Result::unwrap);
        let entries: Vec<_> =
            entries.map(|entry| (entry.kind, entry.link, entry.payload)).collect();
        assert_eq!(entries, [(CaptureKind::Released, LinkId(7), Bytes::from("frame"))]);
    }
}
