//! The records of calls, faults and stalls. Each is one line of a JSON Lines file.

use std::fs::File;
use std::io::BufReader;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use nestsig_client::{Culprit, Role, Taproot};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Bytes that are hex in JSON.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hex(#[serde(with = "hex")] pub Vec<u8>);

/// The API call that a [`Call`] records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CallKind {
    /// `Sign`, or `SignWithCounterparty` if the call has a counterparty key.
    #[default]
    Sign,
    /// `GetSession`.
    Lookup,
    /// `EraseSession`.
    Erase,
    /// `ReserveNonce`.
    Reserve,
}

/// A request and its answer. A line of `nestsig bench --history` has a subset of these fields.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[expect(missing_docs, reason = "fields without a comment are those of docs/api.md")]
pub struct Call {
    #[serde(default)]
    pub kind: CallKind,
    pub session_id: String,
    /// The intended send time, from the start of the run.
    pub start_ms: f64,
    /// The time from `start_ms` to the answer.
    pub latency_ms: f64,
    /// The only coordinator that was asked. Without it, the client could fail over.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub coordinator: Option<usize>,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub tree: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub channel: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub taproot: Option<Taproot>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub message: Option<Hex>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub counterparty_key: Option<Hex>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub counterparty_nonce: Option<Hex>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub counterparty_partial_signature: Option<Hex>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub nonce_id: Option<String>,

    #[serde(skip_serializing_if = "Option::is_none")]
    pub public_key: Option<Hex>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub signature: Option<Hex>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub public_nonce: Option<Hex>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub partial_signature: Option<Hex>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub erased: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error_code: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error_message: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub culprits: Vec<Culprit>,
}

impl Call {
    /// Returns the time of the answer, from the start of the run.
    pub(crate) fn get_end_ms(&self) -> f64 {
        self.start_ms + self.latency_ms
    }
}

/// What a fault does to a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// SIGKILL, and a start after the fault's duration.
    Kill,
    /// SIGTERM, and a start at once.
    Restart,
    /// SIGSTOP.
    Pause,
    /// Delayed replies, or many short pauses of a coordinator or witness.
    Slow,
    /// Signing requests that wait before they are signed.
    Hold,
    /// Wrong partial signatures.
    Corrupt,
    /// A restart with an earlier copy of the store.
    OldDisk,
    /// A restart without the store.
    EmptyDisk,
}

/// An injected fault.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    /// What was done to the process.
    pub kind: FaultKind,
    /// The kind, and whether the process was the store's leader.
    pub description: String,
    /// The role of the process.
    pub role: Role,
    /// The name of its node.
    pub name: String,
    /// Its index among the node's replicas.
    pub replica: usize,
    /// When the fault began, from the start of the run.
    pub start_ms: f64,
    /// When the process was ready again. Infinite while the fault lasts.
    pub end_ms: f64,
    /// A period throughout which the process is known to be dead or paused.
    pub down_ms: Option<Range<f64>>,
    /// Whether it is a member of a replicated store in which no other was the leader.
    pub may_lead: bool,
    /// The signers that have a replica with this process as a witness.
    pub witnessed_signers: Vec<String>,
}

/// What the threads of a run share with the rest of the machine.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    /// The processors that the run may use.
    Processor,
    /// The disk of the stores.
    Disk,
}

/// A measured delay of the machine, which no injected fault accounts for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stall {
    /// What a thread waited for.
    pub resource: Resource,
    /// `end_ms` less the delay.
    pub start_ms: f64,
    /// When it was measured, from the start of the run.
    pub end_ms: f64,
}

/// Iterates over the records of the JSON Lines file at `path`.
pub fn read_records<T: DeserializeOwned>(path: &Path) -> Result<impl Iterator<Item = Result<T>>> {
    let describe_error = move || format!("cannot read {}", path.display());
    let reader = BufReader::new(File::open(path).with_context(describe_error)?);
    let records = serde_json::Deserializer::from_reader(reader).into_iter();
    Ok(records.map(move |record| record.with_context(describe_error)))
}
