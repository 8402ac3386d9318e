//! Durable write-once record stores.
