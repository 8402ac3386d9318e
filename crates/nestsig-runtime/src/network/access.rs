//! Who may be at the other end of a link.

use std::collections::{HashMap, HashSet};

use nestsig_tls::{PublicKeyPin, Target};
use tonic::Status;

use crate::link::STREAM_PROTOCOL;

/// The identities that a node accepts, beyond a certificate from a trusted CA.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AccessPolicy {
    /// The names that may open a link: a node's parents, or a witness's signers.
    pub inbound_names: HashSet<String>,
    /// The public key that must answer at each dialed address. If present, an address without an
    /// entry is never dialed.
    pub outbound_pins: Option<HashMap<String, PublicKeyPin>>,
}

impl AccessPolicy {
    /// Returns the status with which to reject a link from `name`, unless it is authorized.
    pub(super) fn get_rejection(&self, name: &str) -> Option<Status> {
        (!self.inbound_names.contains(name)).then(|| {
            Status::permission_denied(format!(
                "`{name}` is not in the `parents` or `signers` list of the node that it dialed"
            ))
        })
    }

    /// Returns what the server at `address` must prove, or `None` if it may not be dialed.
    pub(super) fn get_target(&self, name: &str, address: &str) -> Option<Target> {
        let target = Target::for_node(name, address).with_protocol(STREAM_PROTOCOL);
        match &self.outbound_pins {
            Some(pins) => pins.get(address).map(|pin| target.with_pin(*pin)),
            None => Some(target),
        }
    }
}
