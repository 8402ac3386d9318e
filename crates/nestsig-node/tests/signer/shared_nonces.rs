//! Three replicas with a table of bindings, and events between the computation of a signature and its release.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use nestsig_node::signer::ReplicationSettings;
use nestsig_wire::machine::{Action, Event, LinkId, PeerId, StateMachine};
use nestsig_wire::{ParentRecord, RequestHeader, SignRequest};

use crate::network::*;

/// Each has its own witnesses and parent. The first one gets the requests.
struct Replicas {
    networks: [Network; 3],
    /// The ID under which a dialer knows an acceptor.
    peer_ids: BTreeMap<[usize; 2], PeerId>,
}

impl Replicas {
    fn start() -> Self {
        let now = Instant::now();
        let networks = [0, 1, 2].map(|index| {
            let peer_addresses =
                [["1", "2"], ["0", "2"], ["0", "1"]][usize::from(index)].map(Into::into);
            let settings = ReplicationSettings {
                index,
                peer_addresses,
                start_time: std::time::Duration::ZERO,
            };
            let mut network = Network::start_with_settings(now, None, Some(settings));
            network.connect_witness(0);
            network.connect_witness(1);
            network
        });
        let mut replicas = Self { networks, peer_ids: BTreeMap::new() };
        replicas.run_for(Duration::from_millis(100));
        replicas
    }

    /// Executes the oldest action of `sender`, and returns whether it has one.
    fn execute_action(&mut self, sender: usize) -> bool {
        let link = LinkId(FIRST_REPLICA_LINK + sender as u64);
        match self.networks[sender].replica_actions.pop_front() {
            Some(Action::Connect { peer, name, address }) => {
                let acceptor = address.parse().unwrap();
                self.peer_ids.insert([sender, acceptor], peer);
                self.networks[acceptor]
                    .deliver_event(Event::InboundOpened { link, peer_name: name });
                self.networks[sender].deliver_event(Event::OutboundOpened { peer });
            }
            Some(Action::SendOutbound { peer, frame }) => {
                let acceptor =
                    (0..3).find(|index| self.peer_ids.get(&[sender, *index]) == Some(&peer));
                self.networks[acceptor.unwrap()].deliver_event(Event::InboundFrame { link, frame });
            }
            Some(Action::SendInbound { link, frame }) => {
                let dialer = (link.0 - FIRST_REPLICA_LINK) as usize;
                let peer = self.peer_ids[&[dialer, sender]];
                self.networks[dialer].deliver_event(Event::OutboundFrame { peer, frame });
            }
            Some(_) => panic!("expected a connection or a frame"),
            None => return false,
        }
        true
    }

    fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / 10 {
            while (0..3).any(|sender| self.execute_action(sender)) {}
            for network in &mut self.networks {
                network.advance_clock(Duration::from_millis(10));
            }
        }
    }

    /// Returns a reservation's header, and a request that signs with it.
    fn reserve_nonce(&mut self) -> (RequestHeader, SignRequest) {
        let header = self.networks[0].create_header();
        self.networks[0].send_records(&[ParentRecord::Commit { header, is_reserved: true }]);
        assert_eq!(
            self.networks[0].get_reply(header.request_id),
            None,
            "no peer has the entry yet"
        );
        self.run_for(Duration::from_millis(10));
        let network = &mut self.networks[0];
        let Some(Reply::Nonce(nonce)) = network.get_reply(header.request_id) else {
            panic!("expected a nonce")
        };
        (header, network.create_sign_request(nonce, create_counterparty_selector()))
    }
}

/// What a signature waits for.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Job,
    WitnessAndPeer,
    Witness,
    Peer,
}

/// Runs `interrupt` at each stage, and passes the reply to `check_result`.
fn check_each_stage(
    interrupt: fn(&mut Replicas, RequestHeader),
    check_result: fn(&mut Replicas, &SignRequest, Option<Reply>, Stage),
) {
    for stage in [Stage::Job, Stage::WitnessAndPeer, Stage::Witness, Stage::Peer] {
        let replicas = &mut Replicas::start();
        let (header, request) = replicas.reserve_nonce();
        let network = &mut replicas.networks[0];
        network.holds_jobs = stage == Stage::Job;
        network.witnesses[0].is_paused = matches!(stage, Stage::WitnessAndPeer | Stage::Witness);
        let request_id = network.send_sign_request(request.clone());
        assert_eq!(network.held_jobs.is_empty(), stage != Stage::Job);
        if stage == Stage::Witness {
            replicas.run_for(Duration::from_millis(10));
        }
        assert_eq!(replicas.networks[0].get_reply(request_id), None, "{stage:?}");
        interrupt(replicas, header);
        let network = &mut replicas.networks[0];
        (network.holds_jobs, network.witnesses[0].is_paused) = (false, false);
        network.run_held_jobs();
        if network.witnesses[0].link.is_none() {
            network.connect_witness(0);
        }
        replicas.run_for(REQUEST_TIMEOUT + Duration::from_millis(100));
        let reply = replicas.networks[0].get_reply(request_id);
        check_result(replicas, &request, reply, stage);
    }
}

fn check_nonce_is_lost(_: &mut Replicas, _: &SignRequest, reply: Option<Reply>, stage: Stage) {
    assert_eq!(reply, Some(NONCE_LOST), "{stage:?}");
}

fn cancel_reservation(replicas: &mut Replicas, header: RequestHeader) {
    replicas.networks[0].send_records(&[ParentRecord::Cancel { attempt_id: header.attempt_id }]);
}

#[test]
fn uninterrupted_request_is_signed() {
    check_each_stage(
        |_, _| {},
        |_, _, reply, stage| assert_eq!(reply, Some(Reply::Signed), "{stage:?}"),
    );
}

#[test]
fn freeze_withholds_the_signature_until_it_is_lifted() {
    let freeze_signer = |replicas: &mut Replicas, _| {
        let network = &mut replicas.networks[0];
        network.signer.freeze(network.now, [1; 32]);
        network.run_until_idle();
    };
    check_each_stage(freeze_signer, |replicas, request, reply, stage| {
        assert_eq!(reply, Some(REFUSED), "{stage:?}");
        let network = &mut replicas.networks[0];
        let description = network.signer.describe_partial_service().unwrap();
        assert!(description.starts_with("is frozen"), "{stage:?}: {description}");
        network.signer.unfreeze(network.now);
        network.run_until_idle();
        replicas.run_for(Duration::from_millis(100));
        let request_id = replicas.networks[0].send_repeat(request);
        replicas.run_for(Duration::from_millis(100));
        assert_eq!(replicas.networks[0].get_reply(request_id), Some(Reply::Signed), "{stage:?}");
    });
}

#[test]
fn cancellation_erases_the_signature() {
    check_each_stage(cancel_reservation, check_nonce_is_lost);
}

#[test]
fn slot_reuse_erases_the_signature() {
    let reuse_slot = |replicas: &mut Replicas, header| {
        cancel_reservation(replicas, header);
        let header = replicas.networks[0].create_header();
        replicas.networks[0].send_records(&[ParentRecord::Commit { header, is_reserved: true }]);
    };
    check_each_stage(reuse_slot, |replicas, request, reply, stage| {
        check_nonce_is_lost(replicas, request, reply, stage);
        assert_eq!(replicas.networks[1].signer.get_table_status().unwrap().entry_count, 1);
    });
}

#[test]
fn restore_from_a_snapshot_erases_the_signature() {
    let restore_signer = |replicas: &mut Replicas, _| {
        let network = &mut replicas.networks[0];
        network.signer.handle_restore(network.now, &[3; 32]);
        network.run_until_idle();
    };
    check_each_stage(restore_signer, check_nonce_is_lost);
}

#[test]
fn another_parent_cannot_block_a_cancellation() {
    // A node learns the attempt IDs of its tree, and its process may host another parent of that tree's signers.
    for [owner, other] in [["parent", "second-parent"], ["second-parent", "parent"]] {
        let replicas = &mut Replicas::start();
        let header = replicas.networks[0].create_header();
        for (network, parent_name) in replicas.networks.iter_mut().zip([owner, other]) {
            network.open_link(LinkId(100), parent_name);
            network.send_records(&[ParentRecord::Commit { header, is_reserved: true }]);
        }
        replicas.run_for(Duration::from_millis(100));
        let network = &mut replicas.networks[0];
        let Some(Reply::Nonce(nonce)) = network.get_reply(header.request_id) else {
            panic!("expected a nonce")
        };
        let request = network.create_sign_request(nonce, create_counterparty_selector());
        network.send_sign_request(request.clone());
        replicas.run_for(Duration::from_millis(100));
        cancel_reservation(replicas, header);
        replicas.run_for(Duration::from_millis(100));
        let request_id = replicas.networks[0].send_repeat(&request);
        assert_eq!(replicas.networks[0].get_reply(request_id), Some(NONCE_LOST), "{owner}");
        let status = replicas.networks[2].signer.get_table_status().unwrap();
        assert_eq!(status.entry_count, 1, "{owner}: the other parent's entry remains");
    }
}
