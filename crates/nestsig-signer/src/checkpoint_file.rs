//! The file that keeps a store witness's state.
//!
//! Every answer of a coordinator waits for a save, so a save is one write and one `fdatasync` that
//! changes no metadata. The file has two preallocated slots, and a save overwrites the older one: a torn
//! write leaves the state that the last reply reported. Each sector has its own checksum, which tells such a
//! write from damage. After damage the state may be outdated, so it counts as lost.

use std::cmp::Reverse;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytes::Bytes;
use nestsig_config::files::get_parent_directory;
use sha2::{Digest, Sha256};

/// Above the encoding of the most stores with the most streams.
const SLOT_BYTES: usize = 512 << 10;
const FILE_BYTES: usize = 2 * SLOT_BYTES;
/// What a disk writes atomically.
const SECTOR_BYTES: usize = 512;
/// The part of a sector that follows its checksum and its [`SaveHeader`].
const PAYLOAD_BYTES: usize = SECTOR_BYTES - 4 * size_of::<u64>();

/// An open and locked checkpoint file.
pub(crate) struct CheckpointFile {
    file: File,
    path: PathBuf,
    /// The number of the latest durable save. Its parity selects its slot. `None` until the slots exist.
    save_number: Option<u64>,
}

impl CheckpointFile {
    /// Opens or creates the file at `path`, and returns its latest state too.
    pub(crate) fn open(path: &Path) -> Result<(Self, Option<Bytes>)> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        file.try_lock().context("another witness is using it")?;
        let mut content = Vec::new();
        (&file).take(FILE_BYTES as u64 + 1).read_to_end(&mut content)?;
        let (save_number, state) = find_latest_save(&content).unzip();
        if save_number.is_some() {
            // A killed process may have left the newer slot unsynced, and the next save destroys the other.
            file.sync_data()?;
        } else if !content.is_empty() {
            tracing::error!(file = %path.display(), "the checkpoint file is damaged");
        }
        Ok((Self { file, path: path.into(), save_number }, state.map(Bytes::from)))
    }

    /// Durably replaces the state. After an error, the next call writes the same slot again.
    pub(crate) fn save_state(&mut self, state: &[u8]) -> io::Result<()> {
        let save_number = self.save_number.map_or(1, |number| number + 1);
        let slot = encode_slot(save_number, state);
        if slot.len() > SLOT_BYTES {
            let message = format!("expected at most {SLOT_BYTES} bytes, got {}", slot.len());
            return Err(io::Error::other(message));
        }
        if self.save_number.is_none() {
            self.allocate_slots()?;
        }
        self.file.write_all_at(&slot, save_number % 2 * SLOT_BYTES as u64)?;
        self.file.sync_data()?;
        self.save_number = Some(save_number);
        Ok(())
    }

    /// Writes empty sectors, since the first write to an extent of `fallocate` would change metadata.
    fn allocate_slots(&self) -> io::Result<()> {
        self.file.set_len(0)?;
        // One large write would give the page cache large folios, which each save would then write whole.
        let page = encode_slot(0, &[]).repeat(4096 / SECTOR_BYTES);
        for offset in (0..FILE_BYTES).step_by(page.len()) {
            self.file.write_all_at(&page, offset as u64)?;
        }
        self.file.sync_all()?;
        File::open(get_parent_directory(&self.path))?.sync_all()
    }
}

/// What every sector of one save repeats.
#[derive(Clone, Copy, PartialEq, Eq)]
struct SaveHeader {
    /// 0 in a slot that has never been written.
    save_number: u64,
    state_bytes: u64,
    /// Tells two attempts with one number apart.
    state_checksum: u64,
}

fn compute_checksum(bytes: &[u8]) -> u64 {
    let hash = Sha256::digest(bytes);
    u64::from_be_bytes(std::array::from_fn(|index| hash[index]))
}

fn count_sectors(state_bytes: usize) -> usize {
    state_bytes.div_ceil(PAYLOAD_BYTES).max(1)
}

fn encode_slot(save_number: u64, state: &[u8]) -> Vec<u8> {
    let header = [save_number, state.len() as u64, compute_checksum(state)].map(u64::to_be_bytes);
    let (mut slot, mut payloads) = (Vec::new(), state.chunks(PAYLOAD_BYTES));
    for _ in 0..count_sectors(state.len()) {
        let mut body = [header.as_flattened(), payloads.next().unwrap_or_default()].concat();
        body.resize(SECTOR_BYTES - size_of::<u64>(), 0);
        slot.extend(compute_checksum(&body).to_be_bytes().into_iter().chain(body));
    }
    slot
}

/// Returns `None` if `sector` is damaged.
fn decode_sector(sector: &[u8]) -> Option<(SaveHeader, &[u8])> {
    let (fields, payload) = sector.split_at_checked(SECTOR_BYTES - PAYLOAD_BYTES)?;
    let [checksum, save_number, state_bytes, state_checksum] =
        fields.as_chunks().0.first_chunk()?.map(u64::from_be_bytes);
    let header = SaveHeader { save_number, state_bytes, state_checksum };
    (checksum == compute_checksum(&sector[size_of::<u64>()..])).then_some((header, payload))
}

/// Returns the number and the state of the last complete save, unless damage may hide a later one.
fn find_latest_save(content: &[u8]) -> Option<(u64, Vec<u8>)> {
    // A truncated file may have lost just its newer slot.
    let (first, second) =
        content.split_at_checked(SLOT_BYTES).filter(|_| content.len() == FILE_BYTES)?;
    let read_header = |slot: &[u8]| Some(decode_sector(&slot[..SECTOR_BYTES])?.0);
    let mut slots = [(read_header(first)?, first), (read_header(second)?, second)];
    slots.sort_by_key(|(header, _)| Reverse(header.save_number));
    for (header, slot) in slots.into_iter().filter(|(header, _)| header.save_number > 0) {
        let state_bytes = usize::try_from(header.state_bytes).ok()?;
        let sectors = slot.chunks(SECTOR_BYTES).take(count_sectors(state_bytes)).map(decode_sector);
        let sectors: Vec<_> = sectors.collect::<Option<_>>()?;
        // Otherwise the save is torn, and no reply has reported it.
        if sectors.iter().all(|(other, _)| *other == header) {
            let bytes = sectors.into_iter().flat_map(|(_, payload)| payload);
            return Some((header.save_number, bytes.copied().take(state_bytes).collect()));
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    fn save_states(path: &Path, states: &[&[u8]]) {
        let (mut file, _) = CheckpointFile::open(path).unwrap();
        states.iter().for_each(|state| file.save_state(state).unwrap());
    }

    fn read_state(path: &Path) -> Option<Bytes> {
        CheckpointFile::open(path).unwrap().1
    }

    fn overwrite_sector(path: &Path, slot_index: usize, sector_index: usize, bytes: &[u8]) {
        let file = File::options().write(true).open(path).unwrap();
        file.write_all_at(bytes, (slot_index * SLOT_BYTES + sector_index * SECTOR_BYTES) as u64)
            .unwrap();
    }

    #[test]
    fn restart_reads_the_latest_state_from_either_slot() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        assert_eq!(read_state(&path), None);
        for state in [&b"zzz, the longest"[..], b"yy", b"xxx"] {
            save_states(&path, &[state]);
            assert_eq!(read_state(&path).unwrap(), state);
            assert_eq!(path.metadata().unwrap().len(), FILE_BYTES as u64);
        }
    }

    #[test]
    fn repeatedly_torn_save_leaves_the_previous_state() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        save_states(&path, &[b"durable"]);
        for (attempt, lost_index) in [(1, 0), (2, 1), (3, 2), (4, 0)] {
            let previous = std::fs::read(&path).unwrap();
            save_states(&path, &[&[attempt; 3 * PAYLOAD_BYTES]]);
            overwrite_sector(
                &path,
                0,
                lost_index,
                previous.chunks(SECTOR_BYTES).nth(lost_index).unwrap(),
            );
            assert_eq!(read_state(&path).unwrap(), b"durable"[..]);
        }
    }

    #[test]
    fn damage_to_the_newer_slot_never_yields_the_older_state() {
        for (sector_index, bytes) in
            [(0, &b"??"[..]), (1, b"??"), (0, &[0; 4096]), (1, &[0; SECTOR_BYTES])]
        {
            let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
            save_states(&path, &[&[1; 2 * PAYLOAD_BYTES], &[2; 2 * PAYLOAD_BYTES]]);
            overwrite_sector(&path, 1, 1, b"??");
            assert_eq!(read_state(&path).unwrap(), [2; 2 * PAYLOAD_BYTES][..]);
            save_states(&path, &[&[3; 2 * PAYLOAD_BYTES]]);
            overwrite_sector(&path, 1, sector_index, bytes);
            assert_eq!(read_state(&path), None);
        }
    }

    #[test]
    fn damaged_or_truncated_file_yields_no_state_and_is_reused() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        save_states(&path, &[b"first", b"second"]);
        File::options().write(true).open(&path).unwrap().set_len(FILE_BYTES as u64 - 1).unwrap();
        assert_eq!(read_state(&path), None);
        save_states(&path, &[b"third"]);
        assert_eq!(read_state(&path).unwrap(), b"third"[..]);
        overwrite_sector(&path, 1, 0, b"??");
        assert_eq!(read_state(&path), None);
    }

    #[test]
    fn second_process_cannot_open_the_file() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        let _file = CheckpointFile::open(&path).unwrap();
        let error = CheckpointFile::open(&path).err().unwrap();
        assert_eq!(error.to_string(), "another witness is using it");
    }
}
