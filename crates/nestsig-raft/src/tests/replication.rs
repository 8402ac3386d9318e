//! The store contract, failover, compaction, snapshots and membership changes.

use std::time::Duration;

use nestsig_chain::Heads;
use nestsig_store::testing::{
    RecordWrites, check_status_exchange, configure_store, generate_entry, is_on_disk,
    read_full_snapshot, run_conformance_suite, wait_for_value, wait_until,
};
use nestsig_store::{Entry, RecordStore};
use nestsig_store_rocksdb::RocksStore;

use super::cluster::Cluster;
use crate::retention::check_expiry_allowed;
use crate::storage::disk::Disk;
use crate::{detach_store, initialize_store, is_replicated_store};

#[tokio::test]
async fn leader_and_follower_pass_the_conformance_suite() {
    for member_id in [0, 1] {
        // The suite expects the member to stay ready, also on a loaded machine.
        let cluster = Cluster::create_with_leader(Duration::from_secs(8)).await;
        // The other members have joined through snapshots, which suspend expiry.
        let leader = cluster.get_replica(0).unwrap();
        wait_until("expiry is allowed", async || check_expiry_allowed(&leader).is_ok()).await;
        drop(leader);
        run_conformance_suite(cluster.get_store(member_id)).await;
        cluster.crash_all().await;
    }
}

#[tokio::test]
async fn one_way_partitions_of_the_leader_do_not_stop_the_others() {
    let cluster = Cluster::create_running(3).await;
    for (index, is_inbound_blocked) in [(0, true), (2, false)] {
        let leader_id = cluster.wait_for_leader().await;
        let follower_ids = [(leader_id + 1) % 3, (leader_id + 2) % 3];
        let links = follower_ids
            .map(|id| if is_inbound_blocked { (id, leader_id) } else { (leader_id, id) });
        cluster.network.lock().blocked_links = links.into();
        cluster.insert_records(follower_ids[0], index..index + 1).await;
        cluster.insert_records(follower_ids[1], index + 1..index + 2).await;
        cluster.network.lock().blocked_links.clear();
        cluster.check_records(0..index + 2).await;
    }
    cluster.crash_all().await;
}

#[tokio::test]
async fn follower_partitioned_from_the_leader_writes_through_a_relay() {
    let cluster = Cluster::create_running(3).await;
    let leader_id = cluster.wait_for_leader().await;
    let follower_id = (leader_id + 1) % 3;
    cluster.network.lock().blocked_links =
        [(leader_id, follower_id), (follower_id, leader_id)].into();
    cluster.insert_records(follower_id, 0..10).await;
    cluster.crash_all().await;
}

#[tokio::test]
async fn member_rejoins_by_itself_after_raft_stops() {
    let cluster = Cluster::create_running(3).await;
    let leader_id = cluster.wait_for_leader().await;
    // A storage error, such as a full disk, stops the Raft core in the same way.
    cluster.get_replica(leader_id).unwrap().raft.shutdown().await.unwrap();
    cluster.insert_records(leader_id, 0..10).await;
    cluster.check_records(0..10).await;
    cluster.wait_until_ready().await;
    cluster.crash_all().await;
}

#[tokio::test]
async fn follower_acknowledges_entries_while_its_apply_is_blocked() {
    // Above openraft's default `state_machine_channel_size` of 1,024.
    const COMMIT_COUNT: u64 = 1500;
    let cluster = Cluster::create_with_leader(Duration::from_secs(8)).await;
    cluster.crash_members(&[2]).await;
    let (unblock, blocked) = tokio::sync::oneshot::channel::<()>();
    let raft = cluster.get_replica(1).unwrap().raft.clone();
    raft.external_state_machine_request(|_| Box::pin(async { blocked.await.unwrap() }))
        .await
        .unwrap();

    for index in 0..COMMIT_COUNT {
        cluster.insert_records(0, index..index + 1).await;
    }
    let get_metrics = |member_id| cluster.get_store(member_id).get_metrics().replication.unwrap();
    wait_until("the metrics show the leader and both lags", async || {
        let (leader, follower) = (get_metrics(0), get_metrics(1));
        (leader.is_leader, follower.is_leader, follower.leader_id) == (true, false, Some(0))
            && follower.unapplied_entry_count >= COMMIT_COUNT
            && matches!(leader.missing_entry_counts[..], [(0, 0), (1, 0), (2, COMMIT_COUNT..)])
    })
    .await;
    unblock.send(()).unwrap();
    cluster.check_records(0..COMMIT_COUNT).await;
    cluster.crash_all().await;
}

#[tokio::test]
async fn erased_value_leaves_every_log_and_a_snapshot_carries_its_tombstone() {
    let cluster = Cluster::create_with_short_log().await;
    cluster.crash_members(&[2]).await;
    let Entry { key, value } = generate_entry(0);
    assert!(is_on_disk(&cluster.get_config(2).database.directory, &value));

    let store = cluster.get_store(0);
    let erase = async || store.erase(vec![Entry::new(key.clone(), "tombstone")]).await.ok();
    wait_for_value("the erasure", erase).await;
    // These records span several snapshot pages.
    cluster.insert_records(1, 10..6000).await;
    cluster.wait_until_purged().await;

    cluster.start_member(2).await;
    cluster.check_records(1..6000).await;
    cluster.wait_until_ready().await;
    let values =
        cluster.get_replica(2).unwrap().state_machine.read_records(vec![key]).await.unwrap();
    assert_eq!(values, [Some("tombstone".into())]);
    wait_until("the value is on no disk", async || {
        (0..3)
            .all(|member_id| !is_on_disk(&cluster.get_config(member_id).database.directory, &value))
    })
    .await;
    cluster.crash_all().await;
}

#[tokio::test]
async fn erased_value_leaves_the_leader_while_a_follower_is_blocked() {
    let cluster = Cluster::create_with_short_log().await;
    let leader_id = cluster.wait_for_leader().await;
    let (unblock, blocked) = std::sync::mpsc::channel::<()>();
    let follower = cluster.get_replica((leader_id + 1) % 3).unwrap().raft.clone();
    follower.external_request(move |_| _ = blocked.recv()).await.unwrap();

    cluster.insert_records(leader_id, 10..11).await;
    let (Entry { key, value }, store) = (generate_entry(10), cluster.get_store(leader_id));
    let erase = async || store.erase(vec![Entry::new(key.clone(), "tombstone")]).await.ok();
    wait_for_value("the erasure", erase).await;
    let directory = cluster.get_config(leader_id).database.directory;
    wait_until("the value leaves the disk", async || !is_on_disk(&directory, &value)).await;
    drop(unblock);
    cluster.check_records(0..10).await;
    cluster.crash_all().await;
}

#[tokio::test]
async fn leader_and_dead_member_are_replaced() {
    let cluster = Cluster::create_running(3).await;
    cluster.insert_records(0, 0..100).await;
    let admin = cluster.create_admin_client();
    let error = admin.add_member(3, "2").await.unwrap_err();
    assert_eq!(error.to_string(), "new member 3 at 2: member_id at this address is 2, expected 3");
    let error = admin.remove_member(7).await.unwrap_err();
    assert_eq!(error.to_string(), "member ID is 7, expected one of {0, 1, 2}");

    let leader_id = cluster.wait_for_leader().await;
    cluster.start_member(3).await;
    admin.replace_member(leader_id, 3, "3").await.unwrap();
    let (dead_id, remaining_id) = ((leader_id + 1) % 3, (leader_id + 2) % 3);
    cluster.crash_members(&[leader_id, dead_id]).await;
    let error = admin.remove_member(3).await.unwrap_err();
    assert!(error.to_string().contains("leaves 1 of 2 voters running"), "{error}");
    cluster.start_member(4).await;
    admin.replace_member(dead_id, 4, "4").await.unwrap();
    cluster.insert_records(4, 100..200).await;

    // The configuration still lists only the original members.
    cluster.crash_all().await;
    for member_id in [remaining_id, 3, 4] {
        cluster.start_member(member_id).await;
    }
    cluster.check_records(0..200).await;
    let members = admin.list_members().await.unwrap();
    let voters: Vec<_> = members.iter().map(|member| (member.id, member.is_voter)).collect();
    assert_eq!(voters, [(remaining_id, true), (3, true), (4, true)]);
    cluster.crash_all().await;
}

#[tokio::test]
async fn statuses_reach_the_running_members_without_a_quorum() {
    let cluster = Cluster::create_running(5).await;
    cluster.crash_members(&[2, 3, 4]).await;
    check_status_exchange(&[&*cluster.get_store(0), &*cluster.get_store(1)]).await;
    cluster.crash_all().await;

    let cluster = Cluster::create_running(1).await;
    check_status_exchange(&[&*cluster.get_store(0)]).await;
    cluster.crash_all().await;
}

#[tokio::test]
async fn refused_start_or_detachment_leaves_an_embedded_store_unchanged() {
    let cluster = Cluster::new(1);
    let config = cluster.get_config(0);
    RocksStore::create(&config.database.directory).unwrap();
    let store = RocksStore::open(config.database.clone()).unwrap();
    store.insert_if_absent(vec![generate_entry(0)]).await.unwrap();
    drop(store);
    let image = cluster.read_disk(0);
    cluster.try_start_member(0).await.unwrap_err();
    detach_store(&config).unwrap();
    assert!(cluster.read_disk(0) == image, "a file has changed");
}

#[tokio::test]
async fn snapshot_and_restart_keep_the_chain_of_every_member_equal() {
    let cluster = Cluster::create_with_short_log().await;
    configure_store(&*cluster.get_store(0), 0, 1, Heads::default()).await;
    cluster.insert_records(2, 10..20).await;
    cluster.crash_members(&[2]).await;
    cluster.insert_records(0, 20..30).await;
    let first_kept = read_full_snapshot(&*cluster.get_store(0), vec![]).await.chain.get_heads();
    configure_store(&*cluster.get_store(1), 0, 2, first_kept).await;
    cluster.wait_until_purged().await;
    cluster.start_member(2).await;
    cluster.insert_records(2, 30..40).await;
    cluster.check_records(0..40).await;
    let expected = read_full_snapshot(&*cluster.get_store(0), vec![]).await;
    for member_id in 0..3 {
        let state_machine = cluster.get_replica(member_id).unwrap().state_machine.clone();
        wait_until("the member has every link", async || {
            state_machine.get_head_state().chain.get_heads() == expected.chain.get_heads()
        })
        .await;
    }
    cluster.crash_all().await;
    for member_id in 0..3 {
        let database = cluster.open_storage(member_id).state_machine.database;
        assert_eq!(database.read_state(&Heads::default()).unwrap(), expected);
    }
}

#[tokio::test]
async fn detachment_keeps_the_chain_and_can_be_repeated_after_each_step() {
    let cluster = Cluster::create_running(1).await;
    configure_store(&*cluster.get_store(0), 0, 1, Heads::default()).await;
    cluster.insert_records(0, 0..10).await;
    let keys = Vec::from_iter((0..10).map(|index| generate_entry(index).key));
    let expected = read_full_snapshot(&*cluster.get_store(0), keys.clone()).await;
    cluster.crash_all().await;

    let config = cluster.get_config(0);
    let directory = &config.database.directory;
    let interruptions: [&dyn Fn(); 3] = [
        &|| {},
        &|| std::fs::create_dir(directory.join("raft-log")).unwrap(),
        // `initialize_store` first adds its column family.
        &|| drop(config.database.open_records().unwrap()),
    ];
    for interrupt_step in interruptions {
        interrupt_step();
        detach_store(&config).unwrap();
        assert!(!is_replicated_store(directory));
        let store = RocksStore::open(config.database.clone()).unwrap();
        assert_eq!(read_full_snapshot(&store, keys.clone()).await, expected);
    }
    initialize_store(&config).unwrap();
    cluster.start_all().await;
    cluster.wait_until_ready().await;
    assert_eq!(read_full_snapshot(&*cluster.get_store(0), keys).await, expected);
    cluster.crash_all().await;
}
