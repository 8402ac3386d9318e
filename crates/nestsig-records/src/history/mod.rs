//! The records by which sessions are found from their tree, channel and time.
//!
//! An entry per session would double the store's insertions. So each insertion gets one *batch*
//! record that lists its sessions, in the same commit. A coordinator's batches of one 15 s *window*
//! form a *segment*, which has a marker and, once it is complete, an index by tree and channel.
//!
//! Invariants:
//! - A recorded session is in exactly one batch whose tag its record has.
//! - A stored batch has a stored marker.
//! - A stored index covers all batches of its segment. One that is missing only costs a reader time.

mod keys;
mod reader;
#[cfg(test)]
mod tests;
mod writer;

pub use keys::{Cursor, KEY_PREFIX};
pub use reader::{Page, Query, RecordSource, SourceFuture, list_sessions};
pub use writer::{HistoryWriter, MAX_ADDED_ENTRY_COUNT};
