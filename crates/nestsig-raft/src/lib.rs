//! The replicated record store.
