//! The operations on the record store, and the checks that precede an answer.

pub(crate) mod bookmarks;
pub(crate) mod expiry;
pub(crate) mod store_queue;
