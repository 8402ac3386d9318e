//! The records in which a store describes itself. Every store replicates them like other records.

use std::fmt;
use std::time::SystemTime;

use bytes::Bytes;

use crate::StoreError;

/// Holds the store's identity and branch.
pub(crate) const IDENTITY_KEY: &[u8] = b"\0identity";
/// Holds the [`Horizon`](crate::Horizon), once retention has started.
pub const HORIZON_KEY: &[u8] = b"\0horizon";
/// Is above every reserved key.
pub const FIRST_CLIENT_KEY: &[u8] = &[1];

/// Returns whether `key` belongs to the store itself.
pub fn is_reserved_key(key: &[u8]) -> bool {
    key.first() == Some(&0)
}

/// Tells one store from another, and a store from what it was before an accepted loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Identity {
    /// Drawn at random when the store is created or adopted.
    pub(crate) store_id: u64,
    /// The Unix time in milliseconds of the last command that created the store or accepted a loss.
    /// It is 0 for an adopted store, because an adoption must void no evidence.
    pub(crate) branch: u64,
}

impl Identity {
    const FORMAT_VERSION: u8 = 1;

    /// Returns an identity for a store that has none.
    pub(crate) fn generate() -> Self {
        Self { store_id: rand::random(), branch: 0 }
    }

    /// Returns the successor of the stored identity `previous_value`.
    pub(crate) fn start_branch(previous_value: Option<&[u8]>) -> Result<Self, StoreError> {
        let previous = previous_value.map(Self::decode).transpose()?.unwrap_or_else(Self::generate);
        Ok(Self { branch: get_unix_time_ms().max(previous.branch + 1), ..previous })
    }

    /// Returns the key of the record that names the deployment which uses this branch.
    pub(crate) fn to_owner_key(self) -> Bytes {
        [b"\0owner", &self.branch.to_be_bytes()[..]].concat().into()
    }

    pub(crate) fn encode(self) -> Bytes {
        let fields = [self.store_id, self.branch].map(u64::to_be_bytes);
        [&[Self::FORMAT_VERSION], fields.as_flattened()].concat().into()
    }

    pub(crate) fn decode(value: &[u8]) -> Result<Self, StoreError> {
        match value.strip_prefix(&[Self::FORMAT_VERSION]).map(<[u8]>::as_chunks) {
            Some((&[store_id, branch], [])) => Ok(Self {
                store_id: u64::from_be_bytes(store_id),
                branch: u64::from_be_bytes(branch),
            }),
            _ => Err(StoreError::Unavailable(format!(
                "its identity record is {value:02x?}, expected format version {}",
                Self::FORMAT_VERSION
            ))),
        }
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "store {:016x}, branch {}", self.store_id, self.branch)
    }
}

/// A point in a store's history, marked by a record without a value.
///
/// A store that has the record has every write that was acknowledged before it. Unlike a counter, an
/// older copy cannot reach it again by other writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Position {
    /// The Unix time in milliseconds. It increases with each position of one issuer.
    pub(crate) time_ms: u64,
    /// Drawn at random when a coordinator starts.
    pub(crate) issuer: u64,
}

impl Position {
    pub(crate) const KEY_PREFIX: &[u8] = b"\0p";

    pub(crate) fn to_key(self) -> Bytes {
        let fields = [self.time_ms, self.issuer].map(u64::to_be_bytes);
        [Self::KEY_PREFIX, fields.as_flattened()].concat().into()
    }

    pub(crate) fn from_key(key: &[u8]) -> Option<Self> {
        let (&[time_ms, issuer], []) = key.strip_prefix(Self::KEY_PREFIX)?.as_chunks() else {
            return None;
        };
        Some(Self { time_ms: u64::from_be_bytes(time_ms), issuer: u64::from_be_bytes(issuer) })
    }
}

pub(crate) fn get_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
