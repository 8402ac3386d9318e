//! The file that keeps a store witness's state.
//!
//! Every answer of a coordinator waits for a save, so a save is one write and one `fdatasync` that
//! changes no metadata. The file has two preallocated slots, and a save overwrites the older one: a torn
//! write leaves the state that the last reply reported. A slot holds a SHA-256 checksum of the rest, a
//! save number, a length and the state.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytes::Bytes;
use nestsig_config::files::get_parent_directory;
use sha2::{Digest, Sha256};

/// Above the encoding of the most stores with the most streams.
const SLOT_BYTES: usize = 256 << 10;
const FILE_BYTES: usize = 2 * SLOT_BYTES;

/// An open and locked checkpoint file.
pub(crate) struct CheckpointFile {
    file: File,
    path: PathBuf,
    /// The number of the latest durable save. Its parity selects its slot. `None` until the slots exist.
    save_number: Option<u64>,
}

impl CheckpointFile {
    /// Opens or creates the file at `path`, and returns its latest intact state too.
    pub(crate) fn open(path: &Path) -> Result<(Self, Option<Bytes>)> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        file.try_lock().context("another witness is using it")?;
        let mut content = Vec::new();
        (&file).take(FILE_BYTES as u64 + 1).read_to_end(&mut content)?;
        // A truncated file may have lost just its newer slot.
        let slots = content.chunks(SLOT_BYTES).filter(|_| content.len() == FILE_BYTES);
        let (save_number, state) = slots.filter_map(decode_slot).max().unzip();
        if save_number.is_some() {
            // A killed process may have left the newer slot unsynced, and the next save destroys the other.
            file.sync_data()?;
        } else if !content.is_empty() {
            tracing::error!(file = %path.display(), "the checkpoint file has no intact slot");
        }
        Ok((Self { file, path: path.into(), save_number }, state.map(Bytes::copy_from_slice)))
    }

    /// Durably replaces the state. After an error, the next call writes the same slot again.
    pub(crate) fn save_state(&mut self, state: &[u8]) -> io::Result<()> {
        let save_number = self.save_number.map_or(0, |number| number + 1);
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

    /// Writes zeros, since the first write to an extent of `fallocate` would change metadata.
    fn allocate_slots(&self) -> io::Result<()> {
        self.file.set_len(0)?;
        // One large write would give the page cache large folios, which each save would then write whole.
        let page = [0; 4096];
        for offset in (0..FILE_BYTES).step_by(page.len()) {
            self.file.write_all_at(&page, offset as u64)?;
        }
        self.file.sync_all()?;
        File::open(get_parent_directory(&self.path))?.sync_all()
    }
}

fn encode_slot(save_number: u64, state: &[u8]) -> Vec<u8> {
    let body = [&save_number.to_be_bytes(), &(state.len() as u64).to_be_bytes(), state].concat();
    [&Sha256::digest(&body)[..], &body].concat()
}

/// Returns the save number and the state.
fn decode_slot(slot: &[u8]) -> Option<(u64, &[u8])> {
    let (_checksum, body) = slot.split_first_chunk::<32>()?;
    let (save_number, rest) = body.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let save_number = u64::from_be_bytes(*save_number);
    let state = rest.get(..usize::try_from(u64::from_be_bytes(*length)).ok()?)?;
    slot.starts_with(&encode_slot(save_number, state)).then_some((save_number, state))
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

    fn damage_slot(path: &Path, slot_index: usize) {
        let file = File::options().write(true).open(path).unwrap();
        file.write_all_at(b"?", (slot_index * SLOT_BYTES + 49) as u64).unwrap();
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
        for _ in 0..2 {
            save_states(&path, &[b"torn"]);
            damage_slot(&path, 1);
            assert_eq!(read_state(&path).unwrap(), b"durable"[..]);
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
        damage_slot(&path, 0);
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
