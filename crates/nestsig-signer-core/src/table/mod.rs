//! The table of bindings, with which any of a signer's three replicas signs with a reserved nonce.
//!
//! Each replica derives the nonce of an entry from the key, so only the table keeps it from signing twice:
//!
//! 1. A *member* is one replica from a start until it drops its table. Its ID is new, and above those known for its index.
//! 2. A member's entries and its list of members only grow. A frame leaves only after one incarnation's witness has
//!    acknowledged its hash, so of two copies of a member, one goes on.
//! 3. A frame counts only if its sender is the highest known member of its index, and names the receiver's table.
//! 4. A signature leaves only after the witness has acknowledged its binding, and a peer's frame has reported it.
//! 5. A new member copies the table from *both* peers, after each has stopped accepting its predecessor.
//!
//! Two released signatures thus involve two pairs of indexes, which share one. Every member of that index has the first
//! binding or a later entry, and so never reports another binding of that nonce. A *proposal* skips the witness, to save a
//! round trip. It binds an open entry as a parent's request would, and confirms nothing.

mod entry;
mod frame;
mod member;
mod slots;
#[cfg(test)]
mod tests;

use std::iter::zip;

pub(crate) use self::entry::Binding;
pub use self::frame::FrameError;
use self::frame::{Frame, Header};
use self::member::{Member, Outputs};
use crate::hash::hash_parts;
use crate::{
    Chain, Extension, IncarnationId, NonceSource, ReleasedSignature, SigningKey, UnboundSignature,
};

/// The number of replicas that share a table.
pub const REPLICA_COUNT: usize = 3;
/// The longest description of a reservation.
pub const MAX_DESCRIPTION_BYTES: usize = 512;
/// Every replica stores all of them, whatever its quota is. Each opens a third, which is the largest quota.
const SLOT_COUNT: u32 = 3 << 23;
/// The bytes at the start of a name that make it unique.
const SALT_BYTES: usize = 16;

/// `counter (8) || random bytes (16)`, compared as bytes.
pub type MemberId = [u8; 24];
/// The highest known member of each index.
pub type Members = [MemberId; REPLICA_COUNT];
/// The hash of the members that created the table.
pub type TableId = [u8; 32];

/// Names one reserved nonce of one table. Only the table creates it:
///
/// ```compile_fail,E0616
/// fn change_slot(mut id: nestsig_signer_core::table::EntryId) {
///     id.slot += 1;
/// }
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EntryId {
    pub(crate) incarnation_id: IncarnationId,
    slot: u32,
    version: u64,
    /// The hash of the table's ID, the slot, the version and the name. With the key, it determines the nonce.
    pub(crate) nonce_name: [u8; 32],
}

impl EntryId {
    /// The index of its slot.
    pub fn slot(&self) -> u32 {
        self.slot
    }

    /// Returns the index of the replica that has opened it.
    pub fn get_issuer_index(&self) -> u8 {
        (self.slot % REPLICA_COUNT as u32) as u8
    }

    /// The only incarnation in which its nonce signs.
    pub fn incarnation_id(&self) -> IncarnationId {
        self.incarnation_id
    }
}

/// An entry that is open or bound.
pub struct LiveEntry<'a> {
    /// Its nonce.
    pub id: EntryId,
    /// What its issuer has passed to [`BindingTable::open_entry`].
    pub description: &'a [u8],
    /// Whether a peer has it too, so that it survives the loss of any one replica.
    pub is_confirmed: bool,
}

/// Why a signature is erased.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BindingFailure {
    /// The nonce is bound to other session values.
    Conflict,
    /// The entry is closed, the table is dropped, or an identical signature is already waiting.
    Unavailable,
}

/// Why a member has dropped its table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EndCause {
    /// The caller has reported the end of its incarnation.
    IncarnationEnded,
    /// A peer knows a higher member of its index.
    Outranked,
    /// Neither peer has its table, so its reservations are lost.
    Abandoned,
}

/// What the caller must do next.
#[expect(missing_docs, reason = "the variants document their fields")]
pub enum TableOutput<T> {
    /// Send `bytes` to the replica with the index `peer`, or else to both others.
    Frame { peer: Option<u8>, bytes: Vec<u8> },
    /// The request has its signature.
    Signed(T, ReleasedSignature),
    /// The request gets none.
    Failed(T, BindingFailure),
    /// The member has the table.
    Joined,
    /// The member is gone, with all of its entries. Start another one.
    Ended(EndCause),
}

/// One replica's copy of the table. `T` is what the caller keeps per signing request.
///
/// ```compile_fail,E0599
/// fn copy_table(table: nestsig_signer_core::table::BindingTable<()>) {
///     let copy = table.clone();
/// }
/// ```
pub struct BindingTable<T> {
    key: SigningKey,
    index: u8,
    members: Members,
    member: Option<Member<T>>,
    outputs: Outputs<T>,
}

impl<T> BindingTable<T> {
    /// Creates a replica without a member. Returns `None` unless `index` is below [`REPLICA_COUNT`].
    ///
    /// Its members' counters exceed `start_time`, a clock's reading. Safety does not depend on that clock, but without it a
    /// snapshot from before a restart of all replicas would outrank them.
    pub fn new(key: SigningKey, index: u8, start_time: u64) -> Option<Self> {
        let mut members = Members::default();
        *members.get_mut(usize::from(index))?.first_chunk_mut()? = start_time.to_be_bytes();
        Some(Self { key, index, members, member: None, outputs: Outputs::new() })
    }

    /// Starts a member whose frames `chain` witnesses, unless there is one or the counter is exhausted.
    pub fn start_member<U>(&mut self, chain: &Chain<U>, source: &mut NonceSource) {
        let Some(id) = self.members.get_mut(usize::from(self.index)) else { return };
        let counter = id.first_chunk().and_then(|bytes| u64::from_be_bytes(*bytes).checked_add(1));
        if let (None, Some(counter)) = (&self.member, counter) {
            let incarnation = chain.incarnation();
            let random_bytes =
                hash_parts("nestsig/member-id", &[&source.draw_public_bytes(), &incarnation.token]);
            zip(&mut *id, counter.to_be_bytes().into_iter().chain(random_bytes))
                .for_each(|(byte, value)| *byte = value);
            self.member = Some(Member::new(*id, self.index, incarnation.id));
        }
    }

    /// Drops the table if `incarnation_id`, which has ended, is its incarnation.
    pub fn end_incarnation(&mut self, incarnation_id: IncarnationId) {
        if self.get_incarnation_id() == Some(incarnation_id) {
            self.end_member(EndCause::IncarnationEnded);
        }
    }

    fn end_member(&mut self, cause: EndCause) {
        if let Some(member) = self.member.take() {
            self.outputs.push_back(TableOutput::Ended(cause));
            let fail_request = |request| TableOutput::Failed(request, BindingFailure::Unavailable);
            self.outputs.extend(member.into_requests().map(fail_request));
        }
    }

    /// Consumes a frame from anyone.
    pub fn handle_frame(&mut self, bytes: &[u8]) -> Result<(), FrameError> {
        let frame = Frame::decode(&self.key, bytes)?;
        let Header { sender, members, named_table } = frame.header;
        if sender == self.index {
            return Err(FrameError::OwnIndex(sender));
        }
        if !frame.is_proposal {
            self.raise_members(&members);
        }
        let Some(member) = &mut self.member else { return Ok(()) };
        let is_current = members.get(usize::from(sender)) == self.members.get(usize::from(sender));
        if is_current && member.table_id == Some(named_table) {
            member.merge_frame(&frame, &mut self.outputs);
        }
        if !frame.is_proposal
            && members == self.members
            && !member.record_peer_view(&frame, &mut self.outputs)
        {
            self.end_member(EndCause::Abandoned);
        }
        Ok(())
    }

    fn raise_members(&mut self, members: &Members) {
        let previous = self.members;
        zip(&mut self.members, members).for_each(|(own, other)| *own = *other.max(own));
        let index = usize::from(self.index);
        if self.members.get(index) != previous.get(index) {
            self.end_member(EndCause::Outranked);
        }
        if let Some(member) = self.member.as_mut().filter(|_| self.members != previous) {
            member.handle_new_members();
        }
    }

    /// Opens an entry for the reservation with `description`. Its nonce may be published once it is confirmed.
    /// Returns `None` without a table or a closed slot, and if `description` exceeds [`MAX_DESCRIPTION_BYTES`].
    pub fn open_entry(&mut self, description: &[u8]) -> Option<EntryId> {
        let member = self.member.as_mut().filter(|_| description.len() <= MAX_DESCRIPTION_BYTES)?;
        member.open_entry(description)
    }

    /// Ends the reservation `id` at every replica, if it has not ended.
    pub fn close_entry(&mut self, id: &EntryId) {
        if let Some(member) = &mut self.member {
            member.close_entry(id, &mut self.outputs);
        }
    }

    /// Binds the nonce of `signature` to its session values. Its request comes back in a [`TableOutput`].
    pub fn bind_signature(&mut self, signature: UnboundSignature<T>) {
        let is_own = signature.public_key == self.key.public_key();
        let result = match self.member.as_mut().filter(|_| is_own) {
            Some(member) => member.bind_signature(signature),
            None => Err((signature.request, BindingFailure::Unavailable)),
        };
        self.outputs
            .extend(result.err().map(|(request, cause)| TableOutput::Failed(request, cause)));
    }

    /// Sends the whole table to the replica `peer` again, since frames to it may have been lost.
    pub fn restart_transfer(&mut self, peer: u8) {
        if let Some(member) = &mut self.member {
            member.transfers.insert(peer, 0);
        }
    }

    /// Proposes the latest bindings. Then extends `chain` by a checkpoint, which has the unsent changes and the next
    /// part of the transfer to each of `transfer_peers`. Returns `None` if that is nothing, or `chain` is another's.
    pub fn create_checkpoint<U>(
        &mut self,
        chain: &mut Chain<U>,
        transfer_peers: &[u8],
    ) -> Option<Extension> {
        let member = self.member.as_mut()?;
        if member.incarnation_id != chain.incarnation().id {
            return None;
        }
        // Without a table it names the one that three empty replicas would create.
        let named_table = (member.table_id)
            .unwrap_or_else(|| hash_parts("nestsig/table-id", &[self.members.as_flattened()]));
        let header = Header { sender: self.index, members: self.members, named_table };
        if !member.proposal.is_empty() {
            let proposal = std::mem::take(&mut member.proposal);
            let (bytes, _) = proposal.finish_frame(&self.key, true, &header, 0..0);
            self.outputs.push_back(TableOutput::Frame { peer: None, bytes });
        }
        let number = chain.count_extensions() + 1;
        let digest = member.create_checkpoint(&self.key, &header, number, transfer_peers)?;
        Some(chain.append_checkpoint(digest))
    }

    /// Releases the frames and signatures whose checkpoints the witness of `chain` has acknowledged.
    pub fn release_checkpoints<U>(&mut self, chain: &Chain<U>) {
        if let Some(member) = &mut self.member
            && member.incarnation_id == chain.incarnation().id
        {
            member.release_checkpoints(chain.count_acknowledged_extensions(), &mut self.outputs);
        }
    }

    /// Returns the oldest output.
    pub fn pop_output(&mut self) -> Option<TableOutput<T>> {
        self.outputs.pop_front()
    }

    /// Returns a slot whose entry has changed, or has been confirmed, since it was last returned.
    pub fn pop_changed_slot(&mut self) -> Option<u32> {
        self.member.as_mut().filter(|member| member.table_id.is_some())?.slots.pop_unread_slot()
    }

    /// Returns the entry of `slot`, unless it is closed or there is no table.
    pub fn get_live_entry(&self, slot: u32) -> Option<LiveEntry<'_>> {
        self.member.as_ref()?.get_live_entry(slot)
    }

    /// Returns the incarnation of the member, if there is one.
    pub fn get_incarnation_id(&self) -> Option<IncarnationId> {
        Some(self.member.as_ref()?.incarnation_id)
    }

    /// Returns the ID of the table, once the member has joined it.
    pub fn get_table_id(&self) -> Option<TableId> {
        self.member.as_ref()?.table_id
    }

    /// The highest known member of each index.
    pub fn members(&self) -> &Members {
        &self.members
    }

    /// Returns whether the replica `peer` has yet to be sent a part of the table.
    pub fn has_transfer(&self, peer: u8) -> bool {
        self.member.as_ref().is_some_and(|member| member.transfers.contains_key(&peer))
    }

    /// Returns what the member holds and what it has yet to do.
    pub fn get_counts(&self) -> TableCounts {
        let Some(member) = &self.member else { return TableCounts::default() };
        let counts =
            TableCounts { checkpoint_count: member.checkpoints.len(), ..TableCounts::default() };
        match member.table_id {
            None => counts,
            Some(_) => TableCounts {
                entry_count: member.slots.count_live_entries(),
                unsent_count: member.slots.count_unsent_slots(),
                has_urgent_change: member.slots.has_urgent_change(),
                has_changed_slots: member.slots.has_unread_slots(),
                ..counts
            },
        }
    }
}

/// The result of [`BindingTable::get_counts`].
#[derive(Clone, Copy, Debug, Default)]
pub struct TableCounts {
    /// The entries that are open or bound.
    pub entry_count: usize,
    /// The checkpoints that wait for the witness.
    pub checkpoint_count: usize,
    /// The changes that wait for a checkpoint.
    pub unsent_count: usize,
    /// Whether one of those does more than close an entry.
    pub has_urgent_change: bool,
    /// Whether [`BindingTable::pop_changed_slot`] has a result.
    pub has_changed_slots: bool,
}
