//! Writes and compares the `[replication]` tables of a signer's replicas.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use nestsig_config::{ReplicaPeer, ReplicationConfig, SignerConfig, files};

use crate::edit::encode_item;
use crate::{NodeDirectory, RestoreOptions, file_names};

impl NodeDirectory {
    /// Makes this signer the one of `replicas` that has its first witness, and returns its index.
    pub fn set_replication(&self, replicas: Vec<ReplicaPeer>) -> Result<u8> {
        let _lock = self.lock_directory()?;
        let mut config: SignerConfig = files::read_toml(&self.join(file_names::CONFIG))?;
        let witness = &config.witnesses.first().context("witnesses: expected at least 1")?.name;
        let replication = ReplicationConfig::for_witness(replicas, witness).with_context(|| {
            format!("--replica: expected one with this replica's first witness, `{witness}`")
        })?;
        config.replication = Some(replication.clone());
        config.validate()?;
        self.write_replication(Some(&replication))?;
        Ok(replication.index)
    }

    /// Gives a restored signer the index of the replica that it replaces or adds. Returns a warning.
    pub(crate) fn restore_replication(&self, options: &RestoreOptions) -> Result<Option<String>> {
        let config: SignerConfig = files::read_toml(&self.join(file_names::CONFIG))?;
        let (Some(original), Some(witness)) = (config.replication, config.witnesses.first()) else {
            return Ok(None);
        };
        let restored = choose_entry(&original, &witness.name, options).map(|index| {
            let mut replicas = original.replicas.clone();
            let entry = &mut replicas[usize::from(index)];
            entry.witness = witness.name.clone();
            entry.address = options.address.as_ref().unwrap_or(&entry.address).clone();
            ReplicationConfig { index, replicas }
        });
        self.write_replication(restored.as_ref())?;
        Ok(match restored {
            None => Some(
                "this replica is not in the backup's [replication], so it shares no reservations; \
                 to replace one of those three, pass its address as --lost-address"
                    .into(),
            ),
            Some(restored) if restored.replicas != original.replicas => Some(
                "copy the new replication.replicas to the other two replicas, and send them SIGHUP"
                    .into(),
            ),
            Some(_) => None,
        })
    }

    fn write_replication(&self, replication: Option<&ReplicationConfig>) -> Result<()> {
        self.edit_config(|config| {
            config.remove("replication");
            if let Some(replication) = replication {
                let table = encode_item(replication)?.into_table();
                config["replication"] = table.map_or_else(|item| item, Into::into);
            }
            Ok(())
        })
    }
}

/// Returns the index that a restored signer with the first witness `witness` takes in `original`.
fn choose_entry(
    original: &ReplicationConfig,
    witness: &nestsig_config::Name,
    options: &RestoreOptions,
) -> Option<u8> {
    let find_index = |predicate: &dyn Fn(&ReplicaPeer) -> bool| {
        original.replicas.iter().position(predicate).and_then(|index| index.try_into().ok())
    };
    let has_witness = |replica: &ReplicaPeer| replica.witness == *witness;
    let is_lost = |replica: &ReplicaPeer| options.lost_addresses.contains(&replica.address);
    let index = find_index(&|replica| Some(&replica.address) == options.address.as_ref())
        .or_else(|| find_index(&|replica| is_lost(replica) && has_witness(replica)))
        .or_else(|| find_index(&is_lost));
    // A further replica at an unlisted address must not displace one that is running.
    if options.is_replica && options.address.is_some() {
        return index;
    }
    let index = index.or_else(|| find_index(&has_witness));
    if options.is_replica {
        return index.filter(|index| *index != original.index);
    }
    let is_valid = usize::from(original.index) < original.replicas.len();
    index.or(is_valid.then_some(original.index))
}

/// The configurations of replicas that `config check` has seen.
#[derive(Default)]
pub struct ReplicaComparison(Vec<(PathBuf, SignerConfig)>);

impl ReplicaComparison {
    /// Fails if the valid `config` cannot share a table with an earlier configuration that lists a same replica.
    pub fn add_replica(&mut self, path: &Path, config: SignerConfig) -> Result<()> {
        let Some(own) = &config.replication else { return Ok(()) };
        let canonical_path = path.canonicalize()?;
        for (other_path, other_config) in &self.0 {
            let Some(other) = &other_config.replication else { continue };
            let has_common_address = (own.replicas.iter())
                .any(|replica| other.replicas.iter().any(|entry| entry.address == replica.address));
            if other_config.node.name != config.node.name
                || !has_common_address
                || *other_path == canonical_path
            {
                continue;
            }
            let files = format!("{} and {}", other_path.display(), path.display());
            ensure!(own.index != other.index, "{files}: both have replication.index {}", own.index);
            for witness in &config.witnesses {
                ensure!(
                    other_config.witnesses.iter().all(|other| other.pin != witness.pin),
                    "{files}: both have the witness pin {}; {}",
                    witness.pin,
                    ReplicationConfig::SHARED_WITNESS_ERROR
                );
            }
            ensure!(
                own.replicas == other.replicas,
                "{files}: expected the same replication.replicas, in the same order"
            );
        }
        self.0.push((canonical_path, config));
        Ok(())
    }
}
