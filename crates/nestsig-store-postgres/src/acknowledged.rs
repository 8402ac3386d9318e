//! Evidence that the server of a new connection holds every write that this process acknowledged.
//!
//! A standby or an older copy holds a prefix of the log. If it has the last write of each
//! connection, it therefore has all earlier ones.

use std::collections::HashMap;

use bytes::Bytes;
use nestsig_store::{Entry, Horizon};
use parking_lot::Mutex;

use crate::ConnectError;

/// A row that a commit has written.
#[derive(Clone, PartialEq, Eq)]
pub(crate) enum AcknowledgedWrite {
    /// Its value is not compared, since any coordinator may erase it.
    Insert(Bytes),
    Erasure(Entry),
}

impl AcknowledgedWrite {
    pub(crate) fn get_key(&self) -> &Bytes {
        let (Self::Insert(key) | Self::Erasure(Entry { key, .. })) = self;
        key
    }

    /// Fails unless a store with `horizon` and `stored_value` reflects this write.
    pub(crate) fn check_value(
        &self,
        stored_value: Option<&[u8]>,
        horizon: Horizon,
    ) -> Result<(), ConnectError> {
        let is_reflected = match (self, stored_value) {
            (_, None) => horizon.covers_key(self.get_key()),
            (Self::Insert(_), Some(_)) => true,
            // Another coordinator may have written a different tombstone, but not a longer one.
            (Self::Erasure(tombstone), Some(value)) => value.len() <= tombstone.value.len(),
        };
        let key = self.get_key().escape_ascii().to_string();
        is_reflected.then_some(()).ok_or(ConnectError::LostWrite { key })
    }
}

/// The last acknowledged write of each connection, including closed ones.
#[derive(Default)]
pub(crate) struct AcknowledgedWrites(Mutex<HashMap<usize, AcknowledgedWrite>>);

impl AcknowledgedWrites {
    /// A connection replaces the write of its predecessor in `slot_index`, which it has checked.
    pub(crate) fn record_write(&self, slot_index: usize, write: AcknowledgedWrite) {
        self.0.lock().insert(slot_index, write);
    }

    pub(crate) fn list_writes(&self) -> Vec<AcknowledgedWrite> {
        self.0.lock().values().cloned().collect()
    }
}
