//! Removes one safeguard of the protocol, by altering what correct machines send, save or read.

use nestsig_chain::{
    Advance, Chain, Checkpoint, Fingerprint, Heads, Link, Position, Reply, Settings, WitnessList,
};
use nestsig_store::{Change, Horizon, Request, Response, Snapshot, StoreError, Write};
use rand::RngExt;

use super::Run;
use super::coordinators::CoordinatorId;

/// A safeguard that a run removes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RemovedSafeguard {
    /// A reply says nothing of the witness's checkpoint, unless that is the proposal.
    Freshness,
    /// A clone accepts an old reply for any request.
    Challenge,
    /// A challenge does not depend on a call's connection, so a clone accepts its original's replies.
    ChallengeBinding,
    /// A witness acknowledges every proposal.
    Confirmation,
    /// A coordinator compares only the sequence numbers of a reply with its store.
    HashComparisonAtCoordinator,
    /// A witness accepts any proposal that lists its sequence numbers.
    HashComparisonAtWitness,
    /// A link's hash depends only on its sequence number.
    ContentInHash,
    /// The snapshot of a write lacks the link of that write.
    AtomicLink,
    /// A snapshot's values may come from another copy than its links.
    AtomicSnapshot,
    /// A witness takes every proposal for a confirmed checkpoint.
    AdoptionOfConfirmedOnly,
    /// A witness also adopts a confirmed checkpoint that is older than its own.
    ForwardAdoption,
    /// A witness replies before its state is durable.
    SyncBeforeReply,
    /// One witness agrees with every request, so two of the three others are a quorum.
    FourthWitness,
    /// Any number of witnesses may be stale at once.
    OneStaleWitness,
    /// A witness that has lost its state keeps its ID.
    NewWitnessId,
    /// A witness on a later branch still votes for the branch that it has replaced.
    BranchCheck,
    /// A new list of witnesses replaces the old one in a single commit.
    JointList,
    /// A reply has no list of witnesses, so a recovery does not learn of a later one.
    ListInReply,
    /// A recovery closes no UUIDv7 ID.
    Cutoff,
    /// A recovery withholds no result.
    WithheldResults,
    /// A recovery discards the records that a fork may never have confirmed.
    WriteIntents,
    /// A copy is complete only if no later state has given an answer.
    LatestAnswer,
    /// Retention deletes a record without advancing the horizon.
    Horizon,
    /// A read returns the snapshot of the coordinator's previous request.
    RefusalFromLaterSnapshot,
    /// A witness never adopts a confirmed checkpoint.
    Adoption,
    /// A store keeps only its last links.
    PruningOfConfirmedOnly,
}

fn map_links(chain: &Chain, select_link: impl Fn(usize, Link) -> Link) -> Chain {
    chain.iterate_links().map(|(index, link)| (index, select_link(index, link))).collect()
}

impl Run {
    /// Returns `request` as the witness `index` would act on it without the safeguard.
    pub(super) fn alter_witness_request(&mut self, index: usize, mut request: Advance) -> Advance {
        let Some(safeguard) = self.removed_safeguard else { return request };
        let held = self.witnesses[index].read_saved_checkpoint();
        let is_same_branch = request.confirmed.branch == held.branch;
        let confirmed = request.confirmed.heads.clone();
        match (safeguard, &mut request.proposal) {
            (RemovedSafeguard::Adoption, _) => request.confirmed = Checkpoint::default(),
            (RemovedSafeguard::AdoptionOfConfirmedOnly, Some(proposal)) => {
                request.confirmed =
                    Checkpoint { branch: proposal.branch, heads: proposal.chain.get_heads() }
            }
            (RemovedSafeguard::HashComparisonAtWitness, Some(proposal)) => {
                proposal.chain = map_links(&proposal.chain, |stream_index, link| {
                    let held_link = held.heads.get_link(stream_index);
                    let is_head = link == proposal.chain.get_heads().get_link(stream_index);
                    if held_link.sequence == link.sequence && !is_head { held_link } else { link }
                })
            }
            (RemovedSafeguard::ForwardAdoption, _)
                if is_same_branch && !confirmed.is_empty() && !confirmed.dominates(&held.heads) =>
            {
                self.reset_witness_memory(index)
            }
            _ => {}
        }
        request
    }

    /// Returns the `reply` of the witness `index` as the coordinator `id` would take it without the safeguard.
    pub(super) fn alter_witness_reply(
        &self,
        id: CoordinatorId,
        index: usize,
        reply: Reply,
    ) -> Reply {
        let Some(safeguard) = self.removed_safeguard else { return reply };
        let read_snapshot = || self.read_full_snapshot(id);
        match safeguard {
            RemovedSafeguard::Freshness if !reply.has_proposal => {
                Reply { checkpoint: Checkpoint::default(), ..reply }
            }
            RemovedSafeguard::ListInReply => Reply { witnesses: WitnessList::default(), ..reply },
            RemovedSafeguard::LatestAnswer if reply.origin != Fingerprint::default() => {
                Reply { latest_answer: Position::default(), ..reply }
            }
            RemovedSafeguard::Confirmation => Reply { has_proposal: true, ..reply },
            RemovedSafeguard::FourthWitness if index == self.configured_indexes[0] => {
                let checkpoint = Checkpoint { heads: Heads::default(), ..reply.checkpoint };
                Reply { checkpoint, has_proposal: true, ..reply }
            }
            RemovedSafeguard::HashComparisonAtCoordinator => {
                let chain = read_snapshot().chain;
                let replace_hash = |(stream_index, link): (usize, Link)| {
                    let own = chain.iterate_links().find(|(index, own)| {
                        *index == stream_index && own.sequence == link.sequence
                    });
                    own.map_or(link, |(_, own)| own)
                };
                let heads = reply.checkpoint.heads.iterate_links().map(replace_hash).collect();
                Reply { checkpoint: Checkpoint { heads, ..reply.checkpoint }, ..reply }
            }
            RemovedSafeguard::BranchCheck
                if reply.checkpoint.branch > read_snapshot().get_checkpoint().branch =>
            {
                Reply { checkpoint: reply.replaced.clone(), has_proposal: true, ..reply }
            }
            _ => reply,
        }
    }

    /// Runs `request` as the store of the coordinator `id` would without the safeguard.
    pub(super) fn run_altered_request(
        &mut self,
        id: CoordinatorId,
        mut request: Request,
    ) -> Result<Response, StoreError> {
        let store_index = self.coordinators[id].store_index;
        let Some(safeguard) = self.removed_safeguard else {
            return self.stores[store_index].run_request(&request);
        };
        if safeguard == RemovedSafeguard::WriteIntents && matches!(request, Request::Scan(_)) {
            return Ok(Response::Values(Vec::new()));
        }
        let (Request::Read(nestsig_store::Read { since, .. })
        | Request::Write(Write { since, .. })) = &request
        else {
            return self.stores[store_index].run_request(&request);
        };
        let previous_chain = self.stores[store_index].read_snapshot(&[], since).chain;
        if let Request::Write(Write { change, required, .. }) = &mut request {
            // The coordinator has only the altered hashes.
            if safeguard == RemovedSafeguard::ContentInHash {
                *required = Heads::default();
            }
            alter_change(safeguard, change, previous_chain.get_heads());
        }
        let mut response = self.stores[store_index].run_request(&request)?;
        let Response::Snapshot(snapshot) = &mut response else { return Ok(response) };
        match (safeguard, &request) {
            (RemovedSafeguard::ContentInHash, _) => {
                snapshot.chain = map_links(&snapshot.chain, |_, link| Link { hash: [0; _], ..link })
            }
            (RemovedSafeguard::AtomicLink, Request::Write(write))
                if !matches!(write.change, Change::Configure(_)) =>
            {
                snapshot.chain = previous_chain
            }
            (RemovedSafeguard::AtomicSnapshot, Request::Read(read)) => {
                let other_store = &self.stores[self.rng.random_range(0..self.stores.len())];
                snapshot.values = other_store.read_snapshot(&read.keys, &read.since).values;
            }
            (RemovedSafeguard::RefusalFromLaterSnapshot, Request::Read(read))
                if read.keys.is_empty() && !self.have_faults_ended && !read.since.is_empty() =>
            {
                snapshot.chain = Chain::from(&read.since)
            }
            _ => {}
        }
        Ok(response)
    }

    fn read_full_snapshot(&self, id: CoordinatorId) -> Snapshot {
        self.stores[self.coordinators[id].store_index].read_snapshot(&[], &Heads::default())
    }
}

/// `heads` are those of the store.
fn alter_change(safeguard: RemovedSafeguard, change: &mut Change, heads: Heads) {
    match (safeguard, change) {
        (RemovedSafeguard::Horizon, Change::Expire { horizon, .. }) => {
            *horizon = Horizon::default()
        }
        (RemovedSafeguard::ContentInHash, Change::Configure(configuration)) => {
            configuration.required = Heads::default()
        }
        (RemovedSafeguard::PruningOfConfirmedOnly, Change::Configure(configuration)) => {
            configuration.first_kept = heads
        }
        (RemovedSafeguard::JointList, Change::Configure(configuration)) => {
            let mut settings = Settings::from_value(configuration.settings.clone())
                .expect("the settings are valid");
            if let Some(current) = settings.witnesses.next.take() {
                settings.witnesses.current = current;
            }
            configuration.settings = settings.to_value();
        }
        _ => {}
    }
}
