//! Reads capture files (`NESTSIG_CAPTURE_DIR`), also while their processes append to them.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufReader, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytes::Buf;
use nix::fcntl::{FallocateFlags, fallocate};
use rayon::prelude::*;

use super::links::{NodeState, ProcessState};
use super::{Check, ChildRecordType, Report, Topology};

const FILE_HEADER: &[u8] = b"nestsig-capture-1\n";
/// The kind (1 byte), time (8), link (8) and payload length (4).
const ENTRY_HEADER_BYTES: usize = 21;
const RECEIVED: u8 = 1;
const RELEASED: u8 = 2;

#[derive(Default)]
struct CaptureFile {
    read_offset: u64,
    discarded_offset: u64,
    process: ProcessState,
}

#[derive(Default)]
struct Node {
    state: NodeState,
    files: BTreeMap<PathBuf, CaptureFile>,
}

/// Checks the captures of signers and groups.
pub struct CaptureChecker<'a> {
    topology: &'a Topology,
    nodes: BTreeMap<String, Node>,
}

impl<'a> CaptureChecker<'a> {
    /// Creates a checker that has read nothing.
    pub fn new(topology: &'a Topology) -> Self {
        Self { topology, nodes: BTreeMap::new() }
    }

    /// Checks the entries that were added to the files in `directory` since the last call.
    pub fn read_directory(&mut self, directory: &Path) -> Result<()> {
        let mut file_count = 0;
        for entry in fs::read_dir(directory)
            .with_context(|| format!("cannot read {}", directory.display()))?
        {
            let entry = entry?;
            let file_name = entry.file_name();
            let stem = file_name.to_str().and_then(|name| name.strip_suffix(".capture"));
            if let Some((name, _)) = stem.and_then(|stem| stem.split_once('.')) {
                let node = self.nodes.entry(name.into()).or_default();
                node.state.is_signer = self.topology.signers.contains(name);
                node.files.entry(entry.path()).or_default();
                file_count += 1;
            }
        }
        ensure!(file_count > 0, "{} has no capture files", directory.display());
        self.nodes.par_iter_mut().try_for_each(|(name, Node { state, files })| {
            for (path, file) in files {
                let length = fs::metadata(path)?.len();
                if !state.is_signer && !self.topology.groups.contains(name) {
                    file.read_offset = length;
                } else if length > file.read_offset.max(FILE_HEADER.len() as u64) {
                    file.read_entries(path, length, state)
                        .with_context(|| format!("cannot read {}", path.display()))?;
                }
            }
            Ok(())
        })
    }

    /// Frees the storage of all entries that were read. The files keep their lengths.
    pub(crate) fn discard_read_entries(&mut self) -> Result<()> {
        for (path, file) in self.nodes.values_mut().flat_map(|node| &mut node.files) {
            if file.discarded_offset < file.read_offset {
                let flags =
                    FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_KEEP_SIZE;
                fallocate(
                    File::options().write(true).open(path)?,
                    flags,
                    0,
                    file.read_offset.try_into()?,
                )
                .with_context(|| format!("cannot punch a hole in {}", path.display()))?;
                file.discarded_offset = file.read_offset;
            }
        }
        Ok(())
    }

    /// Adds the results to `report`, which has those of the history.
    pub fn finish_checks(self, report: &mut Report) {
        for (name, Node { state, .. }) in self.nodes {
            if !state.is_signer && !self.topology.groups.contains(&name) {
                continue;
            }
            for (check, mut violations) in state.report.violations {
                violations
                    .examples
                    .iter_mut()
                    .for_each(|example| *example = format!("{name}: {example}"));
                report.add_violations(check, violations);
            }
            let trees =
                self.topology.trees.iter().filter(|(_, tree)| tree.paths.contains_key(&name));
            let expected: u64 = trees.filter_map(|(tree, _)| report.signed_counts.get(tree)).sum();
            let actual = state.traffic.get_sent_count(ChildRecordType::PartialSignature);
            if actual < expected {
                let description = format!(
                    "{name}: expected at least {expected} partial signatures, got {actual}"
                );
                report.add_violation(Check::Coverage, description);
            }
            report.traffic.insert(name, state.traffic);
        }
    }
}

impl CaptureFile {
    /// Reads the entries that end at or before `length`. An incomplete entry was not sent yet.
    fn read_entries(&mut self, path: &Path, length: u64, node: &mut NodeState) -> Result<()> {
        let mut reader = BufReader::with_capacity(1 << 16, File::open(path)?);
        if self.read_offset == 0 {
            let mut header = [0; FILE_HEADER.len()];
            reader.read_exact(&mut header)?;
            ensure!(
                header == FILE_HEADER,
                "expected the header {}, got {}",
                FILE_HEADER.escape_ascii(),
                header.escape_ascii()
            );
            self.read_offset = FILE_HEADER.len() as u64;
        }
        reader.seek(SeekFrom::Start(self.read_offset))?;
        let (mut header, mut payload) = ([0; ENTRY_HEADER_BYTES], Vec::new());
        while self.read_offset + ENTRY_HEADER_BYTES as u64 <= length {
            reader.read_exact(&mut header)?;
            let mut fields = &header[9..];
            let (link, payload_size) = (fields.get_u64(), fields.get_u32() as usize);
            let end_offset = self.read_offset + (ENTRY_HEADER_BYTES + payload_size) as u64;
            if end_offset > length {
                break;
            }
            payload.resize(payload_size, 0);
            reader.read_exact(&mut payload)?;
            if header[0] == RECEIVED {
                node.read_parent_frame(&mut self.process, link, &payload)?;
            } else if header[0] == RELEASED
                && let Err(error) = node.read_child_frame(&mut self.process, link, &payload)
            {
                let description =
                    format!("{error} at offset {} of {}", self.read_offset, path.display());
                node.report.add_violation(Check::Uniformity, description);
            }
            self.read_offset = end_offset;
        }
        Ok(())
    }
}
