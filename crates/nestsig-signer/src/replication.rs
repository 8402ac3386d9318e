//! The links of a running signer to the two replicas that share its reservations.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use nestsig_config::{HexBytes, ReplicationConfig, SignerConfig};
use nestsig_node::signer::{ReplicationSettings, Signer};
use parking_lot::Mutex;

use crate::table_report::TableReport;

/// The `[replication]` table that applies. Only a restart adds or removes it, or changes its index.
pub(crate) struct Replication {
    settings: Mutex<Option<ReplicationSettings>>,
    first_witness_pin: Mutex<HexBytes<32>>,
}

impl Replication {
    pub(crate) fn new(config: &SignerConfig) -> Self {
        Self {
            settings: config.replication.as_ref().map(convert_replication).into(),
            first_witness_pin: config.witnesses[0].pin.into(),
        }
    }

    pub(crate) fn get_settings(&self) -> Option<ReplicationSettings> {
        self.settings.lock().clone()
    }

    pub(crate) fn list_peer_addresses(&self) -> HashSet<String> {
        let settings = self.settings.lock();
        settings.iter().flat_map(|settings| &settings.peer_addresses).map(Arc::to_string).collect()
    }

    /// Returns `None` without a table.
    pub(crate) fn create_report(&self, signer: &Signer, is_cordoned: bool) -> Option<TableReport> {
        let (settings, status) = self.get_settings().zip(signer.get_table_status())?;
        Some(TableReport {
            index: settings.index,
            peer_addresses: settings.peer_addresses.map(|address| address.to_string()),
            witness_pin: *self.first_witness_pin.lock(),
            is_joined: status.is_joined,
            has_witness: status.has_witness,
            responsive_peer_count: status.responsive_peer_count,
            local_reservation_count: status.local_reservation_count,
            is_cordoned,
        })
    }

    /// Applies the peers' addresses in `config`, unless it needs a restart.
    pub(crate) fn reconfigure(&self, signer: &mut Signer, config: &SignerConfig) {
        *self.first_witness_pin.lock() = config.witnesses[0].pin;
        match (&mut *self.settings.lock(), config.replication.as_ref().map(convert_replication)) {
            (None, None) => {}
            (Some(running), Some(new)) if running.index == new.index => {
                if running.peer_addresses != new.peer_addresses {
                    signer.set_peer_addresses(new.peer_addresses.clone());
                    *running = new;
                }
            }
            _ => {
                tracing::warn!(field = "replication", "this change takes effect only on a restart")
            }
        }
    }
}

fn convert_replication(config: &ReplicationConfig) -> ReplicationSettings {
    let addresses = Vec::from_iter(config.iter_peers().map(|peer| peer.address.as_str().into()));
    let peer_addresses = addresses.try_into().expect("a valid table has two other replicas");
    let start_time = UNIX_EPOCH.elapsed().unwrap_or_default();
    ReplicationSettings { index: config.index, peer_addresses, start_time }
}
