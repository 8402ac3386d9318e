//! Clones made by replaying a signer's inputs. `nestsig-rollback` repeats these with `fork`.

use nestsig_node::signer::{ReplicaProcess, Signer};
use nestsig_node::witness::Witness;
use nestsig_wire::ParentRecord;
use nestsig_wire::machine::{Event, PeerId, StateMachine};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::network::*;

/// Returns a signer restored to before it signed with the first of two nonces, and those nonces.
fn restore_signer() -> (Network, [Nonce; 2]) {
    let [mut network, mut snapshot] = [Network::start(), Network::start()];
    let nonces = [(); 2].map(|()| network.commit_nonce(false));
    assert_eq!(nonces, [(); 2].map(|()| snapshot.commit_nonce(false)));
    assert_eq!(network.sign_with_nonce(nonces[0], TREE_KEY), Reply::Signed);
    network.signer = snapshot.signer;
    (network, nonces)
}

fn replay_witness_frames(network: &mut Network) {
    for frame in network.witnesses[0].replies.clone() {
        network.deliver_event(Event::OutboundFrame { peer: PeerId(0), frame });
    }
}

#[test]
fn restored_signer_erases_its_nonces_and_issues_different_ones() {
    let (mut network, nonces) = restore_signer();
    assert_eq!(nonces.map(|nonce| network.sign_with_nonce(nonce, TREE_KEY)), [NONCE_LOST; 2]);
    let fresh = network.commit_nonce(false);
    let mut original = Network::start();
    for nonce in [(); 32].map(|()| original.commit_nonce(false)) {
        assert!(nonce.id != fresh.id && nonce.contribution.nonce != fresh.contribution.nonce);
    }
    assert_eq!(network.sign_with_nonce(fresh, TREE_KEY), Reply::Signed);
}

#[test]
fn replayed_acknowledgement_releases_nothing() {
    let (mut network, nonces) = restore_signer();
    network.witnesses[0].is_paused = true;
    let request_id = network.start_signing(nonces[0], TREE_KEY);
    replay_witness_frames(&mut network);
    assert_eq!(network.get_reply(request_id), None);
}

#[test]
fn conflict_discards_the_results_of_running_jobs() {
    let (mut network, nonces) = restore_signer();
    network.holds_jobs = true;
    let held_id = network.start_signing(nonces[0], TREE_KEY);
    network.send_records(&[ParentRecord::Refill { count: 1, is_urgent: true }]);
    network.holds_jobs = false;
    assert_eq!(network.held_jobs.len(), 2);

    assert_eq!(network.sign_with_nonce(nonces[1], TREE_KEY), NONCE_LOST);
    assert_eq!(network.sign_with_fresh_nonce(TREE_KEY), Reply::Signed);
    network.run_held_jobs();
    assert_eq!(network.get_reply(held_id), Some(NONCE_LOST));
    let Some(Reply::Nonce(refilled)) = network.get_reply(0) else { panic!("expected a nonce") };
    assert_eq!(network.sign_with_nonce(refilled, TREE_KEY), Reply::Signed);
}

#[test]
fn restored_signer_detects_the_rollback_when_it_reconnects() {
    let (mut network, nonces) = restore_signer();
    network.disconnect_witness(1);
    network.disconnect_witness(0);
    network.connect_witness(0);
    network.witnesses[0].is_paused = true;
    assert_eq!(network.sign_with_nonce(nonces[0], TREE_KEY), NONCE_LOST);
}

#[test]
fn rollback_is_counted_although_the_signer_has_already_changed_its_witness() {
    let (mut network, _) = restore_signer();
    network.disconnect_witness(0);
    assert_eq!(network.sign_with_fresh_nonce(TREE_KEY), Reply::Signed);
    network.connect_witness(0);
    assert_eq!(read_metric(&network.signer, "signer_nonce_erasures_total", "conflict"), 1.0);
    assert_eq!(read_metric(&network.witnesses[0].machine, "witness_conflicts_total", ""), 1.0);
    assert_eq!(network.sign_with_fresh_nonce(TREE_KEY), Reply::Signed);
}

#[test]
fn rollback_is_counted_although_the_original_signed_only_through_another_witness() {
    let [mut network, snapshot] = [Network::start(), Network::start()];
    network.disconnect_witness(0);
    assert_eq!(network.sign_with_fresh_nonce(TREE_KEY), Reply::Signed);
    network.connect_witness(0);
    network.signer = snapshot.signer;
    network.disconnect_witness(1);
    network.connect_witness(1);
    assert_eq!(read_metric(&network.signer, "signer_nonce_erasures_total", "conflict"), 1.0);
}

fn start_with_settings() -> Network {
    let mut network = Network::start_without_witnesses();
    network.signer.set_settings_digest(ReplicaProcess::new(b"replica", [1; 8], 1000), [1; 32]);
    (0..2).for_each(|index| network.connect_witness(index));
    network
}

fn change_settings(network: &mut Network, version: u8) {
    network
        .signer
        .set_settings_digest(ReplicaProcess::new(b"replica", [1; 8], 1000), [version; 32]);
    network.run_until_idle();
}

/// Restores the signer to before `run_original`, lets it read the settings `disk_version`, and
/// reconnects it to one witness. Returns whether it signs.
fn can_sign_after_rollback(run_original: fn(&mut Network), disk_version: u8) -> bool {
    let [mut network, snapshot] = [start_with_settings(), start_with_settings()];
    run_original(&mut network);
    network.signer = snapshot.signer;
    (0..2).for_each(|index| network.disconnect_witness(index));
    change_settings(&mut network, disk_version);
    network.connect_witness(1);
    let is_signed = network.sign_with_fresh_nonce(TREE_KEY) == Reply::Signed;
    assert_eq!(network.signer.policy().is_frozen, !is_signed);
    is_signed
}

#[test]
fn restored_signer_freezes_itself_exactly_if_it_may_have_missed_a_change_of_its_settings() {
    assert!(can_sign_after_rollback(|network| _ = network.sign_with_fresh_nonce(TREE_KEY), 1));
    assert!(can_sign_after_rollback(|network| change_settings(network, 1), 1));
    assert!(can_sign_after_rollback(|network| change_settings(network, 2), 2));
    assert!(!can_sign_after_rollback(|network| change_settings(network, 2), 1));
    let change_twice =
        |network: &mut _| (2..4).for_each(|version| change_settings(network, version));
    assert!(!can_sign_after_rollback(change_twice, 2));
    let shut_down = |network: &mut Network| {
        network.signer.begin_shutdown(network.now);
        network.run_until_idle();
    };
    assert!(!can_sign_after_rollback(shut_down, 1));
}

/// Replaces the signer by a new process of `replica` with the settings `version`, and returns the old one.
fn restart_signer(network: &mut Network, replica: &[u8], version: u8) -> Signer {
    let mut signer = Network::start_without_witnesses().signer;
    signer.set_settings_digest(ReplicaProcess::new(replica, [2; 8], 2000), [version; 32]);
    replace_signer(network, signer)
}

fn replace_signer(network: &mut Network, signer: Signer) -> Signer {
    let previous = std::mem::replace(&mut network.signer, signer);
    (0..2).for_each(|index| network.disconnect_witness(index));
    (0..2).for_each(|index| network.connect_witness(index));
    previous
}

#[test]
fn restored_signer_learns_of_a_change_by_a_later_process_of_its_own_replica() {
    assert!(!can_sign_after_rollback(|network| _ = restart_signer(network, b"replica", 2), 1));
    assert!(can_sign_after_rollback(|network| _ = restart_signer(network, b"replica", 2), 2));
    assert!(can_sign_after_rollback(|network| _ = restart_signer(network, b"replica", 1), 1));
    assert!(can_sign_after_rollback(|network| _ = restart_signer(network, b"other", 2), 1));
}

#[test]
fn restored_signer_learns_of_a_change_after_a_restart_of_its_witness() {
    fn restart_witness(network: &mut Network) {
        network.disconnect_witness(1);
        network.witnesses[1].machine = Witness::new([9; 32]);
        network.connect_witness(1);
    }
    assert!(can_sign_after_rollback(restart_witness, 1));
    assert!(!can_sign_after_rollback(
        |network| _ = (restart_witness(network), change_settings(network, 2)),
        1
    ));
    assert!(!can_sign_after_rollback(
        |network| _ = (change_settings(network, 2), restart_witness(network)),
        1
    ));
}

#[test]
fn two_witness_processes_behind_one_address_freeze_no_signer() {
    for seed in 0..100 {
        let (mut network, mut rng) = (start_with_settings(), ChaCha8Rng::seed_from_u64(seed));
        let mut standby = Witness::new([9; 32]);
        for step in 0..20 {
            match rng.random_range(0..4) {
                _ if step == 10 => {
                    network.witnesses[0].drops_replies = false;
                    restart_signer(&mut network, b"replica", 5);
                }
                0 | 1 => change_settings(&mut network, rng.random_range(1..5)),
                2 => network.witnesses[0].drops_replies = true,
                _ => {
                    network.disconnect_witness(0);
                    network.witnesses[0].drops_replies = false;
                    std::mem::swap(&mut network.witnesses[0].machine, &mut standby);
                    network.connect_witness(0);
                }
            }
            assert!(!network.signer.policy().is_frozen, "seed {seed}, step {step}");
        }
    }
}

#[test]
fn copy_from_before_the_first_write_learns_of_a_change() {
    let is_copy_frozen = |run_original: fn(&mut Network), restore_count| {
        let (mut network, mut copy) = (start_with_settings(), Network::start_without_witnesses());
        change_settings(&mut copy, 1);
        run_original(&mut network);
        copy.signer.set_restore_count(restore_count);
        replace_signer(&mut network, copy.signer);
        network.signer.policy().is_frozen
    };
    for restore_count in [0, 1] {
        assert!(!is_copy_frozen(|_| {}, restore_count));
        assert!(is_copy_frozen(|network| change_settings(network, 2), restore_count));
    }
    assert!(is_copy_frozen(|network| _ = restart_signer(network, b"replica", 2), 1));
    assert!(is_copy_frozen(|network| network.witnesses[0].machine = Witness::new([9; 32]), 1));
}

#[test]
fn copy_learns_of_a_return_to_the_settings_that_it_last_recorded() {
    let [mut network, copy] = [(); 2].map(|()| {
        let mut network = start_with_settings();
        (0..2).for_each(|index| network.disconnect_witness(index));
        change_settings(&mut network, 2);
        network
    });
    (0..2).for_each(|index| network.connect_witness(index));
    change_settings(&mut network, 1);
    replace_signer(&mut network, copy.signer);
    assert!(network.signer.policy().is_frozen);
}

#[test]
fn predecessor_with_a_later_clock_freezes_no_signer() {
    let (mut network, mut signer) =
        (start_with_settings(), Network::start_without_witnesses().signer);
    signer.set_settings_digest(ReplicaProcess::new(b"replica", [2; 8], 10), [2; 32]);
    replace_signer(&mut network, signer);
    assert!(!network.signer.policy().is_frozen);
}

#[test]
fn own_former_settings_at_another_witness_freeze_no_signer() {
    let mut network = start_with_settings();
    network.disconnect_witness(0);
    (2..5).for_each(|version| change_settings(&mut network, version));
    network.disconnect_witness(1);
    change_settings(&mut network, 5);
    network.witnesses[0].machine =
        std::mem::replace(&mut network.witnesses[1].machine, Witness::new([9; 32]));
    network.connect_witness(0);
    assert!(!network.signer.policy().is_frozen);
}

#[test]
fn stopping_process_and_its_successor_do_not_freeze_each_other() {
    let mut network = start_with_settings();
    let mut predecessor = restart_signer(&mut network, b"replica", 2);
    predecessor.begin_shutdown(network.now);
    let successor = replace_signer(&mut network, predecessor);
    let predecessor = replace_signer(&mut network, successor);
    assert!(!predecessor.policy().is_frozen && !network.signer.policy().is_frozen);
}

#[test]
fn known_copy_freezes_itself_only_if_a_witness_restarted_before_it_answered_the_copy() {
    for is_answered in [false, true] {
        let mut network = start_with_settings();
        (0..2).for_each(|index| network.disconnect_witness(index));
        network.signer.set_restore_count(1);
        if is_answered {
            network.connect_witness(0);
            network.disconnect_witness(0);
            network.signer.set_restore_count(1);
        }
        network.witnesses[0].machine = Witness::new([9; 32]);
        network.connect_witness(0);
        assert_eq!(network.signer.policy().is_frozen, !is_answered);
    }
}

#[test]
fn rollback_freezes_a_signer_once_unless_it_is_restored_again() {
    for is_restored_again in [false, true] {
        let [mut network, snapshot] = [start_with_settings(), start_with_settings()];
        change_settings(&mut network, 2);
        network.signer = snapshot.signer;
        (0..2).for_each(|index| network.disconnect_witness(index));
        network.connect_witness(0);
        let mut policy = network.signer.policy().clone();
        assert!(std::mem::take(&mut policy.is_frozen));
        network.signer.set_policy(network.now, policy);
        network.signer.set_restore_count(is_restored_again.into());
        network.connect_witness(1);
        assert_eq!(network.signer.policy().is_frozen, is_restored_again);
    }
}

#[test]
fn no_fault_of_a_witness_freezes_a_signer_that_was_not_restored() {
    for seed in 0..200 {
        let (mut network, mut rng) = (start_with_settings(), ChaCha8Rng::seed_from_u64(seed));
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
                        network.witnesses[index].machine = Witness::new(rng.random());
                    }
                    network.connect_witness(index);
                }
            }
            network.run_until_idle();
            assert!(!network.signer.policy().is_frozen, "seed {seed}, step {step}");
        }
        network.disconnect_witness(0);
        network.disconnect_witness(1);
        (network.witnesses[0].is_paused, network.witnesses[0].drops_replies) = (false, false);
        network.connect_witness(0);
        assert_eq!(network.sign_with_fresh_nonce(TREE_KEY), Reply::Signed, "seed {seed}");
    }
}
