//! Tells the witnesses that a replica no longer uses about its settings and its freeze, because an older disk or backup
//! still asks them.
//!
//! The file `config.witnesses` has one JSON line for each current and former witness, so a change while the signer is
//! stopped counts too. Nothing that a former witness says stops the signer.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use nestsig_config::{HexBytes, SignerConfig, WitnessPeer, files};
use nestsig_node::signer::{ReplicaState, Signer};
use nestsig_node::witness::{
    FreezeId, RecordRequest, RecordStatus, SettingsState, WitnessReply, WitnessRequest,
};
use nestsig_runtime::Handle;
use nestsig_tls::{Credentials, Target};
use nestsig_wire::{decode_frame, encode_frame};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tonic::{Code, Status};

use crate::link::RequestLink;

const FILE_EXTENSION: &str = "witnesses";
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Entry {
    witness: WitnessPeer,
    /// Whether it has saved settings that lack it, and so refuses this replica's older disks.
    is_notified: bool,
    /// The freeze that it has reported, which the next `unfreeze` lifts.
    freeze_id: Option<HexBytes<32>>,
    #[serde(skip)]
    is_former: bool,
    /// This process's latest freeze that it has saved.
    #[serde(skip)]
    saved_freeze: Option<FreezeId>,
    /// This process's freeze at the last attempt, if that has failed.
    #[serde(skip)]
    failure: Option<Option<FreezeId>>,
    /// Whether its last answer was that its `signers` lack this name, so that it serves no older disk either.
    #[serde(skip)]
    is_access_denied: bool,
}

impl Entry {
    fn create_current(witness: &WitnessPeer) -> Self {
        Self {
            witness: witness.clone(),
            is_notified: false,
            freeze_id: None,
            is_former: false,
            saved_freeze: None,
            failure: None,
            is_access_denied: false,
        }
    }

    fn is_up_to_date(&self, freeze_id: Option<FreezeId>) -> bool {
        self.is_notified
            && self.saved_freeze == freeze_id
            && self.freeze_id.is_some() == freeze_id.is_some()
    }

    /// One that was notified may have been shut down since, so it gets one attempt. So does one that denies access.
    fn blocks_freeze(&self, freeze_id: Option<FreezeId>) -> bool {
        self.is_former
            && self.saved_freeze != freeze_id
            && !((self.is_notified || self.is_access_denied) && self.failure == Some(freeze_id))
    }
}

pub(crate) struct FormerWitnesses {
    path: PathBuf,
    entries: Mutex<Vec<Entry>>,
    changes: Notify,
}

impl FormerWitnesses {
    pub(crate) fn load(config_path: &Path, config: &SignerConfig) -> Arc<Self> {
        let path = config_path.with_extension(FILE_EXTENSION);
        let witnesses = Self { path, entries: Mutex::default(), changes: Notify::new() };
        witnesses.reconfigure(witnesses.read_entries(), config);
        witnesses.into()
    }

    /// An error is only logged, since it must not block a start or a reload.
    pub(crate) fn read_entries(&self) -> Vec<Entry> {
        let path = self.path.display();
        let text = std::fs::read_to_string(&self.path).unwrap_or_else(|error| {
            if error.kind() != ErrorKind::NotFound {
                tracing::warn!(%error, "cannot read {path}");
            }
            String::new()
        });
        let parse_line = |line| {
            let result = serde_json::from_str(line);
            result.map_err(|error| tracing::warn!(%error, "ignoring a line of {path}")).ok()
        };
        text.lines().filter(|line| !line.trim().is_empty()).filter_map(parse_line).collect()
    }

    /// Forgets the former witnesses that `stored` lacks, and those whose keys are revoked.
    pub(crate) fn reconfigure(&self, stored: Vec<Entry>, config: &SignerConfig) {
        let mut entries = self.entries.lock();
        let is_in = |entries: &[Entry], entry: &Entry| {
            entries.iter().any(|other| other.witness == entry.witness)
        };
        entries.retain(|entry| !entry.is_former || is_in(&stored, entry));
        for entry in stored {
            if !is_in(&entries, &entry) {
                entries.push(entry);
            }
        }
        entries.retain(|Entry { witness, .. }| {
            let is_current = config.witnesses.iter().any(|current| {
                current.address == witness.address
                    || (current.name == witness.name && current.pin == witness.pin)
            });
            !is_current && !config.tls.revoked_keys.contains(&witness.pin)
        });
        entries.iter_mut().for_each(|entry| entry.is_former = true);
        entries.extend(config.witnesses.iter().map(Entry::create_current));
        self.changes.notify_one();
    }

    /// Describes those that `freeze` must wait for.
    pub(crate) fn list_unsaved(&self, freeze_id: Option<FreezeId>) -> Vec<String> {
        self.changes.notify_one();
        let describe_entry = |Entry { witness: WitnessPeer { name, address, .. }, .. }: &Entry| {
            format!(
                "{name} (a former one at {address}; if it is gone for good, delete its line from {} and send SIGHUP)",
                self.path.display()
            )
        };
        let entries = self.entries.lock();
        entries.iter().filter(|entry| entry.blocks_freeze(freeze_id)).map(describe_entry).collect()
    }

    /// Saves the file and updates the former witnesses, until the signer stops.
    pub(crate) async fn follow_signer(self: Arc<Self>, handle: Handle<Signer>) {
        let mut saved_text = String::new();
        loop {
            _ = timeout(MAX_RETRY_INTERVAL, self.changes.notified()).await;
            self.save_file(&mut saved_text).await;
            // A reload changes the entries and the settings in one step of the signer's thread.
            let witnesses = self.clone();
            let state = handle.call_machine(move |signer, _| {
                let entries = witnesses.entries.lock().clone();
                (entries, signer.get_replica_state(), signer.get_freeze_id())
            });
            let Some((mut entries, replica, freeze_id)) = state.await else { return };
            entries.retain(|entry| entry.is_former && !entry.is_up_to_date(freeze_id));
            let credentials = handle.get_credentials();
            join_all(entries.iter().map(async |entry| {
                let result = send_requests(credentials, entry, replica, freeze_id);
                let result = timeout(REPLY_TIMEOUT, result).await.map_err(Into::into).flatten();
                self.record_result(&entry.witness, freeze_id, result);
            }))
            .await;
            self.save_file(&mut saved_text).await;
            sleep(MIN_RETRY_INTERVAL).await;
        }
    }

    fn record_result(
        &self,
        witness: &WitnessPeer,
        freeze_id: Option<FreezeId>,
        result: Result<RecordStatus>,
    ) {
        let mut entries = self.entries.lock();
        let is_match = |entry: &&mut Entry| entry.is_former && entry.witness == *witness;
        let Some(entry) = entries.iter_mut().find(is_match) else { return };
        let error_status = result.as_ref().err().and_then(|error| error.downcast_ref::<Status>());
        entry.is_access_denied = error_status.map(Status::code) == Some(Code::PermissionDenied);
        match result {
            Ok(status) => {
                entry.is_notified |= matches!(status.settings, SettingsState::Current(_));
                entry.freeze_id = freeze_id.and(status.freeze_id).map(HexBytes);
                (entry.saved_freeze, entry.failure) = (freeze_id, None);
            }
            Err(error) if entry.failure.replace(freeze_id) != Some(freeze_id) => tracing::warn!(
                witness_name = witness.name.as_str(),
                error = %error.root_cause(),
                "cannot update a former witness; if it is gone for good, delete its line from {} and send SIGHUP",
                self.path.display()
            ),
            Err(_) => {}
        }
    }

    async fn save_file(&self, saved_text: &mut String) {
        let encode_line = |entry: &Entry| format!("{}\n", serde_json::json!(entry));
        let text = String::from_iter(self.entries.lock().iter().map(encode_line));
        if text == *saved_text {
            return;
        }
        let (path, contents) = (self.path.clone(), text.clone());
        let write_file = move || files::replace_public_file(&path, contents);
        match tokio::task::spawn_blocking(write_file).await {
            Ok(Err(error)) => tracing::warn!(%error, "cannot save the list of witnesses"),
            _ => *saved_text = text,
        }
    }
}

/// Returns the witness's record once it has saved the settings of `replica`, and `freeze_id` or its end.
async fn send_requests(
    credentials: &Credentials,
    Entry { witness, freeze_id: reported_id, .. }: &Entry,
    ReplicaState { id: replica, settings, legacy_freeze, .. }: ReplicaState,
    freeze_id: Option<FreezeId>,
) -> Result<RecordStatus> {
    let mut requests = vec![RecordRequest::SetSettings { replica, settings, legacy_freeze }];
    requests.extend(match freeze_id {
        Some(id) => Some(RecordRequest::Freeze { id }),
        None => reported_id.map(|HexBytes(id)| RecordRequest::Unfreeze { id }),
    });
    let target = Target::for_node(&witness.name, &witness.address).with_pin(witness.pin.0);
    let frame = encode_frame(requests.iter().copied().map(WitnessRequest::Record));
    let mut link = RequestLink::open(credentials, target, frame).await?;
    loop {
        for reply in decode_frame(link.receive_reply().await?) {
            if let WitnessReply::Status(status) = reply?
                && status.is_saved
                && status.request_count as usize == requests.len()
            {
                return Ok(status);
            }
        }
    }
}
