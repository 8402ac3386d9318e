//! One membership of a replica: its join, its entries, and the frames and signatures that wait for its witness.

use std::collections::{BTreeMap, VecDeque};

use nestsig_curve::declassify_value;

use super::entry::{Entry, State};
use super::frame::{Frame, FrameWriter, Header};
use super::slots::Slots;
use super::{
    BindingFailure, EntryId, LiveEntry, MemberId, REPLICA_COUNT, SALT_BYTES, SLOT_COUNT, TableId,
    TableOutput,
};
use crate::hash::hash_parts;
use crate::{IncarnationId, ReleasedSignature, SigningKey, UnboundSignature};

pub(super) type Outputs<T> = VecDeque<TableOutput<T>>;

/// What a peer has sent under the current members.
#[derive(Clone, Copy)]
struct PeerView {
    named_table: TableId,
    /// Its ranges have covered every slot below this one.
    covered_end: u32,
}

/// Frames that wait for the witness.
pub(super) struct Checkpoint {
    /// The position of its extension in the chain.
    number: u64,
    frames: Vec<(Option<u8>, Vec<u8>)>,
    /// The slots of the signatures whose bindings it lists.
    signed_slots: Vec<u32>,
}

struct BoundSignature<T> {
    signature: UnboundSignature<T>,
    entry: Entry,
    /// Of the first checkpoint that has listed `entry` since the signature was bound.
    checkpoint_number: Option<u64>,
}

pub(super) struct Member<T> {
    id: MemberId,
    index: u8,
    /// The only incarnation that witnesses its frames.
    pub(super) incarnation_id: IncarnationId,
    /// `None` until it has joined, and then constant.
    pub(super) table_id: Option<TableId>,
    /// Before the join, the merge of all that `peer_views` counts.
    pub(super) slots: Slots,
    peer_views: BTreeMap<u8, PeerView>,
    /// For each peer that needs the whole table, the first slot that it has not been sent.
    pub(super) transfers: BTreeMap<u8, u32>,
    pub(super) checkpoints: VecDeque<Checkpoint>,
    /// The number of the latest checkpoint that the witness has acknowledged.
    acknowledged_number: u64,
    signatures: BTreeMap<u32, BoundSignature<T>>,
    pub(super) proposal: FrameWriter,
    opened_count: u64,
}

impl<T> Member<T> {
    pub(super) fn new(id: MemberId, index: u8, incarnation_id: IncarnationId) -> Self {
        let mut member = Self {
            id,
            index,
            incarnation_id,
            table_id: None,
            slots: Slots::new(index),
            peer_views: BTreeMap::new(),
            transfers: BTreeMap::new(),
            checkpoints: VecDeque::new(),
            acknowledged_number: 0,
            signatures: BTreeMap::new(),
            proposal: FrameWriter::default(),
            opened_count: 0,
        };
        member.restart_transfers();
        member
    }

    /// Erases the unreleased signatures.
    pub(super) fn into_requests(self) -> impl Iterator<Item = T> {
        self.signatures.into_values().map(|bound| bound.signature.request)
    }

    fn restart_transfers(&mut self) {
        let peers = (0..REPLICA_COUNT as u8).filter(|peer| *peer != self.index);
        self.transfers = peers.map(|peer| (peer, 0)).collect();
    }

    /// Forgets which tables the peers name, and with that an unfinished join.
    fn discard_peer_views(&mut self) {
        self.peer_views.clear();
        if self.table_id.is_none() {
            self.slots = Slots::new(self.index);
        }
    }

    pub(super) fn handle_new_members(&mut self) {
        self.discard_peer_views();
        self.restart_transfers();
    }

    /// Consumes a witnessed `frame` whose members equal this replica's. Returns false if neither peer names its table.
    pub(super) fn record_peer_view(&mut self, frame: &Frame, outputs: &mut Outputs<T>) -> bool {
        let Header { sender, named_table, .. } = frame.header;
        if self.peer_views.get(&sender).is_some_and(|view| view.named_table != named_table) {
            self.discard_peer_views();
        }
        let view =
            self.peer_views.entry(sender).or_insert(PeerView { named_table, covered_end: 0 });
        if frame.range.contains(&view.covered_end) {
            view.covered_end = frame.range.end;
        }
        let count_peers = |predicate: &dyn Fn(&PeerView) -> bool| {
            self.peer_views.values().filter(|view| predicate(view)).count()
        };
        if let Some(table_id) = self.table_id {
            return count_peers(&|view| view.named_table != table_id) < REPLICA_COUNT - 1;
        }
        frame.entries.iter().for_each(|(slot, entry)| self.slots.merge_entry(*slot, entry, true));
        if count_peers(&|view| view.named_table == named_table && view.covered_end == SLOT_COUNT)
            == REPLICA_COUNT - 1
        {
            self.table_id = Some(named_table);
            // The transfers list every entry.
            while self.slots.pop_unsent_slot().is_some() {}
            self.restart_transfers();
            outputs.push_back(TableOutput::Joined);
        }
        true
    }

    /// Merges a `frame` of a current member of this replica's table.
    pub(super) fn merge_frame(&mut self, frame: &Frame, outputs: &mut Outputs<T>) {
        for (slot, entry) in &frame.entries {
            if !frame.is_proposal || self.is_binding_of_open_entry(*slot, entry) {
                self.merge_entry(*slot, entry, !frame.is_proposal, outputs);
            }
        }
    }

    fn is_binding_of_open_entry(&self, slot: u32, entry: &Entry) -> bool {
        let State::Bound(name, _) = &entry.state else { return false };
        let open_entry = Entry { version: entry.version, state: State::Open(name.clone()) };
        self.slots.get_entry(slot).is_some_and(|(own_entry, _)| *own_entry == open_entry)
    }

    fn merge_entry(&mut self, slot: u32, entry: &Entry, is_report: bool, outputs: &mut Outputs<T>) {
        self.slots.merge_entry(slot, entry, is_report);
        self.settle_signature(slot, outputs);
    }

    pub(super) fn get_live_entry(&self, slot: u32) -> Option<LiveEntry<'_>> {
        let (entry, is_confirmed) = self.slots.get_entry(slot)?;
        let (name, version) = (entry.get_name()?, entry.version);
        let parts = [&self.table_id?[..], &slot.to_be_bytes(), &version.to_be_bytes(), name];
        let nonce_name = hash_parts("nestsig/table-entry", &parts);
        let id = EntryId { incarnation_id: self.incarnation_id, slot, version, nonce_name };
        Some(LiveEntry { id, description: name.get(SALT_BYTES..)?, is_confirmed })
    }

    pub(super) fn open_entry(&mut self, description: &[u8]) -> Option<EntryId> {
        self.table_id?;
        let (slot, version) = self.slots.take_closed_slot()?;
        self.opened_count += 1;
        let salt = hash_parts("nestsig/table-salt", &[&self.id, &self.opened_count.to_be_bytes()]);
        let name = [salt.get(..SALT_BYTES)?, description].concat();
        self.slots.merge_entry(slot, &Entry { version, state: State::Open(name.into()) }, false);
        Some(self.get_live_entry(slot)?.id)
    }

    /// Returns the slot's entry, if that is still the one that `id` names.
    fn find_entry(&self, id: &EntryId) -> Option<&Entry> {
        self.get_live_entry(id.slot).filter(|live| live.id == *id)?;
        Some(self.slots.get_entry(id.slot)?.0)
    }

    pub(super) fn close_entry(&mut self, id: &EntryId, outputs: &mut Outputs<T>) {
        if self.find_entry(id).is_some() {
            let entry = Entry { version: id.version, state: State::Closed };
            self.merge_entry(id.slot, &entry, false, outputs);
        }
    }

    pub(super) fn bind_signature(
        &mut self,
        signature: UnboundSignature<T>,
    ) -> Result<(), (T, BindingFailure)> {
        let EntryId { slot, version, .. } = signature.entry_id;
        let (name, is_open) = match self.find_entry(&signature.entry_id).map(|entry| &entry.state) {
            Some(State::Open(name)) => (name, true),
            Some(State::Bound(name, binding))
                if *binding == signature.binding && !self.signatures.contains_key(&slot) =>
            {
                (name, false)
            }
            Some(State::Bound(_, binding)) if *binding != signature.binding => {
                return Err((signature.request, BindingFailure::Conflict));
            }
            _ => return Err((signature.request, BindingFailure::Unavailable)),
        };
        let entry = Entry { version, state: State::Bound(name.clone(), signature.binding) };
        self.slots.merge_entry(slot, &entry, false);
        // Even a binding that the witness has seen passes it again, so that it can enforce a freeze.
        self.slots.queue_unsent_slot(slot);
        if is_open && !self.proposal.is_full() {
            self.proposal.push_entry(slot, &entry);
        }
        self.signatures.insert(slot, BoundSignature { signature, entry, checkpoint_number: None });
        Ok(())
    }

    /// Releases the signature of `slot` if its binding is witnessed and confirmed, and erases it if that is gone.
    fn settle_signature(&mut self, slot: u32, outputs: &mut Outputs<T>) {
        let Some(bound) = self.signatures.get(&slot) else { return };
        let state = self.slots.get_entry(slot).filter(|(entry, _)| **entry == bound.entry);
        let is_witnessed =
            bound.checkpoint_number.is_some_and(|number| number <= self.acknowledged_number);
        let is_released = is_witnessed && state.is_some_and(|(_, is_confirmed)| is_confirmed);
        if (is_released || state.is_none())
            && let Some(BoundSignature { signature, .. }) = self.signatures.remove(&slot)
        {
            let UnboundSignature { request, scalar, .. } = signature;
            outputs.push_back(if is_released {
                TableOutput::Signed(request, ReleasedSignature(declassify_value(**scalar)))
            } else {
                TableOutput::Failed(request, BindingFailure::Unavailable)
            });
        }
    }

    /// Creates the checkpoint `number` from unsent changes, and from the next range for each of `transfer_peers`.
    /// Returns the digest that the witness must acknowledge, unless there is nothing to send.
    pub(super) fn create_checkpoint(
        &mut self,
        key: &SigningKey,
        header: &Header,
        number: u64,
        transfer_peers: &[u8],
    ) -> Option<[u8; 32]> {
        let (mut writer, mut signed_slots) = (FrameWriter::default(), Vec::new());
        while self.table_id.is_some()
            && !writer.is_full()
            && let Some((slot, entry)) = self.slots.pop_unsent_slot()
        {
            writer.push_entry(slot, entry);
            if let Some(bound) = self.signatures.get_mut(&slot) {
                bound.checkpoint_number.get_or_insert(number);
                signed_slots.push(slot);
            }
        }
        // An empty range says nothing about the slots between the listed ones.
        let mut parts = Vec::from_iter((!writer.is_empty()).then_some((None, writer, 0..0)));
        for &peer in transfer_peers {
            if let Some(start) = self.transfers.remove(&peer) {
                let (writer, end) = self.write_range(start);
                self.transfers.extend((end < SLOT_COUNT).then_some((peer, end)));
                parts.push((Some(peer), writer, start..end));
            }
        }
        let finish_frame = |(peer, writer, range): (_, FrameWriter, _)| {
            let (frame, digest) = writer.finish_frame(key, false, header, range);
            ((peer, frame), digest)
        };
        let (frames, digests): (Vec<_>, Vec<_>) = parts.into_iter().map(finish_frame).unzip();
        frames.first()?;
        self.checkpoints.push_back(Checkpoint { number, frames, signed_slots });
        Some(hash_parts("nestsig/witness-checkpoint", &[digests.as_flattened()]))
    }

    /// Returns as many entries from the slot `start` on as fit a frame, and the end of their range.
    fn write_range(&self, start: u32) -> (FrameWriter, u32) {
        let mut writer = FrameWriter::default();
        let end = if self.table_id.is_some() { SLOT_COUNT } else { start };
        for (slot, entry) in self.slots.iter_entries(start..end) {
            if writer.is_full() {
                return (writer, slot);
            }
            writer.push_entry(slot, entry);
        }
        (writer, SLOT_COUNT)
    }

    /// Releases what waits for the first `acknowledged_count` extensions of the chain.
    pub(super) fn release_checkpoints(
        &mut self,
        acknowledged_count: u64,
        outputs: &mut Outputs<T>,
    ) {
        while let Some(Checkpoint { number, frames, signed_slots }) =
            self.checkpoints.pop_front_if(|checkpoint| checkpoint.number <= acknowledged_count)
        {
            self.acknowledged_number = number;
            outputs
                .extend(frames.into_iter().map(|(peer, bytes)| TableOutput::Frame { peer, bytes }));
            signed_slots.into_iter().for_each(|slot| self.settle_signature(slot, outputs));
        }
    }
}
