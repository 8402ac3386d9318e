//! Two copies of one signer, whose witness links the test controls. It forges requests, as repeated
//! TLS record nonces allow, and delivers any genuine reply to either copy in any order.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use nestsig_musig::KeySelector;
use nestsig_node::witness::{Witness, WitnessReply, WitnessRequest, compute_next_head};
use nestsig_wire::machine::{Action, Event, LinkId, PeerId, StateMachine};
use nestsig_wire::{ChildRecord, ParentRecord, decode_frame, encode_frame};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::network::*;

const FORGED_LINK: LinkId = LinkId(1 << 40);
const STEP_COUNT: usize = 120;

struct Model {
    rng: ChaCha8Rng,
    copies: [Network; 2],
    witnesses: [Witness; 2],
    /// Every frame that each witness has sent.
    replies: [Vec<Bytes>; 2],
    /// Every request that a copy has sent.
    requests: Vec<WitnessRequest>,
    nonces: Vec<Nonce>,
    /// By the index of the copy and the request ID.
    used_nonces: BTreeMap<(usize, u64), Nonce>,
    /// A conflict erases a copy's nonces, so most runs withhold it.
    delivers_conflicts: bool,
    /// Breaks the protocol's assumption, to show that the model can find a second signature.
    forges_replies: bool,
}

impl Model {
    fn new(seed: u64, forges_replies: bool) -> Self {
        let mut copies = [Network::start(), Network::start()];
        let nonces = [true, true, true, false, false]
            .map(|is_reserved| copies.each_mut().map(|copy| copy.commit_nonce(is_reserved))[0]);
        let now = copies[0].now;
        let witnesses = copies[0].witnesses.each_mut().map(|node| {
            let mut witness = std::mem::replace(&mut node.machine, Witness::new([9; 32]));
            let peer_name = "leaf".into();
            witness.handle_event(now, Event::InboundOpened { link: FORGED_LINK, peer_name });
            witness
        });
        let nodes = copies.iter_mut().flat_map(|copy| &mut copy.witnesses);
        nodes.for_each(|node| node.is_paused = true);
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            replies: copies[0].witnesses.each_ref().map(|node| node.replies.clone()),
            copies,
            witnesses,
            requests: Vec::new(),
            nonces: nonces.into(),
            used_nonces: BTreeMap::new(),
            delivers_conflicts: seed.is_multiple_of(4),
            forges_replies,
        }
    }

    fn run_step(&mut self) {
        let Self { rng, copies, .. } = self;
        let (copy_index, witness_index) = (rng.random_range(0..2), rng.random_range(0..2));
        let (copy, peer) = (&mut copies[copy_index], PeerId(witness_index as u32));
        match rng.random_range(0..14) {
            0 | 1 => {
                let nonce = *self.nonces.choose(rng).unwrap();
                let channel = Some(rng.random_range(0..2));
                let selector = KeySelector { channel, ..create_counterparty_selector() };
                let mut request = copy.create_sign_request(nonce, selector);
                let wrong_hint = nonce.contribution.nonce.to_uncompressed().as_chunks().0[0];
                request.context.final_nonce_hint = rng.random_bool(0.3).then_some(wrong_hint);
                self.used_nonces.insert((copy_index, copy.send_sign_request(request)), nonce);
            }
            2 => {
                let header = copy.create_header();
                copy.send_records(&[ParentRecord::Commit { header, is_reserved: rng.random() }]);
                if let Some(Reply::Nonce(nonce)) = copy.get_reply(header.request_id) {
                    self.nonces.push(nonce);
                }
            }
            3 => copy.advance_clock(Duration::from_millis(rng.random_range(0..400))),
            4 if rng.random_bool(0.3) => {
                copy.deliver_event(Event::OutboundClosed { peer });
                copy.deliver_event(Event::OutboundOpened { peer });
            }
            4 => copy.send_records(&[ParentRecord::Repeat { request_id: rng.random_range(0..40) }]),
            5 => {
                let request = self.forge_request();
                self.send_to_witness(witness_index, request);
            }
            6 | 7 => {
                if let Some(frame) = self.replies[witness_index].choose(rng).cloned() {
                    copy.deliver_event(Event::OutboundFrame { peer, frame });
                }
            }
            _ => self.answer_next_frame(copy_index, witness_index),
        }
    }

    /// Combines the fields of any two earlier requests.
    fn forge_request(&mut self) -> WitnessRequest {
        use WitnessRequest::*;
        match [(); 2].map(|()| self.requests.choose(&mut self.rng).copied()) {
            [Some(Extend { token, previous_head, .. }), Some(Extend { batch_digest, .. })] => {
                Extend { token, previous_head, batch_digest }
            }
            [Some(Extend { token, .. }), _] => Resume { token },
            [request, _] => request.unwrap_or(Register),
        }
    }

    /// Returns the witness's reply frames.
    fn send_to_witness(&mut self, index: usize, request: WitnessRequest) -> Vec<Bytes> {
        let (now, witness) =
            (self.copies[0].now.max(self.copies[1].now), &mut self.witnesses[index]);
        let (frame, mut actions) = (encode_frame([request]), Vec::new());
        witness.handle_event(now, Event::InboundFrame { link: FORGED_LINK, frame });
        witness.advance(now, &mut actions);
        let frames = actions.into_iter().filter_map(|action| match action {
            Action::SendInbound { frame, .. } => Some(frame),
            _ => None,
        });
        let frames: Vec<_> = frames.collect();
        self.replies[index].extend(frames.clone());
        frames
    }

    fn answer_next_frame(&mut self, copy_index: usize, witness_index: usize) {
        let frame = self.copies[copy_index].witnesses[witness_index].inbox.pop_front();
        for request in decode_frame::<WitnessRequest>(frame.unwrap_or_default()).flatten() {
            self.requests.push(request);
            let frames = match request {
                WitnessRequest::Extend { token, previous_head, batch_digest }
                    if self.forges_replies =>
                {
                    let head = compute_next_head(&previous_head, &batch_digest);
                    vec![encode_frame([WitnessReply::Extended { token, head }])]
                }
                _ => self.send_to_witness(witness_index, request),
            };
            for frame in frames {
                let mut replies = decode_frame::<WitnessReply>(frame.clone()).flatten();
                let is_conflict =
                    replies.any(|reply| matches!(reply, WitnessReply::Conflict { .. }));
                if self.delivers_conflicts || !is_conflict {
                    let peer = PeerId(witness_index as u32);
                    self.copies[copy_index].deliver_event(Event::OutboundFrame { peer, frame });
                }
            }
        }
    }

    /// Returns the number of distinct partial signatures of each nonce that has any.
    fn count_signatures(&self) -> Vec<usize> {
        let mut signatures: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
        for (copy_index, copy) in self.copies.iter().enumerate() {
            for record in copy.iter_records() {
                if let ChildRecord::PartialSignature { request_id, signature } = record {
                    assert!(copy.get_replies(*request_id).contains(&Reply::Signed));
                    let nonce = self.used_nonces[&(copy_index, *request_id)].contribution.nonce;
                    signatures.entry(nonce.to_bytes()).or_default().insert(*signature);
                }
            }
        }
        signatures.values().map(BTreeSet::len).collect()
    }
}

/// Returns the largest number of distinct partial signatures of one nonce.
fn find_max_signature_count(seed_count: u64, forges_replies: bool) -> Option<usize> {
    let run_seed = |seed| {
        let mut model = Model::new(seed, forges_replies);
        (0..STEP_COUNT).for_each(|_| model.run_step());
        model.count_signatures()
    };
    (0..seed_count).flat_map(run_seed).max()
}

#[test]
fn forged_witness_requests_never_release_a_second_signature() {
    assert_eq!(find_max_signature_count(300, false), Some(1));
}

#[test]
fn forged_witness_replies_would_release_a_second_signature() {
    assert_eq!(find_max_signature_count(100, true), Some(2));
}
