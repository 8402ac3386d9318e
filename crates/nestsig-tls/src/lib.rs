//! Mutual TLS with peer identities.
