//! The `[replication]` table of a signer.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use super::common::ensure_unique;
use crate::error::{Result, ensure};
use crate::{Address, Name, SignerConfig};

/// The three replicas of a signer that share their reservations.
///
/// All three have the same `replicas`, so each can verify alone that it does not use another's first witness.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicationConfig {
    /// The index of this replica in `replicas`.
    pub index: u8,
    /// Exactly [`Self::REPLICA_COUNT`] entries.
    pub replicas: Vec<ReplicaPeer>,
}

/// An entry of `replication.replicas`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaPeer {
    /// The address at which the other replicas reach its `listen` address.
    pub address: Address,
    /// The name of its first witness, whose restart it survives only through the other replicas.
    pub witness: Name,
}

impl ReplicationConfig {
    /// The number of replicas that share a table.
    pub const REPLICA_COUNT: usize = 3;
    /// Ends the error for a witness of two replicas. A conflict at any witness makes a replica drop its table.
    pub const SHARED_WITNESS_ERROR: &str =
        "expected no common witness, since its rollback would lose the shared reservations";

    /// Returns the table for the one of `replicas` whose first witness is `first_witness`.
    pub fn for_witness(replicas: Vec<ReplicaPeer>, first_witness: &Name) -> Option<Self> {
        let index = replicas.iter().position(|replica| replica.witness == *first_witness)?;
        Some(Self { index: index.try_into().ok()?, replicas })
    }

    /// Iterates over the other replicas, in the order of their indexes.
    pub fn iter_peers(&self) -> impl Iterator<Item = &ReplicaPeer> {
        let replicas = self.replicas.iter().enumerate();
        replicas.filter(|(index, _)| *index != usize::from(self.index)).map(|(_, replica)| replica)
    }

    /// `signer` has at least one witness.
    pub(super) fn validate(&self, signer: &SignerConfig) -> Result<()> {
        let (index, expected_count) = (usize::from(self.index), Self::REPLICA_COUNT);
        ensure!(
            self.replicas.len() == expected_count,
            "replication.replicas: expected {expected_count} entries, got {}",
            self.replicas.len()
        );
        ensure!(index < expected_count, "replication.index: expected 0, 1 or 2, got {index}");
        let addresses = self.replicas.iter().map(|replica| &replica.address);
        ensure_unique(
            "addresses of replication.replicas and witnesses",
            addresses.chain(signer.witnesses.iter().map(|witness| &witness.address)),
        )?;
        ensure_unique(
            "witnesses of replication.replicas",
            self.replicas.iter().map(|replica| &replica.witness),
        )?;
        let (expected, actual) = (&self.replicas[index].witness, &signer.witnesses[0].name);
        ensure!(
            actual == expected,
            "witnesses: expected `{expected}` first, the witness of replication.index {index}, got `{actual}`"
        );
        for ReplicaPeer { address, witness } in self.iter_peers() {
            ensure!(
                signer.witnesses.iter().all(|own| own.name != *witness),
                "witnesses: `{witness}` also serves the replica at {address}; {}",
                Self::SHARED_WITNESS_ERROR
            );
            ensure!(
                !reaches_socket(address, signer.listen),
                "replication.index: {index} lists {address} as another replica, but that is this one's `listen`"
            );
        }
        Ok(())
    }
}

/// Returns whether a connection from this machine to `address` is certain to arrive at `listen`.
fn reaches_socket(address: &Address, listen: SocketAddr) -> bool {
    address.parse::<SocketAddr>().is_ok_and(|dialed| {
        let accepts_loopback = listen.ip().is_unspecified() && listen.is_ipv4() == dialed.is_ipv4();
        dialed == listen
            || dialed.port() == listen.port() && dialed.ip().is_loopback() && accepts_loopback
    })
}
