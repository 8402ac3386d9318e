//! Random faults under load. The seed fixes the faults and the calls, but not thread scheduling.
//!
//! `NESTSIG_RAFT_SEEDS=100..200` selects other seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nestsig_store::testing::{wait_for_value, wait_until};
use nestsig_store::{Consistency, Entry, RecordStore};
use parking_lot::Mutex;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::JoinSet;

use super::cluster::{Cluster, DiskImage, ELECTION_TIMEOUT, Stores};
use crate::{MemberId, ReplicatedStore};

const FAULT_COUNT: usize = 14;
const CLIENT_COUNT: u64 = 8;
const TOMBSTONE: Bytes = Bytes::from_static(b"tombstone");

/// The last value that any call returned for each key.
type Acknowledged = Arc<Mutex<BTreeMap<u64, Bytes>>>;

fn encode_key(key_index: u64) -> Bytes {
    key_index.to_string().into()
}

/// Makes one call, and fails if its result contradicts an earlier result.
async fn check_random_call(
    store: &ReplicatedStore,
    acknowledged: &Acknowledged,
    random: &mut ChaCha8Rng,
) -> Result<(), String> {
    // Clients compete for the newest keys, and revisit older ones with decreasing frequency.
    let newest_index = acknowledged.lock().last_key_value().map_or(0, |(index, _)| *index) + 2;
    let max_age = 1 << random.random_range(0..12);
    let key_index = newest_index.saturating_sub(random.random_range(0..max_age));
    let key = encode_key(key_index);
    let earlier_value = acknowledged.lock().get(&key_index).cloned();
    let result = match random.random_range(0..10) {
        0 => store.erase(vec![Entry::new(key, TOMBSTONE)]).await,
        1..4 => store.get(vec![key], Consistency::Linearizable).await,
        _ => {
            let entry = Entry::new(key, random.random::<u64>().to_string());
            store.insert_if_absent(vec![entry]).await
        }
    };
    let Ok(value) = result.map(|mut values| values.remove(0)) else { return Ok(()) };

    let mut acknowledged = acknowledged.lock();
    // A concurrent call counts too, unless it erased the key or this call found none.
    let concurrent_value =
        acknowledged.get(&key_index).filter(|other| **other != TOMBSTONE && value.is_some());
    let expected = earlier_value.or(concurrent_value.cloned());
    if value == Some(TOMBSTONE) {
        acknowledged.insert(key_index, TOMBSTONE);
    } else if expected.is_some() && value != expected {
        return Err(format!("key {key_index} has value {value:?}, expected {expected:?}"));
    } else if let Some(value) = value {
        acknowledged.entry(key_index).or_insert(value);
    }
    Ok(())
}

/// Calls random members until a result is wrong, and returns its description.
async fn run_client(stores: Stores, acknowledged: Acknowledged, mut random: ChaCha8Rng) -> String {
    loop {
        tokio::time::sleep(Duration::from_millis(2)).await;
        let Some(store) = stores.lock().values().choose(&mut random).cloned() else { continue };
        let call = check_random_call(&store, &acknowledged, &mut random);
        if let Ok(Err(violation)) = tokio::time::timeout(ELECTION_TIMEOUT, call).await {
            return violation;
        }
    }
}

struct FaultInjector<'a> {
    cluster: &'a Cluster,
    random: ChaCha8Rng,
    /// Earlier disks of each member, starting with the empty one.
    images: BTreeMap<MemberId, Vec<DiskImage>>,
    /// Members that lost data and have not caught up. They must remain a minority.
    stale_ids: BTreeSet<MemberId>,
}

impl FaultInjector<'_> {
    async fn inject_fault(&mut self) {
        let cluster = self.cluster;
        let mut member_ids: Vec<_> = cluster.config.members.keys().copied().collect();
        member_ids.shuffle(&mut self.random);
        let (minority, majority) = member_ids.split_at(member_ids.len() / 2);
        let victim_id = cluster.find_leader().unwrap_or(member_ids[0]);
        match self.random.random_range(0..10) {
            0 => self.crash_members(&[victim_id]).await,
            1 => self.crash_members(minority).await,
            2 => {
                self.crash_members(&member_ids).await;
                self.revert_disks(minority);
                cluster.start_all().await;
            }
            3 => {
                self.crash_members(&[victim_id]).await;
                self.revert_disks(&[victim_id]);
                cluster.start_member(victim_id).await;
            }
            4 => self.block_links(&[victim_id], &member_ids),
            5 => self.block_links(majority, minority),
            // A majority commits alone. Then those of it that lose their disks join the minority.
            6 => {
                self.restore_service().await;
                self.block_links(majority, minority);
                tokio::time::sleep(3 * ELECTION_TIMEOUT).await;
                let (reverted, intact) = majority.split_at(minority.len());
                self.crash_members(reverted).await;
                self.revert_disks(reverted);
                self.block_links(intact, &member_ids);
                cluster.start_all().await;
                tokio::time::sleep(3 * ELECTION_TIMEOUT).await;
            }
            _ => self.restore_service().await,
        }
        tokio::time::sleep(ELECTION_TIMEOUT.mul_f64(self.random.random_range(0.0..2.0))).await;
    }

    async fn crash_members(&mut self, member_ids: &[MemberId]) {
        let stores = self.cluster.stores.lock().clone();
        self.stale_ids.retain(|id| !stores.get(id).is_some_and(|store| store.is_ready()));
        self.cluster.crash_members(member_ids).await;
        for member_id in member_ids {
            let images = self.images.entry(*member_id).or_insert_with(|| vec![DiskImage::new()]);
            images.push(self.cluster.read_disk(*member_id));
        }
    }

    fn revert_disks(&mut self, member_ids: &[MemberId]) {
        let max_stale_count = self.cluster.config.members.len() / 2;
        for member_id in member_ids {
            let image = self.images[member_id].choose(&mut self.random).unwrap();
            if self.stale_ids.len() < max_stale_count || self.stale_ids.contains(member_id) {
                self.stale_ids.insert(*member_id);
                self.cluster.write_disk(*member_id, image);
            }
        }
    }

    /// Replaces the current partition.
    fn block_links(&self, sender_ids: &[MemberId], receiver_ids: &[MemberId]) {
        let links = sender_ids.iter().flat_map(|&id| receiver_ids.iter().map(move |&to| (id, to)));
        self.cluster.network.lock().blocked_links = links.filter(|(from, to)| from != to).collect();
    }

    async fn restore_service(&mut self) {
        self.block_links(&[], &[]);
        self.cluster.start_all().await;
        if self.cluster.config.is_guard_disabled {
            // Diverged members may never become ready.
            tokio::time::sleep(3 * ELECTION_TIMEOUT).await;
        } else {
            self.cluster.wait_until_ready().await;
        }
    }
}

/// Returns the first wrong result that a client sees.
async fn run_faults(cluster: &Cluster, seed: u64) -> Result<Acknowledged, String> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let acknowledged = Acknowledged::default();
    let mut clients = JoinSet::new();
    for _ in 0..CLIENT_COUNT {
        let client_random = ChaCha8Rng::from_rng(&mut random);
        clients.spawn(run_client(cluster.stores.clone(), acknowledged.clone(), client_random));
    }
    cluster.network.lock().delay_probability = 0.002;
    let mut injector =
        FaultInjector { cluster, random, images: BTreeMap::new(), stale_ids: BTreeSet::new() };
    let faults = async {
        injector.crash_members(&cluster.get_running_ids()).await;
        injector.restore_service().await;
        for _ in 0..FAULT_COUNT {
            injector.inject_fault().await;
        }
        injector.restore_service().await;
        wait_until("20 records are acknowledged", async || acknowledged.lock().len() >= 20).await;
    };
    let result = tokio::select! {
        Some(violation) = clients.join_next() => Err(violation.unwrap()),
        () = faults => Ok(acknowledged),
    };
    clients.shutdown().await;
    result
}

/// Odd seeds use five members. Every second pair of seeds purges the log, which forces snapshots.
async fn create_cluster(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(3 + 2 * (seed % 2), seed);
    if seed % 4 >= 2 {
        cluster.config.log_retention = Duration::from_millis(500);
    }
    cluster.bootstrap_store().await;
    cluster
}

/// Checks that the store holds every acknowledged value, and that all disks converge.
async fn check_final_state(cluster: &Cluster, acknowledged: &BTreeMap<u64, Bytes>) {
    let keys: Vec<_> = acknowledged.keys().copied().map(encode_key).collect();
    let store = cluster.get_store(0);
    let read = async || store.get(keys.clone(), Consistency::Linearizable).await.ok();
    let values = wait_for_value("the final read", &read).await;
    for ((key_index, expected), value) in acknowledged.iter().zip(values) {
        // An erasure that timed out may have committed.
        assert!(value.as_ref() == Some(expected) || value == Some(TOMBSTONE), "key {key_index}");
    }
    for member_id in cluster.get_running_ids() {
        let replica = cluster.get_replica(member_id).unwrap();
        wait_until("the member's records equal the leader's", async || {
            replica.read_local(keys.clone()).await.ok() == read().await
        })
        .await;
    }
}

fn get_seeds() -> Range<u64> {
    let Ok(text) = std::env::var("NESTSIG_RAFT_SEEDS") else { return 0..4 };
    let (start, end) = text.split_once("..").expect("NESTSIG_RAFT_SEEDS has the form START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

async fn check_seeds(remainder: u64) {
    for seed in get_seeds().filter(|seed| seed % 2 == remainder) {
        println!("seed {seed}");
        let cluster = create_cluster(seed).await;
        let acknowledged = run_faults(&cluster, seed).await.unwrap().lock().clone();
        check_final_state(&cluster, &acknowledged).await;
        println!("seed {seed} passed with {} records", acknowledged.len());
        cluster.crash_all().await;
    }
}

#[tokio::test]
async fn three_members_keep_every_acknowledged_record() {
    check_seeds(0).await;
}

#[tokio::test]
async fn five_members_keep_every_acknowledged_record() {
    check_seeds(1).await;
}

#[tokio::test]
#[ignore = "whether a seed loses a record depends on scheduling; the rejoin tests cover it exactly"]
async fn records_are_lost_without_the_guard() {
    let mut violation_count = 0;
    for seed in get_seeds() {
        let mut cluster = create_cluster(seed).await;
        cluster.config.is_guard_disabled = true;
        let violation = run_faults(&cluster, seed).await.err();
        println!("seed {seed}: {violation:?}");
        violation_count += usize::from(violation.is_some());
        cluster.crash_all().await;
    }
    assert!(violation_count > 0);
}
