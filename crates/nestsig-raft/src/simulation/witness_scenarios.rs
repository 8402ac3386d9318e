//! Rejoins and forks that the store's witnesses decide.

use std::time::Duration;

use nestsig_chain::Heads;
use nestsig_store::RecordStore;

use super::cluster::{Cluster, wait_until};
use super::scenarios::{READ, check_scenario, complete_call, create_running};
use super::workload::Call;
use crate::MemberId;

fn get_heads(cluster: &Cluster, member_id: MemberId) -> Heads {
    cluster.disks[&member_id].image.lock().chain.get_heads()
}

/// Tells the running members that every witness holds `heads`.
fn report_heads(cluster: &Cluster, heads: &Heads) {
    for member in cluster.running.lock().values() {
        member.store.report_witnessed_heads(Some(heads.clone()));
        member.store.report_confirmed_heads(heads.clone());
    }
}

async fn start_witnessed(cluster: &mut Cluster, member_ids: &[MemberId], heads: &Heads) {
    cluster.start_members(member_ids).await;
    report_heads(cluster, heads);
}

fn list_diverged_ids(cluster: &Cluster) -> Vec<MemberId> {
    let running = cluster.running.lock();
    let diverged =
        running.iter().filter(|(_, member)| member.store.member.check_not_diverged().is_err());
    diverged.map(|(member_id, _)| *member_id).collect()
}

/// Members 1 and 2 remove member 0, which no witness learns, and member 1 then loses that.
#[test]
fn member_with_a_later_membership_stops_once_it_lacks_a_confirmed_link() {
    check_scenario(async || {
        let (mut cluster, workload) = create_running(3).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        let image = cluster.disks[&1].image.lock().clone();
        let heads = image.chain.get_heads();
        cluster.kill_members(&[0]);
        tokio::time::sleep(Duration::from_secs(2)).await;
        cluster.create_admin_client().remove_member(0).await.unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_ne!(get_heads(&cluster, 2), heads, "the change has appended no link");
        cluster.kill_members(&[1, 2]);
        *cluster.disks[&1].image.lock() = image;
        start_witnessed(&mut cluster, &[0, 1], &heads).await;
        cluster.wait_until_ready(&[0, 1]).await;
        complete_call(&cluster, &workload, 1, 1, Call::Insert).await;

        start_witnessed(&mut cluster, &[2], &heads).await;
        tokio::time::sleep(Duration::from_secs(3)).await;
        assert_eq!(list_diverged_ids(&cluster), [0; 0], "both sides have the confirmed link");
        report_heads(&cluster, &get_heads(&cluster, 1));
        wait_until("a member stops", || !list_diverged_ids(&cluster).is_empty()).await;
        complete_call(&cluster, &workload, 0, 1, READ).await;
        assert_eq!(list_diverged_ids(&cluster), [2]);
    });
}

#[test]
fn members_that_rejoin_without_another_append_a_link_before_they_are_ready() {
    check_scenario(async || {
        let (mut cluster, _) = create_running(3).await;
        let heads = get_heads(&cluster, 0);
        cluster.kill_members(&[0, 1, 2]);
        start_witnessed(&mut cluster, &[0, 1], &heads).await;
        wait_until("a member is ready", || !cluster.get_ready_ids().is_empty()).await;
        assert!([0, 1].iter().any(|member_id| get_heads(&cluster, *member_id) != heads));
    });
}

#[test]
fn member_that_is_only_listed_does_not_block_a_rejoin() {
    check_scenario(async || {
        let (mut cluster, workload) = create_running(3).await;
        let heads = get_heads(&cluster, 0);
        cluster.start_new_member(3).await;
        cluster.kill_members(&[1, 2, 3]);
        start_witnessed(&mut cluster, &[1], &heads).await;
        cluster.wait_until_ready(&[0, 1]).await;
        complete_call(&cluster, &workload, 1, 1, Call::Insert).await;
    });
}
