//! The fixture: members that can crash, and disks that can be copied, reverted and wiped.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use nestsig_store::testing::{
    RecordWrites, generate_entry, read_files, wait_for_value, wait_until,
};
use nestsig_store::{Consistency, RecordStore};
use nestsig_store_rocksdb::RocksConfig;
use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::network::peers::Peers;
use crate::replica::Replica;
use crate::simulation::network::{CLIENT_ID, Endpoint, Network, create_addresses};
use crate::simulation::workload::is_tombstone_of;
use crate::storage::Storage;
use crate::{
    AdminClient, MemberId, Phase, ReplicatedStore, ReplicationConfig, detach_store,
    initialize_store,
};

const ELECTION_TIMEOUT: Duration = Duration::from_millis(300);
/// Above every term that a test reaches.
pub(super) const UNUSED_TERM: u64 = 1 << 40;

pub(super) type Stores = Arc<Mutex<BTreeMap<MemberId, Arc<ReplicatedStore>>>>;

/// The content of each file, by its path relative to the member's directory.
pub(super) type DiskImage = BTreeMap<PathBuf, Vec<u8>>;

pub(super) struct Cluster {
    pub(super) network: Arc<Mutex<Network>>,
    pub(super) stores: Stores,
    /// Every member's settings, except for its ID and its directory.
    pub(super) config: ReplicationConfig,
    directory: TempDir,
}

impl Cluster {
    /// Creates `member_count` stopped members with empty disks.
    pub(super) fn new(member_count: u64) -> Self {
        let members = create_addresses(0..member_count);
        let mut config = ReplicationConfig::new(RocksConfig::new(""), 0, members, is_tombstone_of);
        config.election_timeout = ELECTION_TIMEOUT;
        Self {
            network: Arc::new(Mutex::new(Network::new(0))),
            stores: Stores::default(),
            config,
            directory: TempDir::new().unwrap(),
        }
    }

    pub(super) async fn create_running(member_count: u64) -> Self {
        let cluster = Self::new(member_count);
        cluster.bootstrap_store().await;
        cluster
    }

    /// Starts three members that purge their logs and erased values quickly, with records 0 to 9.
    pub(super) async fn create_with_short_log() -> Self {
        let mut cluster = Self::new(3);
        cluster.config.log_retention = Duration::from_millis(500);
        cluster.config.database.erasure_purge_delay = Duration::from_millis(100);
        cluster.bootstrap_store().await;
        cluster.insert_records(0, 0..10).await;
        cluster.check_records(0..10).await;
        cluster
    }

    /// Grows a store that has records 0 to 9, inserts 10 to 19, and stops it. Also returns the
    /// disks of the initial members from before the growth.
    pub(super) async fn create_grown(
        initial_count: u64,
        final_count: u64,
    ) -> (Self, Vec<DiskImage>) {
        let mut cluster = Self::create_running(initial_count).await;
        cluster.insert_records(0, 0..10).await;
        cluster.crash_all().await;
        let images = (0..initial_count).map(|member_id| cluster.read_disk(member_id)).collect();
        cluster.config.members = create_addresses(0..final_count);
        cluster.start_all().await;
        wait_until("member 0 is ready", async || cluster.get_store(0).is_ready()).await;
        for member_id in initial_count..final_count {
            cluster
                .create_admin_client()
                .add_member(member_id, &member_id.to_string())
                .await
                .unwrap();
        }
        cluster.insert_records(final_count - 1, 10..20).await;
        cluster.crash_all().await;
        (cluster, images)
    }

    /// Starts three members, and elects member 0 without waiting for `election_timeout`.
    pub(super) async fn create_with_leader(election_timeout: Duration) -> Self {
        let mut cluster = Self::new(3);
        cluster.config.election_timeout = election_timeout;
        initialize_store(&cluster.get_config(0)).unwrap();
        cluster.start_all().await;
        let have_floors = async || (0..3).all(|id| cluster.get_replica(id).is_some());
        wait_until("all members have a floor", have_floors).await;
        cluster.get_replica(0).unwrap().raft.trigger().elect(false).await.unwrap();
        cluster.wait_until_ready().await;
        cluster
    }

    pub(super) async fn bootstrap_store(&self) {
        initialize_store(&self.get_config(0)).unwrap();
        self.start_all().await;
        self.wait_until_ready().await;
    }

    /// Makes a stopped member the first one of a new store, as `store recover` does.
    pub(super) fn recover_member(&self, member_id: MemberId) -> crate::error::Result<()> {
        let config = self.get_config(member_id);
        detach_store(&config).and_then(|()| initialize_store(&config))
    }

    pub(super) fn get_config(&self, member_id: MemberId) -> ReplicationConfig {
        let mut config = ReplicationConfig { member_id, ..self.config.clone() };
        config.database.directory = self.directory.path().join(member_id.to_string());
        config
    }

    pub(super) async fn try_start_member(&self, member_id: MemberId) -> crate::error::Result<()> {
        let endpoint = Endpoint::new(self.network.clone(), member_id);
        let config = self.get_config(member_id);
        let store = ReplicatedStore::start_with_transport(config, endpoint.clone(), |handler| {
            endpoint.register_handler(handler);
            Ok(Box::pin(std::future::pending()))
        });
        let store = Arc::new(store.await?);
        self.stores.lock().insert(member_id, store);
        Ok(())
    }

    /// Starts the member unless it is running.
    pub(super) async fn start_member(&self, member_id: MemberId) {
        if !self.stores.lock().contains_key(&member_id) {
            self.try_start_member(member_id).await.unwrap();
        }
    }

    pub(super) async fn start_all(&self) {
        let member_ids = self.config.members.keys();
        futures::future::join_all(member_ids.map(|id| self.start_member(*id))).await;
    }

    /// Stops the members at the same instant, without a leadership transfer.
    pub(super) async fn crash_members(&self, member_ids: &[MemberId]) {
        let stores: Vec<_> = {
            let (mut network, mut stores) = (self.network.lock(), self.stores.lock());
            member_ids.iter().for_each(|member_id| network.disconnect_member(*member_id));
            member_ids.iter().filter_map(|member_id| stores.remove(member_id)).collect()
        };
        futures::future::join_all(stores.iter().map(|store| store.shutdown())).await;
    }

    /// RocksDB's background threads must stop before the process exits.
    pub(super) async fn crash_all(&self) {
        self.crash_members(&self.get_running_ids()).await;
    }

    pub(super) fn get_running_ids(&self) -> Vec<MemberId> {
        self.stores.lock().keys().copied().collect()
    }

    pub(super) fn get_store(&self, member_id: MemberId) -> Arc<ReplicatedStore> {
        self.stores.lock()[&member_id].clone()
    }

    pub(super) fn get_replica(&self, member_id: MemberId) -> Option<Arc<Replica>> {
        self.get_store(member_id).member.get_replica().ok()
    }

    pub(super) fn create_admin_client(&self) -> AdminClient {
        AdminClient::with_transport(self.config.members.clone(), self.create_endpoint())
    }

    pub(super) fn create_peers(&self) -> Peers {
        Peers::new(self.create_endpoint(), self.config.members.clone())
    }

    pub(super) fn create_endpoint(&self) -> Arc<Endpoint> {
        Endpoint::new(self.network.clone(), CLIENT_ID)
    }

    pub(super) fn find_leader(&self) -> Option<MemberId> {
        let is_leader = |replica: Arc<Replica>| *replica.phase.lock() == Phase::Leader;
        self.get_running_ids().into_iter().find(|id| self.get_replica(*id).is_some_and(is_leader))
    }

    pub(super) async fn wait_for_leader(&self) -> MemberId {
        wait_for_value("a leader", async || self.find_leader()).await
    }

    pub(super) async fn wait_until_ready(&self) {
        let is_ready = async || self.stores.lock().values().all(|store| store.is_ready());
        wait_until("all running members are ready", is_ready).await;
    }

    /// Waits until the running members have purged every entry that one of them holds.
    pub(super) async fn wait_until_purged(&self) {
        let get_metrics = || {
            self.get_running_ids().into_iter().map(|id| self.get_replica(id).unwrap().get_metrics())
        };
        let last_index = get_metrics().map(|metrics| metrics.last_log_index).max().flatten();
        wait_until("the logs are purged", async || {
            get_metrics().all(|metrics| metrics.purged.index() >= last_index)
        })
        .await;
    }

    pub(super) async fn insert_records(&self, member_id: MemberId, indexes: Range<u64>) {
        let entries: Vec<_> = indexes.map(generate_entry).collect();
        let store = self.get_store(member_id);
        let insert = async || {
            store
                .insert_if_absent(entries.clone())
                .await
                .ok()?
                .into_iter()
                .collect::<Option<Vec<_>>>()
        };
        let values = wait_for_value("an insert", insert).await;
        assert!(values.iter().eq(entries.iter().map(|entry| &entry.value)));
    }

    /// Checks that every running member returns the records, and then holds them itself.
    pub(super) async fn check_records(&self, indexes: Range<u64>) {
        let (keys, expected): (Vec<_>, Vec<_>) =
            indexes.map(generate_entry).map(|entry| (entry.key, Some(entry.value))).unzip();
        for member_id in self.get_running_ids() {
            let store = self.get_store(member_id);
            let read = async || store.get(keys.clone(), Consistency::Linearizable).await.ok();
            assert!(wait_for_value("a read", read).await == expected, "member {member_id}");
            wait_until("the member holds the records", async || {
                let Some(replica) = self.get_replica(member_id) else { return false };
                replica
                    .state_machine
                    .read_records(keys.clone())
                    .await
                    .is_ok_and(|values| values == expected)
            })
            .await;
        }
    }

    /// Opens the databases of a stopped member.
    pub(super) fn open_storage(&self, member_id: MemberId) -> Storage {
        let config = self.get_config(member_id);
        Storage::open(&config, &config.database, Arc::default()).unwrap()
    }

    pub(super) fn read_disk(&self, member_id: MemberId) -> DiskImage {
        let directory = self.get_config(member_id).database.directory;
        let files = read_files(&directory).into_iter();
        files
            .map(|(path, content)| (path.strip_prefix(&directory).unwrap().into(), content))
            .collect()
    }

    /// Replaces the disk of a stopped member. An empty image gives an empty disk.
    pub(super) fn write_disk(&self, member_id: MemberId, image: &DiskImage) {
        let directory = self.get_config(member_id).database.directory;
        std::fs::remove_dir_all(&directory).unwrap();
        std::fs::create_dir(&directory).unwrap();
        for (relative_path, content) in image {
            let path = directory.join(relative_path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, content).unwrap();
        }
    }
}
