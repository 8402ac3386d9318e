//! Sends a replicated signer arbitrary statuses, and arbitrary frames of the table with a valid HMAC. It must not panic
//! or spin, and must send only frames that a peer accepts.

#![no_main]

#[path = "../../crates/nestsig-signer-core/tests/table/encoding.rs"]
mod encoding;

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use libfuzzer_sys::fuzz_target;
use nestsig_musig::SecretKey;
use nestsig_node::enrollment::Enrollments;
use nestsig_node::parents::ParentLimits;
use nestsig_node::signer::{
    Policy, ReplicationSettings, Signer, SignerSettings, SigningKey, WitnessAddress,
    is_replica_peer,
};
use nestsig_node::witness::Witness;
use nestsig_signer_core::table::{BindingTable, FrameError};
use nestsig_wire::machine::{Action, Event, LinkId, PeerId, StateMachine};

use self::encoding::{Header, SLOT_COUNT, authenticate_body, encode_entry};

const SECRET_KEY: [u8; 32] = [1; 32];
const LINK: LinkId = LinkId(0);
const TABLE_FRAME: u8 = 1;

static KEY: LazyLock<SigningKey> = LazyLock::new(|| {
    let secret_key = SecretKey::from_bytes(&SECRET_KEY).expect("the key is valid");
    SigningKey::new(secret_key).expect("one page can be locked")
});

/// A high slot would only allocate the slots below it.
#[derive(Arbitrary, Debug)]
struct Entry {
    slot: u8,
    version: i8,
    description: Option<Vec<u8>>,
    binding: Option<u8>,
}

/// Overwrites bytes of a valid message, from an offset on.
#[derive(Arbitrary, Debug)]
struct Edit(u8, Vec<u8>);

impl Edit {
    fn apply(&self, bytes: &mut [u8]) {
        bytes.iter_mut().skip(self.0.into()).zip(&self.1).for_each(|(old, new)| *old = *new);
    }
}

#[derive(Arbitrary, Debug)]
enum Step {
    /// Only for the parser.
    Body(Vec<u8>),
    Frame {
        is_second: bool,
        header_edit: Option<Edit>,
        entries: Vec<Entry>,
    },
    Unauthenticated(Vec<u8>),
    Status {
        is_second: bool,
        edit: Edit,
        length: Option<u8>,
    },
    SetConnected {
        is_second: bool,
        is_connected: bool,
    },
    Wait {
        duration_ms: u16,
    },
}

struct Replica {
    now: Instant,
    signer: Signer,
    witness: Witness,
    peer_ids: Vec<PeerId>,
    /// Of a peer's whole transfer, with the members and the table of the signer's latest frame.
    header: Header,
}

/// Parses `frame` at a replica without a member.
fn parse_frame(frame: &[u8]) -> Result<(), FrameError> {
    BindingTable::<()>::new(KEY.clone(), 1, 0).expect("the index is valid").handle_frame(frame)
}

impl Replica {
    fn start() -> Self {
        let settings = SignerSettings {
            name: "leaf".into(),
            enrollments: Enrollments::new(Vec::new()).expect("no enrollment conflicts"),
            policy: Policy::default(),
            limits: ParentLimits {
                parent_count: 1,
                max_pooled_nonces: 4,
                max_reserved_nonces: 4,
                max_requests_per_link: 4,
            },
            witnesses: vec![WitnessAddress { name: "w".into(), address: "w".into(), pin: [0; 32] }],
            host_id: None,
            replication: Some(ReplicationSettings {
                start_time: std::time::Duration::ZERO,
                index: 0,
                peer_addresses: ["1".into(), "2".into()],
            }),
        };
        let signer = Signer::new(settings, KEY.clone(), &[2; 32]).expect("two pages can be locked");
        let (members, named_table) = Default::default();
        let header =
            Header { proposal_flag: 0, sender: 1, members, named_table, range: [0, SLOT_COUNT] };
        let (now, witness) = (Instant::now(), Witness::new([3; 32]));
        let mut replica = Self { now, signer, witness, peer_ids: Vec::new(), header };
        let create_link = || Event::InboundOpened { link: LINK, peer_name: "leaf".into() };
        replica.witness.handle_event(now, create_link());
        replica.signer.handle_event(now, create_link());
        replica.run_until_idle();
        replica
    }

    fn run_until_idle(&mut self) {
        let (now, mut actions) = (self.now, Vec::new());
        self.signer.advance(now, &mut actions);
        while !actions.is_empty() {
            std::mem::take(&mut actions).into_iter().for_each(|action| self.execute_action(action));
            self.signer.advance(now, &mut actions);
        }
        assert!(self.signer.get_next_timeout().is_none_or(|timeout| now < timeout));
    }

    fn execute_action(&mut self, action: Action<Signer>) {
        let now = self.now;
        match action {
            Action::Connect { peer, .. } => {
                self.peer_ids.extend(is_replica_peer(peer).then_some(peer));
                self.signer.handle_event(now, Event::OutboundOpened { peer });
            }
            Action::SendOutbound { peer, frame } if is_replica_peer(peer) => {
                if let [TABLE_FRAME, frame @ ..] = &frame[..] {
                    assert_eq!(parse_frame(frame), Ok(()));
                    self.header.members.as_flattened_mut().copy_from_slice(&frame[2..74]);
                    self.header.named_table.copy_from_slice(&frame[74..106]);
                }
            }
            Action::SendOutbound { peer, frame } => {
                let mut replies = Vec::new();
                self.witness.handle_event(now, Event::InboundFrame { link: LINK, frame });
                self.witness.advance(now, &mut replies);
                for reply in replies {
                    let Action::SendInbound { frame, .. } = reply else {
                        panic!("expected a frame")
                    };
                    self.signer.handle_event(now, Event::OutboundFrame { peer, frame });
                }
            }
            _ => {}
        }
    }

    fn run_step(&mut self, step: Step) {
        let event = match step {
            Step::Body(body) => {
                let result = parse_frame(&authenticate_body(&SECRET_KEY, &body));
                return assert_ne!(result, Err(FrameError::Unauthenticated));
            }
            Step::Frame { is_second, header_edit, entries } => {
                let mut body =
                    Header { sender: 1 + u8::from(is_second), ..self.header }.encode_body(&[]);
                header_edit.inspect(|edit| edit.apply(&mut body));
                for Entry { slot, version, description, binding } in entries {
                    let name = description.map(|description| [vec![0; 16], description].concat());
                    let binding = binding.map(|byte| [byte; 32]);
                    body.extend(encode_entry(
                        slot.into(),
                        version as u64,
                        name.as_deref(),
                        binding,
                    ));
                }
                let frame = [vec![TABLE_FRAME], authenticate_body(&SECRET_KEY, &body)].concat();
                Event::InboundFrame { link: LINK, frame: frame.into() }
            }
            Step::Unauthenticated(frame) => Event::InboundFrame { link: LINK, frame: frame.into() },
            Step::Status { is_second, edit, length } => {
                let (Header { members, named_table, .. }, index) =
                    (self.header, 1 + u8::from(is_second));
                let mut frame = [&[1, index][..], &named_table, members.as_flattened()].concat();
                frame.resize(length.map_or(frame.len(), usize::from), 0);
                edit.apply(&mut frame);
                Event::OutboundFrame {
                    peer: self.peer_ids[usize::from(is_second)],
                    frame: frame.into(),
                }
            }
            Step::SetConnected { is_second, is_connected } => {
                let peer = self.peer_ids[usize::from(is_second)];
                if is_connected {
                    Event::OutboundOpened { peer }
                } else {
                    Event::OutboundClosed { peer }
                }
            }
            Step::Wait { duration_ms } => {
                return self.now += Duration::from_millis(duration_ms.into());
            }
        };
        self.signer.handle_event(self.now, event);
    }
}

fuzz_target!(init: check_set_up(), |steps: Vec<Step>| {
    run_steps(steps);
});

fn run_steps(steps: Vec<Step>) -> Replica {
    let mut replica = Replica::start();
    for step in steps {
        replica.run_step(step);
        replica.run_until_idle();
    }
    replica
}

/// Fails if a change of a format has left the unedited messages without an effect.
fn check_set_up() {
    let create_steps = |is_second| {
        [
            Step::Frame { is_second, header_edit: None, entries: Vec::new() },
            Step::Status { is_second, edit: Edit(0, Vec::new()), length: None },
        ]
    };
    let replica = run_steps([false, true].into_iter().flat_map(create_steps).collect());
    let status = replica.signer.get_table_status().expect("the signer is replicated");
    assert_eq!((status.is_joined, status.responsive_peer_count), (true, 2));
}
