//! The latest links of each stream.

use std::collections::VecDeque;

use bytes::{BufMut, BytesMut};
use nestsig_wire::{DecodeError, Reader, Record};

use crate::checkpoint::{read_sequence, read_stream_count};
use crate::{Digest, Heads, Link};

/// A suffix of a store's chain: for each stream, consecutive links that end at its head.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Chain {
    streams: Vec<Stream>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Stream {
    /// The sequence number before that of the first hash. It is 0 if there is no hash.
    pruned_count: u64,
    hashes: VecDeque<Digest>,
}

impl Stream {
    fn get_head(&self) -> Link {
        let sequence = self.pruned_count + self.hashes.len() as u64;
        Link { sequence, hash: self.hashes.back().copied().unwrap_or_default() }
    }

    /// Returns the number of hashes below `sequence`, without the head.
    fn count_hashes_below(&self, sequence: u64) -> usize {
        let count = sequence.saturating_sub(self.pruned_count + 1);
        count.min(self.hashes.len().saturating_sub(1) as u64) as usize
    }

    fn iterate_links(&self, skipped_count: usize) -> impl Iterator<Item = Link> {
        let sequences = self.pruned_count + skipped_count as u64 + 1..;
        let hashes = self.hashes.range(skipped_count..);
        sequences.zip(hashes).map(|(sequence, &hash)| Link { sequence, hash })
    }
}

impl Chain {
    /// Makes `link` the head of the stream `stream_index`. The earlier links stay only if it follows
    /// them without a gap. It ignores a link with sequence number 0.
    pub fn push_link(&mut self, stream_index: usize, link: Link) {
        let Some(previous_sequence) = link.sequence.checked_sub(1) else { return };
        self.streams.resize_with(self.streams.len().max(stream_index + 1), Stream::default);
        let stream = &mut self.streams[stream_index];
        if stream.get_head().sequence != previous_sequence {
            *stream = Stream { pruned_count: previous_sequence, hashes: VecDeque::new() };
        }
        stream.hashes.push_back(link.hash);
    }

    /// Appends and returns the link of a commit whose changes have `digest`.
    pub fn append_commit(&mut self, stream_index: usize, digest: &Digest) -> Link {
        let head = self.streams.get(stream_index).map(Stream::get_head).unwrap_or_default();
        let link = head.compute_successor(digest);
        self.push_link(stream_index, link);
        link
    }

    /// Returns the last link of each stream.
    pub fn get_heads(&self) -> Heads {
        self.streams.iter().map(Stream::get_head).collect()
    }

    /// Returns whether no stream has a link.
    pub fn is_empty(&self) -> bool {
        self.streams.iter().all(|stream| stream.hashes.is_empty())
    }

    /// Yields every link with the index of its stream, in ascending order.
    pub fn iterate_links(&self) -> impl Iterator<Item = (usize, Link)> {
        let streams = self.streams.iter().enumerate();
        streams.flat_map(|(index, stream)| stream.iterate_links(0).map(move |link| (index, link)))
    }

    /// Returns whether the stream `stream_index` has `link`. Every stream has sequence number 0.
    pub fn has_link(&self, stream_index: usize, link: Link) -> bool {
        let find_hash = |stream: &Stream| {
            let index = link.sequence.checked_sub(stream.pruned_count + 1)?;
            stream.hashes.get(usize::try_from(index).ok()?).copied()
        };
        link.sequence == 0 || self.streams.get(stream_index).and_then(find_hash) == Some(link.hash)
    }

    /// Returns whether it has each link of `heads`, and so every commit before them.
    pub fn contains(&self, heads: &Heads) -> bool {
        heads.iterate_links().all(|(index, link)| self.has_link(index, link))
    }

    /// Returns whether it lacks a link of `heads` that it cannot have pruned.
    pub fn lacks_heads(&self, heads: &Heads) -> bool {
        heads.iterate_links().any(|(index, link)| {
            let pruned_count = self.streams.get(index).map_or(0, |stream| stream.pruned_count);
            link.sequence > pruned_count && !self.has_link(index, link)
        })
    }

    /// Returns the heads, and the other links whose sequence numbers are at least those of `since`.
    #[must_use]
    pub fn copy_suffix(&self, since: &Heads) -> Self {
        let copy_stream = |(index, stream): (usize, &Stream)| {
            let skipped_count = stream.count_hashes_below(since.get_link(index).sequence);
            Stream {
                pruned_count: stream.pruned_count + skipped_count as u64,
                hashes: stream.hashes.range(skipped_count..).copied().collect(),
            }
        };
        Self { streams: self.streams.iter().enumerate().map(copy_stream).collect() }
    }

    /// Removes the links that [`Self::copy_suffix`] would omit.
    pub fn prune_links(&mut self, first_kept: &Heads) {
        for (index, stream) in self.streams.iter_mut().enumerate() {
            let count = stream.count_hashes_below(first_kept.get_link(index).sequence);
            stream.hashes.drain(..count);
            stream.pruned_count += count as u64;
        }
    }

    /// Appends the further links of `successor` if that contains this chain's heads, and returns
    /// whether it does.
    pub fn extend_with(&mut self, successor: &Self) -> bool {
        let heads = self.get_heads();
        if !successor.contains(&heads) {
            return false;
        }
        for (index, stream) in successor.streams.iter().enumerate() {
            let known_count = heads.get_link(index).sequence.saturating_sub(stream.pruned_count);
            stream.iterate_links(known_count as usize).for_each(|link| self.push_link(index, link));
        }
        true
    }
}

impl From<&Heads> for Chain {
    fn from(heads: &Heads) -> Self {
        heads.iterate_links().collect()
    }
}

/// Applies [`Chain::push_link`] to each stream index and link.
impl FromIterator<(usize, Link)> for Chain {
    fn from_iter<I: IntoIterator<Item = (usize, Link)>>(links: I) -> Self {
        let mut chain = Self::default();
        links.into_iter().for_each(|(index, link)| chain.push_link(index, link));
        chain
    }
}

impl Record for Chain {
    fn encode(&self, buffer: &mut BytesMut) {
        buffer.put_u8(self.streams.len() as u8);
        for stream in &self.streams {
            buffer.put_u64(stream.pruned_count);
            buffer.put_u32(stream.hashes.len() as u32);
            stream.hashes.iter().for_each(|hash| buffer.put_slice(hash));
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let read_stream = |reader: &mut Reader| {
            let pruned_count = read_sequence(reader)?;
            let hashes = VecDeque::from(reader.read_list(Reader::read_array)?);
            if hashes.is_empty() && pruned_count > 0 {
                return Err(DecodeError::InvalidValue { field: "stream without a head" });
            }
            Ok(Stream { pruned_count, hashes })
        };
        let streams = (0..read_stream_count(reader)?).map(|_| read_stream(reader));
        Ok(Self { streams: streams.collect::<Result<_, _>>()? })
    }
}

#[cfg(test)]
mod tests {
    use nestsig_wire::{decode_frame, encode_frame};

    use super::*;

    fn append_commits(chain: &Chain, commits: &[(usize, u8)]) -> Chain {
        let mut chain = chain.clone();
        commits.iter().for_each(|&(index, byte)| _ = chain.append_commit(index, &[byte; 32]));
        chain
    }

    #[test]
    fn suffix_extends_only_its_own_prefix() {
        let prefix = append_commits(&Chain::default(), &[(0, 1), (2, 2), (0, 3)]);
        let [left, right] = [4, 5].map(|byte| append_commits(&prefix, &[(1, 9), (0, byte)]));
        let mut chain = prefix.clone();
        assert!(chain.extend_with(&left.copy_suffix(&prefix.get_heads())));
        assert_eq!(chain, left);
        assert!(!chain.extend_with(&right) && !chain.extend_with(&prefix));
        assert!(!prefix.clone().extend_with(&left.copy_suffix(&left.get_heads())));
        assert_eq!(chain, left);
    }

    #[test]
    fn pruning_keeps_the_first_kept_links_and_every_head() {
        let first = append_commits(&Chain::default(), &[(0, 1), (1, 1)]);
        let second = append_commits(&first, &[(0, 2)]);
        let mut chain = append_commits(&second, &[(0, 3)]);
        let heads = chain.get_heads();
        chain.prune_links(&second.get_heads());
        assert!(chain.contains(&second.get_heads()) && !chain.contains(&first.get_heads()));
        chain.prune_links(&append_commits(&chain, &[(0, 4), (1, 4)]).get_heads());
        assert_eq!(chain, Chain::from(&heads));
    }

    #[test]
    fn encoding_round_trips() {
        let chain = append_commits(&Chain::default(), &[(3, 1), (3, 2), (3, 3), (0, 4)]);
        let chains = [chain.copy_suffix(&chain.get_heads()), chain, Chain::default()];
        let decoded: Result<Vec<Chain>, _> = decode_frame(encode_frame(chains.clone())).collect();
        assert_eq!(decoded.unwrap(), chains);
    }
}
