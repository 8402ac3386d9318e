//! What a store witness holds, and the rule by which it changes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::{BufMut, BytesMut};
use nestsig_wire::{DecodeError, Reader, Record, encode_frame, put_bytes};

use crate::messages::read_text;
use crate::{
    Advance, Chain, Checkpoint, Fingerprint, Heads, IdPrefixes, Position, Proposal, RecoveryReply,
    RecoveryRequest, Reply, WitnessId, WitnessList,
};

/// The most stores of one witness. Each save writes all of them.
pub const MAX_STORE_COUNT: usize = 64;
/// An entry keeps between this many and twice as many recent links in memory.
const RECENT_LINK_COUNT: u64 = 4096;
/// An entry remembers this many confirmed checkpoints, and saves the latest few of them.
const MAX_FINGERPRINT_COUNT: usize = 65_536;
const SAVED_FINGERPRINT_COUNT: usize = 64;
/// The limit of one store's encoded ID prefixes, which admits 40 of the longest. A saved state has a fixed size.
const MAX_PREFIX_BYTES: usize = 3072;
const FORMAT_VERSION: u8 = 3;
/// The version without ID prefixes. A state that has none keeps it, so that release ceed05a4 can read it.
const PREFIXLESS_FORMAT_VERSION: u8 = 2;

/// A witness's identity and its entries. The encoding is what it saves.
#[derive(Clone, Debug)]
pub struct WitnessState {
    witness_id: WitnessId,
    /// By the coordinator's name and the store's name.
    entries: BTreeMap<(Arc<str>, Arc<str>), Entry>,
    change_count: u64,
}

#[derive(Clone, Debug, Default)]
struct Entry {
    checkpoint: Checkpoint,
    replaced: Checkpoint,
    id_prefixes: IdPrefixes,
    latest_id_time_ms: u64,
    latest_answer: Position,
    /// The latest confirmed checkpoints, oldest first. They tell an older copy from a fork. A missing one
    /// only makes a recovery assume a fork, so a new one needs no save of its own.
    confirmed_fingerprints: VecDeque<Fingerprint>,
    /// That of the last fingerprint, unless it was read from a file.
    confirmed_position: Position,
    /// Tells a recovery of an older copy which witnesses vote now.
    witnesses: WitnessList,
    /// Ends at `checkpoint`. It shows a coordinator that a peer's later proposal includes its own, which
    /// saves it a read of the store.
    recent_links: Chain,
    /// The next pruning of `recent_links` keeps the links from these on.
    pruning_mark: Heads,
}

impl Entry {
    /// Returns whether the saved state has changed.
    fn advance(&mut self, request: &Advance) -> bool {
        let previous = (self.checkpoint.clone(), (self.latest_id_time_ms, self.latest_answer));
        let mut has_list_changed = false;
        let confirmed = &request.confirmed;
        self.record_confirmed(confirmed);
        self.latest_answer = self.latest_answer.max(request.latest_answer);
        // A lagging, restored or outvoted witness catches up here.
        if confirmed.supersedes(&self.checkpoint) && *confirmed != self.checkpoint {
            self.replace_chain(confirmed.branch, Chain::from(&confirmed.heads));
            has_list_changed |= self.update_list(&request.confirmed_witnesses);
        }
        if let Some(Proposal { branch, chain, witnesses }) = &request.proposal {
            if *branch > self.checkpoint.branch {
                self.replace_chain(*branch, Chain::from(&chain.get_heads()));
            }
            if *branch == self.checkpoint.branch && self.extend_chain(chain) {
                has_list_changed |= self.update_list(witnesses);
            }
        }
        self.latest_id_time_ms = self.latest_id_time_ms.max(request.latest_id_time_ms);
        has_list_changed
            || self.checkpoint != previous.0
            || (self.latest_id_time_ms, self.latest_answer) != previous.1
    }

    fn record_confirmed(&mut self, confirmed: &Checkpoint) {
        if confirmed.get_position() > self.confirmed_position {
            self.confirmed_position = confirmed.get_position();
            if self.confirmed_fingerprints.len() == MAX_FINGERPRINT_COUNT {
                self.confirmed_fingerprints.pop_front();
            }
            self.confirmed_fingerprints.push_back(confirmed.compute_fingerprint());
        }
    }

    /// Takes the `list` of a checkpoint that it has just accepted, and returns whether the saved list has changed.
    /// The list of an unfinished recovery, which is from an earlier branch, must not hide a later one.
    fn update_list(&mut self, list: &WitnessList) -> bool {
        let is_accepted = *list != self.witnesses
            && (list.version.branch == self.checkpoint.branch
                || list.version > self.witnesses.version);
        if is_accepted {
            self.witnesses = list.clone();
        }
        is_accepted
    }

    fn replace_chain(&mut self, branch: u64, chain: Chain) {
        let checkpoint = Checkpoint { branch, heads: chain.get_heads() };
        (self.recent_links, self.pruning_mark) = (chain, checkpoint.heads.clone());
        let previous = std::mem::replace(&mut self.checkpoint, checkpoint);
        // A recovery that is repeated before any answer must find the evidence that its first run had.
        let covers_all_answers =
            !self.replaced.heads.is_empty() && self.latest_answer <= self.replaced.get_position();
        if previous.branch != branch && !covers_all_answers {
            self.replaced = previous;
        }
    }

    /// Returns whether `chain` contains the checkpoint, which then advances to its heads.
    fn extend_chain(&mut self, chain: &Chain) -> bool {
        if !self.recent_links.extend_with(chain) {
            return false;
        }
        let heads = self.recent_links.get_heads();
        if heads.count_commits() - self.pruning_mark.count_commits() >= RECENT_LINK_COUNT {
            self.recent_links.prune_links(&self.pruning_mark);
            self.pruning_mark = heads.clone();
        }
        self.checkpoint.heads = heads;
        true
    }

    fn has_proposal(&self, Proposal { branch, chain, .. }: &Proposal) -> bool {
        *branch == self.checkpoint.branch && self.recent_links.contains(&chain.get_heads())
    }
}

impl WitnessState {
    /// Creates the state of a new witness. `witness_id` must be random.
    pub fn new(witness_id: WitnessId) -> Self {
        Self { witness_id, entries: BTreeMap::new(), change_count: 0 }
    }

    /// Returns how often the encoding has changed since it was created or decoded.
    pub(crate) fn get_change_count(&self) -> u64 {
        self.change_count
    }

    /// Yields each entry's coordinator name, store name and checkpoint.
    pub fn iterate_checkpoints(&self) -> impl Iterator<Item = (&str, &str, &Checkpoint)> {
        (self.entries.iter()).map(|((owner, name), entry)| (&**owner, &**name, &entry.checkpoint))
    }

    /// Applies a request of the coordinator `peer_name`. The reply must wait until the state is synced.
    pub(crate) fn advance(
        &mut self,
        peer_name: &Arc<str>,
        request: &Advance,
    ) -> Result<Reply, String> {
        let witness_id = self.witness_id;
        self.update_entry((peer_name.clone(), request.store_name.clone()), |entry| {
            let has_changed = entry.advance(request);
            let reply = Reply {
                challenge: request.challenge,
                witness_id,
                checkpoint: entry.checkpoint.clone(),
                has_proposal: request
                    .proposal
                    .as_ref()
                    .is_some_and(|other| entry.has_proposal(other)),
                latest_id_time_ms: entry.latest_id_time_ms,
                latest_answer: entry.latest_answer,
                origin: request.origin,
                is_origin_confirmed: request.origin != Fingerprint::default()
                    && entry.confirmed_fingerprints.contains(&request.origin),
                replaced: entry.replaced.clone(),
                witnesses: entry.witnesses.clone(),
            };
            Ok((reply, has_changed))
        })
    }

    /// Like [`Self::advance`], for the request of a recovery. The reply repeats `is_in_use`.
    pub(crate) fn record_prefixes(
        &mut self,
        peer_name: &Arc<str>,
        request: &RecoveryRequest,
        is_in_use: bool,
    ) -> Result<RecoveryReply, String> {
        let witness_id = self.witness_id;
        self.update_entry((peer_name.clone(), request.store_name.clone()), |entry| {
            let mut id_prefixes = entry.id_prefixes.clone();
            id_prefixes.merge_prefixes(&request.id_prefixes);
            if encode_frame([id_prefixes.clone()]).len() > MAX_PREFIX_BYTES {
                return Err(format!("a store's ID prefixes exceed {MAX_PREFIX_BYTES} bytes"));
            }
            let has_changed = id_prefixes != entry.id_prefixes;
            entry.id_prefixes = id_prefixes.clone();
            let (branch, answer_branch) =
                (entry.checkpoint.branch, entry.latest_answer.get_branch());
            let reply = RecoveryReply { witness_id, branch, answer_branch, is_in_use, id_prefixes };
            Ok((reply, has_changed))
        })
    }

    /// `update` returns a reply, and whether it has changed the saved state. Only a change creates an entry.
    fn update_entry<T>(
        &mut self,
        key: (Arc<str>, Arc<str>),
        update: impl FnOnce(&mut Entry) -> Result<(T, bool), String>,
    ) -> Result<T, String> {
        let (entry_count, mut new_entry) = (self.entries.len(), Entry::default());
        let existing_entry = self.entries.get_mut(&key);
        let is_new = existing_entry.is_none();
        let (reply, has_changed) = update(existing_entry.unwrap_or(&mut new_entry))?;
        if is_new && has_changed {
            if entry_count >= MAX_STORE_COUNT {
                return Err(format!("this witness already holds {MAX_STORE_COUNT} other stores"));
            }
            self.entries.insert(key, new_entry);
        }
        self.change_count += u64::from(has_changed);
        Ok(reply)
    }
}

impl Record for WitnessState {
    fn encode(&self, buffer: &mut BytesMut) {
        let has_prefixes = self.entries.values().any(|entry| !entry.id_prefixes.0.is_empty());
        buffer.put_u8(if has_prefixes { FORMAT_VERSION } else { PREFIXLESS_FORMAT_VERSION });
        buffer.put_slice(&self.witness_id);
        buffer.put_u32(self.entries.len() as u32);
        for ((peer_name, store_name), entry) in &self.entries {
            put_bytes(buffer, peer_name.as_bytes());
            put_bytes(buffer, store_name.as_bytes());
            entry.checkpoint.encode(buffer);
            entry.replaced.encode(buffer);
            buffer.put_u64(entry.latest_id_time_ms);
            entry.witnesses.encode(buffer);
            entry.latest_answer.encode(buffer);
            let fingerprints = entry.confirmed_fingerprints.iter().rev();
            let fingerprints = fingerprints.take(SAVED_FINGERPRINT_COUNT).rev();
            buffer.put_u32(fingerprints.len() as u32);
            fingerprints.for_each(|fingerprint| buffer.put_slice(fingerprint));
            if has_prefixes {
                entry.id_prefixes.encode(buffer);
            }
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let has_prefixes = match reader.read_u8()? {
            FORMAT_VERSION => true,
            PREFIXLESS_FORMAT_VERSION => false,
            value => {
                let field = "format version of the store witness's state";
                return Err(DecodeError::UnknownTag { field, value });
            }
        };
        let witness_id = reader.read_array()?;
        let entries = reader.read_list(|reader| {
            let key = (read_text(reader, "coordinator name")?, read_text(reader, "store name")?);
            let checkpoint = Checkpoint::decode(reader)?;
            let entry = Entry {
                recent_links: Chain::from(&checkpoint.heads),
                pruning_mark: checkpoint.heads.clone(),
                checkpoint,
                replaced: Checkpoint::decode(reader)?,
                latest_id_time_ms: reader.read_u64()?,
                witnesses: WitnessList::decode(reader)?,
                latest_answer: Position::decode(reader)?,
                confirmed_fingerprints: reader.read_list(Reader::read_array)?.into(),
                id_prefixes: match has_prefixes {
                    true => IdPrefixes::decode(reader)?,
                    false => IdPrefixes::default(),
                },
                confirmed_position: Position::default(),
            };
            Ok((key, entry))
        })?;
        Ok(Self { entries: entries.into_iter().collect(), ..Self::new(witness_id) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ListVersion;

    fn create_chain(digest_bytes: &[u8]) -> Chain {
        let mut chain = Chain::default();
        digest_bytes.iter().for_each(|byte| _ = chain.append_commit(0, &[*byte; 32]));
        chain
    }

    fn create_checkpoint(branch: u64, digest_bytes: &[u8]) -> Checkpoint {
        Checkpoint { branch, heads: create_chain(digest_bytes).get_heads() }
    }

    fn create_list(branch: u64, index: u64) -> WitnessList {
        WitnessList { current: [[1; _]].into(), next: None, version: ListVersion { branch, index } }
    }

    fn send_request(state: &mut WitnessState, request: &Advance) -> Reply {
        state.advance(&"coordinator".into(), request).unwrap()
    }

    fn propose(state: &mut WitnessState, branch: u64, digest_bytes: &[u8]) -> Reply {
        let proposal = Some(Proposal {
            branch,
            chain: create_chain(digest_bytes),
            witnesses: create_list(branch, digest_bytes.len() as u64),
        });
        send_request(state, &Advance { proposal, ..Advance::default() })
    }

    #[test]
    fn witness_accepts_only_descendants_and_higher_branches() {
        let state = &mut WitnessState::new([1; _]);
        let held = create_checkpoint(0, &[1, 2]);
        for (digest_bytes, expected) in [(&[1, 2][..], true), (&[1], true), (&[1, 3, 4], false)] {
            let reply = propose(state, 0, digest_bytes);
            assert_eq!((&reply.checkpoint, reply.has_proposal), (&held, expected));
        }
        let reply = propose(state, 1, &[9]);
        assert_eq!((reply.checkpoint, reply.replaced), (create_checkpoint(1, &[9]), held));
        assert!(!propose(state, 0, &[9, 9]).has_proposal);
    }

    #[test]
    fn witness_adopts_a_confirmed_checkpoint_only_forwards() {
        let state = &mut WitnessState::new([1; _]);
        propose(state, 0, &[1, 2]);
        for (confirmed, expected) in [(&[7][..], &[1, 2][..]), (&[1, 3], &[1, 3])] {
            let request =
                Advance { confirmed: create_checkpoint(0, confirmed), ..Advance::default() };
            assert_eq!(send_request(state, &request).checkpoint, create_checkpoint(0, expected));
        }
    }

    #[test]
    fn witness_adopts_no_checkpoint_with_more_commits_in_which_a_stream_goes_back() {
        let state = &mut WitnessState::new([1; _]);
        let held = propose(state, 0, &[1, 2]).checkpoint;
        let mut chain = create_chain(&[1]);
        (3..6).for_each(|byte| _ = chain.append_commit(1, &[byte; 32]));
        let confirmed = Checkpoint { branch: 0, heads: chain.get_heads() };
        let request = Advance { confirmed, ..Advance::default() };
        assert_eq!(send_request(state, &request).checkpoint, held);
    }

    #[test]
    fn list_follows_the_checkpoint_and_outlasts_an_unfinished_recovery() {
        let state = &mut WitnessState::new([1; _]);
        propose(state, 0, &[1, 2]);
        assert_eq!(propose(state, 0, &[1, 3, 4]).witnesses, create_list(0, 2));
        for (branch, confirmed_witnesses, expected) in [
            (0, create_list(0, 1), create_list(0, 1)),
            (1, create_list(0, 0), create_list(0, 1)),
            (2, create_list(2, 0), create_list(2, 0)),
        ] {
            let confirmed = create_checkpoint(branch, &[1, 3]);
            let request = Advance { confirmed, confirmed_witnesses, ..Advance::default() };
            assert_eq!(send_request(state, &request).witnesses, expected);
        }
    }

    #[test]
    fn saved_state_gives_the_same_reply() {
        let mut state = WitnessState::new([1; _]);
        propose(&mut state, 0, &[1]);
        propose(&mut state, 2, &[3, 4]);
        let request = Advance { latest_id_time_ms: 5, ..Advance::default() };
        let expected = send_request(&mut state, &request);
        let mut decoded = WitnessState::decode(&mut Reader::new(encode_frame([state]))).unwrap();
        assert_eq!(send_request(&mut decoded, &Advance::default()), expected);
    }

    #[test]
    fn witness_remembers_only_confirmed_checkpoints_and_saves_the_latest() {
        let mut state = WitnessState::new([1; _]);
        let create_prefix = |length| create_checkpoint(0, &vec![1; length]);
        for length in 1..=SAVED_FINGERPRINT_COUNT + 1 {
            let request = Advance { confirmed: create_prefix(length), ..Advance::default() };
            send_request(&mut state, &request);
        }
        propose(&mut state, 0, &[1; SAVED_FINGERPRINT_COUNT + 2]);
        let saved = WitnessState::decode(&mut Reader::new(encode_frame([state.clone()]))).unwrap();
        for (mut state, expected) in [(state, [true, true, false]), (saved, [false, true, false])] {
            let actual = [1, 2, SAVED_FINGERPRINT_COUNT + 2].map(|length| {
                let origin = create_prefix(length).compute_fingerprint();
                send_request(&mut state, &Advance { origin, ..Advance::default() })
                    .is_origin_confirmed
            });
            assert_eq!(actual, expected);
        }
    }

    #[test]
    fn replaced_checkpoint_outlasts_only_branches_without_an_answer() {
        let state = &mut WitnessState::new([1; _]);
        propose(state, 0, &[1]);
        propose(state, 1, &[1, 2]);
        assert_eq!(propose(state, 2, &[1, 3]).replaced, create_checkpoint(0, &[1]));
        let answered = create_checkpoint(2, &[1, 3]);
        send_request(
            state,
            &Advance { latest_answer: answered.get_position(), ..Advance::default() },
        );
        assert_eq!(propose(state, 3, &[1, 4]).replaced, answered);
    }

    #[test]
    fn only_a_saved_prefix_raises_the_format_version() {
        let mut state = WitnessState::new([1; _]);
        propose(&mut state, 0, &[1]);
        let record_prefixes = |state: &mut WitnessState, id_prefixes| {
            let request = RecoveryRequest { id_prefixes, ..RecoveryRequest::default() };
            state.record_prefixes(&"coordinator".into(), &request, false)
        };
        let create_prefixes = |count: usize| {
            IdPrefixes((0..count).map(|index| (format!("{index:064}").into(), 1)).collect())
        };
        for (count, expected_version) in [(0, 2), (40, 3)] {
            record_prefixes(&mut state, create_prefixes(count)).unwrap();
            record_prefixes(&mut state, create_prefixes(41)).unwrap_err();
            let saved = encode_frame([state]);
            assert_eq!(saved[0], expected_version);
            state = WitnessState::decode(&mut Reader::new(saved)).unwrap();
            let reply = record_prefixes(&mut state, IdPrefixes::default()).unwrap();
            assert_eq!(reply.id_prefixes, create_prefixes(count));
        }
    }

    #[test]
    fn full_witness_refuses_only_new_stores() {
        let mut state = WitnessState::new([1; _]);
        let mut advance_store = |index: usize| {
            let store_name = index.to_string().into();
            let request = Advance { store_name, latest_id_time_ms: 1, ..Advance::default() };
            state.advance(&"coordinator".into(), &request).is_ok()
        };
        assert!((0..MAX_STORE_COUNT).all(&mut advance_store));
        assert!(!advance_store(MAX_STORE_COUNT) && advance_store(0));
    }
}
