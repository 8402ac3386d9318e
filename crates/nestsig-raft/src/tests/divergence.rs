//! Members whose records contradict the store.

use nestsig_store::rocks::Durability;
use nestsig_store::testing::{generate_entry, wait_until};
use nestsig_store::{Consistency, Entry, RecordStore};

use super::cluster::{Cluster, DiskImage};
use crate::simulation::network::create_addresses;
use crate::storage::disk::Change;

/// Checks that member 0 stops, keeps `entry`, and refuses calls even after a restart in isolation.
async fn check_member_stops(cluster: &Cluster, entry: Entry, expected_text: &str) {
    let has_diverged =
        async || cluster.get_store(0).get_metrics().replication.unwrap().has_diverged;
    wait_until("member 0 stops", has_diverged).await;
    let members = cluster.create_admin_client().list_members().await.unwrap();
    let error = members[0].error.as_ref().unwrap();
    assert!(error.contains(expected_text) && error.contains("move the store directory"), "{error}");
    cluster.crash_all().await;

    let values = cluster.open_storage(0).state_machine.read_records(vec![entry.key.clone()]).await;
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
