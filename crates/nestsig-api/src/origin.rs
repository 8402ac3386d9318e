//! The connection from which a call came, with its quotas.

use std::sync::Arc;

use nestsig_proto::v1::Error;
use nestsig_tls::Identity;
use nix::sys::resource::{Resource, getrlimit};

use crate::quota::{Lease, Pool, Quota};

const MAX_CONNECTION_BYTES: usize = 128 << 20;
const MAX_CLIENT_BYTES: usize = 512 << 20;
const MAX_CLIENT_CONNECTION_COUNT: usize = 16_384;
const MAX_POLL_COUNT: usize = 2_048;
/// The limits of all identities that are not in `clients`.
const MAX_UNLISTED_BYTES: usize = 64 << 20;
const MAX_UNLISTED_CONNECTION_COUNT: usize = 128;
/// The usual size of a connection's TLS and HTTP buffers.
const CONNECTION_OVERHEAD_BYTES: usize = 24 << 10;

/// An open connection.
pub(crate) struct Origin {
    pub(crate) connection_id: u64,
    pub(crate) identity: Identity,
    /// The memory of its requests, pending calls and unsent replies.
    pub(crate) bytes: Arc<Quota>,
    pub(crate) polls: Arc<Quota>,
}

impl Origin {
    pub(crate) fn has_pending_work(&self) -> bool {
        self.bytes.get_usage() > CONNECTION_OVERHEAD_BYTES
    }
}

/// The resources that one class of identities shares.
pub(crate) struct Pools {
    bytes: Pool,
    connections: Pool,
    polls: Pool,
}

impl Pools {
    /// Leaves half of the process's file descriptors to the store and the links.
    pub(crate) fn for_clients() -> Self {
        let descriptor_limit =
            getrlimit(Resource::RLIMIT_NOFILE).map_or(usize::MAX, |(soft, _)| soft as usize);
        Self::new(MAX_CLIENT_BYTES, MAX_CLIENT_CONNECTION_COUNT.min(descriptor_limit / 2))
    }

    pub(crate) fn for_unlisted_identities() -> Self {
        Self::new(MAX_UNLISTED_BYTES, MAX_UNLISTED_CONNECTION_COUNT)
    }

    fn new(byte_limit: usize, connection_limit: usize) -> Self {
        Self {
            bytes: Pool::new("bytes of requests and replies", byte_limit),
            connections: Pool::new("connections", connection_limit),
            polls: Pool::new("long polls", MAX_POLL_COUNT),
        }
    }

    /// Admits a connection, which holds the returned leases while it is open.
    pub(crate) fn admit_connection(
        &self,
        connection_id: u64,
        identity: Identity,
    ) -> Result<(Arc<Origin>, [Lease; 2]), Error> {
        let bytes = self.bytes.create_quota(&identity.name, MAX_CONNECTION_BYTES);
        let polls = self.polls.create_quota(&identity.name, MAX_POLL_COUNT);
        let leases = [
            self.connections.create_quota(&identity.name, 1).acquire(1)?,
            bytes.acquire(CONNECTION_OVERHEAD_BYTES)?,
        ];
        Ok((Arc::new(Origin { connection_id, identity, bytes, polls }), leases))
    }
}
