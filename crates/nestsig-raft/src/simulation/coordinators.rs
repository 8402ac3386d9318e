//! Runs the coordinators, trees and store witnesses of `nestsig-sim` on these members.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use nestsig_chain::Heads;
use nestsig_sim::{MemberFault, Options, StoreMembers, run_seed, run_seeds};
use nestsig_store::{RecordStore, Request, Response, StoreError};

use super::cluster::Cluster;
use super::disk::DiskImage;
use super::get_seeds;
use super::network::Network;
use super::runtime::{Executor, draw_number};
use crate::MemberId;

const QUICK_SEEDS: Range<u64> = 0..16;

type Completion = (u64, Result<Response, StoreError>);

struct Members {
    /// Only a task that starts a member holds the lock across a wait.
    cluster: Arc<tokio::sync::Mutex<Cluster>>,
    snapshots: Vec<BTreeMap<MemberId, DiskImage>>,
    completions: (mpsc::Sender<Completion>, mpsc::Receiver<Completion>),
    /// It is dropped last.
    executor: Executor,
}

fn start_members(member_count: usize, seed: u64) -> Box<dyn StoreMembers> {
    let executor = Executor::start(seed);
    let mut network = Network::new(draw_number(u64::MAX));
    network.latency = Duration::from_millis(draw_number(4));
    let mut cluster = Cluster::from_image(DiskImage::default(), member_count as u64, network, None);
    cluster.config.is_tombstone_of = nestsig_records::records::is_tombstone_of;
    // A short retention of the log forces snapshots.
    if draw_number(2) == 0 {
        cluster.config.log_retention = Duration::from_millis(300 + draw_number(1000));
    }
    let empty_disks = cluster.disks.keys().map(|id| (*id, DiskImage::default())).collect();
    let (cluster, completions) = (Arc::new(cluster.into()), mpsc::channel());
    let mut members = Members { cluster, snapshots: vec![empty_disks], completions, executor };
    (0..member_count).for_each(|index| members.clear_faults(index));
    Box::new(members)
}

impl Members {
    fn run_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.executor.run_task(task).unwrap_or_else(|message| panic!("replication: {message}"))
    }

    fn with_cluster<T>(&self, function: impl FnOnce(&Cluster) -> T) -> T {
        self.executor.run_in_context(|| function(&self.cluster.try_lock().unwrap()))
    }
}

impl StoreMembers for Members {
    fn start_request(&mut self, index: usize, request_id: u64, request: Request) {
        let Some(member) = self.with_cluster(|cluster| cluster.get_running(index as u64)) else {
            return;
        };
        let sender = self.completions.0.clone();
        drop(member.process.spawn_task(async move {
            drop(sender.send((request_id, member.store.run_request(request).await)));
        }));
    }

    fn run_until(&mut self, time: Duration) -> Vec<Completion> {
        let deadline = self.executor.get_start_time() + time;
        self.run_task(async move { tokio::time::sleep_until(deadline).await });
        self.completions.1.try_iter().collect()
    }

    fn get_readiness(&self, index: usize) -> (bool, bool) {
        self.with_cluster(|cluster| {
            let member = cluster.get_running(index as u64);
            member.map_or((false, false), |member| {
                (member.store.is_ready(), member.store.is_readable())
            })
        })
    }

    fn report_witnessed_heads(&self, index: usize, heads: Option<Heads>) {
        if let Some(member) = self.with_cluster(|cluster| cluster.get_running(index as u64)) {
            member.store.report_witnessed_heads(heads);
        }
    }

    fn report_confirmed_heads(&self, index: usize, heads: Heads) {
        if let Some(member) = self.with_cluster(|cluster| cluster.get_running(index as u64)) {
            member.store.report_confirmed_heads(heads);
        }
    }

    fn take_snapshot(&mut self) -> usize {
        let images = self.with_cluster(|cluster| {
            cluster.disks.iter().map(|(id, disk)| (*id, disk.image.lock().clone())).collect()
        });
        self.snapshots.push(images);
        self.snapshots.len() - 1
    }

    fn inject_fault(&mut self, index: usize, fault: MemberFault) {
        let id = index as MemberId;
        self.with_cluster(|cluster| match fault {
            MemberFault::PowerLoss => cluster.cut_power(&[id]),
            MemberFault::Pause => {
                drop(cluster.get_running(id).inspect(|member| member.process.set_paused(true)))
            }
            MemberFault::Partition => cluster.block_links(&[id], &cluster.get_member_ids()),
            MemberFault::FullDisk => cluster.disks[&id].set_full(true),
            MemberFault::RestoredDisk(snapshot_index) => {
                cluster.kill_members(&[id]);
                *cluster.disks[&id].image.lock() = self.snapshots[snapshot_index][&id].clone();
            }
        })
    }

    fn clear_faults(&mut self, index: usize) {
        let (cluster, id) = (self.cluster.clone(), index as MemberId);
        self.run_task(async move {
            let mut cluster = cluster.lock().await;
            cluster.network.lock().blocked_links.retain(|(sender_id, _)| *sender_id != id);
            cluster.disks[&id].set_full(false);
            cluster.get_running(id).inspect(|member| member.process.set_paused(false));
            cluster.start_members(&[id]).await;
        });
    }
}

fn create_options() -> Options {
    let is_traced = std::env::var_os("NESTSIG_SIM_TRACE").is_some();
    Options { is_traced, start_members: Some(start_members), ..Options::default() }
}

#[test]
fn clients_get_consistent_answers_and_a_restored_cluster_is_refused() {
    let (summary, failures) = run_seeds(get_seeds(QUICK_SEEDS), 1, create_options());
    println!("{:#?}", summary.counts);
    assert_eq!(failures, Vec::<String>::new());
}

#[test]
fn seed_determines_the_traffic() {
    assert_eq!(run_seed(0, create_options()).unwrap(), run_seed(0, create_options()).unwrap());
}

#[test]
fn rejoin_guard_alone_admits_a_restored_cluster() {
    let options = Options {
        planted_bug: Some(nestsig_sim::PlantedBug::NoStoreWitnesses),
        ..create_options()
    };
    assert!(run_seed(0, options).unwrap_err().contains("promise 3"));
}
