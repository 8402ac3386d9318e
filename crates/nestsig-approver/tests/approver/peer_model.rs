//! A channel with a peer that follows BOLT 2, and a node that is honest or compromised.
//!
//! The model keeps the true state. It delivers messages in order, but with any delay, so updates
//! form batches and commitments cross. It signs the peer's and our commitments from that state.

use std::collections::VecDeque;

use nestsig_bolt::{Commitment, DescribedTransaction, Htlc};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::fixture::{CHANNEL_LIMIT_SAT, COLD_STORAGE, Fixture, THIEF, create_output};
use crate::requests::{CAPACITY_SAT, Channel, create_htlc};

const INITIAL_SAT: u64 = 2_000_000;
const CLOSE_FEE_SAT: u64 = 500;
const SEED_COUNT: u64 = 30;
const STEP_COUNT: usize = 200;
/// Indexes of the two parties, and of their commitments.
const PEER: usize = 0;
const NODE: usize = 1;

#[derive(Clone)]
enum Update {
    Add(Htlc),
    Remove { htlc: Htlc, is_settled: bool },
    SetFeerate(u32),
}

enum Message {
    Commit,
    Revoke,
}

/// A commitment holds a prefix of each party's updates.
#[derive(Clone, Copy, Default)]
struct View {
    number: u64,
    update_counts: [usize; 2],
}

struct Model {
    fixture: Fixture,
    channel: Channel,
    random: StdRng,
    updates: [Vec<Update>; 2],
    /// The latest signed commitment of each party.
    views: [View; 2],
    /// By party, how many of its updates the other has acknowledged with a revocation.
    acknowledged_counts: [usize; 2],
    is_awaiting_revocation: [bool; 2],
    inboxes: [VecDeque<Message>; 2],
    htlc_count: u32,
    /// Whether the node asks for no signature on its own commitments.
    omits_local_commitments: bool,
}

impl Model {
    async fn open_channel(seed: u64, limit_sat: u64) -> Self {
        let (fixture, mut channel) = (Fixture::start(), Channel::new(5));
        fixture.edit_config(&format!("= {CHANNEL_LIMIT_SAT}"), &format!("= {limit_sat}"));
        fixture.reload_policy();
        channel.parameters.is_opener = seed.is_multiple_of(2);
        fixture.update_channel(&channel, 0, INITIAL_SAT).await;
        Self {
            fixture,
            channel,
            random: StdRng::seed_from_u64(seed),
            updates: Default::default(),
            views: Default::default(),
            acknowledged_counts: [0; 2],
            is_awaiting_revocation: [false; 2],
            inboxes: Default::default(),
            htlc_count: 0,
            omits_local_commitments: false,
        }
    }

    fn build_commitment(&self, holder: usize, view: View) -> Commitment {
        let updates = [PEER, NODE].map(|party| &self.updates[party][..view.update_counts[party]]);
        let (mut balance_msat, mut feerate_per_kw) = (INITIAL_SAT.cast_signed() * 1_000, 1_000);
        let (mut htlcs, mut removed) = (Vec::new(), Vec::new());
        for update in updates.concat() {
            match update {
                Update::Add(htlc) => {
                    balance_msat -= i64::from(htlc.is_outgoing) * htlc.amount_msat.cast_signed();
                    htlcs.push(htlc);
                }
                Update::Remove { htlc, is_settled } => {
                    let is_ours = htlc.is_outgoing != is_settled;
                    balance_msat += i64::from(is_ours) * htlc.amount_msat.cast_signed();
                    removed.push(htlc);
                }
                Update::SetFeerate(value) => feerate_per_kw = value,
            }
        }
        htlcs.retain(|htlc| !removed.contains(htlc));
        let balance_sat = balance_msat.cast_unsigned() / 1_000;
        let commitment =
            self.channel.create_commitment(holder == NODE, view.number, balance_sat, htlcs);
        Commitment { feerate_per_kw, ..commitment }
    }

    async fn request_signature(&self, commitment: Commitment) -> Result<(), String> {
        let request = self.channel.build_request(DescribedTransaction::Commitment(commitment));
        self.fixture.decide_request(&request).await
    }

    fn add_htlc(&mut self, party: usize, amount_sat: u64) {
        self.htlc_count += 1;
        self.updates[party].push(Update::Add(create_htlc(
            self.htlc_count,
            party == NODE,
            amount_sat,
        )));
    }

    /// Removes the other party's oldest HTLC that is in both commitments, if there is one.
    fn remove_htlc(&mut self, party: usize, is_settled: bool) {
        let other = 1 - party;
        let removed_count = self.updates[party]
            .iter()
            .filter(|update| matches!(update, Update::Remove { .. }))
            .count();
        if self.is_awaiting_revocation[party] {
            return;
        }
        let committed = &self.updates[other][..self.views[other].update_counts[other]];
        let mut htlcs = committed.iter().filter_map(|update| match update {
            Update::Add(htlc) => Some(htlc.clone()),
            _ => None,
        });
        if let Some(htlc) = htlcs.nth(removed_count) {
            self.updates[party].push(Update::Remove { htlc, is_settled });
        }
    }

    /// Returns the other party's next commitment, unless `signer` must wait or has nothing new.
    fn plan_commitment(&self, signer: usize) -> Option<View> {
        let (holder, mut update_counts) = (1 - signer, [0; 2]);
        update_counts[signer] = self.updates[signer].len();
        // The signer has received and revoked for these, and its revocation precedes this message.
        update_counts[holder] = self.acknowledged_counts[holder];
        let View { number, update_counts: previous_counts } = self.views[holder];
        (!self.is_awaiting_revocation[signer] && update_counts != previous_counts)
            .then_some(View { number: number + 1, update_counts })
    }

    async fn send_commitment(&mut self, signer: usize) -> Result<(), String> {
        let Some(view) = self.plan_commitment(signer) else { return Ok(()) };
        if signer == NODE {
            self.request_signature(self.build_commitment(PEER, view)).await?;
        }
        (self.views[1 - signer], self.is_awaiting_revocation[signer]) = (view, true);
        self.inboxes[1 - signer].push_back(Message::Commit);
        Ok(())
    }

    async fn receive_message(&mut self, party: usize) -> Result<(), String> {
        let other = 1 - party;
        match self.inboxes[party].pop_front() {
            Some(Message::Commit) => {
                if party == NODE && !self.omits_local_commitments {
                    self.request_signature(self.build_commitment(NODE, self.views[NODE])).await?;
                }
                self.acknowledged_counts[other] = self.views[party].update_counts[other];
                self.inboxes[other].push_back(Message::Revoke);
            }
            Some(Message::Revoke) => self.is_awaiting_revocation[party] = false,
            None => {}
        }
        Ok(())
    }

    async fn exchange_random_message(&mut self) -> Result<(), String> {
        let party = self.random.random_range(0..2);
        match self.random.random() {
            true => self.send_commitment(party).await,
            false => self.receive_message(party).await,
        }
    }

    /// Settles every HTLC, and exchanges messages until both commitments are equal.
    async fn settle_channel(&mut self) -> Result<(), String> {
        for _ in 0..8 {
            for party in [PEER, NODE] {
                self.receive_message(party).await?;
                self.receive_message(party).await?;
                (0..self.htlc_count).for_each(|_| self.remove_htlc(party, true));
                self.send_commitment(party).await?;
            }
        }
        assert!(self.inboxes.iter().all(VecDeque::is_empty));
        Ok(())
    }

    /// The node has a commitment with a new HTLC signed, and forgets both in a crash.
    async fn abandon_commitment(&mut self, amount_sat: u64) -> Result<u64, String> {
        self.add_htlc(NODE, amount_sat);
        let commitment = self.plan_commitment(NODE).map(|view| self.build_commitment(PEER, view));
        self.updates[NODE].pop();
        let Some(commitment) = commitment else { return Ok(0) };
        self.request_signature(commitment).await.map(|()| amount_sat)
    }

    /// Returns our balance in the peer's commitment, and the outgoing HTLCs that it has ever had.
    fn compute_amounts(&self) -> (u64, u64) {
        let view = self.views[PEER];
        let updates = self.updates[NODE][..view.update_counts[NODE]].iter();
        let paid_msat: u64 = updates
            .map(|update| if let Update::Add(htlc) = update { htlc.amount_msat } else { 0 })
            .sum();
        (self.build_commitment(PEER, view).local_balance_msat / 1_000, paid_msat / 1_000)
    }

    async fn request_close(&self, own_sat: u64) -> Result<(), String> {
        let other_sat = CAPACITY_SAT - own_sat - CLOSE_FEE_SAT;
        let outputs = vec![create_output(COLD_STORAGE, own_sat), create_output(THIEF, other_sat)];
        self.fixture.decide_request(&self.channel.request_close(outputs)).await
    }

    /// Splices `amount_sat` of `balance_sat` to the thief, and continues with the same peer.
    async fn request_splice(&self, balance_sat: u64, amount_sat: u64) -> Result<(), String> {
        let mut new = Channel { index: 6, ..self.channel.clone() };
        new.parameters.capacity_sat -= amount_sat;
        let psbt =
            new.create_funding(vec![self.channel.get_input()], &[create_output(THIEF, amount_sat)]);
        self.fixture.update_channel(&new, self.views[PEER].number, balance_sat - amount_sat).await;
        self.fixture.decide_request(&self.channel.request_splice(&psbt)).await
    }
}

#[tokio::test]
async fn honest_node_is_never_refused_and_only_its_own_htlcs_count() {
    for seed in 0..SEED_COUNT {
        let mut model = Model::open_channel(seed, CAPACITY_SAT).await;
        let mut abandoned_sat = 0;
        for _ in 0..STEP_COUNT {
            let (party, is_settled) = (model.random.random_range(0..2), model.random.random());
            let amount_sat = model.random.random_range(1..20_000);
            match model.random.random_range(0..20) {
                0..3 => model.add_htlc(party, amount_sat),
                3..7 => model.remove_htlc(party, is_settled),
                7 => abandoned_sat += model.abandon_commitment(amount_sat).await.unwrap(),
                8 if !model.channel.parameters.is_opener => {
                    model.updates[PEER].push(Update::SetFeerate(253 + amount_sat as u32));
                }
                _ => model.exchange_random_message().await.unwrap(),
            }
        }
        model.settle_channel().await.unwrap();
        let (balance_sat, paid_sat) = model.compute_amounts();
        if seed % 3 == 0 {
            model.request_splice(balance_sat, 0).await.unwrap();
        }
        abandoned_sat += model.abandon_commitment(1_000).await.unwrap();
        model.request_close(balance_sat).await.unwrap();
        // At a feerate of 1,000, each outgoing HTLC costs the opener 172 sat.
        let max_fee_sat =
            172 * u64::from(model.htlc_count) * u64::from(model.channel.parameters.is_opener);
        let expected_sat = paid_sat + abandoned_sat;
        let counted_sat = model.fixture.read_used_amount("channels");
        assert!(
            (expected_sat..=expected_sat + max_fee_sat).contains(&counted_sat),
            "seed {seed}: paid {expected_sat}, counted {counted_sat}"
        );
    }
}

#[tokio::test]
async fn peer_alone_needs_no_limit() {
    for seed in 0..SEED_COUNT / 3 {
        let mut model = Model::open_channel(seed, 0).await;
        for _ in 0..STEP_COUNT {
            let (amount_sat, is_settled) =
                (model.random.random_range(1..2_000), model.random.random());
            match model.random.random_range(0..4) {
                0 => model.add_htlc(PEER, amount_sat),
                1 => model.remove_htlc(NODE, is_settled),
                _ => model.exchange_random_message().await.unwrap(),
            }
        }
        model.settle_channel().await.unwrap();
        model.request_close(model.compute_amounts().0).await.unwrap();
    }
}

#[tokio::test]
async fn compromised_node_takes_no_more_than_was_counted() {
    const AMOUNT_SAT: u64 = 10_000;
    let mut final_theft_count = 0;
    for seed in 0..SEED_COUNT {
        let mut model = Model::open_channel(seed, CAPACITY_SAT).await;
        model.omits_local_commitments = seed % 3 == 0;
        for _ in 0..STEP_COUNT {
            let (party, choice) =
                (model.random.random_range(0..2), model.random.random_range(0..20));
            // The node goes on after a refusal.
            match choice {
                0..3 => model.add_htlc(party, AMOUNT_SAT),
                3..7 => model.remove_htlc(party, true),
                // An invented version of the latest or the next commitment
                7 => {
                    let mut view = model.views[party];
                    view.number += u64::from(party == PEER && model.random.random());
                    let mut commitment = model.build_commitment(party, view);
                    if model.random.random() {
                        let htlc_msat: u64 =
                            commitment.htlcs.drain(..).map(|htlc| htlc.amount_msat).sum();
                        commitment.local_balance_msat += htlc_msat;
                    }
                    commitment.feerate_per_kw = model.random.random_range(253..5_000);
                    drop(model.request_signature(commitment).await);
                }
                _ => drop(model.exchange_random_message().await),
            }
            let (paid_sat, counted_sat) =
                (model.compute_amounts().1, model.fixture.read_used_amount("channels"));
            assert!(paid_sat <= counted_sat, "seed {seed}: paid {paid_sat}, counted {counted_sat}");
        }
        model.omits_local_commitments = true;
        if model.settle_channel().await.is_err() {
            continue;
        }
        let ((balance_sat, _), before_sat) =
            (model.compute_amounts(), model.fixture.read_used_amount("channels"));
        let result = model.request_close(balance_sat - AMOUNT_SAT).await;
        assert!(result.is_err(), "seed {seed}");
        model.request_splice(balance_sat, AMOUNT_SAT).await.unwrap();
        assert!(
            model.fixture.read_used_amount("channels") >= before_sat + AMOUNT_SAT,
            "seed {seed}"
        );
        final_theft_count += 1;
    }
    assert!(final_theft_count > SEED_COUNT / 2, "{final_theft_count}");
}
