//! A log that ends before a snapshot, with uncommitted entries of a higher term.

use futures::stream;
use openraft::EntryPayload;
use openraft::raft::AppendEntriesRequest;

use super::cluster::Cluster;
use crate::network::message::Request;
use crate::storage::disk::Mutation;
use crate::storage::snapshot::SnapshotReader;
use crate::types::{LogEntry, LogId, Vote};

/// Returns `count` entries that follow `previous`, whose term is `term_offset` above its term.
fn create_entries(previous: LogId, term_offset: u64, count: u64) -> Vec<LogEntry> {
    let leader_id = Vote::new_committed(previous.leader_id.term + term_offset, 0).leader_id;
    let create_entry = |offset| LogEntry {
        log_id: LogId::new(leader_id, previous.index + offset),
        payload: EntryPayload::Blank,
    };
    (1..=count).map(create_entry).collect()
}

#[tokio::test]
async fn snapshot_replaces_the_tail() {
    let cluster = Cluster::create_running(3).await;
    cluster.insert_records(0, 0..10).await;
    cluster.check_records(0..10).await;
    let follower_id = if cluster.wait_for_leader().await == 2 { 1 } else { 2 };
    cluster.crash_members(&[0, 3 - follower_id]).await;
    let replica = cluster.get_replica(follower_id).unwrap();
    let last = replica.log.get_summary().last.unwrap();
    let append_entries = async |previous, entries: Vec<LogEntry>| {
        let vote = Vote::new_committed(entries[0].log_id.leader_id.term, 0);
        let request = AppendEntriesRequest {
            vote,
            prev_log_id: Some(previous),
            entries,
            leader_commit: None,
        };
        assert!(replica.raft.append_entries(request).await.unwrap().is_ok());
    };
    append_entries(last, create_entries(last, 20, 2)).await;

    let position = create_entries(last, 10, 5)[4].log_id;
    let (mut reader, mut start) = SnapshotReader::open(replica.state_machine.clone()).unwrap();
    start.applied.log_id = Some(position);
    let requests = [
        Request::BeginSnapshot { vote: Vote::new_committed(last.leader_id.term + 30, 0), start },
        Request::SnapshotPage(reader.read_page().unwrap()),
        Request::FinishSnapshot,
    ];
    cluster.create_peers().send_requests(follower_id, stream::iter(requests)).await.unwrap();
    assert!(replica.log.get_summary().last <= Some(position));
    append_entries(position, create_entries(position, 20, 1)).await;
    drop((reader, replica));
    cluster.crash_all().await;
}

#[tokio::test]
async fn start_removes_the_tail_behind_an_installed_snapshot() {
    let cluster = Cluster::create_running(3).await;
    cluster.insert_records(0, 0..10).await;
    cluster.check_records(0..10).await;
    cluster.crash_all().await;
    let last = cluster.open_storage(2).log.read_summary().unwrap().last.unwrap();
    let committed = create_entries(last, 1, 5);
    let latest = create_entries(committed[4].log_id, 2, 1);
    let vote = Vote::new_committed(latest[0].log_id.leader_id.term, 0);
    let leader_log = [committed.clone(), latest].concat();
    for (member_id, entries) in (0..).zip([&leader_log, &leader_log, &create_entries(last, 2, 2)]) {
        let storage = cluster.open_storage(member_id);
        assert_eq!(storage.log.read_summary().unwrap().last, Some(last));
        let append_entries = |entries: &[LogEntry]| {
            let appends = entries.iter().cloned().map(Mutation::Append);
            let mutations = [Mutation::SaveVote(vote), Mutation::TruncateFrom(last.index + 1)];
            storage.log.write_mutations(&Vec::from_iter(mutations.into_iter().chain(appends)))
        };
        append_entries(&committed).unwrap();
        storage.apply_log(u64::MAX).unwrap();
        append_entries(entries).unwrap();
    }

    cluster.start_all().await;
    cluster.insert_records(0, 10..20).await;
    cluster.check_records(0..20).await;
    cluster.crash_all().await;
    let entries = cluster.open_storage(2).log.read_page(last.index + 1..u64::MAX).unwrap();
    assert!(entries.iter().all(|entry| entry.log_id.index > committed[4].log_id.index));
}
