//! Mutual TLS 1.3 in which each peer is identified by its node name.
//!
//! A certificate proves a name and nothing else. Whether that name may act as a parent, signer or
//! client is the caller's decision.

mod certificate_policies;
mod connector;
mod credentials;
mod dial;
mod error;
mod expiry;
mod gcm_siv;
mod identity;
mod listener;
mod pem;
mod revocation_ledger;
mod signature_algorithms;
mod snapshot_guard;
mod socket;
mod status_details;
#[cfg(feature = "testing")]
pub mod testing;
mod trust;
mod verified_stream;
mod verifier;

use std::time::Duration;

pub use certificate_policies::{relax_chain, relax_policies};
pub use connector::{Target, connect, connect_through, create_channel, create_endpoint};
pub use credentials::{
    CredentialFiles, Credentials, StatementChanges, read_identity, read_signing_key,
};
pub use dial::{Stage, SuspendedLookups, race_attempts, resolve_host, suspend_lookups};
pub use error::{Error, Result};
pub use expiry::{Expiry, PeerExpiries};
pub use identity::{Identity, PublicKeyPin, get_dns_name, parse_dns_name};
pub use listener::{Connection, Listener, MAX_CONCURRENT_HANDSHAKES};
pub use pem::{read_certificates, read_private_key, read_roots};
pub use signature_algorithms::get_signature_algorithms;
pub use snapshot_guard::SnapshotGuard;
use socket::prepare_socket;
#[cfg(feature = "fault-injection")]
pub use socket::set_link_delay;
pub use socket::{ClientStream, ServerStream};
pub use status_details::{FilteredChannel, remove_status_details};
pub use trust::{Side, compute_pin};
pub use verified_stream::VerifiedStream;

/// The limit on a TLS handshake.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
