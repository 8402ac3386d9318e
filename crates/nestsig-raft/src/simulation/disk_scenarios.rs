//! A majority with working disks serves, however slow they are and whatever the other disks do.

use std::time::Duration;

use nestsig_chain::Heads;
use nestsig_store::testing::RecordWrites;
use nestsig_store::{Change, Consistency, Entry, Horizon, Read, RecordStore, StoreError};
use tokio::time::{sleep, timeout};

use super::cluster::{Cluster, RunningMember, wait_until};
use super::scenarios::{READ, check_scenario, complete_call, create_running};
use super::workload::{Call, Workload, encode_key};
use crate::MemberId;

/// Starts three members that hold key 1, and returns their IDs, the leader's first.
async fn create_with_record() -> (Cluster, Workload, [MemberId; 3]) {
    let (cluster, workload) = create_running(3).await;
    complete_call(&cluster, &workload, 0, 1, Call::Insert).await;
    sleep(Duration::from_secs(1)).await;
    let leader_id = cluster.wait_for_leader().await;
    (cluster, workload, [0, 1, 2].map(|offset| (leader_id + offset) % 3))
}

/// Like [`create_with_record`], but a member that misses entries needs a snapshot.
async fn create_with_short_log() -> (Cluster, Workload, [MemberId; 3]) {
    let (mut cluster, workload, member_ids) = create_with_record().await;
    cluster.config.log_retention = Duration::from_millis(500);
    cluster.kill_members(&member_ids);
    cluster.start_members(&member_ids).await;
    cluster.wait_until_ready(&member_ids).await;
    let leader_id = cluster.wait_for_leader().await;
    (cluster, workload, [0, 1, 2].map(|offset| (leader_id + offset) % 3))
}

async fn fill_disks(cluster: &Cluster, member_ids: &[MemberId]) {
    member_ids.iter().for_each(|member_id| cluster.disks[member_id].set_full(true));
    let has_stopped =
        |id: &MemberId| cluster.get_running(*id).unwrap().store.member.has_storage_failed();
    wait_until("the full members stop", || member_ids.iter().all(has_stopped)).await;
}

/// Repeats `call` in the member's process until it returns true.
async fn repeat_call<F: Future<Output = bool> + Send + 'static>(
    member: RunningMember,
    call: impl Fn(RunningMember) -> F,
) {
    let attempts = async move {
        while !member.process.spawn_task(call(member.clone())).await.unwrap() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(Duration::from_secs(60), attempts).await.expect("the call does not succeed");
}

#[test]
fn leader_is_elected_with_slow_syncs() {
    for sync_duration_ms in [70, 130, 300, 1000, 2000] {
        for (slow_count, restarts_all) in [(1, false), (3, false), (3, true)] {
            check_scenario(move || async move {
                let (mut cluster, _, member_ids) = create_with_record().await;
                for member_id in member_ids.iter().rev().take(slow_count) {
                    *cluster.disks[member_id].sync_duration.lock() =
                        Duration::from_millis(sync_duration_ms);
                }
                cluster.kill_members(if restarts_all { &member_ids } else { &member_ids[..1] });
                if restarts_all {
                    cluster.start_members(&member_ids).await;
                }
                repeat_call(cluster.get_running(member_ids[1]).unwrap(), |member| async move {
                    member.store.is_ready()
                        && member
                            .store
                            .insert_if_absent(vec![Entry::new("key", "value")])
                            .await
                            .is_ok()
                })
                .await;
            });
        }
    }
}

#[test]
fn majority_serves_while_only_a_full_member_holds_the_last_entry() {
    for restarts_all in [false, true] {
        check_scenario(move || async move {
            let (mut cluster, workload, member_ids) = create_with_record().await;
            let [leader_id, follower_ids @ ..] = member_ids;
            follower_ids.iter().for_each(|member_id| cluster.disks[member_id].set_full(true));
            assert!(
                !workload
                    .check_call(cluster.get_running(leader_id).unwrap(), 2, Call::Insert)
                    .await
            );
            fill_disks(&cluster, &member_ids).await;
            if restarts_all {
                cluster.cut_power(&member_ids);
                cluster.start_members(&member_ids).await;
            }
            follower_ids.iter().for_each(|member_id| cluster.disks[member_id].set_full(false));
            complete_call(&cluster, &workload, follower_ids[0], 3, Call::Insert).await;
        });
    }
}

#[test]
fn acknowledged_record_that_only_a_full_member_holds_is_kept() {
    check_scenario(async || {
        let (mut cluster, workload, [leader_id, emptied_id, lagging_id]) =
            create_with_record().await;
        cluster.cut_power(&[lagging_id]);
        complete_call(&cluster, &workload, leader_id, 2, Call::Insert).await;
        cluster.cut_power(&[emptied_id]);
        *cluster.disks[&emptied_id].image.lock() = Default::default();
        fill_disks(&cluster, &[leader_id]).await;
        cluster.start_members(&[emptied_id, lagging_id]).await;
        complete_call(&cluster, &workload, emptied_id, 2, Call::Insert).await;
    });
}

#[test]
fn reopened_member_needs_no_third_one_unless_its_disk_has_lost_data() {
    for is_disk_reverted in [false, true] {
        check_scenario(move || async move {
            let (cluster, workload, [leader_id, reopened_id, stopped_id]) =
                create_with_record().await;
            cluster.kill_members(&[stopped_id]);
            let old_image = cluster.disks[&reopened_id].image.lock().clone();
            complete_call(&cluster, &workload, leader_id, 2, Call::Insert).await;
            fill_disks(&cluster, &[reopened_id]).await;
            if is_disk_reverted {
                sleep(Duration::from_secs(2)).await;
                *cluster.disks[&reopened_id].image.lock() = old_image;
            }
            cluster.disks[&reopened_id].set_full(false);
            sleep(Duration::from_secs(10)).await;
            let member = cluster.get_running(reopened_id).unwrap();
            assert_eq!(member.store.member.get_replica().is_err(), is_disk_reverted);
            assert_eq!(member.store.is_ready(), !is_disk_reverted);
        });
    }
}

#[test]
fn members_with_unreadable_records_leave_the_leadership_to_an_intact_one() {
    for damaged_count in [1, 2] {
        check_scenario(move || async move {
            let (cluster, workload, member_ids) = create_with_record().await;
            let damaged_ids = &member_ids[..damaged_count];
            for member_id in damaged_ids {
                cluster.disks[member_id].image.lock().damaged_key = Some(encode_key(1));
            }
            for member_id in member_ids {
                complete_call(&cluster, &workload, member_id, 1, READ).await;
                complete_call(&cluster, &workload, member_id, 1, Call::Get(Consistency::Local))
                    .await;
            }
            let are_unready = || damaged_ids.iter().all(|id| !cluster.get_ready_ids().contains(id));
            wait_until("the damaged members are not ready", are_unready).await;
            complete_call(&cluster, &workload, member_ids[2], 2, Call::Insert).await;

            cluster.disks.values().for_each(|disk| disk.image.lock().damaged_key = None);
            cluster.wait_until_ready(&member_ids).await;
        });
    }
}

#[test]
fn snapshot_completes_although_the_leader_cannot_read_a_record() {
    check_scenario(async || {
        let (mut cluster, _, [leader_id, emptied_id, _]) = create_with_record().await;
        cluster.disks[&leader_id].image.lock().damaged_key = Some(encode_key(1));
        cluster.cut_power(&[emptied_id]);
        *cluster.disks[&emptied_id].image.lock() = Default::default();
        cluster.start_members(&[emptied_id]).await;
        cluster.wait_until_ready(&[emptied_id]).await;
    });
}

#[test]
fn old_records_with_a_current_log_answer_no_quorum_read() {
    check_scenario(async || {
        let (mut cluster, workload, [leader_id, full_id, mixed_id]) = create_with_short_log().await;
        let mut image = cluster.disks[&mixed_id].image.lock().clone();
        fill_disks(&cluster, &[full_id]).await;
        complete_call(&cluster, &workload, leader_id, 2, Call::Insert).await;
        sleep(Duration::from_secs(3)).await;
        cluster.cut_power(&[mixed_id]);
        let current_image = cluster.disks[&mixed_id].image.lock().clone();
        (image.log, image.summary) = (current_image.log, current_image.summary);
        *cluster.disks[&mixed_id].image.lock() = image;
        cluster.start_members(&[mixed_id]).await;
        sleep(Duration::from_millis(500)).await;
        for _ in 0..20 {
            complete_call(&cluster, &workload, full_id, 2, READ).await;
        }
    });
}

#[test]
fn undecided_horizon_fails_only_the_reads_of_absent_keys_that_it_covers() {
    check_scenario(async || {
        let (cluster, _, [leader_id, full_id, stopped_id]) = create_with_record().await;
        cluster.kill_members(&[stopped_id]);
        cluster.disks[&full_id].set_full(true);
        let RunningMember { process, store } = cluster.get_running(leader_id).unwrap();
        let horizon = Horizon { time_ms: 5, clock_ms: 5 };
        drop(process.spawn_task(async move { store.expire(horizon, Vec::new()).await }));
        fill_disks(&cluster, &[full_id]).await;
        sleep(Duration::from_secs(1)).await;
        let store = cluster.get_running(full_id).unwrap().store;
        for (key_index, expected_presence) in [(1, Some(true)), (2, None), (6, Some(false))] {
            let keys = vec![encode_key(key_index)];
            let values = store.get(keys, Consistency::Linearizable).await.ok();
            assert_eq!(values.map(|values| values[0].is_some()), expected_presence);
        }
    });
}

#[test]
fn full_members_apply_exactly_the_logged_entries_that_a_witness_holds() {
    check_scenario(async || {
        let (cluster, _, [leader_id, full_id, stopped_id]) = create_with_record().await;
        cluster.kill_members(&[stopped_id]);
        cluster.disks[&full_id].set_full(true);
        let RunningMember { process, store } = cluster.get_running(leader_id).unwrap();
        let mut chain = cluster.disks[&leader_id].image.lock().chain.clone();
        let mut checkpoints = vec![chain.get_heads()];
        for key_index in [2, 3] {
            let change = Change::Insert(vec![Entry::new(encode_key(key_index), "value")]);
            let mut digest = Default::default();
            change.update_digest(&mut digest);
            chain.append_commit(0, &digest.finish());
            checkpoints.push(chain.get_heads());
            let store = store.clone();
            drop(process.spawn_task(async move { store.apply_change(change).await }));
            sleep(Duration::from_millis(20)).await;
        }
        fill_disks(&cluster, &[full_id]).await;
        sleep(Duration::from_secs(1)).await;

        let store = cluster.get_running(full_id).unwrap().store;
        let foreign = Heads::from_iter([checkpoints[0].get_link(0).compute_successor(&[1; 32])]);
        for (committed_count, heads) in checkpoints.into_iter().enumerate() {
            for key_index in 1..=4 {
                let (key, witnessed) =
                    (encode_key(key_index), vec![heads.clone(), foreign.clone()]);
                let read = Read { keys: vec![key], since: Heads::default(), witnessed };
                let result = store.read_snapshot(read).await;
                if (2 + committed_count as u64..=3).contains(&key_index) {
                    assert!(matches!(result, Err(StoreError::UnreadableKey { .. })), "{result:?}");
                } else {
                    let snapshot = result.unwrap();
                    assert_eq!(snapshot.chain.get_heads(), heads);
                    assert_eq!(snapshot.values[0].is_some(), key_index < 4);
                }
            }
        }
    });
}

/// Returns a cluster whose last member is blocked while it receives a snapshot.
async fn create_with_blocked_receiver() -> (Cluster, Workload, [MemberId; 3]) {
    let (mut cluster, workload, member_ids @ [.., blocked_id]) = create_with_record().await;
    cluster.cut_power(&[blocked_id]);
    *cluster.disks[&blocked_id].image.lock() = Default::default();
    *cluster.disks[&blocked_id].sync_duration.lock() = Duration::from_millis(100);
    cluster.start_members(&[blocked_id]).await;
    let disk = cluster.disks[&blocked_id].clone();
    wait_until("the member saves its vote", || disk.image.lock().summary.vote.is_some()).await;
    *disk.sync_duration.lock() = Duration::from_hours(1);
    sleep(Duration::from_secs(2)).await;
    (cluster, workload, member_ids)
}

#[test]
fn blocked_receiver_of_a_snapshot_does_not_stop_expiry() {
    check_scenario(async || {
        let (cluster, _, [leader_id, ..]) = create_with_blocked_receiver().await;
        repeat_call(cluster.get_running(leader_id).unwrap(), |member| async move {
            member.store.expire(Horizon { time_ms: 1, clock_ms: 1 }, Vec::new()).await.is_ok()
        })
        .await;
    });
}

#[test]
fn removal_does_not_count_the_receiver_of_a_snapshot() {
    check_scenario(async || {
        let (cluster, workload, [leader_id, healthy_id, _]) = create_with_blocked_receiver().await;
        let error = cluster.create_admin_client().remove_member(healthy_id).await.unwrap_err();
        assert!(error.to_string().contains("leaves 1 of 2 voters ready"), "{error}");
        complete_call(&cluster, &workload, leader_id, 2, Call::Insert).await;
    });
}

#[test]
fn member_with_an_apply_backlog_is_not_the_successor() {
    for blocked_index in [1, 2] {
        check_scenario(move || async move {
            let (cluster, workload, member_ids) = create_with_record().await;
            let replicas = member_ids
                .map(|id| cluster.get_running(id).unwrap().store.member.get_replica().unwrap());
            let raft = &replicas[blocked_index].raft;
            raft.external_state_machine_request(|_| Box::pin(std::future::pending()))
                .await
                .unwrap();
            complete_call(&cluster, &workload, member_ids[0], 2, Call::Insert).await;
            sleep(Duration::from_millis(450)).await;
            let successor = replicas[0].select_successor().await.unwrap();
            assert_eq!(successor.id, member_ids[3 - blocked_index]);
        });
    }
}
