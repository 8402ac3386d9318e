//! Members whose records contradict the store.

use std::sync::Arc;

use nestsig_store::testing::{RecordWrites, generate_entry, wait_until};
use nestsig_store::{Consistency, Entry, RecordStore};
use nestsig_store_rocksdb::Durability;

use super::cluster::{Cluster, DiskImage};
use crate::history::ForkDetector;
use crate::member::Member;
use crate::simulation::network::create_addresses;
use crate::storage::disk::Change;
use crate::{MemberId, initialize_store};

/// Checks that member 0 stops, keeps `entry`, and refuses calls even after a restart in isolation.
async fn check_member_stops(cluster: &Cluster, entry: Entry, expected_text: &str) {
    let has_diverged =
        async || cluster.get_store(0).get_metrics().replication.unwrap().has_diverged;
    wait_until("member 0 stops", has_diverged).await;
    let members = cluster.create_admin_client().list_members().await.unwrap();
    let error = members[0].error.as_ref().unwrap();
    assert!(error.contains(expected_text) && error.contains("move the store directory"), "{error}");
    cluster.crash_all().await;

    let values =
        cluster.open_storage(0).state_machine.database.read_records(vec![entry.key.clone()]).await;
    assert_eq!(values.unwrap(), [Some(entry.value)]);
    cluster.start_member(0).await;
    let error = cluster.get_store(0).get(vec![entry.key], Consistency::Local).await.unwrap_err();
    assert!(error.to_string().contains(expected_text), "{error}");
    cluster.crash_all().await;
}

#[tokio::test]
async fn former_only_voter_stops_and_the_others_keep_their_records() {
    let (mut cluster, images) = Cluster::create_grown(1, 3).await;
    cluster.write_disk(0, &images[0]);
    cluster.config.members = create_addresses([0]);
    cluster.start_member(0).await;
    cluster.wait_until_ready().await;
    let forked_entry = Entry::new(generate_entry(10).key, "forked");
    // The fork's log becomes longer than the store's.
    for _ in 0..50 {
        cluster.get_store(0).insert_if_absent(vec![forked_entry.clone()]).await.unwrap();
    }

    cluster.config.members = create_addresses(0..3);
    cluster.start_all().await;
    cluster.insert_records(1, 0..20).await;
    cluster.insert_records(2, 0..20).await;
    check_member_stops(&cluster, forked_entry, "committed a different entry").await;

    cluster.write_disk(0, &DiskImage::new());
    cluster.start_all().await;
    cluster.check_records(0..20).await;
    cluster.crash_all().await;
}

#[tokio::test]
async fn snapshot_does_not_replace_a_different_record() {
    let cluster = Cluster::create_with_short_log().await;
    cluster.crash_members(&[0]).await;
    let entry = Entry::new(generate_entry(15).key, "other");
    let database = cluster.open_storage(0).state_machine.database;
    database.write_changes(&[Change::Overwrite(&entry)], Durability::Synced).unwrap();
    drop(database);
    cluster.insert_records(1, 10..20).await;
    cluster.wait_until_purged().await;

    cluster.start_member(0).await;
    check_member_stops(&cluster, entry, "the leader has another value").await;
}

/// Gives the stopped member 1 a new store, and opens that without running the member.
async fn open_member_of_other_store(cluster: &Cluster) -> Member {
    cluster.write_disk(1, &DiskImage::new());
    let config = cluster.get_config(1);
    initialize_store(&config).unwrap();
    let disk = Arc::new(config.database.clone());
    let member = Member::new(config, cluster.create_endpoint(), disk);
    member.open_storage().await.unwrap();
    member
}

fn has_diverged(cluster: &Cluster, member_id: MemberId) -> bool {
    cluster.get_store(member_id).member.check_not_diverged().is_err()
}

#[tokio::test]
async fn caller_of_another_store_stops_nobody() {
    let cluster = Cluster::create_running(3).await;
    cluster.crash_members(&[1]).await;
    let member = open_member_of_other_store(&cluster).await;
    let error = member.peers.get_status(0).await.err().unwrap();
    assert!(error.to_string().contains("different runs of `nestsig store init`"), "{error}");

    // A history without a store ID is no evidence of a fork either.
    let detector = Arc::<ForkDetector>::default();
    *detector.history.lock() = member.fork_detector.history.lock().clone();
    let peers = cluster.create_peers().with_fork_detector(detector.clone());
    let error = peers.get_status(0).await.err().unwrap();
    assert!(error.to_string().contains("conflicting history"), "{error}");

    assert!(!has_diverged(&cluster, 0));
    assert_eq!([&member.fork_detector, &detector].map(|side| side.get_divergence()), [None, None]);
    cluster.insert_records(0, 0..1).await;
    cluster.crash_all().await;
}

#[tokio::test]
async fn reopen_refuses_the_directory_of_another_store() {
    let cluster = Cluster::create_running(3).await;
    cluster.crash_all().await;
    let image = cluster.read_disk(0);
    let member = open_member_of_other_store(&cluster).await;
    cluster.write_disk(1, &image);
    let error = member.open_storage().await.err().unwrap();
    assert!(error.to_string().contains("different runs of `nestsig store init`"), "{error}");
}

#[tokio::test]
async fn store_init_is_advised_only_if_every_directory_is_empty() {
    let cluster = Cluster::new(2);
    let get_error = async || cluster.create_peers().poll_members().await.err().unwrap().to_string();
    for member_id in 0..2 {
        let error = get_error().await;
        assert!(!error.contains("store init"), "{error}");
        cluster.start_member(member_id).await;
        let peers = cluster.create_peers();
        wait_until("the member answers", async || peers.get_status(member_id).await.is_ok()).await;
    }
    let error = get_error().await;
    assert!(error.contains("store init"), "{error}");
    cluster.crash_all().await;
}
