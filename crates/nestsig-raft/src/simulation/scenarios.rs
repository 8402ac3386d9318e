//! Fixed sequences of faults that random seeds reach only rarely.

use std::future::pending;
use std::time::Duration;

use nestsig_store::{Consistency, RecordStore};

use super::cluster::{Cluster, wait_until};
use super::network::Network;
use super::runtime::{run_simulation, sleep_randomly};
use super::workload::{Call, Workload, encode_key};
use super::{CLIENT_PROCESS, enable_logs, start_cluster};
use crate::network::message::Operation;
use crate::{MemberId, Phase};

pub(super) const READ: Call = Call::Get(Consistency::Linearizable);

/// Runs `scenario` under several schedules.
pub(super) fn check_scenario<F: Future<Output = ()> + Send + 'static>(scenario: impl Fn() -> F) {
    let _subscriber = enable_logs();
    for seed in 0..20 {
        run_simulation(seed, scenario()).unwrap_or_else(|message| panic!("seed {seed}: {message}"));
    }
}

pub(super) async fn create_running(member_count: u64) -> (Cluster, Workload) {
    let mut cluster = Cluster::new(member_count, Network::new(0), None);
    let workload = start_cluster(&mut cluster).await;
    (cluster, workload)
}

/// Starts the voters 0 and 1, and the learner 2.
async fn create_with_learner() -> (Cluster, Workload) {
    let (mut cluster, workload) = create_running(2).await;
    cluster.start_new_member(2).await;
    let operation = Operation::AddLearner { member_id: 2, address: "2".to_owned() };
    assert!(execute_operation(&cluster, 0, operation, Duration::from_secs(10)).await);
    cluster.wait_until_ready(&[0, 1, 2]).await;
    (cluster, workload)
}

async fn execute_operation(
    cluster: &Cluster,
    member_id: MemberId,
    operation: Operation,
    timeout: Duration,
) -> bool {
    let router = cluster.get_running(member_id).unwrap().store.member.router.clone();
    router.execute_operation(operation, timeout).await.is_ok()
}

/// Repeats a call until it succeeds. The workload checks its result.
pub(super) async fn complete_call(
    cluster: &Cluster,
    workload: &Workload,
    member_id: MemberId,
    key_index: u64,
    call: Call,
) {
    for _ in 0..100 {
        if workload.check_call(cluster.get_running(member_id).unwrap(), key_index, call).await {
            return;
        }
        sleep_randomly(100).await;
    }
    panic!("{call:?} of key {key_index} does not succeed on member {member_id}");
}

#[test]
fn old_disks_and_a_member_that_missed_the_growth_do_not_form_a_quorum() {
    check_scenario(async || {
        let (mut cluster, workload) = create_running(3).await;
        let images = [0, 1].map(|member_id| cluster.disks[&member_id].image.lock().clone());
        cluster.cut_power(&[2]);
        for member_id in [3, 4] {
            cluster.start_new_member(member_id).await;
            cluster
                .create_admin_client()
                .add_member(member_id, &member_id.to_string())
                .await
                .unwrap();
        }
        complete_call(&cluster, &workload, 3, 1, Call::Insert).await;
        cluster.cut_power(&[0, 1, 3, 4]);
        for (member_id, image) in (0..).zip(images) {
            *cluster.disks[&member_id].image.lock() = image;
        }
        cluster.start_members(&[0, 1, 2]).await;
        tokio::time::sleep(Duration::from_secs(3)).await;
        assert_eq!(cluster.get_ready_ids(), [].into());
        cluster.start_members(&[3, 4]).await;
        complete_call(&cluster, &workload, 0, 1, READ).await;
    });
}

/// The leader reaches only the learner, and then loses its disk.
#[test]
fn entry_that_only_a_learner_holds_is_not_acknowledged_and_prevents_no_election() {
    for is_promoted in [false, true] {
        check_scenario(move || async move {
            let (mut cluster, workload) = create_with_learner().await;
            let leader_id = cluster.wait_for_leader().await;
            // A promoted learner that reached the other voter could lead, and commit the entry.
            let sender_ids = if is_promoted { vec![leader_id, 2] } else { vec![leader_id] };
            cluster.block_links(&sender_ids, &[1 - leader_id]);
            if is_promoted {
                execute_operation(
                    &cluster,
                    leader_id,
                    Operation::PromoteLearner(2),
                    Duration::from_millis(50),
                )
                .await;
            }
            assert!(
                !workload
                    .check_call(cluster.get_running(leader_id).unwrap(), 1, Call::Insert)
                    .await
            );
            cluster.cut_power(&[0, 1]);
            *cluster.disks[&leader_id].image.lock() = Default::default();
            cluster.block_links(&[], &[]);
            cluster.start_members(&[0, 1]).await;
            complete_call(&cluster, &workload, 0, 2, Call::Insert).await;
        });
    }
}

#[test]
fn leader_that_restarts_with_an_old_disk_answers_no_read_of_its_followers() {
    check_scenario(async || {
        let (mut cluster, workload) = create_running(3).await;
        let leader_id = cluster.wait_for_leader().await;
        let image = cluster.disks[&leader_id].image.lock().clone();
        complete_call(&cluster, &workload, leader_id, 1, Call::Insert).await;
        cluster.cut_power(&[leader_id]);
        *cluster.disks[&leader_id].image.lock() = image;
        cluster.start_members(&[leader_id]).await;
        complete_call(&cluster, &workload, (leader_id + 1) % 3, 1, READ).await;
    });
}

#[test]
fn power_loss_soon_after_a_restart_leaves_a_usable_disk() {
    check_scenario(async || {
        let (mut cluster, _) = create_running(3).await;
        cluster.kill_members(&[2]);
        // The last entry was applied before its own sync, so the restart purges the log up to it.
        let image = cluster.disks[&2].image.clone();
        let last_log_id = image.lock().log.pop_last().map(|(_, entry)| entry.log_id);
        cluster.start_members(&[2]).await;
        wait_until("the log is purged", || image.lock().summary.purged >= last_log_id).await;
        cluster.cut_power(&[2]);
        cluster.start_members(&[2]).await;
        cluster.wait_until_ready(&[2]).await;
    });
}

#[test]
fn calls_take_one_round_trip_through_each_of_three_members() {
    const ROUND_TRIP: Duration = Duration::from_millis(60);
    let measure_calls = async {
        let mut network = Network::new(0);
        network.latency = ROUND_TRIP / 2;
        let mut cluster = Cluster::new(3, network, None);
        let workload = start_cluster(&mut cluster).await;
        // An idle leader's read may wait for an earlier heartbeat before it sends its own.
        (0..32).for_each(|_| drop(CLIENT_PROCESS.spawn_task(workload.clone().run_client())));
        for member_id in 0..3 {
            for call in [Call::Insert, READ] {
                let mut durations = Vec::new();
                for key_index in 0..21 {
                    let (member, start_time) =
                        (cluster.get_running(member_id).unwrap(), tokio::time::Instant::now());
                    workload.check_call(member, 1000 * (member_id + 1) + key_index, call).await;
                    durations.push(start_time.elapsed());
                }
                durations.sort();
                let round_trips = durations[10].div_duration_f64(ROUND_TRIP);
                assert!(
                    (1.0..1.3).contains(&round_trips),
                    "{call:?} on {member_id}: {round_trips}"
                );
            }
        }
    };
    run_simulation(0, measure_calls).unwrap();
}

#[test]
fn follower_with_a_lag_within_the_limit_stays_ready_after_a_short_leader_loss() {
    const ELECTION_TIMEOUT: Duration = Duration::from_secs(4);
    check_scenario(async || {
        let mut cluster = Cluster::new(3, Network::new(0), None);
        cluster.config.election_timeout = ELECTION_TIMEOUT;
        let workload = start_cluster(&mut cluster).await;
        let leader_id = cluster.wait_for_leader().await;
        let follower_id = (leader_id + 1) % 3;
        let replica = cluster.get_running(follower_id).unwrap().store.member.get_replica().unwrap();
        cluster.block_links(&[leader_id], &[follower_id]);
        wait_until("the follower has no leader", || *replica.phase.lock() == Phase::NoLeader).await;
        tokio::time::sleep(ELECTION_TIMEOUT / 4).await;
        let block_applies = replica.raft.external_state_machine_request(|_| Box::pin(pending()));
        block_applies.await.unwrap();
        complete_call(&cluster, &workload, leader_id, 1, Call::Insert).await;
        cluster.block_links(&[], &[]);

        // Only the sum of the time without a leader and the lag exceeds `ELECTION_TIMEOUT`.
        tokio::time::sleep(ELECTION_TIMEOUT * 7 / 8).await;
        assert!(cluster.get_ready_ids().contains(&follower_id));
        wait_until("the lag ends the readiness", || {
            !cluster.get_ready_ids().contains(&follower_id)
        })
        .await;
    });
}

#[test]
fn repeat_of_a_completed_membership_change_succeeds() {
    check_scenario(async || {
        let (mut cluster, _) = create_running(3).await;
        cluster.start_new_member(3).await;
        for _ in 0..2 {
            cluster.create_admin_client().replace_member(0, 3, "3").await.unwrap();
        }
        let admin = cluster.create_admin_client();
        admin.remove_member(0).await.unwrap();
        admin.remove_member(7).await.unwrap_err();
        let error = admin.replace_member(0, 4, "4").await.unwrap_err();
        assert_eq!(error.to_string(), "member ID is 0, expected one of {1, 2, 3}");
    });
}

#[test]
fn concurrent_removals_leave_a_running_majority() {
    check_scenario(async || {
        let (cluster, workload) = create_running(4).await;
        let leader_id = cluster.wait_for_leader().await;
        cluster.kill_members(&[(leader_id + 1) % 4]);
        tokio::time::sleep(Duration::from_secs(1)).await;
        let admin = cluster.create_admin_client();
        let removals = [2, 3].map(|offset| admin.remove_member((leader_id + offset) % 4));
        let results = futures::future::join_all(removals).await;
        assert_eq!(results.iter().flatten().count(), 1, "{results:?}");
        complete_call(&cluster, &workload, leader_id, 1, Call::Insert).await;
    });
}

#[test]
fn scan_on_each_member_has_the_latest_insertion() {
    check_scenario(async || {
        let (cluster, workload) = create_running(3).await;
        let leader_id = cluster.wait_for_leader().await;
        for member_id in 0..3 {
            let key = encode_key(member_id + 1);
            complete_call(&cluster, &workload, leader_id, member_id + 1, Call::Insert).await;
            let store = cluster.get_running(member_id).unwrap().store;
            assert_eq!(store.scan_keys(key.clone()).await.unwrap().first(), Some(&key));
        }
    });
}
