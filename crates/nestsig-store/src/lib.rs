//! Durable write-once record stores.
//!
//! [`RecordStore`] is the interface that the coordinator uses. Keys and values are opaque bytes.

mod accepted_losses;
mod bookmark;
#[doc(hidden)]
pub mod bookmark_check;
mod bookmark_holders;
mod coverage;
mod error;
mod gate;
mod held_positions;
pub mod horizon;
mod known_bookmarks;
#[doc(hidden)]
pub mod merged_requests;
mod metrics;
mod peer_status;
mod position_writer;
mod record_store;
pub mod reserved;
pub mod retention;
#[cfg(feature = "testing")]
pub mod testing;
mod unconfirmed_writes;

pub use accepted_losses::read_accepted_losses;
pub use bookmark::{BookmarkKey, BookmarkPayload, CollectedBookmarks, FileBookmark};
pub use bookmark_holders::HolderStatus;
pub use error::StoreError;
pub use gate::StoreGate;
pub use horizon::{HORIZON_EXEMPT_KEY_PREFIX, Horizon};
pub use metrics::{DiskUsage, ReplicationMetrics, SYNC_DURATION_BOUNDS_SECONDS, StoreMetrics};
pub use peer_status::{MAX_STATUS_BYTES, PeerStatus, PeerView, STATUS_LIFETIME, StatusExchange};
pub use record_store::{
    Consistency, Entry, MAX_BATCH_ENTRIES, MAX_KEY_BYTES, MAX_VALUE_BYTES, RecordStore,
    SCAN_PAGE_KEYS, UNREADABLE_VALUE, validate_entries, validate_keys,
};
pub use reserved::{
    FIRST_CLIENT_KEY, HORIZON_KEY, PositionBytes, VoidedPositions, is_reserved_key,
};
