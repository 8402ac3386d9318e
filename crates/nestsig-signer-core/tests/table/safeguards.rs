//! One execution for each safeguard, which reuses a nonce or loses a reservation without it. [`Cluster`] checks for the
//! reuse at every step. `journal/testing-the-table.md` lists the mutation that each test catches.

use nestsig_signer_core::table::{BindingFailure, EndCause};

use crate::cluster::*;
use crate::process::Input;

/// Returns a cluster in which [`A`] and [`B`] have signed [`X`], while the entry is still open at [`C`].
fn start_with_signature() -> (Cluster, u32) {
    let (mut cluster, slot) = Cluster::start_with_entry();
    assert!(cluster.sign_message(A, B, slot, X));
    (cluster, slot)
}

/// Delivers the first `frame_count` frames that `sender` has ever sent.
fn replay_first_frames(
    cluster: &mut Cluster,
    sender: ProcessId,
    receiver: ProcessId,
    frame_count: usize,
) {
    let frames = cluster.processes[sender].frames[..frame_count].to_vec();
    for (_, frame) in frames {
        cluster.apply_input(receiver, Input::StartMember);
        cluster.apply_input(receiver, Input::Frame(frame));
    }
}

#[test]
fn rolled_back_replica_that_merges_another_binding_gets_another_digest() {
    let (mut cluster, slot) = Cluster::start_with_entry();
    let clone = cluster.clone_process(A);
    for (peer, id, message) in [(B, A, X), (C, clone, Y)] {
        cluster.bind_message(peer, slot, message);
        cluster.drop_frames(peer, id);
        cluster.send_frames(peer, id);
        cluster.bind_message(id, slot, X);
        cluster.bind_message(id, slot, Y);
        cluster.flush_process(id);
        assert_eq!(cluster.processes[id].failures, [BindingFailure::Conflict]);
    }
    assert_eq!([A, clone].map(|id| cluster.processes[id].releases.len()), [1, 0]);
}

#[test]
fn no_other_witness_acknowledges_the_table_after_a_failover() {
    let (mut cluster, slot) = Cluster::start_with_entry();
    let (clone, token) = (cluster.clone_process(A), cluster.issue_token(0));
    cluster.apply_input(A, Input::FailOver(token));
    let is_signed = cluster.sign_message(A, B, slot, X);
    assert!(cluster.sign_message(clone, C, slot, Y) && !is_signed);
}

#[test]
fn partial_join_is_discarded_when_the_members_change() {
    let (mut cluster, slot) = Cluster::start_with_entry();
    let second_a = cluster.start_process(0);
    cluster.connect_pairs(&[(second_a, B)]);
    let second_b = cluster.join_process(1, [A, C]);
    assert!(cluster.sign_message(A, second_b, slot, X));
    cluster.connect_pairs(&[(second_a, C)]);
    assert!(!cluster.sign_message(second_a, C, slot, Y));
}

#[test]
fn discarded_join_leaves_no_confirmation() {
    let (mut cluster, slot) = Cluster::start_with_entry();
    cluster.bind_message(B, slot, X);
    let second_a = cluster.start_process(0);
    cluster.connect_pairs(&[(second_a, B)]);
    let second_b = cluster.join_process(1, [A, C]);
    cluster.send_frames(C, second_a);
    for peer in [second_b, C] {
        cluster.send_frames(second_a, peer);
        cluster.send_frames(peer, second_a);
    }
    assert!(cluster.processes[second_a].table.get_table_id().is_some());
    cluster.bind_message(second_a, slot, X);
    cluster.flush_process(second_a);
    assert!(cluster.sign_message(second_b, C, slot, Y));
}

/// Returns a successor of [`A`] that has the table of [`C`]. The transfer of [`B`] is on their link.
fn start_partial_join(cluster: &mut Cluster) -> ProcessId {
    let second_a = cluster.start_process(0);
    cluster.connect_pairs(&[(second_a, C)]);
    cluster.drop_frames(B, second_a);
    cluster.send_frames(second_a, B);
    cluster.flush_process(B);
    second_a
}

#[test]
fn frame_of_changes_says_nothing_about_unlisted_slots() {
    let (mut cluster, slot) = start_with_signature();
    let second_a = start_partial_join(&mut cluster);
    cluster.drop_frames(B, second_a);
    cluster.open_entry(B).unwrap();
    assert!(cluster.send_frames(B, second_a));
    assert!(!cluster.sign_message(second_a, C, slot, Y));
}

#[test]
fn join_waits_for_a_lost_part_of_a_transfer() {
    let (mut cluster, slot) = Cluster::start_with_entry();
    cluster.open_filler_entries(A);
    cluster.open_filler_entries(B);
    cluster.connect_all(&[A, B, C]);
    assert!(cluster.sign_message(A, B, slot, X));
    let second_a = start_partial_join(&mut cluster);
    cluster.pop_frame(B, second_a).unwrap();
    assert!(cluster.send_frames(B, second_a));
    assert!(!cluster.sign_message(second_a, C, slot, Y));
    cluster.connect_pairs(&[(second_a, B)]);
    assert!(cluster.sign_message(second_a, C, slot, X));
}

#[test]
fn join_copies_every_slot_of_a_transfer_in_several_parts() {
    let (mut cluster, _) = Cluster::start_with_entry();
    cluster.open_filler_entries(A);
    cluster.open_filler_entries(A);
    let slot = cluster.open_entry(A).unwrap();
    cluster.exchange_frames(&[(A, B), (A, C), (B, C)]);
    assert!(cluster.sign_message(A, B, slot, X));
    let second_a = cluster.join_process(0, [B, C]);
    let entry_count = cluster.processes[second_a].table.get_counts().entry_count;
    assert!(!cluster.sign_message(second_a, C, slot, Y));
    assert!(cluster.sign_message(second_a, C, slot, X));
    assert_eq!(entry_count, 2 * ENTRIES_PER_FRAME + 2);
}

#[test]
fn cached_nonce_does_not_sign_in_the_next_table() {
    let (mut cluster, slot) = start_with_signature();
    cluster.apply_input(C, Input::Fetch(slot));
    let ids = [cluster.start_process(0), cluster.start_process(1), C];
    cluster.connect_all(&ids);
    assert_eq!(cluster.open_entry(ids[0]), Some(slot));
    cluster.connect_all(&ids);
    cluster.apply_input(C, Input::Compute { slot, message: Y });
    cluster.apply_input(C, Input::Bind);
    cluster.connect_all(&ids);
    assert_eq!(cluster.processes[C].failures, [BindingFailure::Unavailable]);
    assert!(cluster.sign_message(C, ids[0], slot, Y), "the new entry has another nonce");
}

/// Signs, starts another member with `start_successor`, and replays the frames from before the signature to it.
fn replay_old_table(is_witness_dishonest: bool, start_successor: fn(&mut Cluster) -> ProcessId) {
    let mut cluster = Cluster::new(0, [is_witness_dishonest, false, false]);
    cluster.connect_all(&[A, B, C]);
    let slot = cluster.open_entry(A).unwrap();
    cluster.connect_all(&[A, B, C]);
    let frame_counts = [B, C].map(|peer| (peer, cluster.processes[peer].frames.len()));
    assert!(cluster.sign_message(A, B, slot, X));
    let successor = start_successor(&mut cluster);
    for (peer, frame_count) in frame_counts.repeat(2) {
        replay_first_frames(&mut cluster, peer, successor, frame_count);
    }
    assert!(!cluster.sign_message(successor, C, slot, Y));
    assert_eq!(cluster.processes[successor].table.get_table_id(), None);
}

#[test]
fn repeated_token_gives_a_restarted_process_another_member_id() {
    replay_old_table(true, |cluster| cluster.start_process(0));
}

#[test]
fn repeated_token_gives_the_next_member_of_a_process_another_id() {
    replay_old_table(true, |cluster| {
        cluster.register_again(A);
        A
    });
}

#[test]
fn join_ignores_frames_with_other_members() {
    replay_old_table(false, |cluster| cluster.start_process(0));
}

#[test]
fn two_bindings_close_the_entry() {
    let (mut cluster, slot) = start_with_signature();
    cluster.bind_message(C, slot, Y);
    let second_a = start_partial_join(&mut cluster);
    cluster.send_frames(B, second_a);
    assert!(!cluster.sign_message(second_a, C, slot, Y));
    assert!(cluster.processes[second_a].table.get_table_id().is_some());
    assert_eq!([second_a, C].map(|id| cluster.get_public_nonce(id, slot)), [None; 2]);
}

#[test]
fn replayed_frame_does_not_reopen_a_closed_entry() {
    let (mut cluster, slot) = start_with_signature();
    cluster.close_entry(B, slot);
    cluster.replay_frames(C, B);
    assert!(!cluster.sign_message(B, C, slot, Y));
}

#[test]
fn reflected_frame_confirms_nothing() {
    let (mut cluster, slot) = start_with_signature();
    cluster.bind_message(C, slot, Y);
    cluster.flush_process(C);
    let mut frame = cluster.processes[C].frames.last().unwrap().1.to_vec();
    cluster.apply_input(C, Input::Frame(frame[..].into()));
    frame[1] = 0;
    cluster.apply_input(C, Input::Frame(frame.into()));
    assert!(!cluster.is_confirmed(C, slot));
}

#[test]
fn table_is_dropped_when_its_witness_restarts() {
    let (mut cluster, slot) = Cluster::start_with_entry();
    let clone = cluster.clone_process(A);
    cluster.restart_witness(A);
    let results = [(A, B, X), (clone, C, Y)].map(|(id, peer, message)| {
        cluster.register_again(id);
        cluster.sign_message(id, peer, slot, message)
    });
    assert_eq!(results, [false; 2]);
    assert_eq!(cluster.processes[A].end_causes, [EndCause::IncarnationEnded]);
}

#[test]
fn only_one_of_two_clones_confirms_a_binding() {
    let (mut cluster, slot) = Cluster::start_with_entry();
    let clone = cluster.clone_process(B);
    assert!(cluster.sign_message(A, B, slot, X));
    assert!(!cluster.sign_message(C, clone, slot, Y));
}

#[test]
fn proposal_confirms_nothing() {
    let (mut cluster, slot) = Cluster::start_with_entry();
    let clone = cluster.clone_process(B);
    assert!(cluster.sign_message(A, B, slot, X));
    cluster.bind_message(clone, slot, Y);
    cluster.drop_frames(clone, C);
    assert!(cluster.send_frames(clone, C), "a proposal needs no witness");
    cluster.bind_message(C, slot, X);
    assert_eq!(cluster.processes[C].failures, [BindingFailure::Conflict]);
    assert!(!cluster.sign_message(C, clone, slot, Y));
}

#[test]
fn confirmed_signature_waits_for_its_own_witness() {
    let (mut cluster, slot) = Cluster::start_with_entry();
    let clone = cluster.clone_process(A);
    for (id, peer, message) in [(A, B, X), (clone, C, Y)] {
        cluster.bind_message(id, slot, message);
        cluster.bind_message(peer, slot, message);
        cluster.send_frames(peer, id);
        assert!(cluster.is_confirmed(id, slot));
        cluster.flush_process(id);
    }
    assert_eq!([A, clone].map(|id| cluster.processes[id].releases.len()), [1, 0]);
}

#[test]
fn witnessed_signature_waits_for_a_peer() {
    let (mut cluster, slot) = Cluster::start_with_entry();
    for (id, message) in [(A, X), (B, Y)] {
        cluster.bind_message(id, slot, message);
        assert!(cluster.flush_process(id));
    }
    assert!(cluster.signatures.is_empty());
}

#[test]
fn outranked_member_drops_its_table() {
    let (mut cluster, slot) = Cluster::start_with_entry();
    let second_a = cluster.join_process(0, [B, C]);
    assert!(cluster.sign_message(second_a, B, slot, X));
    assert!(!cluster.sign_message(A, C, slot, Y));
    assert_eq!(cluster.processes[A].end_causes, [EndCause::Outranked]);
}

#[test]
fn outranked_sender_confirms_nothing() {
    let (mut cluster, slot) = Cluster::start_with_entry();
    let second_a = cluster.join_process(0, [B, C]);
    assert!(cluster.sign_message(second_a, B, slot, X));
    cluster.bind_message(A, slot, Y);
    cluster.bind_message(C, slot, Y);
    assert!(cluster.send_frames(A, C) && cluster.flush_process(C));
    assert!(!cluster.is_confirmed(C, slot));
}

#[test]
fn join_needs_both_peers() {
    let (mut cluster, slot) = start_with_signature();
    let second_a = cluster.start_process(0);
    cluster.connect_pairs(&[(second_a, C)]);
    assert!(!cluster.sign_message(second_a, C, slot, Y));
}

#[test]
fn join_needs_peers_with_one_table() {
    let (mut cluster, slot) = start_with_signature();
    let [second_a, second_b] = [0, 1].map(|index| cluster.start_process(index));
    cluster.send_frames(C, second_a);
    cluster.connect_pairs(&[(second_a, second_b)]);
    cluster.connect_pairs(&[(second_a, C)]);
    assert!(!cluster.sign_message(second_a, C, slot, Y));
}

#[test]
fn table_that_neither_peer_names_is_abandoned() {
    let (mut cluster, _) = Cluster::start_with_entry();
    let ids = [cluster.start_process(0), cluster.start_process(1), C];
    cluster.connect_all(&ids);
    assert!(cluster.has_common_table(&ids), "no common table");
    assert_eq!(cluster.processes[C].end_causes, [EndCause::Abandoned]);
}

#[test]
fn entry_is_confirmed_only_when_it_survives_its_issuer() {
    let (mut cluster, _) = Cluster::start_with_entry();
    let slot = cluster.open_entry(A).unwrap();
    cluster.flush_process(A);
    assert!(!cluster.is_confirmed(A, slot), "no peer has the entry");
    cluster.exchange_frames(&[(A, B)]);
    assert!(cluster.is_confirmed(A, slot));
    let second_a = cluster.join_process(0, [B, C]);
    assert_eq!(cluster.get_public_nonce(second_a, slot), cluster.get_public_nonce(A, slot));
}

#[test]
fn unconfirmed_entry_of_a_predecessor_has_another_nonce() {
    let (mut cluster, _) = Cluster::start_with_entry();
    let slot = cluster.open_entry(A).unwrap();
    let second_a = cluster.join_process(0, [B, C]);
    assert_eq!(cluster.open_entry(second_a), Some(slot));
    assert_ne!(cluster.get_public_nonce(second_a, slot), cluster.get_public_nonce(A, slot));
}

/// The snapshot is older than a restart of all three replicas, so no running process has seen its members.
#[test]
fn snapshot_from_an_earlier_table_outranks_no_peer() {
    let (mut cluster, _) = Cluster::start_with_entry();
    for id in [A, B, C] {
        cluster.register_again(id);
        cluster.connect_all(&[A, B, C]);
    }
    cluster.clock = 1000;
    let ids = [0, 1, 2].map(|index| cluster.start_process(index));
    cluster.connect_all(&ids);
    let slot = cluster.open_entry(ids[0]).unwrap();
    cluster.connect_all(&ids);
    let nonce = cluster.get_public_nonce(ids[0], slot).unwrap();
    cluster.register_again(A);
    cluster.connect_all(&[A, ids[1], ids[2]]);
    assert!(cluster.get_public_nonce(A, slot) == Some(nonce), "reservation lost");
}
