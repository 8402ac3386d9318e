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
pub use nestsig_proto::limits::MAX_PAGE_SIZE;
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
