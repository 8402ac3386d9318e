//! A node on `ChannelSigner` crashes before and after each write of its own and of the signer.
//!
//! Every round trip to nestsig lies between two writes, so it also crashes before and after each of those.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicIsize, Ordering};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use nestsig_channel::{
    ChannelId, ChannelSigner, SignerOptions, SqliteStorage, Storage, StorageError,
};
use nestsig_client::{Client, ErrorCode, NonceState, Taproot};
use nestsig_example_channel::{Node, Operation};
use nestsig_harness::wait_until;

use super::fixture::{TREE, start_channel_cluster};

const OPERATIONS: [Operation; 8] = [
    Operation::Open,
    Operation::Pay(1),
    Operation::Splice(1),
    Operation::Splice(2),
    Operation::Pay(2),
    Operation::LockSplice,
    Operation::Pay(3),
    Operation::Close,
];
const CONCURRENCY: usize = 8;
const ID_PREFIX: &str = "node:";

/// What outlasts the node's crashes, apart from its SQLite file and its own state.
#[derive(Default)]
struct Observer {
    /// The node has crashed if this is negative.
    remaining_point_count: AtomicIsize,
    /// Every session ID and nonce ID that the signer has tried to store.
    ids: Mutex<BTreeSet<String>>,
    /// The signatures in the stored record.
    signatures: Mutex<Vec<[u8; 64]>>,
}

impl Observer {
    fn pass_crash_point(&self) -> Result<()> {
        ensure!(self.remaining_point_count.fetch_sub(1, Ordering::SeqCst) > 0, "crashed");
        Ok(())
    }
}

struct CrashingStorage(SqliteStorage, Arc<Observer>);

#[tonic::async_trait]
impl Storage for CrashingStorage {
    async fn load_records(&self) -> Result<Vec<(ChannelId, Vec<u8>)>, StorageError> {
        self.0.load_records().await
    }

    async fn write_record(
        &self,
        channel: ChannelId,
        record: Option<Vec<u8>>,
    ) -> Result<(), StorageError> {
        let Self(storage, observer) = self;
        let text = String::from_utf8(record.clone().unwrap_or_default())?;
        let ids = text.split('"').filter(|field| field.starts_with(ID_PREFIX));
        observer.ids.lock().unwrap().extend(ids.map(String::from));
        observer.pass_crash_point()?;
        storage.write_record(channel, record).await?;
        let signatures =
            text.split('"').filter_map(|field| hex::decode(field).ok()?.try_into().ok());
        if channel != ChannelId::MAX {
            *observer.signatures.lock().unwrap() = signatures.collect();
        }
        Ok(observer.pass_crash_point()?)
    }

    async fn increment_counter(&self, min_value: u32) -> Result<u64, StorageError> {
        self.1.pass_crash_point()?;
        let count = self.0.increment_counter(min_value).await?;
        self.1.pass_crash_point()?;
        Ok(count)
    }
}

/// One channel from open to removal, which crashes at the same point index of each operation.
struct Run {
    client: Client,
    path: PathBuf,
    key_indexes: Range<u32>,
    node: Node,
    observer: Arc<Observer>,
    /// The IDs that are known to be no session with a result.
    ended_ids: BTreeSet<String>,
}

struct Outcome {
    crash_count: usize,
    reconnection_count: usize,
}

impl Run {
    async fn recover_signer(&self) -> Result<ChannelSigner> {
        let storage =
            CrashingStorage(SqliteStorage::open(&self.path).unwrap(), self.observer.clone());
        let (id_prefix, key_indexes) = (ID_PREFIX.into(), self.key_indexes.clone());
        let options = SignerOptions { id_prefix, key_indexes, ..SignerOptions::new(TREE) };
        Ok(ChannelSigner::recover(self.client.clone(), storage, options).await?)
    }

    /// `None` removes the channel.
    async fn run_step(
        &mut self,
        signer: &ChannelSigner,
        operation: Option<Operation>,
        is_connected: bool,
    ) -> Result<()> {
        if let Some(operation) = operation {
            return self.node.run_operation(signer, operation, is_connected).await;
        }
        for channel in signer.list_channels() {
            signer.remove_channel(channel).await?;
        }
        Ok(())
    }

    /// `restart` runs before the first payment, while the other runs are at any point.
    async fn run_channel(
        mut self,
        point_index: usize,
        restart: impl Future<Output = ()>,
    ) -> Result<Outcome> {
        let mut restart = Some(restart);
        let (mut signer, mut crash_count) = (self.recover_signer().await?, 0);
        for operation in OPERATIONS.map(Some).into_iter().chain([None]) {
            if let Some(restart) = restart.take_if(|_| matches!(operation, Some(Operation::Pay(_))))
            {
                restart.await;
            }
            self.observer.remaining_point_count.store(point_index as isize, Ordering::SeqCst);
            let result = self.run_step(&signer, operation, true).await;
            if self.observer.remaining_point_count.load(Ordering::SeqCst) < 0 {
                drop(signer);
                self.observer.remaining_point_count.store(isize::MAX, Ordering::SeqCst);
                (signer, crash_count) = (self.recover_signer().await?, crash_count + 1);
                if operation.is_some() {
                    self.verify_signatures(&signer).await.context("after the crash")?;
                }
                self.run_step(&signer, operation, false).await
            } else {
                result
            }
            .with_context(|| format!("in {operation:?}"))?;
            if operation.is_some() {
                self.verify_signatures(&signer)
                    .await
                    .with_context(|| format!("after {operation:?}"))?;
            }
        }
        drop(signer);
        ensure!(self.recover_signer().await?.list_channels().is_empty(), "a channel is left");
        self.verify_nothing_is_left().await?;
        Ok(Outcome { crash_count, reconnection_count: self.node.get_reconnection_count() })
    }

    /// The latest commitment has a valid signature, and no revoked one has any, in the node or in nestsig.
    async fn verify_signatures(&mut self, signer: &ChannelSigner) -> Result<()> {
        self.node.verify_latest_commitment(signer).await?;
        let stored = self.observer.signatures.lock().unwrap().clone();
        ensure!(!self.node.has_revoked_signature(&stored)?, "the storage has a revoked signature");
        let recorded: Vec<_> = self.list_recorded_results().await.into_iter().flatten().collect();
        ensure!(!self.node.has_revoked_signature(&recorded)?, "nestsig has a revoked signature");
        Ok(())
    }

    /// Returns the complete signature, if any, of each session that nestsig has not erased.
    async fn list_recorded_results(&mut self) -> Vec<Option<[u8; 64]>> {
        let ids = &self.observer.ids.lock().unwrap().clone() - &self.ended_ids;
        let lookups = ids.iter().map(|id| repeat_until_answered(|| self.client.get_session(id)));
        let mut results = Vec::new();
        for (result, id) in futures::future::join_all(lookups).await.into_iter().zip(ids) {
            match result {
                Ok(session) => {
                    results.push(session.signature.map(|bytes| bytes[..].try_into().unwrap()))
                }
                Err(ErrorCode::NotFound) => {}
                Err(_) => drop(self.ended_ids.insert(id)),
            }
        }
        results
    }

    async fn verify_nothing_is_left(&mut self) -> Result<()> {
        ensure!(self.list_recorded_results().await.is_empty(), "a session is not erased");
        let ids = &self.observer.ids.lock().unwrap().clone() - &self.ended_ids;
        let queries = ids.iter().map(|id| repeat_until_answered(|| self.client.get_nonce(id)));
        for status in futures::future::join_all(queries).await.into_iter().flatten() {
            let state = status.state();
            ensure!(
                !matches!(state, NonceState::Live | NonceState::Unknown),
                "a nonce is {state:?}"
            );
        }
        Ok(())
    }
}

async fn repeat_until_answered<T, F: Future<Output = Result<T, nestsig_client::Error>>>(
    call: impl Fn() -> F,
) -> Result<T, ErrorCode> {
    let answer = Mutex::new(None);
    let is_answered = || async {
        let result = call().await.map_err(|error| error.code());
        let is_open = matches!(result, Err(ErrorCode::OutcomeUnknown | ErrorCode::Overloaded));
        *answer.lock().unwrap() = Some(result);
        !is_open
    };
    wait_until("a coordinator answers", is_answered).await.unwrap();
    answer.into_inner().unwrap().unwrap()
}

/// Runs a channel for each point index. Every sixth run restarts the next of `restarted_names`.
/// Returns the number of reconnections after errors.
async fn crash_at_every_point(is_peer_replaying: bool, restarted_names: &[&'static str]) -> usize {
    let (cluster, client) = start_channel_cluster(&[]).await;
    let directory = cluster.directory().to_owned();
    let cluster = Arc::new(tokio::sync::Mutex::new(cluster));
    let wallet_key = client.get_key(TREE, None, Some(Taproot::BIP86)).await.unwrap().public_key;
    let runs = stream::iter(0..).map(|point_index: usize| {
        let observer = Arc::<Observer>::default();
        let (mut node, hook_observer) = (Node::new(&wallet_key).unwrap(), observer.clone());
        node.set_write_hook(move || hook_observer.pass_crash_point());
        if is_peer_replaying {
            node.make_peer_replay();
        }
        let name = restarted_names.get(point_index / 6).filter(|_| point_index.is_multiple_of(6));
        let (name, cluster) = (name.copied(), cluster.clone());
        let restart = async move {
            if let Some(name) = name {
                cluster.lock().await.restart_process(name, 0).await.unwrap();
            }
        };
        let path = directory.join(format!("channels-{point_index}.db"));
        let key_indexes = 1_000 * point_index as u32..1_000 * (point_index as u32 + 1);
        let (client, ended_ids) = (client.clone(), BTreeSet::new());
        let run = Run { client, path, key_indexes, node, observer, ended_ids };
        tokio::spawn(run.run_channel(point_index, restart))
    });
    let mut runs = runs.buffered(CONCURRENCY).enumerate();
    let (mut crash_count, mut reconnection_count) = (0, 0);
    while let Some((point_index, outcome)) = runs.next().await {
        let outcome =
            outcome.unwrap().unwrap_or_else(|error| panic!("crash point {point_index}: {error:#}"));
        reconnection_count += outcome.reconnection_count;
        crash_count += outcome.crash_count;
        if outcome.crash_count == 0 {
            assert!(point_index >= 6 * restarted_names.len(), "a restart has not run");
            break;
        }
    }
    assert!(crash_count > 100, "expected over 100 crash points, found {crash_count}");
    reconnection_count
}

/// Without a lost nonce, even a peer that replays its partial signatures never sees the channel fail.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_crashes_at_every_point_with_a_replaying_peer() {
    crash_at_every_point(true, &[]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_crashes_at_every_point_while_signers_and_the_coordinator_restart() {
    let names = ["alice", "coordinator", "bob", "coordinator"];
    // The run that restarts `bob` does not crash in the following payment, which must find the loss.
    assert!(crash_at_every_point(false, &names).await > 0);
}
