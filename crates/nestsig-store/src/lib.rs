//! Durable write-once record stores.
//!
//! [`RecordStore`] is the interface that the coordinator uses. Keys and values are opaque bytes.

mod error;
pub mod horizon;
mod metrics;
mod peer_status;
mod record_store;
mod request;
pub mod retention;
mod system_keys;
#[cfg(feature = "testing")]
pub mod testing;

pub use error::StoreError;
pub use horizon::{HORIZON_EXEMPT_KEY_PREFIX, Horizon};
pub use metrics::{DiskUsage, ReplicationMetrics, SYNC_DURATION_BOUNDS_SECONDS, StoreMetrics};
pub use peer_status::{MAX_STATUS_BYTES, PeerStatus, PeerView, STATUS_LIFETIME, StatusExchange};
pub use record_store::{
    Consistency, Entry, MAX_ATOMIC_BYTES, MAX_ATOMIC_ENTRIES, MAX_BATCH_ENTRIES, MAX_KEY_BYTES,
    MAX_MERGED_KEYS, MAX_QUEUED_REQUESTS, MAX_VALUE_BYTES, RecordStore, SCAN_PAGE_KEYS,
    UNREADABLE_VALUE, validate_entries, validate_keys,
};
pub use request::{
    Change, CommitDigest, Configuration, Read, Request, Response, Snapshot, Values, Write,
};
pub use system_keys::{
    FIRST_CLIENT_KEY, HISTORY_KEY_PREFIX, HORIZON_KEY, INTENT_KEY_PREFIX, is_client_key,
    is_system_key,
};
