//! Batched secp256k1 operations.
