//! Early elections. No lease expires during these tests, so openraft's timer starts none.

use std::time::Duration;

use nestsig_store::testing::wait_until;
use openraft::Instant as _;
use openraft::raft::VoteRequest;

use super::cluster::{Cluster, UNUSED_TERM};
use crate::MemberId;
use crate::network::message::{Request, Response};
use crate::types::Vote;

const LEADER_LEASE: Duration = Duration::from_secs(12);

/// Starts three members, of which member 0 is the leader.
async fn start_cluster() -> Cluster {
    let cluster = Cluster::create_with_leader(2 * LEADER_LEASE).await;
    cluster.insert_records(0, 0..10).await;
    cluster.check_records(0..10).await;
    cluster
}

/// Stops Raft first, so that a leader does not wait a whole lease for its leadership transfer.
async fn crash_members(cluster: &Cluster, member_ids: &[MemberId]) {
    for member_id in member_ids {
        cluster.get_replica(*member_id).unwrap().raft.shutdown().await.unwrap();
    }
    cluster.crash_members(member_ids).await;
}

/// Returns whether member 1 would vote for member 2 if both had the same log.
async fn is_pre_vote_granted(cluster: &Cluster) -> bool {
    let peers = cluster.create_peers();
    let last_log_id = peers.get_status(1).await.unwrap().state.last_log_id;
    let request = VoteRequest::new(Vote::new(UNUSED_TERM, 2), last_log_id);
    let response = peers.send_request(1, Request::Vote { request, is_pre_vote: true }).await;
    matches!(response.unwrap(), Response::Vote(response) if response.vote_granted)
}

#[tokio::test]
async fn stopped_leader_is_replaced_before_its_lease_expires() {
    let cluster = start_cluster().await;
    let contact = cluster.get_replica(1).unwrap().get_metrics().last_leader_contact.unwrap();
    crash_members(&cluster, &[0]).await;
    cluster.wait_for_leader().await;
    assert!(contact.into_inner().elapsed() < LEADER_LEASE);
    cluster.check_records(0..10).await;
    crash_members(&cluster, &cluster.get_running_ids()).await;
}

#[tokio::test]
async fn failed_probe_of_a_running_leader_has_no_lasting_effect() {
    let cluster = start_cluster().await;
    let get_votes = || [0, 1, 2].map(|id| cluster.get_replica(id).unwrap().get_metrics().vote);
    let initial_votes = get_votes();
    assert!(!is_pre_vote_granted(&cluster).await);

    // A blocked link resets the probe before its timeout.
    cluster.network.lock().blocked_links = [(0, 1)].into();
    wait_until("member 1 revokes the lease", async || is_pre_vote_granted(&cluster).await).await;
    cluster.network.lock().blocked_links.clear();
    cluster.insert_records(0, 10..20).await;
    cluster.check_records(0..20).await;

    assert!(!is_pre_vote_granted(&cluster).await);
    assert_eq!(get_votes(), initial_votes);
    crash_members(&cluster, &cluster.get_running_ids()).await;
}
