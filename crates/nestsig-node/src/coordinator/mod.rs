//! The top node of every tree: sessions, attempts and durable records.

pub mod call;
