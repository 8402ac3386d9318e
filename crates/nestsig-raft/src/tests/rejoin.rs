//! Restarts with current, old and empty disks.

use std::sync::atomic::Ordering;

use nestsig_store::testing::{RecordWrites, generate_entry, wait_for_value, wait_until};
use nestsig_store::{Consistency, Entry, RecordStore};
use nestsig_store_rocksdb::RocksStore;
use openraft::raft::{AppendEntriesRequest, StreamAppendError, VoteRequest};
use openraft::{EntryPayload, LogIdOptionExt};

use super::cluster::{Cluster, DiskImage, UNUSED_TERM};
use crate::network::message::{Request, Response};
use crate::storage::disk::Mutation;
use crate::types::{LogEntry, LogId, Vote};
use crate::{MemberId, Phase, initialize_store};

/// Commits records 10 to 19 on members 0 and 1 only, stops both, gives member 1 an old or empty
/// disk, and starts members 1 and 2. These two are a majority that lacks the records.
async fn start_stale_majority(cluster: &Cluster, is_disk_empty: bool) {
    cluster.insert_records(0, 0..10).await;
    cluster.check_records(0..10).await;
    cluster.crash_members(&[1]).await;
    let image = if is_disk_empty { DiskImage::new() } else { cluster.read_disk(1) };
    cluster.start_member(1).await;
    cluster.wait_until_ready().await;

    cluster.crash_members(&[2]).await;
    cluster.insert_records(0, 10..20).await;
    cluster.crash_all().await;
    cluster.write_disk(1, &image);
    cluster.start_member(1).await;
    cluster.start_member(2).await;
}

/// Waits until the guard of the member has refused several polls that started after this call.
async fn wait_for_refusals(cluster: &Cluster, member_id: MemberId) {
    let peers = cluster.get_store(member_id).member.peers.clone();
    let final_count = peers.failed_poll_count.load(Ordering::Relaxed) + 10;
    let has_refused = async || peers.failed_poll_count.load(Ordering::Relaxed) >= final_count;
    wait_until("the guard refuses", has_refused).await;
    assert!(cluster.get_replica(member_id).is_none());
}

/// Checks that every running member stays in its guard, and answers nothing meanwhile.
async fn check_no_service(cluster: &Cluster) {
    let key = generate_entry(10).key;
    let calls = cluster.get_running_ids().into_iter().map(async |member_id| {
        let store = cluster.get_store(member_id);
        tokio::select! {
            Ok(values) = store.get(vec![key.clone()], Consistency::Local) => panic!("{values:?}"),
            Ok(values) = store.insert_if_absent(vec![Entry::new(key.clone(), "other")]) => {
                panic!("{values:?}")
            }
            () = wait_for_refusals(cluster, member_id) => {}
        }
    });
    futures::future::join_all(calls).await;
}

async fn check_stale_majority_waits(is_disk_empty: bool) {
    let cluster = Cluster::create_running(3).await;
    start_stale_majority(&cluster, is_disk_empty).await;
    check_no_service(&cluster).await;
    cluster.start_member(0).await;
    cluster.check_records(0..20).await;
    cluster.crash_all().await;
}

#[tokio::test]
async fn old_disk_loses_no_record() {
    check_stale_majority_waits(false).await;
}

#[tokio::test]
async fn empty_disk_loses_no_record() {
    check_stale_majority_waits(true).await;
}

/// Gives a stopped member the record database of `image`, and keeps its log.
fn revert_records(cluster: &Cluster, member_id: MemberId, mut image: DiskImage) {
    let current_image = cluster.read_disk(member_id).into_iter();
    image.retain(|path, _| !path.starts_with("raft-log"));
    image.extend(current_image.filter(|(path, _)| path.starts_with("raft-log")));
    cluster.write_disk(member_id, &image);
}

/// Applied entries are not synced, and the last commit is not saved. A read is still current,
/// because it waits for the first entry of the new term.
#[tokio::test]
async fn first_read_after_power_loss_on_all_members_is_current() {
    let cluster = Cluster::create_running(3).await;
    cluster.crash_all().await;
    let old_images = [0, 1, 2].map(|member_id| (member_id, cluster.read_disk(member_id)));
    cluster.start_all().await;
    cluster.insert_records(0, 0..10).await;
    cluster.crash_all().await;
    for (member_id, image) in old_images {
        revert_records(&cluster, member_id, image);
    }
    cluster.start_all().await;
    cluster.check_records(0..10).await;
    cluster.crash_all().await;
}

#[tokio::test]
async fn old_disk_loses_records_without_the_guard() {
    let mut cluster = Cluster::create_running(3).await;
    cluster.config.is_guard_disabled = true;
    start_stale_majority(&cluster, false).await;
    let store = cluster.get_store(2);
    let read =
        async || store.get(vec![generate_entry(10).key], Consistency::Linearizable).await.ok();
    assert_eq!(wait_for_value("a read", read).await, [None]);
    cluster.crash_all().await;
}

/// Starts member 0, and waits until members 1 and 2 have a floor. Member 0 answers their polls, but
/// never leaves its own guard because it has a wrong address for member 2.
async fn provide_floor_only(cluster: &mut Cluster) {
    cluster.config.members.insert(2, "99".to_owned());
    cluster.start_member(0).await;
    cluster.config.members.insert(2, "2".to_owned());
    let have_floors = async || (1..3).all(|member_id| cluster.get_replica(member_id).is_some());
    wait_until("both members have a floor", have_floors).await;
}

#[tokio::test]
async fn floor_is_lowered_when_an_uncommitted_entry_is_lost() {
    let mut cluster = Cluster::create_running(3).await;
    cluster.insert_records(0, 0..10).await;
    cluster.check_records(0..10).await;
    cluster.crash_all().await;
    let storage = cluster.open_storage(0);
    let index = storage.read_consensus_state().await.unwrap().last_log_id.next_index();
    let vote = Vote::new_committed(UNUSED_TERM, 0);
    let entry =
        LogEntry { log_id: LogId::new(vote.leader_id, index), payload: EntryPayload::Blank };
    storage.log.write_mutations(&[Mutation::SaveVote(vote), Mutation::Append(entry)]).unwrap();
    drop(storage);

    cluster.start_member(1).await;
    cluster.start_member(2).await;
    provide_floor_only(&mut cluster).await;
    cluster.crash_members(&[0]).await;
    cluster.write_disk(0, &DiskImage::new());
    cluster.start_member(0).await;
    cluster.check_records(0..10).await;
    cluster.crash_all().await;
}

#[tokio::test]
async fn member_below_its_floor_refuses_stale_candidates_and_leaders() {
    let mut cluster = Cluster::create_running(3).await;
    start_stale_majority(&cluster, true).await;
    provide_floor_only(&mut cluster).await;
    assert!(!cluster.get_replica(1).unwrap().raft.runtime_config().is_elect_enabled());

    let peers = cluster.create_peers();
    assert_eq!(peers.get_status(1).await.unwrap().phase, Phase::CatchingUp);
    let stale_log_id = peers.get_status(2).await.unwrap().state.last_log_id;
    let request = VoteRequest::new(Vote::new(UNUSED_TERM, 2), stale_log_id);
    let result = peers.send_request(1, Request::Vote { request, is_pre_vote: false }).await;
    assert!(result.err().unwrap().to_string().contains("member 1 lacks log entry"));

    let vote = Vote::new_committed(1, 0);
    let append =
        AppendEntriesRequest { vote, prev_log_id: None, entries: vec![], leader_commit: None };
    let response = peers.send_request(1, Request::Append(append)).await;
    assert!(matches!(response, Ok(Response::Append(Err(StreamAppendError::HigherVote(_))))));
    cluster.crash_all().await;
}

#[tokio::test]
async fn member_rejoins_through_a_quorum_while_another_is_down() {
    let cluster = Cluster::create_running(5).await;
    cluster.insert_records(0, 0..10).await;
    cluster.crash_members(&[3, 4]).await;
    cluster.write_disk(3, &DiskImage::new());
    cluster.start_member(3).await;
    cluster.wait_until_ready().await;
    // Every quorum now needs member 3.
    cluster.crash_members(&[0]).await;
    cluster.insert_records(3, 10..20).await;
    cluster.check_records(0..20).await;
    cluster.crash_all().await;
}

#[tokio::test]
async fn empty_disks_never_form_a_store() {
    let cluster = Cluster::new(3);
    cluster.start_all().await;
    check_no_service(&cluster).await;
    let error = cluster.create_admin_client().list_members().await.unwrap_err();
    assert!(error.to_string().contains("nestsig store init"), "{error}");
    cluster.crash_all().await;
}

#[tokio::test]
async fn lost_majority_needs_explicit_recovery() {
    let cluster = Cluster::create_running(3).await;
    cluster.crash_members(&[0]).await;
    cluster.insert_records(1, 0..20).await;
    cluster.crash_all().await;
    cluster.write_disk(0, &DiskImage::new());
    cluster.write_disk(1, &DiskImage::new());
    cluster.start_all().await;
    check_no_service(&cluster).await;
    cluster.crash_all().await;

    assert!(cluster.recover_member(0).is_err());
    let error = initialize_store(&cluster.get_config(2)).unwrap_err();
    assert!(error.to_string().contains("already belongs"), "{error}");
    cluster.recover_member(2).unwrap();
    cluster.start_all().await;
    cluster.insert_records(0, 20..30).await;
    cluster.check_records(0..30).await;
    cluster.crash_all().await;
}

#[tokio::test]
async fn member_initialized_again_stays_out_of_the_store() {
    let cluster = Cluster::create_running(3).await;
    cluster.insert_records(0, 0..10).await;
    cluster.crash_members(&[0]).await;
    cluster.write_disk(0, &DiskImage::new());
    initialize_store(&cluster.get_config(0)).unwrap();
    cluster.start_member(0).await;
    cluster.insert_records(1, 10..20).await;
    wait_for_refusals(&cluster, 0).await;
    cluster.crash_members(&[0]).await;
    cluster.check_records(0..20).await;
    cluster.crash_all().await;
}

#[tokio::test]
async fn embedded_store_grows_with_its_records() {
    let cluster = Cluster::new(3);
    RocksStore::create(&cluster.get_config(0).database.directory).unwrap();
    let embedded = RocksStore::open(cluster.get_config(0).database).unwrap();
    embedded.insert_if_absent((0..10_000).map(generate_entry).collect()).await.unwrap();
    embedded.shutdown().await;
    let error = cluster.try_start_member(0).await.unwrap_err();
    assert!(error.to_string().contains("holds an embedded store"), "{error}");

    cluster.bootstrap_store().await;
    cluster.check_records(0..10_000).await;
    cluster.crash_all().await;
    assert!(RocksStore::open(cluster.get_config(0).database).is_err());
}

#[tokio::test]
async fn disks_from_before_growth_do_not_form_a_quorum() {
    for (initial_count, final_count) in [(1, 3), (2, 5)] {
        let (cluster, images) = Cluster::create_grown(initial_count, final_count).await;
        for (member_id, image) in (0..).zip(&images) {
            cluster.write_disk(member_id, image);
            cluster.start_member(member_id).await;
        }
        check_no_service(&cluster).await;
        cluster.start_all().await;
        cluster.check_records(0..20).await;
        cluster.crash_all().await;
    }
}

/// openraft reads all entries of one commit notice into memory, so it must not see the backlog.
#[tokio::test]
async fn backlog_is_applied_before_raft_starts() {
    const ENTRY_COUNT: u64 = 50;
    let cluster = Cluster::create_running(1).await;
    cluster.crash_all().await;
    let old_image = cluster.read_disk(0);
    cluster.start_all().await;
    for index in 0..ENTRY_COUNT {
        cluster.insert_records(0, 200 * index..200 * (index + 1)).await;
    }
    cluster.crash_all().await;
    revert_records(&cluster, 0, old_image);

    // A second configured member keeps the first one in the guard.
    let mut cluster = cluster;
    cluster.config.members.insert(1, "1".to_owned());
    cluster.start_member(0).await;
    let peers = cluster.create_peers();
    let status = wait_for_value("a status", async || peers.get_status(0).await.ok()).await;
    assert_eq!(status.phase, Phase::Rejoining);
    assert_eq!(status.applied_log_id.next_index() + 1, status.state.last_log_id.next_index());
    cluster.crash_all().await;
}
