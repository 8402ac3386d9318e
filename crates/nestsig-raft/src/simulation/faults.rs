//! Random faults and membership changes, within what the store promises to tolerate.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::channel::oneshot;
use nestsig_store::testing::RecordWrites;
use nestsig_store::{Entry, RecordStore};
use rand::seq::{IndexedRandom, SliceRandom};

use super::cluster::{Cluster, RunningMember, wait_until};
use super::disk::DiskImage;
use super::runtime::{Process, draw_number, sleep_randomly, with_random};
use super::workload::{Workload, encode_key};
use crate::MemberId;

/// An addition or removal that runs while other faults occur.
struct MembershipChange {
    member_id: MemberId,
    is_addition: bool,
    completion: oneshot::Receiver<()>,
}

pub(super) struct FaultInjector {
    pub(super) cluster: Cluster,
    workload: Workload,
    /// Earlier disks of each member, starting with the empty one.
    images: BTreeMap<MemberId, Vec<DiskImage>>,
    /// A disk of member 0 from when it was the only member.
    only_voter_image: Option<DiskImage>,
    /// Members that lost data and have not caught up. They never become a majority.
    stale_ids: BTreeSet<MemberId>,
    change: Option<MembershipChange>,
    next_member_id: MemberId,
}

impl FaultInjector {
    pub(super) fn new(cluster: Cluster, workload: Workload) -> Self {
        let member_count = cluster.disks.len();
        Self {
            only_voter_image: (member_count == 1).then(|| cluster.disks[&0].image.lock().clone()),
            next_member_id: member_count as u64,
            cluster,
            workload,
            images: BTreeMap::new(),
            stale_ids: BTreeSet::new(),
            change: None,
        }
    }

    pub(super) async fn inject_fault(&mut self) {
        self.poll_membership_change();
        let ready_ids = self.cluster.get_ready_ids();
        self.stale_ids.retain(|member_id| !ready_ids.contains(member_id));
        for (member_id, disk) in &self.cluster.disks {
            let images =
                self.images.entry(*member_id).or_insert_with(|| vec![DiskImage::default()]);
            images.push(disk.image.lock().clone());
        }
        let mut member_ids = self.cluster.get_member_ids();
        with_random(|random| member_ids.shuffle(random));
        let (minority, majority) = member_ids.split_at((member_ids.len() - 1) / 2);
        let leader_id = self.cluster.find_leader().filter(|_| draw_number(4) > 0);
        let victim = [leader_id.unwrap_or(member_ids[0])];
        match draw_number(17) {
            _ if member_ids.len() < 3 && draw_number(2) == 0 => self.grow_store().await,
            0 => self.cluster.cut_power(&victim),
            1 => self.cluster.cut_power(minority),
            2 => self.restart_members(&member_ids, &majority[1..]).await,
            3 => self.restart_members(&victim, &victim).await,
            4 => self.restart_members(minority, minority).await,
            5 => self.cluster.block_links(&victim, &member_ids),
            6 => self.cluster.block_links(majority, minority),
            7 => self.run_old_disk_test(minority, majority).await,
            8 => self.pause_member(victim[0]).await,
            9 => self.restart_gracefully(victim[0]).await,
            10 => {
                self.fill_disks(&member_ids[..=draw_number(member_ids.len() as u64) as usize]).await
            }
            11 | 12 => {
                self.start_membership_change(member_ids.len() < 5 && draw_number(2) == 0, victim[0])
                    .await
            }
            13 | 14 => self.restore_only_voter().await,
            _ => self.restore_service().await,
        }
        sleep_randomly(1 << draw_number(12)).await;
    }

    async fn grow_store(&mut self) {
        self.restore_service().await;
        self.start_membership_change(true, 0).await;
    }

    async fn restart_members(&mut self, member_ids: &[MemberId], reverted_ids: &[MemberId]) {
        self.cluster.cut_power(member_ids);
        let min_voter_count = self.cluster.disks.len() - usize::from(self.change.is_some());
        for member_id in reverted_ids {
            if self.stale_ids.len() < min_voter_count / 2 || self.stale_ids.contains(member_id) {
                tracing::info!(member_id, "reverting a disk");
                self.stale_ids.insert(*member_id);
                let image = with_random(|random| self.images[member_id].choose(random).cloned());
                *self.cluster.disks[member_id].image.lock() = image.unwrap();
            }
        }
        self.cluster.start_members(member_ids).await;
    }

    /// A majority commits alone. Then those of it that lose their disks join the minority.
    async fn run_old_disk_test(&mut self, minority: &[MemberId], majority: &[MemberId]) {
        let member_ids = self.cluster.get_member_ids();
        self.cluster.start_members(&member_ids).await;
        self.cluster.block_links(majority, minority);
        tokio::time::sleep(2 * self.cluster.config.election_timeout).await;
        let (intact_ids, reverted_ids) = majority.split_at(1);
        self.cluster.block_links(intact_ids, &member_ids);
        self.restart_members(reverted_ids, reverted_ids).await;
        tokio::time::sleep(2 * self.cluster.config.election_timeout).await;
    }

    async fn pause_member(&self, member_id: MemberId) {
        let Some(member) = self.cluster.get_running(member_id) else { return };
        tracing::info!(member_id, "pausing");
        member.process.set_paused(true);
        sleep_randomly(1500).await;
        member.process.set_paused(false);
    }

    async fn restart_gracefully(&mut self, member_id: MemberId) {
        if let Some(RunningMember { process, store }) = self.cluster.get_running(member_id) {
            process.spawn_task(async move { store.shutdown().await }).await.unwrap();
        }
        self.restart_members(&[member_id], &[]).await;
    }

    /// Checks that each member with a full disk still reads a record, also after a restart.
    async fn fill_disks(&mut self, member_ids: &[MemberId]) {
        self.restore_service().await;
        let member_ids: Vec<_> =
            member_ids.iter().copied().filter(|id| self.cluster.disks.contains_key(id)).collect();
        tracing::info!(?member_ids, "filling disks");
        member_ids.iter().for_each(|member_id| self.cluster.disks[member_id].set_full(true));
        sleep_randomly(1000).await;
        if draw_number(2) == 0 {
            self.cluster.kill_members(&member_ids);
            self.cluster.start_members(&member_ids).await;
        }
        for &member_id in &member_ids {
            let member = self.cluster.get_running(member_id).unwrap();
            let mut attempts = 0..30;
            while !self.workload.check_stable_key(member.clone()).await {
                assert!(attempts.next().is_some(), "member {member_id} cannot read on a full disk");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
        member_ids.iter().for_each(|member_id| self.cluster.disks[member_id].set_full(false));
    }

    /// Member 0 returns with its disk and configuration from before the growth, and commits other
    /// values. It must stop when it meets the others, and they must never return those values.
    async fn restore_only_voter(&mut self) {
        self.restore_service().await;
        let member_ids = self.cluster.get_member_ids();
        let (Some(image), [0, other_ids @ ..]) = (self.only_voter_image.clone(), &member_ids[..])
        else {
            return;
        };
        if other_ids.is_empty() {
            return;
        }
        tracing::info!("restoring the only voter");
        self.cluster.cut_power(if draw_number(2) == 0 { &member_ids } else { &[0] });
        *self.cluster.disks[&0].image.lock() = image;
        let forked = self.cluster.start_process(0, vec![0]).await;
        let (store, entries) = (
            forked.store.clone(),
            (0..64).map(|index| Entry::new(encode_key(index), "forked")).collect(),
        );
        drop(forked.process.spawn_task(async move { store.insert_if_absent(entries).await }));
        sleep_randomly(300).await;
        self.cluster.start_members(other_ids).await;
        wait_until("member 0 stops", || forked.store.member.check_not_diverged().is_err()).await;
        if other_ids.len() > 1 {
            self.cluster.wait_until_ready(other_ids).await;
        }
        self.cluster.running.lock().insert(0, forked);
        sleep_randomly(500).await;
        self.cluster.cut_power(&[0]);
        *self.cluster.disks[&0].image.lock() = DiskImage::default();
        self.stale_ids.insert(0);
    }

    async fn start_membership_change(&mut self, is_addition: bool, removed_id: MemberId) {
        let remaining_count = self.cluster.disks.len() - usize::from(!is_addition);
        if self.change.is_some()
            || remaining_count == 0
            || self.stale_ids.len() > remaining_count / 2
        {
            return;
        }
        let member_id = if is_addition { self.next_member_id } else { removed_id };
        tracing::info!(member_id, is_addition, "changing the membership");
        if is_addition {
            self.next_member_id += 1;
            self.cluster.start_new_member(member_id).await;
        }
        let admin = self.cluster.create_admin_client();
        // Like an operator, it repeats an interrupted command.
        let completion = Process::default().spawn_task(async move {
            loop {
                let is_complete = match is_addition {
                    true => admin.add_member(member_id, &member_id.to_string()).await.is_ok(),
                    false => admin.remove_member(member_id).await.is_ok(),
                };
                if is_complete {
                    return;
                }
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        });
        self.change = Some(MembershipChange { member_id, is_addition, completion });
    }

    /// Discards a member whose removal is complete, and returns whether no change is pending.
    fn poll_membership_change(&mut self) -> bool {
        let change = self.change.take_if(|change| change.completion.try_recv() != Ok(None));
        if let Some(MembershipChange { member_id, is_addition: false, .. }) = change {
            self.cluster.cut_power(&[member_id]);
            self.cluster.disks.remove(&member_id);
            self.stale_ids.remove(&member_id);
            // A member that is still in the guard needs a restart with the updated configuration.
            let mut member_ids = self.cluster.get_member_ids();
            member_ids.retain(|id| {
                self.cluster.get_running(*id).is_some_and(|member| {
                    !member.store.member.peers.has_been_current.load(Ordering::Relaxed)
                })
            });
            self.cluster.kill_members(&member_ids);
        }
        self.change.is_none()
    }

    /// Ends all faults, and waits until every member is ready.
    pub(super) async fn restore_service(&mut self) {
        self.cluster.block_links(&[], &[]);
        self.cluster.start_members(&self.cluster.get_member_ids()).await;
        wait_until("the membership change is complete", || self.poll_membership_change()).await;
        self.cluster.start_members(&self.cluster.get_member_ids()).await;
        self.cluster.wait_until_ready(&self.cluster.get_member_ids()).await;
        self.stale_ids.clear();
    }
}
