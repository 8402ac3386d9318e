//! The hash chain of a record store, and the witnesses that hold its head.
//!
//! Every commit that changes a store atomically appends a [`Link`] to one *stream* of its [`Chain`].
//! A coordinator answers only from a snapshot that contains what a quorum of [`StoreWitness`]es has
//! returned since the call arrived, and only once a quorum holds that snapshot's [`Checkpoint`].
//!
//! Any two quorums share two witnesses, of which at most one is stale, and a witness never drops a
//! confirmed checkpoint. So confirmed checkpoints form one history, and such a snapshot contains every
//! earlier answer. No safety rule reads a clock. See `journal/store-witnesses.md`.

mod chain;
mod checkpoint;
mod cluster_version;
mod messages;
mod recovery_messages;
mod settings;
mod witness;
mod witness_list;
mod witness_state;

pub use chain::Chain;
pub use checkpoint::{Checkpoint, Digest, Fingerprint, Heads, Link, MAX_STREAM_COUNT, Position};
pub use cluster_version::{ClusterVersion, UnsupportedVersion};
pub use messages::{Advance, Challenge, Proposal, Reply};
pub use recovery_messages::{IdPrefixes, RecoveryReply, RecoveryRequest};
pub use settings::{BackupEvidence, Closure, ClosureId, Origin, Phase, SETTINGS_KEY, Settings};
pub use witness::{IN_USE_DURATION, SaveState, StoreWitness};
pub use witness_list::{ListVersion, WitnessAddress, WitnessId, WitnessList, compute_quorum_size};
pub use witness_state::{MAX_STORE_COUNT, WitnessState};
