//! Members on simulated disks, as processes that can be started and killed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use nestsig_chain::{SETTINGS_KEY, Settings};
use nestsig_store::RecordStore;
use nestsig_store_rocksdb::{RocksConfig, STREAM_INDEX};
use parking_lot::Mutex;

use super::PlantedBug;
use super::chain_model::ChainModel;
use super::disk::{DiskImage, MemoryDisk};
use super::network::{CLIENT_ID, Endpoint, Network, create_addresses};
use super::runtime::Process;
use super::workload::is_tombstone_of;
use crate::member::Member;
use crate::runtime::spawn_task;
use crate::server::create_handler;
use crate::storage::initialize::initialize_disk;
use crate::store::run_member;
use crate::{AdminClient, MemberId, Phase, ReplicatedStore, ReplicationConfig};

/// The virtual time within which a store without faults must reach an expected state.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub(super) struct RunningMember {
    pub(super) process: Process,
    pub(super) store: Arc<ReplicatedStore>,
}

pub(super) type RunningMembers = Arc<Mutex<BTreeMap<MemberId, RunningMember>>>;

pub(super) struct Cluster {
    pub(super) network: Arc<Mutex<Network>>,
    /// The members that clients call.
    pub(super) running: RunningMembers,
    /// The members that every configuration lists, including one that is being added or removed.
    pub(super) disks: BTreeMap<MemberId, MemoryDisk>,
    pub(super) config: ReplicationConfig,
    pub(super) model: Arc<Mutex<ChainModel>>,
    planted_bug: Option<PlantedBug>,
    start_count: u64,
}

impl Cluster {
    /// Creates a store whose members are all stopped.
    pub(super) fn new(
        member_count: u64,
        network: Network,
        planted_bug: Option<PlantedBug>,
    ) -> Self {
        let mut image = DiskImage::default();
        image.records.insert(SETTINGS_KEY.into(), Settings::default().to_value());
        image.chain.append_commit(STREAM_INDEX, &[0; 32]);
        Self::from_image(image, member_count, network, planted_bug)
    }

    /// Like [`Self::new`], with the records and links of `image`.
    pub(super) fn from_image(
        image: DiskImage,
        member_count: u64,
        network: Network,
        planted_bug: Option<PlantedBug>,
    ) -> Self {
        let members = create_addresses(0..member_count);
        let mut config = ReplicationConfig::new(RocksConfig::new(""), 0, members, is_tombstone_of);
        config.is_guard_disabled = planted_bug == Some(PlantedBug::NoRejoinGuard);
        let first_link = image.chain.get_heads().get_link(STREAM_INDEX);
        let model = Arc::new(Mutex::new(ChainModel::new(first_link, image.records.clone())));
        let disks: BTreeMap<_, _> =
            (0..member_count).map(|id| (id, MemoryDisk::new(model.clone(), planted_bug))).collect();
        *disks[&0].image.lock() = image;
        initialize_disk(&config, &disks[&0]).unwrap();
        let network = Arc::new(Mutex::new(network));
        Self { network, running: Arc::default(), disks, config, model, planted_bug, start_count: 0 }
    }

    pub(super) fn get_member_ids(&self) -> Vec<MemberId> {
        self.disks.keys().copied().collect()
    }

    /// Starts a member that is configured with `configured_ids`, without telling the clients.
    pub(super) async fn start_process(
        &mut self,
        member_id: MemberId,
        configured_ids: Vec<MemberId>,
    ) -> RunningMember {
        self.start_count += 1;
        // Logs then show the member's ID in the last two digits.
        let process = Process(100 * self.start_count + member_id);
        let members = create_addresses(configured_ids);
        let config = ReplicationConfig { member_id, members, ..self.config.clone() };
        let endpoint = Endpoint::new(self.network.clone(), member_id);
        let member = Arc::new(Member::new(
            config,
            endpoint.clone(),
            Arc::new(self.disks[&member_id].clone()),
        ));
        let store = process.spawn_task(async move {
            let storage = member.open_storage().await.unwrap();
            endpoint.register_handler(create_handler(member.clone()));
            let (store, stop_receiver) = ReplicatedStore::from_member(member.clone());
            spawn_task(async move {
                run_member(&member, storage, stop_receiver, std::future::pending()).await
            });
            Arc::new(store)
        });
        RunningMember { process, store: store.await.unwrap() }
    }

    /// Starts those of the members that are stopped.
    pub(super) async fn start_members(&mut self, member_ids: &[MemberId]) {
        for &member_id in member_ids {
            if self.get_running(member_id).is_none() {
                let member = self.start_process(member_id, self.get_member_ids()).await;
                self.running.lock().insert(member_id, member);
            }
        }
    }

    pub(super) async fn start_new_member(&mut self, member_id: MemberId) {
        self.disks.insert(member_id, MemoryDisk::new(self.model.clone(), self.planted_bug));
        self.start_members(&[member_id]).await;
    }

    pub(super) fn create_admin_client(&self) -> AdminClient {
        let endpoint = Endpoint::new(self.network.clone(), CLIENT_ID);
        AdminClient::with_transport(create_addresses(self.get_member_ids()), endpoint)
    }

    pub(super) fn cut_power(&self, member_ids: &[MemberId]) {
        self.kill_members(member_ids);
        member_ids.iter().for_each(|member_id| self.disks[member_id].image.lock().lose_power());
    }

    pub(super) fn kill_members(&self, member_ids: &[MemberId]) {
        tracing::info!(?member_ids, "killing members");
        for member_id in member_ids {
            self.network.lock().disconnect_member(*member_id);
            let member = self.running.lock().remove(member_id);
            member.inspect(|member| member.process.kill_tasks());
        }
    }

    /// Replaces the current partition.
    pub(super) fn block_links(&self, sender_ids: &[MemberId], receiver_ids: &[MemberId]) {
        tracing::info!(?sender_ids, ?receiver_ids, "partition");
        let links = sender_ids.iter().flat_map(|&id| receiver_ids.iter().map(move |&to| (id, to)));
        self.network.lock().blocked_links = links.filter(|(from, to)| from != to).collect();
    }

    pub(super) fn get_running(&self, member_id: MemberId) -> Option<RunningMember> {
        self.running.lock().get(&member_id).cloned()
    }

    pub(super) fn get_ready_ids(&self) -> BTreeSet<MemberId> {
        self.running
            .lock()
            .iter()
            .filter(|(_, member)| member.store.is_ready())
            .map(|(id, _)| *id)
            .collect()
    }

    pub(super) fn find_leader(&self) -> Option<MemberId> {
        self.running.lock().iter().find_map(|(member_id, member)| {
            let replica = member.store.member.get_replica().ok()?;
            (*replica.phase.lock() == Phase::Leader).then_some(*member_id)
        })
    }

    pub(super) async fn wait_for_leader(&self) -> MemberId {
        wait_until("a member leads", || self.find_leader().is_some()).await;
        self.find_leader().unwrap()
    }

    pub(super) async fn wait_until_ready(&self, member_ids: &[MemberId]) {
        let are_ready = || member_ids.iter().all(|id| self.get_ready_ids().contains(id));
        wait_until(&format!("members {member_ids:?} are ready"), are_ready).await;
    }
}

/// The network's handlers refer to the members, and the members to the network.
impl Drop for Cluster {
    fn drop(&mut self) {
        self.disks.keys().for_each(|member_id| self.network.lock().disconnect_member(*member_id));
    }
}

pub(super) async fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let start_time = tokio::time::Instant::now();
    while !condition() {
        assert!(
            start_time.elapsed() < RECOVERY_TIMEOUT,
            "timeout while waiting until {description}"
        );
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}
