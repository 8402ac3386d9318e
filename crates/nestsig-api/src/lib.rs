//! The coordinator's gRPC and HTTP/JSON servers.
//!
//! Both transports decode into the protobuf request types. From there they share one path:
//! authorization, admission, conversion into a [`nestsig_records::call::Call`], and the sink.

mod audit;
mod clients;
mod convert;
mod grpc;
mod history;
mod http;
mod metering;
mod metrics;
mod origin;
mod queries;
mod quota;
mod server;
mod service;
mod stream;

pub use audit::{AuditEntry, AuditSink};
pub use service::{Api, ApiEvent};
