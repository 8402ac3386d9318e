//! Every process of one signer that has ever run, their witnesses and the network. Nothing happens unless a test asks
//! for it, so a crashed process is one that gets no further input. Each input checks that no nonce has signed twice.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use nestsig_signer_core::hash::hash_parts;
use nestsig_signer_core::table::MAX_DESCRIPTION_BYTES;
use nestsig_signer_core::{Extension, Head, Token, compute_initial_head, compute_next_head};

use crate::process::{Input, KEY, Process, PublicNonce, derive_nonce};

/// An index into [`Cluster::processes`].
pub(crate) type ProcessId = usize;

/// The first process of each index.
pub(crate) const A: ProcessId = 0;
pub(crate) const B: ProcessId = 1;
pub(crate) const C: ProcessId = 2;
/// Two messages.
pub(crate) const X: u8 = 0;
pub(crate) const Y: u8 = 1;
/// Two processes of one index can outrank each other forever.
const MAX_EXCHANGE_ROUNDS: usize = 12;
/// This many entries with the longest description exceed one frame.
pub(crate) const ENTRIES_PER_FRAME: usize = 245;

#[derive(Default)]
pub(crate) struct Cluster {
    seed: u64,
    random_count: u64,
    /// The start time of new processes. It stands still unless a test sets it, so that counters collide.
    pub(crate) clock: u64,
    pub processes: Vec<Process>,
    /// By index. A dishonest witness acknowledges every extension, and always issues the same token.
    pub is_witness_dishonest: [bool; 3],
    witness_heads: BTreeMap<Token, Head>,
    /// The network can replay each of these acknowledgements.
    acknowledged_heads: BTreeSet<Head>,
    /// By sender and receiver, the number of the sender's frames that are delivered or dropped.
    cursors: BTreeMap<(ProcessId, ProcessId), usize>,
    pub signatures: BTreeMap<PublicNonce, [u8; 32]>,
}

impl Cluster {
    /// Returns the processes [`A`], [`B`] and [`C`], which have exchanged no frame.
    pub(crate) fn new(seed: u64, is_witness_dishonest: [bool; 3]) -> Self {
        let mut cluster = Self { seed, is_witness_dishonest, ..Self::default() };
        for index in 0..3 {
            cluster.start_process(index);
        }
        cluster
    }

    /// Returns three processes with honest witnesses and a common table, and the slot of an entry that all have.
    pub(crate) fn start_with_entry() -> (Self, u32) {
        let mut cluster = Self::new(0, [false; 3]);
        cluster.connect_all(&[A, B, C]);
        let slot = cluster.open_entry(A).unwrap();
        cluster.connect_all(&[A, B, C]);
        (cluster, slot)
    }

    fn draw_bytes(&mut self) -> [u8; 32] {
        self.random_count += 1;
        hash_parts("test", &[&self.seed.to_be_bytes(), &self.random_count.to_be_bytes()])
    }

    pub(crate) fn issue_token(&mut self, index: u8) -> Token {
        let is_dishonest = self.is_witness_dishonest[usize::from(index)];
        let token = if is_dishonest { [index; 32] } else { self.draw_bytes() };
        self.witness_heads.insert(token, compute_initial_head(&token));
        token
    }

    pub(crate) fn start_process(&mut self, index: u8) -> ProcessId {
        let (seed, token) = (self.draw_bytes(), self.issue_token(index));
        self.processes.push(Process::start_at(&KEY, index, seed, token, self.clock));
        self.processes.len() - 1
    }

    pub(crate) fn clone_process(&mut self, id: ProcessId) -> ProcessId {
        self.roll_back_process(id, self.processes[id].count_inputs())
    }

    /// Adds a copy of the process `id` as it was after `input_count` inputs. The original keeps running.
    pub(crate) fn roll_back_process(&mut self, id: ProcessId, input_count: usize) -> ProcessId {
        let is_dishonest = self.is_witness_dishonest[usize::from(self.processes[id].index)];
        assert!(!is_dishonest, "a clone with a dishonest witness is outside the assumptions");
        self.processes.push(self.processes[id].clone_at(input_count));
        self.processes.len() - 1
    }

    /// Makes the witness forget the incarnation of the process `id`, which does not learn of it.
    pub(crate) fn restart_witness(&mut self, id: ProcessId) {
        self.witness_heads.remove(&self.processes[id].chain.incarnation().token());
    }

    /// Returns whether the witness would acknowledge the next extension of the process `id`.
    pub(crate) fn is_witness_current(&self, id: ProcessId) -> bool {
        let process = &self.processes[id];
        let head = self.witness_heads.get(&process.chain.incarnation().token());
        self.is_witness_dishonest[usize::from(process.index)] || head == Some(&process.head)
    }

    pub(crate) fn register_again(&mut self, id: ProcessId) {
        let token = self.issue_token(self.processes[id].index);
        self.apply_input(id, Input::Register(token));
    }

    pub(crate) fn apply_input(&mut self, id: ProcessId, input: Input) {
        let release_count = self.processes[id].releases.len();
        self.processes[id].apply_input(input);
        self.check_releases(id, release_count);
    }

    /// Records the releases of the process `id`, from `start` on.
    pub(crate) fn check_releases(&mut self, id: ProcessId, start: usize) {
        for release in &self.processes[id].releases[start..] {
            let first = self.signatures.entry(release.public_nonce).or_insert(release.scalar);
            assert!(*first == release.scalar, "nonce reuse by process {id}, seed {}", self.seed);
        }
    }

    /// Returns the head after `extension`, if the witness of `token` acknowledges it or has done so before.
    pub(crate) fn extend_head(&mut self, token: Token, extension: Extension) -> Option<Head> {
        let head = compute_next_head(&extension.previous_head, &extension.batch_digest);
        let is_dishonest = (0..3).any(|index| token == [index; 32]);
        if is_dishonest || self.witness_heads.get(&token) == Some(&extension.previous_head) {
            self.witness_heads.insert(token, head);
            self.acknowledged_heads.insert(head);
        }
        self.acknowledged_heads.contains(&head).then_some(head)
    }

    /// Submits the oldest pending extension of the process `id`. Returns whether it has one that is acknowledged.
    pub(crate) fn acknowledge_extension(&mut self, id: ProcessId) -> bool {
        let chain = &self.processes[id].chain;
        let (token, extension) =
            (chain.incarnation().token(), chain.iter_pending_extensions().next());
        let head = extension.and_then(|extension| self.extend_head(token, extension));
        head.map(|head| self.apply_input(id, Input::Acknowledge(head))).is_some()
    }

    /// Lets the process `id` send all that its witness allows. Returns false if that refuses an extension.
    pub(crate) fn flush_process(&mut self, id: ProcessId) -> bool {
        self.apply_input(id, Input::StartMember);
        loop {
            self.apply_input(id, Input::Checkpoint);
            if !self.acknowledge_extension(id) {
                return self.processes[id].chain.iter_pending_extensions().next().is_none();
            }
        }
    }

    /// Removes the next frame from the link.
    pub(crate) fn pop_frame(&mut self, sender: ProcessId, receiver: ProcessId) -> Option<Rc<[u8]>> {
        let cursor = self.cursors.entry((sender, receiver)).or_default();
        loop {
            let (peer, frame) = self.processes[sender].frames.get(*cursor)?;
            *cursor += 1;
            if peer.is_none_or(|peer| peer == self.processes[receiver].index) {
                return Some(frame.clone());
            }
        }
    }

    /// Returns whether the link had a frame.
    pub(crate) fn deliver_frame(&mut self, sender: ProcessId, receiver: ProcessId) -> bool {
        let frame = self.pop_frame(sender, receiver);
        frame.map(|frame| self.apply_input(receiver, Input::Frame(frame))).is_some()
    }

    /// Flushes `sender`, and delivers all frames on the link. Returns whether it had any.
    pub(crate) fn send_frames(&mut self, sender: ProcessId, receiver: ProcessId) -> bool {
        self.flush_process(sender);
        std::iter::from_fn(|| self.deliver_frame(sender, receiver).then_some(())).count() > 0
    }

    /// Delivers every frame that `sender` has ever sent to the index of `receiver`.
    pub(crate) fn replay_frames(&mut self, sender: ProcessId, receiver: ProcessId) {
        self.cursors.remove(&(sender, receiver));
        while self.deliver_frame(sender, receiver) {}
    }

    pub(crate) fn drop_frames(&mut self, sender: ProcessId, receiver: ProcessId) {
        self.cursors.insert((sender, receiver), self.processes[sender].frames.len());
    }

    /// Drops the link's frames, after which `sender` transfers its table again.
    pub(crate) fn reopen_link(&mut self, sender: ProcessId, receiver: ProcessId) {
        self.drop_frames(sender, receiver);
        self.apply_input(sender, Input::RestartTransfer(self.processes[receiver].index));
    }

    /// Delivers frames in both directions of each pair, until none is left.
    pub(crate) fn exchange_frames(&mut self, pairs: &[(ProcessId, ProcessId)]) {
        for _ in 0..MAX_EXCHANGE_ROUNDS {
            let mut has_frames = false;
            for &(first, second) in pairs {
                has_frames |= self.send_frames(first, second) | self.send_frames(second, first);
            }
            if !has_frames {
                return;
            }
        }
    }

    /// Opens new links between each pair, and exchanges frames on them.
    pub(crate) fn connect_pairs(&mut self, pairs: &[(ProcessId, ProcessId)]) {
        for &(first, second) in pairs {
            self.reopen_link(first, second);
            self.reopen_link(second, first);
        }
        self.exchange_frames(pairs);
    }

    pub(crate) fn connect_all(&mut self, &[first, second, third]: &[ProcessId; 3]) {
        self.connect_pairs(&[(first, second), (first, third), (second, third)]);
    }

    /// Starts a process of `index` that talks to `peers`, which do not talk to each other.
    pub(crate) fn join_process(&mut self, index: u8, peers: [ProcessId; 2]) -> ProcessId {
        let id = self.start_process(index);
        self.connect_pairs(&peers.map(|peer| (id, peer)));
        id
    }

    /// Every entry has the same description, as if the parent repeated its attempt ID.
    pub(crate) fn open_entry(&mut self, id: ProcessId) -> Option<u32> {
        self.apply_input(id, Input::Open(b"reservation"[..].into()));
        self.processes[id].opened_slot
    }

    /// Opens entries that fill one frame.
    pub(crate) fn open_filler_entries(&mut self, id: ProcessId) {
        let input = Input::Open([0; MAX_DESCRIPTION_BYTES].into());
        (0..ENTRIES_PER_FRAME).for_each(|_| self.apply_input(id, input.clone()));
    }

    pub(crate) fn close_entry(&mut self, id: ProcessId, slot: u32) {
        self.apply_input(id, Input::Fetch(slot));
        self.apply_input(id, Input::Close(slot));
    }

    /// Signs `message` with the slot's entry, or else with the last one that the process `id` has fetched there.
    pub(crate) fn bind_message(&mut self, id: ProcessId, slot: u32, message: u8) {
        for input in [Input::Fetch(slot), Input::Compute { slot, message }, Input::Bind] {
            self.apply_input(id, input);
        }
    }

    /// Returns whether the process `id` releases a signature of `message` while it talks only to `peer`.
    pub(crate) fn sign_message(
        &mut self,
        id: ProcessId,
        peer: ProcessId,
        slot: u32,
        message: u8,
    ) -> bool {
        let release_count = self.processes[id].releases.len();
        self.bind_message(id, slot, message);
        self.connect_pairs(&[(id, peer)]);
        self.processes[id].releases[release_count..]
            .iter()
            .any(|release| release.message == message)
    }

    pub(crate) fn get_public_nonce(&self, id: ProcessId, slot: u32) -> Option<PublicNonce> {
        let entry = self.processes[id].table.get_live_entry(slot)?;
        Some(derive_nonce(entry.id).contribution().nonce.to_bytes())
    }

    pub(crate) fn is_confirmed(&self, id: ProcessId, slot: u32) -> bool {
        self.processes[id].table.get_live_entry(slot).is_some_and(|entry| entry.is_confirmed)
    }

    pub(crate) fn has_common_table(&self, ids: &[ProcessId; 3]) -> bool {
        let table_ids = ids.map(|id| self.processes[id].table.get_table_id());
        table_ids[0].is_some() && table_ids == [table_ids[0]; 3]
    }
}
