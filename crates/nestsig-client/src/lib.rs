//! The Rust client of nestsig.
//!
//! A [`Client`] batches concurrent calls over one gRPC stream per coordinator. If a coordinator
//! fails, it repeats each call under the same ID on another one, within the call's deadline.
//!
//! ```no_run
//! use nestsig_client::{Client, ClusterFile, SignRequest};
//!
//! # async fn sign_payment() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::connect(&ClusterFile::load("cluster.json")?).await?;
//! let request = SignRequest {
//!     session_id: nestsig_client::generate_id(),
//!     tree: "custody".into(),
//!     channel: Some(7),
//!     message: vec![0xab; 32].into(),
//!     ..SignRequest::default()
//! };
//! let session = client.sign(request).await?;
//! assert_eq!(session.signature().len(), 64);
//! # Ok(())
//! # }
//! ```
//!
//! # Failover
//!
//! A client takes up to 32 coordinators, and by default 524,288 pending calls. It spreads calls over those that are
//! connected, reach their store and answer heartbeats, but skips one that has 256 and an eighth more of its pending
//! calls than another. A session without a reserved nonce also goes to a second coordinator after half of its time. The
//! first result or recorded error counts. After `overloaded` or `outcome_unknown`, a coordinator is avoided for a
//! random time of at most 25 to 200 ms.
//!
//! A call that reached no coordinator is `overloaded`. While another copy of a call may still take effect, an error
//! that no record backs becomes `outcome_unknown`. Those are the rejections, `not_found` of any call but a read, and
//! `failed` of a reservation. A batch method runs 256 calls at a time, each with the full timeout. After 256
//! consecutive timeouts, its remaining calls are `overloaded`.
//!
//! # Verification
//!
//! While the cluster file pins no tree, a signing request's `expected_public_key` can take the place of a pin. A reply
//! with another key, of the wrong type or without a required field counts as `outcome_unknown`.
//!
//! The `funding_key` of a queried or released reservation is verified for the `tree` and `channel` in the reply, so
//! compare those with yours. It is empty if that tree is not pinned, or was removed.

mod backoff;
mod batch;
mod client;
mod cluster;
mod connection;
mod dispatcher;
mod driver;
mod fork;
mod listing;
pub mod metrics;
mod pins;
mod reply_format;
mod verification;
mod watcher;

pub use bytes::Bytes;
pub use client::{Client, ClientOptions, ConnectError};
pub use cluster::{
    ClientTls, ClusterFile, ClusterFileError, CoordinatorUrls, Process, Role, TlsKeyHash,
};
pub use connection::parse_target;
pub use fork::{ForkGuard, delay_fork, prepare_fork};
pub use listing::{NonceFilter, StatusPage};
pub use nestsig_proto::limits::{MAX_PAGE_SIZE, MAX_TIMEOUT_MS, MIN_TIMEOUT_MS};
pub use nestsig_proto::v1::call::Request;
pub use nestsig_proto::v1::reply::Response;
pub use nestsig_proto::v1::{
    ChildStatus, CoordinatorStatus, CounterpartySignRequest, Culprit, Erasure, Error, ErrorCode,
    ExplainSessionRequest, FundingKey, GetFundingKeyRequest, GetKeyRequest, GetNonceEpochRequest,
    GetStatusRequest, Key, ListNoncesRequest, ListSessionsRequest, NonceEpoch, NoncePage,
    NonceRequest, NonceState, NonceStatus, ReplicaStatus, Reservation, ReserveNonceRequest,
    Session, SessionDetails, SessionPage, SessionRequest, SignRequest, Taproot, TreeStatus,
};
pub use pins::TreePins;
pub use watcher::{FinalScan, NonceWatcher};

/// Returns a new session ID or nonce ID. It is a UUIDv7, so a retention period applies to it.
pub fn generate_id() -> String {
    uuid::Uuid::now_v7().to_string()
}
