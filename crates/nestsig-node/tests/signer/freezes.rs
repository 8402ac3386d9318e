//! Freezes and settings that the witnesses record, and signers that return with an older disk or memory.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use nestsig_node::signer::{ReplicaState, Signer, StateChange};
use nestsig_node::witness::{
    LegacyRegisters, RecordRequest, SettingsVersion, SignerRecord, SignerRecords, Witness,
    WitnessReply, WitnessRequest, compute_initial_head,
};
use nestsig_wire::machine::{Action, Event, LinkId, StateMachine};
use nestsig_wire::{decode_frame, encode_frame};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::network::*;

/// The latest change's number and the records that a witness has submitted.
type SaveRequest = Arc<Mutex<(u64, SignerRecords)>>;

/// Returns a process of the replica `id` whose disk has the settings `digest` under `number`.
fn create_signer(id: u8, number: u64, digest: u8) -> Signer {
    let Network { mut signer, now, .. } = Network::start_without_witnesses();
    let settings = SettingsVersion { number, digest: [digest; 32] };
    let replica =
        ReplicaState { id: [id; 32], settings, legacy_freeze: [7; 12], is_outdated: false };
    signer.load_replica(now, replica);
    signer
}

fn start_network() -> Network {
    let mut network = Network::start();
    replace_signer(&mut network, create_signer(1, 1, 1), &[0, 1]);
    network
}

/// Connects `signer` to the `reachable` witnesses, and returns its predecessor.
fn replace_signer(network: &mut Network, signer: Signer, reachable: &[usize]) -> Signer {
    for index in 0..2 {
        if network.witnesses[index].link.is_some() {
            network.disconnect_witness(index);
        }
    }
    let previous = std::mem::replace(&mut network.signer, signer);
    reachable.iter().for_each(|index| network.connect_witness(*index));
    previous
}

/// Leaves the witness disconnected.
fn restart_witness(network: &mut Network, index: usize, records: SignerRecords) -> SaveRequest {
    if network.witnesses[index].link.is_some() {
        network.disconnect_witness(index);
    }
    let request = SaveRequest::new(Mutex::new((0, records.clone())));
    let mut witness = Witness::new([network.create_header().request_id as u8; 32]);
    let submitted = request.clone();
    witness.enable_storage(records, move |count, records| {
        *submitted.lock().unwrap() = (count, records)
    });
    network.witnesses[index].machine = witness;
    request
}

fn freeze_signer(network: &mut Network, id: u8) {
    network.signer.freeze(network.now, [id; 32]);
    network.run_until_idle();
}

fn unfreeze_signer(network: &mut Network) {
    network.signer.unfreeze(network.now);
    network.run_until_idle();
}

fn change_settings(network: &mut Network, digest: u8) {
    network.signer.set_settings_digest([digest; 32]);
    network.run_until_idle();
}

fn can_sign(network: &mut Network) -> bool {
    let reply = match network.request_nonce(false) {
        Reply::Nonce(nonce) => network.sign_with_nonce(nonce, TREE_KEY),
        failure => failure,
    };
    let is_outdated = network.signer.get_stop_cause() == Some(StateChange::Outdated);
    let failure = if is_outdated { UNAVAILABLE } else { REFUSED };
    assert!([Reply::Signed, failure].contains(&reply), "{reply:?}");
    reply == Reply::Signed
}

fn count_frozen_witnesses(network: &Network) -> usize {
    let read_gauge = |node: &WitnessNode| read_metric(&node.machine, "witness_frozen_signers", "");
    network.witnesses.iter().map(read_gauge).sum::<f64>() as usize
}

/// Sends `requests` to witness 0 on `link`. Returns the replies, or `None` if it closes the link.
fn send_requests(
    network: &mut Network,
    link: u64,
    requests: &[WitnessRequest],
) -> Option<Vec<WitnessReply>> {
    let (witness, link, mut actions) =
        (&mut network.witnesses[0].machine, LinkId(link), Vec::new());
    witness.handle_event(network.now, Event::InboundOpened { link, peer_name: "leaf".into() });
    witness.handle_event(
        network.now,
        Event::InboundFrame { link, frame: encode_frame(requests.to_vec()) },
    );
    witness.advance(network.now, &mut actions);
    let Action::SendInbound { frame, .. } = actions.remove(0) else { return None };
    Some(decode_frame(frame).map(Result::unwrap).collect())
}

#[test]
fn freeze_stops_every_replica_of_the_name_and_spreads_to_their_other_witnesses() {
    for id in [1, 2] {
        let mut network = start_network();
        network.disconnect_witness(1);
        freeze_signer(&mut network, 1);
        replace_signer(&mut network, create_signer(id, 1, 1), &[0, 1]);
        assert!(!can_sign(&mut network));
        assert_eq!(network.state_changes, [StateChange::Frozen]);
        assert_eq!(count_frozen_witnesses(&network), 2);
        unfreeze_signer(&mut network);
        assert!(can_sign(&mut network));
        assert_eq!(count_frozen_witnesses(&network), 0);
    }
}

#[test]
fn witness_acknowledges_nothing_for_a_signer_that_has_missed_the_freeze() {
    let mut network = start_network();
    let replies = send_requests(&mut network, 900, &[WitnessRequest::Register]).unwrap();
    let [WitnessReply::Registered { token }] = replies[..] else { panic!("{replies:?}") };
    network.witnesses[0].drops_replies = true;
    let snapshot = start_network().signer;
    freeze_signer(&mut network, 1);
    let previous_head = compute_initial_head(&token);
    let extension = WitnessRequest::Extend { token, previous_head, batch_digest: [1; 32] };
    assert_eq!(send_requests(&mut network, 900, &[extension]), None);

    (network.signer, network.witnesses[0].drops_replies) = (snapshot, false);
    network.disconnect_witness(1);
    let nonce = network.commit_nonce(false);
    let request_id = network.start_signing(nonce, TREE_KEY);
    assert!(network.witnesses[0].link.is_none());
    network.connect_witness(0);
    assert_eq!(network.get_reply(request_id), Some(REFUSED));
}

#[test]
fn freeze_during_a_batch_keeps_the_reservations_and_the_chain() {
    let mut network = start_network();
    let [pooled, reserved] = [false, true].map(|is_reserved| network.commit_nonce(is_reserved));
    network.holds_jobs = true;
    let request_id = network.start_signing(pooled, TREE_KEY);
    network.holds_jobs = false;
    freeze_signer(&mut network, 1);
    network.run_held_jobs();
    assert_eq!(network.get_reply(request_id), Some(REFUSED));
    network.advance_clock(Duration::from_secs(5));
    assert!(!can_sign(&mut network));
    unfreeze_signer(&mut network);
    assert_eq!(network.sign_with_nonce(reserved, create_counterparty_selector()), Reply::Signed);
}

#[test]
fn returning_witness_freezes_a_resumed_signer_only_with_a_later_freeze() {
    for is_repeated in [false, true] {
        let mut network = start_network();
        freeze_signer(&mut network, 1);
        network.disconnect_witness(1);
        unfreeze_signer(&mut network);
        let resumed = replace_signer(&mut network, create_signer(1, 1, 1), &[1]);
        if is_repeated {
            freeze_signer(&mut network, 2);
            // A copy from during the first freeze does not bring back its ID.
            freeze_signer(&mut network, 1);
        }
        replace_signer(&mut network, resumed, &[1]);
        assert_eq!(can_sign(&mut network), !is_repeated);
    }
}

#[test]
fn replicas_that_share_a_witness_resume_one_at_a_time() {
    let mut network = start_network();
    freeze_signer(&mut network, 1);
    let first = replace_signer(&mut network, create_signer(2, 1, 1), &[0, 1]);
    unfreeze_signer(&mut network);
    let second = replace_signer(&mut network, first, &[0, 1]);
    assert!(!can_sign(&mut network));
    replace_signer(&mut network, second, &[0, 1]);
    assert!(can_sign(&mut network));
}

#[test]
fn freeze_counts_as_saved_only_after_the_write_that_contains_it() {
    let mut network = start_network();
    let request = restart_witness(&mut network, 0, SignerRecords::new());
    network.connect_witness(0);
    let finish_save = |network: &mut Network, change_count| {
        network.witnesses[0].machine.finish_save(network.now, change_count);
        network.flush_witness(0);
        read_metric(&network.signer, "signer_witness_settings_saved", "w0") == 1.0
    };
    let first_count = request.lock().unwrap().0;
    assert!(finish_save(&mut network, first_count));
    network.witnesses[0].is_paused = true;
    freeze_signer(&mut network, 1);
    assert!(!finish_save(&mut network, first_count));
    network.witnesses[0].is_paused = false;
    network.run_until_idle();
    assert!(!finish_save(&mut network, first_count));
    let second_count = request.lock().unwrap().0;
    assert!(finish_save(&mut network, second_count));
}

#[test]
fn replica_is_outdated_exactly_if_it_lacks_its_own_latest_settings() {
    for (signer, is_outdated) in [
        (create_signer(1, 1, 1), true),
        (create_signer(1, 2, 3), true),
        (create_signer(1, 0, 2), false),
        (create_signer(1, 3, 1), false),
        (create_signer(2, 1, 1), false),
    ] {
        let mut network = start_network();
        change_settings(&mut network, 2);
        replace_signer(&mut network, signer, &[0]);
        assert_eq!(can_sign(&mut network), !is_outdated);
        assert_eq!(network.state_changes.contains(&StateChange::Outdated), is_outdated);
        assert_eq!(count_frozen_witnesses(&network), 0);
    }
}

#[test]
fn outdated_replica_leaves_every_request_to_its_siblings_until_it_is_frozen_or_resumed() {
    let mut network = start_network();
    // A failover would erase the pooled nonce.
    network.disconnect_witness(1);
    let [pooled, reserved] = [false, true].map(|is_reserved| network.commit_nonce(is_reserved));
    let settings = SettingsVersion { number: 2, digest: [2; 32] };
    let request = RecordRequest::SetSettings { replica: [1; 32], settings, legacy_freeze: [7; 12] };
    let (witness, link) = (&mut network.witnesses[0].machine, LinkId(900));
    witness.handle_event(network.now, Event::InboundOpened { link, peer_name: "leaf".into() });
    let frame = encode_frame([WitnessRequest::Record(request)]);
    witness.handle_event(network.now, Event::InboundFrame { link, frame });
    witness.handle_event(network.now, Event::InboundClosed { link });
    network.disconnect_witness(0);
    network.witnesses[0].machine.advance(network.now, &mut Vec::new());
    network.connect_witness(0);

    assert!(!network.signer.is_ready());
    assert_eq!(network.sign_with_nonce(pooled, TREE_KEY), UNAVAILABLE);
    assert_eq!(network.sign_with_nonce(reserved, create_counterparty_selector()), UNAVAILABLE);
    assert_eq!(
        [false, true].map(|is_reserved| network.request_nonce(is_reserved)),
        [UNAVAILABLE; 2]
    );
    freeze_signer(&mut network, 1);
    assert_eq!(network.sign_with_fresh_nonce(TREE_KEY), REFUSED);
    unfreeze_signer(&mut network);
    assert!(network.signer.is_ready());
    assert_eq!(network.sign_with_nonce(reserved, create_counterparty_selector()), Reply::Signed);
}

#[test]
fn only_unfreeze_lets_an_outdated_replica_replace_the_settings() {
    let mut network = start_network();
    change_settings(&mut network, 2);
    replace_signer(&mut network, create_signer(1, 1, 1), &[0]);
    [3, 4, 1].into_iter().for_each(|digest| change_settings(&mut network, digest));
    assert!(!can_sign(&mut network));
    replace_signer(&mut network, create_signer(1, 1, 1), &[0]);
    assert!(!can_sign(&mut network));
    unfreeze_signer(&mut network);
    network.connect_witness(1);
    assert!(can_sign(&mut network));
    replace_signer(&mut network, create_signer(1, 2, 2), &[1]);
    assert!(!can_sign(&mut network));
}

#[test]
fn saved_register_is_shown_to_an_earlier_signer_and_freezes_a_current_one_once() {
    let (mut network, mut token) = (start_network(), [0; 32]);
    token[..16].copy_from_slice(b"nestsig/register");
    let legacy_registers = LegacyRegisters([(token, [7; 32])].into());
    let record = SignerRecord { legacy_registers, ..SignerRecord::default() };
    restart_witness(&mut network, 0, [("leaf".into(), record)].into());
    let mut head = [7; 32];
    head[20] = 0x87;
    assert_eq!(
        send_requests(&mut network, 900, &[WitnessRequest::Resume { token }; 2]).unwrap(),
        [WitnessReply::Resumed { token, head }, WitnessReply::UnknownIncarnation { token }]
    );
    network.connect_witness(0);
    assert!(!can_sign(&mut network));
    unfreeze_signer(&mut network);
    replace_signer(&mut network, create_signer(1, 1, 1), &[0]);
    assert!(can_sign(&mut network));
}

/// Earlier processes return with their memory, and new ones start on the first disk.
#[test]
fn no_sequence_of_restores_lifts_the_latest_freeze() {
    for seed in 0..200 {
        let (mut network, mut rng) = (start_network(), ChaCha8Rng::seed_from_u64(seed));
        let mut disks =
            [0, 1].map(|index| restart_witness(&mut network, index, SignerRecords::new()));
        let (mut snapshots, mut is_freeze_saved) = (Vec::new(), false);
        network.connect_witness(0);
        for step in 0..30 {
            let reachable = [&[0][..], &[1], &[0, 1], &[1, 0]][rng.random_range(0..4)];
            match rng.random_range(0..5) {
                0 => {
                    freeze_signer(&mut network, step);
                    is_freeze_saved = network.witnesses.iter().all(|node| node.link.is_some());
                }
                1 => {
                    unfreeze_signer(&mut network);
                    is_freeze_saved = false;
                }
                2 => {
                    let index = reachable[0];
                    let records = disks[index].lock().unwrap().1.clone();
                    disks[index] = restart_witness(&mut network, index, records);
                    network.connect_witness(index);
                }
                _ => {
                    let index = rng.random_range(0..=snapshots.len());
                    snapshots.push(create_signer(1, 1, 1));
                    let signer = snapshots.swap_remove(index);
                    snapshots.push(replace_signer(&mut network, signer, reachable));
                }
            }
            let is_stopped = network.signer.get_stop_cause().is_some();
            let is_enforced = is_stopped && count_frozen_witnesses(&network) == 2;
            assert!(!is_freeze_saved || is_enforced, "seed {seed}, step {step}");
        }
    }
}

#[test]
fn no_fault_or_old_file_of_a_witness_stops_a_signer_that_was_not_restored() {
    for seed in 0..200 {
        let (mut network, mut rng) = (start_network(), ChaCha8Rng::seed_from_u64(seed));
        let mut disks = vec![SaveRequest::default()];
        for step in 0..40 {
            let index = rng.random_range(0..2);
            match rng.random_range(0..6) {
                0 | 1 => change_settings(&mut network, rng.random_range(1..4)),
                2 => network.witnesses[index].is_paused ^= true,
                3 => network.witnesses[index].drops_replies = true,
                fault => {
                    network.disconnect_witness(index);
                    network.witnesses[index].drops_replies = false;
                    if fault == 5 {
                        let records =
                            disks[rng.random_range(0..disks.len())].lock().unwrap().1.clone();
                        disks.push(restart_witness(&mut network, index, records));
                    }
                    network.connect_witness(index);
                }
            }
            network.run_until_idle();
            assert_eq!(network.signer.get_stop_cause(), None, "seed {seed}, step {step}");
        }
        (0..2).for_each(|index| network.disconnect_witness(index));
        (network.witnesses[0].is_paused, network.witnesses[0].drops_replies) = (false, false);
        network.connect_witness(0);
        assert!(can_sign(&mut network), "seed {seed}");
    }
}
