//! The horizon, on real databases.

use bytes::Bytes;
use nestsig_backup::create_backup;
use nestsig_chain::Heads;
use nestsig_store::testing::{
    RecordWrites, check_expiry, configure_store, is_on_disk, wait_for_value, wait_until,
};
use nestsig_store::{Entry, HORIZON_KEY, Horizon, INTENT_KEY_PREFIX};
use openraft::EntryPayload;

use super::cluster::Cluster;
use crate::history::History;
use crate::network::message::SnapshotStart;
use crate::simulation::workload::{encode_key, is_tombstone_of};
use crate::storage::Storage;
use crate::storage::disk::Mutation;
use crate::storage::snapshot::{SnapshotMerge, SnapshotReader};
use crate::types::{Command, LogEntry, Records};

const HORIZON: Horizon = Horizon { time_ms: 100, clock_ms: 100 };

async fn expire_keys(cluster: &Cluster, horizon: Horizon, keys: &[Bytes]) {
    let expire = async || cluster.get_store(0).expire(horizon, keys.to_vec()).await.ok();
    wait_for_value("an expiry", expire).await;
}

#[tokio::test]
async fn expiry_conforms_while_a_member_is_down() {
    let cluster = Cluster::create_with_leader(std::time::Duration::from_secs(8)).await;
    cluster.crash_members(&[2]).await;
    expire_keys(&cluster, Horizon { time_ms: 0, clock_ms: 1 }, &[]).await;
    check_expiry(&*cluster.get_store(1)).await;
    cluster.crash_all().await;
}

#[tokio::test]
async fn snapshot_carries_the_horizon_and_deletes_only_expired_records() {
    let cluster = Cluster::create_with_short_log().await;
    let [expired, kept] =
        [2, 3].map(|time_ms| Entry::new(encode_key(time_ms), vec![time_ms as u8; 8]));
    let expired = Entry { value: nestsig_store::testing::generate_entry(1000).value, ..expired };
    let insert = async || {
        cluster.get_store(2).insert_if_absent(vec![expired.clone(), kept.clone()]).await.ok()
    };
    wait_for_value("an insert", insert).await;
    let keys = vec![expired.key.clone(), kept.key, HORIZON_KEY.into()];
    let wait_for_values = async |expected: Vec<Option<Bytes>>| {
        wait_until("member 2 holds the expected values", async || {
            let Some(replica) = cluster.get_replica(2) else { return false };
            replica
                .state_machine
                .read_records(keys.clone())
                .await
                .is_ok_and(|values| values == expected)
        })
        .await;
    };
    wait_for_values(vec![Some(expired.value.clone()), Some(kept.value.clone()), None]).await;
    cluster.crash_members(&[2]).await;
    let (image, directory) = (cluster.read_disk(2), cluster.get_config(2).database.directory);
    assert!(is_on_disk(&directory, &expired.value));
    cluster.start_member(2).await;
    expire_keys(&cluster, HORIZON, &[]).await;

    cluster.crash_members(&[2]).await;
    expire_keys(&cluster, HORIZON, &[expired.key]).await;
    cluster.wait_until_purged().await;
    cluster.write_disk(2, &image);
    cluster.start_member(2).await;
    wait_for_values(vec![None, Some(kept.value), Some(HORIZON.encode())]).await;
    wait_until("the value leaves the disk", async || !is_on_disk(&directory, &expired.value)).await;
    cluster.crash_all().await;
}

#[tokio::test]
async fn snapshot_conveys_the_deletion_of_a_write_intent() {
    let cluster = Cluster::create_with_short_log().await;
    let keys =
        ["deleted", "kept"].map(|id| Bytes::from([INTENT_KEY_PREFIX, id.as_bytes()].concat()));
    let entries = Vec::from_iter(keys.iter().map(|key| Entry::new(key.clone(), "value")));
    let insert = async || cluster.get_store(2).insert_if_absent(entries.clone()).await.ok();
    wait_for_value("an insert", insert).await;
    let wait_for_values = async |expected: [Option<&'static str>; 2]| {
        wait_until("member 2 holds the expected values", async || {
            let Some(replica) = cluster.get_replica(2) else { return false };
            let values = replica.state_machine.read_records(keys.to_vec()).await;
            values.is_ok_and(|values| values == expected.map(|value| value.map(Bytes::from)))
        })
        .await;
    };
    wait_for_values([Some("value"); 2]).await;
    cluster.crash_members(&[2]).await;
    expire_keys(&cluster, Horizon::default(), &keys[..1]).await;
    cluster.wait_until_purged().await;
    cluster.start_member(2).await;
    wait_for_values([None, Some("value")]).await;
    cluster.crash_all().await;
}

#[tokio::test]
async fn interrupted_snapshot_prevents_a_backup_and_gives_a_recovery_its_horizon() {
    let cluster = Cluster::create_running(1).await;
    let (entry, store) = (Entry::new(encode_key(2), "value"), cluster.get_store(0));
    wait_for_value("an insert", async || store.insert_if_absent(vec![entry.clone()]).await.ok())
        .await;
    cluster.crash_all().await;

    let state_machine = cluster.open_storage(0).state_machine;
    let mut applied = state_machine.get_applied();
    applied.log_id.as_mut().unwrap().index += 10;
    let page = [Entry::new(HORIZON_KEY, HORIZON.encode()), Entry::new(encode_key(3), "value")];
    let start = SnapshotStart { applied, ..SnapshotStart::default() };
    SnapshotMerge::new(state_machine, is_tombstone_of, start, History::default())
        .merge_page(&page, None)
        .unwrap();

    let config = cluster.get_config(0);
    let (directory, backup_file) =
        (&config.database.directory, config.database.directory.with_file_name("backup"));
    let error = create_backup(directory, &backup_file).unwrap_err();
    assert!(error.to_string().contains("holds part of a snapshot"), "{error}");
    cluster.recover_member(0).unwrap();
    create_backup(directory, &backup_file).unwrap();
    cluster.start_all().await;
    let insert = async || cluster.get_store(0).insert_if_absent(vec![entry.clone()]).await.ok();
    assert_eq!(wait_for_value("an insert", insert).await, [None]);
    cluster.crash_all().await;
}

#[tokio::test]
async fn recovery_replays_no_insert_of_a_key_that_an_interrupted_snapshot_has_deleted() {
    let cluster = Cluster::create_running(1).await;
    let (key, store) = (encode_key(2), cluster.get_store(0));
    let insert = async || store.insert_if_absent(vec![Entry::new(key.clone(), "first")]).await.ok();
    wait_for_value("an insert", insert).await;
    cluster.crash_all().await;

    let Storage { log, state_machine } = cluster.open_storage(0);
    let mut applied = state_machine.get_applied();
    let mut log_id = log.read_summary().unwrap().last.unwrap();
    log_id.index += 1;
    let payload =
        EntryPayload::Normal(Command::Insert(Records([Entry::new(key.clone(), "second")].into())));
    log.write_mutations(&[Mutation::Append(LogEntry { log_id, payload })]).unwrap();
    applied.log_id.as_mut().unwrap().index += 10;
    let page = [Entry::new(HORIZON_KEY, HORIZON.encode()), Entry::new(encode_key(3), "value")];
    let start = SnapshotStart { applied, ..SnapshotStart::default() };
    SnapshotMerge::new(state_machine, is_tombstone_of, start, History::default())
        .merge_page(&page, None)
        .unwrap();
    drop(log);

    cluster.recover_member(0).unwrap();
    let values = cluster.open_storage(0).state_machine.database.read_records(vec![key]).await;
    assert_eq!(values.unwrap(), [None]);
}

#[tokio::test]
async fn partial_snapshot_has_the_intent_of_a_later_record_and_gets_an_unconfirmed_link() {
    let cluster = Cluster::create_running(2).await;
    configure_store(&*cluster.get_store(0), 0, 1, Heads::default()).await;
    cluster.crash_all().await;
    let (sender, receiver) = (cluster.open_storage(0), cluster.open_storage(1));
    [&sender, &receiver].iter().for_each(|storage| storage.apply_log(u64::MAX).unwrap());
    let insert_entries = |entries: Vec<Entry>| {
        let mut log_id = sender.log.read_summary().unwrap().last.unwrap();
        log_id.index += 1;
        let payload = EntryPayload::Normal(Command::Insert(entries.into()));
        sender.log.write_mutations(&[Mutation::Append(LogEntry { log_id, payload })]).unwrap();
        sender.apply_log(u64::MAX).unwrap();
    };
    insert_entries(Vec::from_iter((1..5).map(|byte| Entry::new(vec![byte], vec![0; 200_000]))));
    let heads = receiver.state_machine.get_head_state().chain.get_heads();
    let (mut reader, start) = SnapshotReader::open(sender.state_machine.clone()).unwrap();
    let mut merge = SnapshotMerge::new(
        receiver.state_machine.clone(),
        is_tombstone_of,
        start,
        History::default(),
    );
    let keys = vec![Bytes::from([INTENT_KEY_PREFIX, b"later"].concat()), "slater".into()];
    for page_index in 0..2 {
        let page = reader.read_page().unwrap();
        merge.merge_page(&page.records.0, page.last_log_id).unwrap();
        if page_index == 0 {
            insert_entries(keys.iter().map(|key| Entry::new(key.clone(), "value")).collect());
        }
    }
    drop((reader, merge, sender, receiver));

    let directory = cluster.get_config(1).database.directory;
    let error = create_backup(&directory, &directory.with_file_name("backup")).unwrap_err();
    assert!(error.to_string().contains("holds part of a snapshot"), "{error}");
    cluster.recover_member(1).unwrap();
    let database = cluster.open_storage(1).state_machine.database;
    let snapshot = database.read_snapshot(keys, Heads::default()).await.unwrap();
    assert_eq!(snapshot.values, [Some("value".into()), Some("value".into())]);
    assert!(snapshot.chain.contains(&heads) && snapshot.chain.get_heads() != heads);
}
