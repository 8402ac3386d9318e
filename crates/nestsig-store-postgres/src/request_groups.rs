//! Merges the calls that wait for a connection, so that they share statements and commits.

use std::mem::discriminant;
use std::time::Instant;

use bytes::Bytes;
use nestsig_chain::Heads;
use nestsig_store::MAX_MERGED_KEYS;
use nestsig_store::{Change, Consistency, Read, Snapshot, StoreError, StoreMetrics, Values, Write};
use parking_lot::Mutex;

use crate::ConnectError;
use crate::connection::Connection;
use crate::members::{MemberRows, MemberUpdate, update_members};
use crate::pool::{Reply, RequestGroup, apply_timeout};
use crate::reads::{get_records, read_snapshot, scan_keys};
use crate::writes::commit_write;

pub(crate) enum ReadRequest {
    Get(Vec<Bytes>, Consistency, Reply<Values>),
    Snapshot(Read, Reply<Snapshot>),
    Scan(Bytes, Reply<Vec<Bytes>>),
    UpdateMembers(MemberUpdate, Reply<MemberRows>),
}

/// A call that gets a part of a merged snapshot.
enum Recipient {
    Values(Reply<Values>),
    Snapshot(Heads, Reply<Snapshot>),
}

/// The calls that share one snapshot, each with its number of values.
#[derive(Default)]
struct Recipients(Vec<(usize, Recipient)>);

impl Recipients {
    /// Returns the first links that any call needs, if one needs links.
    fn compute_since(&self) -> Option<Heads> {
        let heads = self.0.iter().filter_map(|(_, recipient)| match recipient {
            Recipient::Values(_) => None,
            Recipient::Snapshot(since, _) => Some(since.clone()),
        });
        heads.reduce(|minimum, since| minimum.compute_minimum(&since))
    }

    fn send_replies(self, mut result: Result<Snapshot, StoreError>) {
        let values = result.as_mut().map(|snapshot| std::mem::take(&mut snapshot.values));
        let mut values = values.unwrap_or_default().into_iter();
        for (value_count, recipient) in self.0 {
            let values = values.by_ref().take(value_count).collect();
            let result = result.as_ref().map_err(Clone::clone);
            // The caller may have dropped its future.
            match recipient {
                Recipient::Values(reply) => _ = reply.send(result.map(|_| values)),
                Recipient::Snapshot(since, reply) => {
                    _ = reply.send(result.map(|snapshot| Snapshot {
                        values,
                        horizon: snapshot.horizon,
                        settings: snapshot.settings.clone(),
                        chain: snapshot.chain.copy_suffix(&since),
                    }));
                }
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct ReadGroup {
    keys: Vec<Bytes>,
    recipients: Recipients,
    is_linearizable: bool,
    scans: Vec<(Bytes, Reply<Vec<Bytes>>)>,
    member_updates: Vec<(MemberUpdate, Reply<MemberRows>)>,
}

impl ReadGroup {
    fn add_keys(&mut self, keys: Vec<Bytes>, recipient: Recipient) {
        self.recipients.0.push((keys.len(), recipient));
        self.keys.extend(keys);
    }

    async fn read_keys(&self, connection: &Connection) -> Result<Snapshot, ConnectError> {
        if let Some(since) = self.recipients.compute_since() {
            return read_snapshot(connection, &self.keys, &since).await;
        }
        let consistency =
            if self.is_linearizable { Consistency::Linearizable } else { Consistency::Local };
        let values = get_records(connection, &self.keys, consistency).await?;
        Ok(Snapshot { values, ..Snapshot::default() })
    }
}

impl RequestGroup for ReadGroup {
    type Request = ReadRequest;
    const IS_WRITE: bool = false;

    fn merge_requests(requests: impl Iterator<Item = ReadRequest>) -> Self {
        let mut group = Self::default();
        for request in requests {
            match request {
                ReadRequest::Get(keys, consistency, reply) => {
                    group.is_linearizable |= consistency == Consistency::Linearizable;
                    group.add_keys(keys, Recipient::Values(reply));
                }
                ReadRequest::Snapshot(Read { keys, since, .. }, reply) => {
                    group.add_keys(keys, Recipient::Snapshot(since, reply));
                }
                ReadRequest::Scan(start_key, reply) => group.scans.push((start_key, reply)),
                ReadRequest::UpdateMembers(update, reply) => {
                    group.member_updates.push((update, reply));
                }
            }
            if group.keys.len() >= MAX_MERGED_KEYS {
                break;
            }
        }
        group
    }

    async fn execute_requests(
        self,
        connection: &Connection,
        _metrics: &Mutex<StoreMetrics>,
    ) -> Result<(), ConnectError> {
        let mut status = Ok(());
        if !self.recipients.0.is_empty() {
            let result = run_operation(&mut status, self.read_keys(connection)).await;
            self.recipients.send_replies(result);
        }
        for (update, reply) in self.member_updates {
            let result = run_operation(&mut status, async {
                match update_members(connection, &update).await {
                    // A server that rejects writes still serves this connection's reads.
                    Err(error @ ConnectError::Statement(_)) => Ok(Err(error.into())),
                    result => result.map(Ok),
                }
            });
            let _ = reply.send(result.await.flatten());
        }
        for (start_key, reply) in self.scans {
            let _ = reply.send(run_operation(&mut status, scan_keys(connection, &start_key)).await);
        }
        status
    }

    fn fail_requests(self, error: StoreError) {
        self.scans.into_iter().for_each(|(_, reply)| _ = reply.send(Err(error.clone())));
        self.member_updates.into_iter().for_each(|(_, reply)| _ = reply.send(Err(error.clone())));
        self.recipients.send_replies(Err(error));
    }
}

/// Writes that were queued together. They are concurrent, so any order among them is linearizable.
pub(crate) struct WriteGroup(Vec<(Write, Recipients)>);

fn count_values(change: &Change) -> usize {
    match change {
        Change::Insert(entries) | Change::Erase(entries) => entries.len(),
        Change::Expire { .. } | Change::Configure(_) => 0,
    }
}

impl RequestGroup for WriteGroup {
    type Request = (Write, Reply<Snapshot>);
    const IS_WRITE: bool = true;

    fn merge_requests(requests: impl Iterator<Item = Self::Request>) -> Self {
        let (mut writes, mut entry_count) = (Vec::<(Write, Recipients)>::new(), 0);
        for (write, reply) in requests {
            let value_count = count_values(&write.change);
            let recipient = (value_count, Recipient::Snapshot(write.since.clone(), reply));
            let similar = writes.iter_mut().find(|(merged, _)| {
                merged.branch == write.branch
                    && discriminant(&merged.change) == discriminant(&write.change)
            });
            match (similar, write.change) {
                (
                    Some((
                        Write {
                            change: Change::Insert(merged) | Change::Erase(merged),
                            required,
                            ..
                        },
                        recipients,
                    )),
                    Change::Insert(entries) | Change::Erase(entries),
                ) => {
                    merged.extend(entries);
                    *required = required.compute_maximum(&write.required);
                    recipients.0.push(recipient);
                }
                (_, change) => {
                    writes.push((Write { change, ..write }, Recipients(vec![recipient])))
                }
            }
            entry_count += value_count;
            if entry_count >= MAX_MERGED_KEYS {
                break;
            }
        }
        // Sessions wait for inserts.
        writes.sort_by_key(|(write, _)| !matches!(write.change, Change::Insert(_)));
        Self(writes)
    }

    async fn execute_requests(
        self,
        connection: &Connection,
        metrics: &Mutex<StoreMetrics>,
    ) -> Result<(), ConnectError> {
        let mut status = Ok(());
        for (mut write, recipients) in self.0 {
            write.since = recipients.compute_since().unwrap_or_default();
            let (start_time, was_usable) = (Instant::now(), status.is_ok());
            let result = run_operation(&mut status, commit_write(connection, &write)).await;
            match &result {
                Ok(commit) if commit.changed_row_count > 0 && count_values(&write.change) > 0 => {
                    metrics.lock().record_sync(start_time.elapsed(), commit.changed_row_count);
                }
                Ok(_) => {}
                Err(_) => metrics.lock().failed_sync_count += u64::from(was_usable),
            }
            recipients.send_replies(result.and_then(|commit| {
                let (expected, actual) = (write.branch, commit.branch);
                if actual != expected {
                    return Err(StoreError::WrongBranch { expected, actual });
                }
                commit.has_required_links.then_some(commit.snapshot).ok_or(StoreError::MissingLinks)
            }));
        }
        status
    }

    fn fail_requests(self, error: StoreError) {
        self.0.into_iter().for_each(|(_, recipients)| recipients.send_replies(Err(error.clone())));
    }
}

/// Runs `operation` with a timeout unless the connection's `status` is an error, and updates that.
async fn run_operation<Output>(
    status: &mut Result<(), ConnectError>,
    operation: impl Future<Output = Result<Output, ConnectError>>,
) -> Result<Output, StoreError> {
    status.clone()?;
    Ok(apply_timeout(operation).await.inspect_err(|error| *status = Err(error.clone()))?)
}
