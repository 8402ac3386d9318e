//! Sends a store witness arbitrary frames, and requests that fork, extend and confirm a few short chains. It
//! must report only saved states, and never go back.

#![no_main]

use std::time::Instant;

use bytes::Bytes;
use libfuzzer_sys::arbitrary::{self, Arbitrary};
use libfuzzer_sys::fuzz_target;
use nestsig_chain::{
    Advance, Chain, Checkpoint, ListVersion, Proposal, Reply, SaveState, StoreWitness, WitnessList,
    WitnessState,
};
use nestsig_wire::machine::{Action, Event, LinkId, StateMachine};
use nestsig_wire::{Reader, Record, decode_frame, encode_frame};

const LINK: LinkId = LinkId(0);

/// A branch, and the stream and the digest of each commit.
#[derive(Arbitrary, Debug)]
struct History(u8, Vec<(u8, bool)>);

impl History {
    fn create_proposal(&self) -> Proposal {
        let mut chain = Chain::default();
        for (stream, digest) in &self.1 {
            chain.append_commit(usize::from(stream % 3), &[u8::from(*digest); _]);
        }
        let version =
            ListVersion { branch: u64::from(self.0 / 3 % 3), index: u64::from(self.0 / 9) };
        let witnesses = WitnessList { version, ..WitnessList::default() };
        Proposal { branch: u64::from(self.0 % 3), chain, witnesses }
    }
}

#[derive(Arbitrary, Debug)]
enum Step {
    /// Comes from another coordinator, so it has other entries.
    Frame(Vec<u8>),
    Request {
        confirmed: History,
        proposal: Option<History>,
        latest_id_time_ms: u8,
    },
    FinishSave {
        is_durable: bool,
    },
    Restart,
}

fn decode_state(saved: &Bytes) -> WitnessState {
    WitnessState::decode(&mut Reader::new(saved.clone())).expect("a saved state decodes")
}

fn start_witness(saved: &Bytes, now: Instant) -> StoreWitness {
    let mut witness = StoreWitness::new(decode_state(saved));
    witness.handle_event(now, Event::InboundOpened { link: LINK, peer_name: "checked".into() });
    witness
}

fn find_checkpoint(state: &WitnessState) -> Checkpoint {
    let entry = state.iterate_checkpoints().find(|(coordinator, ..)| *coordinator == "checked");
    entry.map(|(.., checkpoint)| checkpoint.clone()).unwrap_or_default()
}

fuzz_target!(|steps: Vec<Step>| {
    let (mut now, mut saved) = (Instant::now(), encode_frame([WitnessState::new([1; _])]));
    let (mut witness, mut unsynced) = (start_witness(&saved, now), None);
    let mut last_reply = Reply::default();
    for step in steps {
        match step {
            Step::Frame(bytes) => {
                let (link, peer_name) = (LinkId(1), "other".into());
                witness.handle_event(now, Event::InboundOpened { link, peer_name });
                witness.handle_event(now, Event::InboundFrame { link, frame: bytes.into() });
            }
            Step::Request { confirmed, proposal, latest_id_time_ms } => {
                let Proposal { branch, chain, witnesses } = confirmed.create_proposal();
                let frame = encode_frame([Advance {
                    confirmed: Checkpoint { branch, heads: chain.get_heads() },
                    confirmed_witnesses: witnesses,
                    proposal: proposal.as_ref().map(History::create_proposal),
                    latest_id_time_ms: latest_id_time_ms.into(),
                    ..Advance::default()
                }]);
                witness.handle_event(now, Event::InboundFrame { link: LINK, frame });
            }
            Step::FinishSave { is_durable } => {
                saved = unsynced.take().filter(|_| is_durable).unwrap_or(saved);
                witness.finish_save(now, is_durable);
                now = witness.get_next_timeout().unwrap_or(now);
            }
            Step::Restart => (witness, unsynced) = (start_witness(&saved, now), None),
        }
        let mut actions = Vec::new();
        witness.advance(now, &mut actions);
        for action in actions {
            match action {
                Action::Effect(SaveState(state)) => assert!(unsynced.replace(state).is_none()),
                Action::SendInbound { link: LINK, frame } => {
                    for reply in decode_frame::<Reply>(frame) {
                        let reply = reply.expect("a reply decodes");
                        assert!(
                            find_checkpoint(&decode_state(&saved)).supersedes(&reply.checkpoint)
                        );
                        assert!(reply.checkpoint.supersedes(&last_reply.checkpoint));
                        assert!(reply.latest_id_time_ms >= last_reply.latest_id_time_ms);
                        last_reply = reply;
                    }
                }
                _ => {}
            }
        }
    }
});
