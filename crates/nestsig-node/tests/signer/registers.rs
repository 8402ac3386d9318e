//! What the witnesses save of a replica's settings, and which processes they stop.

use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};

use nestsig_node::signer::{Policy, RecordState, ReplicaProcess, Signer};
use nestsig_node::witness::{SavedRegister, Witness};
use nestsig_wire::machine::StateMachine;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::network::*;

/// The latest change's number and the registers that a witness has submitted.
type SaveRequest = Arc<Mutex<(u64, Vec<SavedRegister>)>>;

fn set_settings(signer: &mut Signer, start_time_us: u64, version: u8) {
    let process = ReplicaProcess::from_saved_start_time(b"replica", start_time_us);
    signer.set_settings_digest(process, [version; 32]);
}

fn create_signer(start_time_us: u64, version: u8) -> Signer {
    let mut signer = Network::start_without_witnesses().signer;
    set_settings(&mut signer, start_time_us, version);
    signer
}

/// Returns a network whose signer started at 1,000 with the settings 1, and has only witness 0.
fn start_network() -> Network {
    let mut network = Network::start_without_witnesses();
    set_settings(&mut network.signer, 1000, 1);
    network.connect_witness(0);
    network
}

fn replace_signer(network: &mut Network, signer: Signer) -> Signer {
    let previous = std::mem::replace(&mut network.signer, signer);
    network.disconnect_witness(0);
    network.connect_witness(0);
    previous
}

fn restart_witness(network: &mut Network, registers: Vec<SavedRegister>) -> SaveRequest {
    let (request, mut witness) = (SaveRequest::default(), Witness::new(derive_seed(network)));
    let shared = request.clone();
    witness.enable_storage(registers, move |count, list| *shared.lock().unwrap() = (count, list));
    network.disconnect_witness(0);
    network.witnesses[0].machine = witness;
    network.connect_witness(0);
    request
}

/// Differs at each restart of the witness.
fn derive_seed(network: &Network) -> [u8; 32] {
    ChaCha8Rng::seed_from_u64(network.witnesses[0].frame_count as u64).random()
}

fn list_registers(request: &SaveRequest) -> Vec<SavedRegister> {
    request.lock().unwrap().1.clone()
}

#[test]
fn settings_count_as_saved_only_after_the_write_that_contains_them() {
    let mut network = start_network();
    let get_state = |network: &Network| network.signer.iter_record_states().next().unwrap().1;
    assert_eq!(get_state(&network), RecordState::Unsaved);
    let request = restart_witness(&mut network, Vec::new());
    let first_count = request.lock().unwrap().0;
    set_settings(&mut network.signer, 1000, 2);
    assert_eq!(network.sign_with_fresh_nonce(TREE_KEY), Reply::Signed);
    let second_count = request.lock().unwrap().0;
    for (count, is_saved, expected) in [
        (first_count, true, RecordState::Pending),
        (second_count, false, RecordState::Unsaved),
        (second_count, true, RecordState::Saved),
    ] {
        network.witnesses[0].machine.finish_save(network.now, count, is_saved);
        network.flush_witness(0);
        assert_eq!(get_state(&network), expected);
    }
    set_settings(&mut network.signer, 1000, 3);
    assert_eq!(get_state(&network), RecordState::Pending);
}

#[test]
fn saved_registers_restore_no_incarnation() {
    let mut network = start_network();
    let request = restart_witness(&mut network, Vec::new());
    let nonce = network.commit_nonce(true);
    restart_witness(&mut network, list_registers(&request));
    assert_eq!(network.sign_with_nonce(nonce, create_counterparty_selector()), NONCE_LOST);
    assert_eq!(network.sign_with_fresh_nonce(TREE_KEY), Reply::Signed);
}

#[test]
fn copy_freezes_itself_at_a_restarted_witness_if_it_may_have_missed_a_change() {
    for (version, restore_count, expected) in [(1, 0, false), (2, 0, true), (1, 1, true)] {
        let [mut network, mut copy] = [start_network(), start_network()];
        let request = restart_witness(&mut network, Vec::new());
        set_settings(&mut network.signer, 1000, version);
        network.run_until_idle();
        copy.signer.set_restore_count(restore_count);
        restart_witness(&mut copy, list_registers(&request));
        assert_eq!(copy.signer.policy().is_frozen, expected, "{version}, {restore_count}");
    }
}

#[test]
fn process_that_has_written_nothing_tells_a_successor_from_a_predecessor() {
    for (start_time_us, expected) in [(999, true), (1001, false)] {
        let mut network = start_network();
        replace_signer(&mut network, create_signer(start_time_us, 2));
        assert_eq!(network.signer.policy().is_frozen, expected);
    }
}

#[test]
fn every_copy_of_one_snapshot_freezes_itself() {
    let mut network = start_network();
    replace_signer(&mut network, create_signer(2000, 2));
    for _ in 0..3 {
        replace_signer(&mut network, start_network().signer);
        assert!(network.signer.policy().is_frozen);
    }
}

#[test]
fn link_that_has_missed_other_settings_releases_nothing() {
    for version in [1, 2] {
        let mut network = start_network();
        let (nonce, link) = (network.commit_nonce(false), network.witnesses[0].link);
        let copy = std::mem::replace(&mut network.signer, create_signer(2000, version));
        network.connect_witness(0);
        (network.signer, network.witnesses[0].link) = (copy, link);
        let request_id = network.start_signing(nonce, TREE_KEY);
        if version == 2 {
            assert_eq!(network.get_reply(request_id), None);
            network.connect_witness(0);
        }
        let expected = if version == 2 { REFUSED } else { Reply::Signed };
        assert_eq!(network.get_reply(request_id), Some(expected));
    }
}

#[test]
fn stopping_process_signs_only_while_its_successor_has_the_same_settings() {
    for (version, expected) in [(1, Reply::Signed), (2, NONCE_LOST)] {
        let mut network = start_network();
        let nonce = network.commit_nonce(false);
        network.signer.begin_shutdown(network.now);
        network.run_until_idle();
        let copy = replace_signer(&mut network, create_signer(2000, version));
        replace_signer(&mut network, copy);
        assert_eq!(network.sign_with_nonce(nonce, TREE_KEY), expected);
        assert!(!network.signer.policy().is_frozen);
    }
}

#[test]
fn no_restart_and_no_old_file_of_a_witness_freezes_a_signer_that_was_not_restored() {
    for seed in 0..100 {
        let (mut network, mut rng) = (start_network(), ChaCha8Rng::seed_from_u64(seed));
        let mut request = restart_witness(&mut network, Vec::new());
        let (mut files, mut start_time_us) = (vec![Vec::new()], 1000);
        for step in 0..30 {
            files.push(list_registers(&request));
            let (version, fault) = (rng.random_range(1..4), rng.random_range(0..7));
            network.witnesses[0].drops_replies &= fault < 3;
            match fault {
                0 => set_settings(&mut network.signer, start_time_us, version),
                1 => network.witnesses[0].drops_replies = true,
                2 => network.signer.begin_shutdown(network.now),
                3 | 4 => {
                    start_time_us += 100;
                    replace_signer(&mut network, create_signer(start_time_us, version));
                }
                _ => {
                    let file = files[rng.random_range(0..files.len())].clone();
                    request = restart_witness(&mut network, file);
                }
            }
            network.run_until_idle();
            let conflicts =
                read_metric(&network.witnesses[0].machine, "witness_conflicts_total", "");
            assert!(
                !network.signer.policy().is_frozen && conflicts == 0.0,
                "seed {seed}, step {step}"
            );
        }
    }
}

/// Applies the settings `version` a millisecond later. Version 2 is a freeze.
fn change_settings(network: &mut Network, version: u8) {
    network.advance_clock(Duration::from_millis(1));
    network.signer.set_policy(network.now, Policy { is_frozen: version == 2, ..Policy::default() });
    set_settings(&mut network.signer, 1000, version);
    network.run_until_idle();
}

/// Runs `prepare` on `N` networks with one clock, whose signers are then snapshots of one process.
fn create_copies<const N: usize>(prepare: impl Fn(&mut Network)) -> [Network; N] {
    static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);
    [(); N].map(|()| {
        let mut network = Network::start_at(*START_TIME);
        set_settings(&mut network.signer, 1000, 1);
        network.connect_witness(0);
        prepare(&mut network);
        network
    })
}

#[test]
fn freeze_in_another_execution_counts_even_if_this_one_has_sent_the_same_version() {
    for is_write_lost in [false, true] {
        let [mut network, first_copy] = create_copies(|_| {});
        network.witnesses[0].is_paused = is_write_lost;
        [2, 1].into_iter().for_each(|version| change_settings(&mut network, version));
        network.witnesses[0].inbox.clear();
        network.witnesses[0].is_paused = false;
        let second_copy = replace_signer(&mut network, first_copy.signer);
        change_settings(&mut network, 2);
        replace_signer(&mut network, second_copy);
        assert!(network.signer.policy().is_frozen, "is_write_lost: {is_write_lost}");
    }
}

#[test]
fn frozen_copy_does_not_replace_a_later_freeze_by_a_resumed_one() {
    let [mut network, frozen_copy, mut resumed_copy] =
        create_copies(|network| change_settings(network, 2));
    change_settings(&mut resumed_copy, 1);
    [1, 2].into_iter().for_each(|version| change_settings(&mut network, version));
    replace_signer(&mut network, frozen_copy.signer);
    replace_signer(&mut network, resumed_copy.signer);
    assert!(network.signer.policy().is_frozen);
}

#[test]
fn freeze_is_written_again_after_a_resumption_that_the_witness_has_missed() {
    for is_resumed_in_original in [false, true] {
        let [mut network, mut copy] = create_copies(|network| {
            change_settings(network, 2);
            network.disconnect_witness(0);
        });
        change_settings(&mut copy, 1);
        if is_resumed_in_original {
            change_settings(&mut network, 1);
        }
        change_settings(&mut network, 2);
        assert_eq!(network.signer.iter_record_states().next().unwrap().1, RecordState::Pending);
        network.connect_witness(0);
        replace_signer(&mut network, copy.signer);
        assert!(network.signer.policy().is_frozen, "{is_resumed_in_original}");
    }
}

#[test]
fn self_freeze_covers_only_earlier_values_of_a_witness_that_was_down() {
    for later_start_time_us in [None, Some(1000), Some(1001)] {
        let [mut network, mut copy] = create_copies(|network| {
            let [snapshot] = create_copies(|_| {});
            // Witness 1 has the larger version.
            network.connect_witness(1);
            network.disconnect_witness(0);
            [3, 4, 2].into_iter().for_each(|version| change_settings(network, version));
            network.connect_witness(0);
            network.disconnect_witness(1);
            replace_signer(network, snapshot.signer);
            assert!(network.signer.policy().is_frozen);
            change_settings(network, 1);
        });
        match later_start_time_us {
            None => {}
            Some(1000) => change_settings(&mut network, 2),
            Some(start_time_us) => {
                _ = replace_signer(&mut network, create_signer(start_time_us, 2))
            }
        }
        if later_start_time_us.is_some() {
            network.connect_witness(1);
            network.disconnect_witness(1);
        }
        std::mem::swap(&mut network.signer, &mut copy.signer);
        network.connect_witness(1);
        let is_frozen = network.signer.policy().is_frozen;
        assert_eq!(is_frozen, later_start_time_us.is_some(), "{later_start_time_us:?}");
    }
}
