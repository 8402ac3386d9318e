//! The Rust client of nestsig.
