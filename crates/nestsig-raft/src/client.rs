//! Turns a member's reads and writes into operations for the leader.

use std::collections::HashSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use nestsig_chain::Heads;
use nestsig_store::{Change, Entry, Horizon, StoreError, Write};

use crate::batcher::{Batcher, CALL_TIMEOUT, CallParameters, check_write_outcome};
use crate::error::ReplicationError;
use crate::member::Member;
use crate::network::message::{MAX_OPERATION_ENTRIES, Operation, PAGE_BYTES, ReadOperation};
use crate::network::peers::run_with_timeout;
use crate::retention::may_delete_key;
use crate::types::{Command, StoreSnapshot, build_head_only_bound};

type CallResult = Result<StoreSnapshot, StoreError>;

pub(crate) struct Client {
    member: Arc<Member>,
    reads: Batcher,
    inserts: Batcher,
    erasures: Batcher,
}

impl Client {
    /// Spawns the batchers on the current runtime.
    pub(crate) fn spawn(member: Arc<Member>) -> Self {
        let spawn_batcher = |build| Batcher::spawn(member.router.clone(), build);
        Self {
            reads: spawn_batcher(|entries, CallParameters { since, .. }| {
                let keys = entries.into_iter().map(|entry| entry.key).collect();
                Operation::Read(ReadOperation { keys, since })
            }),
            inserts: spawn_batcher(|entries, parameters| {
                parameters.build_write(Command::Insert(entries.into()))
            }),
            erasures: spawn_batcher(|entries, parameters| {
                parameters.build_write(Command::Erase(entries.into()))
            }),
            member,
        }
    }

    pub(crate) async fn read_snapshot(&self, keys: Vec<Bytes>, since: Heads) -> CallResult {
        self.await_call(self.reads.submit_entries(
            build_empty_entries(keys),
            CallParameters { since, ..CallParameters::default() },
        ))
        .await
    }

    /// Returns once this member has applied every write that completed before the call.
    pub(crate) async fn wait_until_applied(&self) -> Result<(), StoreError> {
        let snapshot = self.read_snapshot(Vec::new(), build_head_only_bound()).await?;
        let (heads, replica) = (snapshot.chain.get_heads(), self.member.get_replica()?);
        let wait = run_with_timeout(CALL_TIMEOUT, async {
            let mut progress = replica.raft.watch_apply_progress();
            while !replica.state_machine.get_head_state().chain.get_heads().dominates(&heads) {
                progress.changed().await.map_err(ReplicationError::from_unavailable)?;
            }
            Ok(snapshot)
        });
        self.await_call(async { Ok(wait.await?) }).await.map(drop)
    }

    pub(crate) async fn write_change(&self, write: Write) -> CallResult {
        let Write { change, branch, required, since } = write;
        let parameters = CallParameters { branch, required, since };
        match change {
            Change::Insert(entries) => {
                self.write_entries(&self.inserts, entries, &parameters).await
            }
            Change::Erase(entries) => self.erase_records(entries, &parameters).await,
            Change::Expire { horizon, keys } => self.expire_keys(horizon, keys, &parameters).await,
            Change::Configure(configuration) => {
                let operation = parameters.build_write(Command::Configure(*configuration));
                let execution = self.member.router.execute_operation(operation, CALL_TIMEOUT);
                self.await_call(async { check_write_outcome(execution.await?, branch) }).await
            }
        }
    }

    async fn write_entries(
        &self,
        batcher: &Batcher,
        entries: Vec<Entry>,
        parameters: &CallParameters,
    ) -> CallResult {
        let byte_count: usize = entries.iter().map(Entry::count_bytes).sum();
        if (1..=MAX_OPERATION_ENTRIES).contains(&entries.len()) && byte_count <= PAGE_BYTES {
            return self.await_call(batcher.submit_entries(entries, parameters.clone())).await;
        }
        let calls = (split_entries(&entries).into_iter())
            .map(|part| self.await_call(batcher.submit_entries(part, parameters.clone())));
        // `QueueFull` would promise that no part was written.
        try_join_all(calls).await.map_err(|error| match error {
            StoreError::QueueFull { .. } => StoreError::Unavailable(error.to_string()),
            error => error,
        })?;
        self.read_entries(&entries, parameters).await
    }

    /// Returns the snapshot of a write of `entries` that took no operation, or several.
    async fn read_entries(&self, entries: &[Entry], parameters: &CallParameters) -> CallResult {
        let keys = entries.iter().map(|entry| entry.key.clone()).collect();
        let snapshot = self.read_snapshot(keys, parameters.since.clone()).await?;
        snapshot.check_preconditions(parameters.branch, &Heads::default()).map(|()| snapshot)
    }

    /// [`Command::Erase`] may name only keys that exist, and a key may appear during the call.
    async fn erase_records(&self, entries: Vec<Entry>, parameters: &CallParameters) -> CallResult {
        let mut erased_keys = HashSet::new();
        loop {
            let snapshot = self.read_entries(&entries, parameters).await?;
            let existing: Vec<_> = (entries.iter().zip(&snapshot.values))
                .filter(|(entry, value)| value.is_some() && erased_keys.insert(&entry.key))
                .map(|(entry, _)| entry.clone())
                .collect();
            if existing.is_empty() {
                return Ok(snapshot);
            }
            let has_all_entries = existing.len() == entries.len();
            let snapshot = self.write_entries(&self.erasures, existing, parameters).await?;
            if has_all_entries {
                return Ok(snapshot);
            }
        }
    }

    async fn expire_keys(
        &self,
        horizon: Horizon,
        keys: Vec<Bytes>,
        parameters: &CallParameters,
    ) -> CallResult {
        // A snapshot would not convey the deletion.
        if let Some(key) = keys.iter().find(|key| !may_delete_key(horizon, key)) {
            return Err(StoreError::Unavailable(format!("{horizon:?} does not cover key {key:?}")));
        }
        let mut entries = build_empty_entries(keys).into_iter();
        loop {
            let records = Vec::from_iter(entries.by_ref().take(MAX_OPERATION_ENTRIES)).into();
            let command = Command::Expire { horizon, records };
            let operation = parameters.clone().build_write(command);
            let outcome = self.member.router.send_to_leader(operation).await?;
            let snapshot = check_write_outcome(outcome, parameters.branch)?;
            if entries.len() == 0 {
                return Ok(snapshot);
            }
        }
    }

    /// Fails as soon as the member stops being ready, which leaves the client time to repeat its
    /// request on another coordinator.
    async fn await_call(&self, call: impl Future<Output = CallResult>) -> CallResult {
        self.member.check_not_diverged()?;
        let mut is_ready = self.member.is_ready.subscribe();
        let member_id = self.member.config.member_id;
        let relay_timeout = tokio::time::sleep(self.member.config.get_leader_lease());
        let was_ready = *is_ready.borrow();
        tokio::select! {
            biased;
            result = call => result,
            // If the other disks are full too, no leader will appear.
            () = relay_timeout, if self.member.has_storage_failed() => {
                Err(StoreError::Unavailable(format!("member {member_id} has no storage or leader")))
            }
            _ = is_ready.wait_for(|is_ready| !is_ready), if was_ready => {
                Err(StoreError::Unavailable(format!("member {member_id} is no longer in a quorum")))
            }
        }
    }
}

fn build_empty_entries(keys: Vec<Bytes>) -> Vec<Entry> {
    keys.into_iter().map(|key| Entry::new(key, Bytes::new())).collect()
}

/// Returns the first entry of each key, in parts that fit one operation each.
fn split_entries(entries: &[Entry]) -> Vec<Vec<Entry>> {
    let (mut parts, mut byte_count, mut keys) = (Vec::<Vec<Entry>>::new(), 0, HashSet::new());
    for entry in entries.iter().filter(|entry| keys.insert(&entry.key)) {
        match parts.last_mut() {
            Some(part) if part.len() < MAX_OPERATION_ENTRIES && byte_count < PAGE_BYTES => {
                part.push(entry.clone());
            }
            _ => {
                parts.push(vec![entry.clone()]);
                byte_count = 0;
            }
        }
        byte_count += entry.count_bytes();
    }
    parts
}
