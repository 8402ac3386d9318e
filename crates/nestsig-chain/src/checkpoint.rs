//! Points in a store's history.

use std::fmt;
use std::sync::Arc;

use bytes::{BufMut, BytesMut};
use nestsig_wire::{DecodeError, Reader, Record, encode_frame};
use sha2::{Digest as _, Sha256};

/// The most streams of one chain.
pub const MAX_STREAM_COUNT: usize = 32;

/// A SHA-256 hash.
pub type Digest = [u8; 32];

/// The start of a [`Checkpoint`]'s hash. Its authors are authenticated, so only chance can make two collide.
pub type Fingerprint = [u8; 8];

/// One commit in a stream. The default value precedes the first commit of every stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Link {
    /// The number of commits in the stream, including this one.
    pub sequence: u64,
    /// `SHA-256(previous hash || digest of the commit)`.
    pub hash: Digest,
}

impl Link {
    /// Returns the link of the next commit, whose changes have `digest`.
    #[must_use]
    pub fn compute_successor(self, digest: &Digest) -> Self {
        let hash = Sha256::new().chain_update(self.hash).chain_update(digest).finalize().into();
        Self { sequence: self.sequence + 1, hash }
    }
}

/// The last link of each stream. The default value is that of an empty chain.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Heads(
    /// Has no trailing empty stream, so equal heads have one representation.
    Arc<[Link]>,
);

impl Heads {
    /// Returns the last link of the stream `stream_index`.
    pub fn get_link(&self, stream_index: usize) -> Link {
        self.0.get(stream_index).copied().unwrap_or_default()
    }

    /// Yields each stream's index and last link, except for trailing empty streams.
    pub fn iterate_links(&self) -> impl Iterator<Item = (usize, Link)> {
        self.0.iter().copied().enumerate()
    }

    /// Returns whether no stream has a link.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the number of commits in all streams.
    pub fn count_commits(&self) -> u64 {
        self.0.iter().fold(0, |count, link| count.saturating_add(link.sequence))
    }

    /// Returns whether no stream has a lower sequence number than in `other`. It compares no hash.
    pub fn dominates(&self, other: &Self) -> bool {
        other.iterate_links().all(|(index, link)| link.sequence <= self.get_link(index).sequence)
    }

    /// Returns the heads with the lower sequence number of each stream.
    #[must_use]
    pub fn compute_minimum(&self, other: &Self) -> Self {
        let select_link = |(index, link)| {
            std::cmp::min_by_key(link, other.get_link(index), |link: &Link| link.sequence)
        };
        self.iterate_links().map(select_link).collect()
    }

    /// Returns the heads with the higher sequence number of each stream.
    #[must_use]
    pub fn compute_maximum(&self, other: &Self) -> Self {
        let select_link = |index| {
            std::cmp::max_by_key(self.get_link(index), other.get_link(index), |link| link.sequence)
        };
        (0..self.0.len().max(other.0.len())).map(select_link).collect()
    }
}

impl FromIterator<Link> for Heads {
    fn from_iter<I: IntoIterator<Item = Link>>(links: I) -> Self {
        let mut links = Vec::from_iter(links);
        while links.pop_if(|link| link.sequence == 0).is_some() {}
        Self(links.into())
    }
}

impl Record for Heads {
    fn encode(&self, buffer: &mut BytesMut) {
        buffer.put_u8(self.0.len() as u8);
        for link in self.0.iter() {
            buffer.put_u64(link.sequence);
            buffer.put_slice(&link.hash);
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        (0..read_stream_count(reader)?)
            .map(|_| Ok(Link { sequence: read_sequence(reader)?, hash: reader.read_array()? }))
            .collect()
    }
}

pub(crate) fn read_stream_count(reader: &mut Reader) -> Result<usize, DecodeError> {
    let count = reader.read_u8()?.into();
    (count <= MAX_STREAM_COUNT)
        .then_some(count)
        .ok_or(DecodeError::InvalidValue { field: "stream count" })
}

/// Reads a sequence or branch number that cannot overflow by growing.
pub(crate) fn read_sequence(reader: &mut Reader) -> Result<u64, DecodeError> {
    let sequence = reader.read_u64()?;
    (sequence <= u64::MAX / 2)
        .then_some(sequence)
        .ok_or(DecodeError::InvalidValue { field: "sequence number" })
}

/// A state of a store. The default value is that of a witness which has never seen the store.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Checkpoint {
    /// Grows with each `store recover`. A higher branch replaces all lower ones.
    pub branch: u64,
    /// The last link of each stream.
    pub heads: Heads,
}

/// Orders the checkpoints of one history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    branch: u64,
    commit_count: u64,
}

impl Position {
    /// Returns the branch of its checkpoint.
    pub fn get_branch(self) -> u64 {
        self.branch
    }
}

impl Record for Position {
    fn encode(&self, buffer: &mut BytesMut) {
        buffer.put_u64(self.branch);
        buffer.put_u64(self.commit_count);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { branch: reader.read_u64()?, commit_count: reader.read_u64()? })
    }
}

impl Checkpoint {
    /// Returns its position in its history.
    pub fn get_position(&self) -> Position {
        Position { branch: self.branch, commit_count: self.heads.count_commits() }
    }

    /// Returns what a witness keeps of it once it is superseded.
    pub fn compute_fingerprint(&self) -> Fingerprint {
        let hash = Sha256::digest(encode_frame([self.clone()]));
        std::array::from_fn(|index| hash[index])
    }

    /// Returns whether it has a higher branch than `other`, or the same one and dominating heads.
    pub fn supersedes(&self, other: &Self) -> bool {
        self.branch > other.branch
            || self.branch == other.branch && self.heads.dominates(&other.heads)
    }
}

impl fmt::Display for Checkpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "commit {} of branch {}", self.heads.count_commits(), self.branch)
    }
}

impl Record for Checkpoint {
    fn encode(&self, buffer: &mut BytesMut) {
        buffer.put_u64(self.branch);
        self.heads.encode(buffer);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { branch: read_sequence(reader)?, heads: Heads::decode(reader)? })
    }
}
