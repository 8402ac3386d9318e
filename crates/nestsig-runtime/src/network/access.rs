//! Who may be at the other end of a link.

use std::collections::{HashMap, HashSet};

use nestsig_tls::{Credentials, Identity, PublicKeyPin, Target};
use tonic::Status;

use crate::link::STREAM_PROTOCOLS;

/// The identities that a node accepts, beyond a certificate from a trusted CA.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AccessPolicy {
    /// The names that may open a link: a node's parents, or a witness's signers and coordinators.
    pub inbound_names: HashSet<String>,
    /// Who else may open a link, to send an owner's requests.
    pub owner: OwnerIdentity,
    /// The public key that must answer at each dialed address. If present, an address without an
    /// entry is never dialed.
    pub outbound_pins: Option<HashMap<String, PublicKeyPin>>,
    /// The addresses of the node's other replicas, which prove its own name and need no pin. Unless it is empty,
    /// those replicas may open links too.
    pub replica_addresses: HashSet<String>,
}

/// What an inbound peer has shown besides its name.
#[derive(Clone, Copy, Debug)]
pub(super) struct PeerEvidence {
    pub(super) has_own_key: bool,
    /// An owner's commands use gRPC, and replicas the stream transport.
    pub(super) is_stream: bool,
}

/// How a node recognizes its owner.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum OwnerIdentity {
    /// The node serves no owner.
    #[default]
    None,
    /// By the node's name, which all its replicas have, on a gRPC link. It overrides `inbound_names`.
    Name,
    /// By this replica's name and key, unless the name is in `inbound_names`.
    Key,
}

impl AccessPolicy {
    /// Returns whether a link from `name` is the owner's, or the status with which to reject it.
    pub(super) fn authorize_peer(
        &self,
        own_name: &str,
        name: &str,
        PeerEvidence { has_own_key, is_stream }: PeerEvidence,
    ) -> Result<bool, Status> {
        match self.owner {
            OwnerIdentity::Name if name == own_name && !is_stream => Ok(true),
            _ if self.is_replica_name(own_name, name) => Ok(false),
            OwnerIdentity::Name if name == own_name => Err(Status::permission_denied(format!(
                "the replica of `{name}` that was dialed has started without [replication]"
            ))),
            _ if self.inbound_names.contains(name) => Ok(false),
            OwnerIdentity::Key if name == own_name && has_own_key => Ok(true),
            _ => Err(Status::permission_denied(format!(
                "`{name}` is not in the `parents`, `signers` or `coordinators` list of the node that it dialed"
            ))),
        }
    }

    /// Like [`Self::authorize_peer`], for a new connection to a node with `credentials`.
    pub(super) fn authorize_identity(
        &self,
        credentials: &Credentials,
        peer: &Identity,
        is_stream: bool,
    ) -> Result<bool, Status> {
        let own = credentials.get_identity();
        let evidence = PeerEvidence { has_own_key: peer.pin == own.pin, is_stream };
        self.authorize_peer(&own.name, &peer.name, evidence)
    }

    /// Returns whether a link from `name` that is not the owner's is a replica's.
    pub(super) fn is_replica_name(&self, own_name: &str, name: &str) -> bool {
        name == own_name && !self.replica_addresses.is_empty()
    }

    /// Returns what the server at `address` must prove, or `None` if it may not be dialed.
    pub(super) fn get_target(&self, own_name: &str, name: &str, address: &str) -> Option<Target> {
        let target = Target::for_node(name, address).with_protocols(STREAM_PROTOCOLS);
        match &self.outbound_pins {
            Some(pins) if !self.replica_addresses.contains(address) || name != own_name => {
                pins.get(address).map(|pin| target.with_pin(*pin))
            }
            _ => Some(target),
        }
    }
}
