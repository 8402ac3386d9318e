//! The coordinator's gRPC and HTTP/JSON servers.
//!
//! Both transports decode into the protobuf request types. From there they share one path:
//! authorization, admission, conversion into a [`nestsig_records::call::Call`], and the sink.
//!
//! # Limits
//!
//! These add to the limits in `docs/api.md`. Of a coordinator's memory, connections and long polls, an identity may
//! hold as much as remains free. An identity that is not in `[[clients]]` is refused before its request's body is read.
//!
//! | Resource | Limit | Beyond it |
//! |---|---|---|
//! | HTTP header | 16 KiB in HTTP/2, 32 KiB in HTTP/1.1 | 431 |
//! | Key, status and nonce epoch calls in progress | 32, or one status call, which also waits 2 µs per listed child | They wait, clients in turn, and get `overloaded` after 2 s. |
//! | Connections | Half of `RLIMIT_NOFILE` | The connection is closed. |
//! | All identities outside `[[clients]]` | 64 MiB and 128 connections, apart from the clients' limits; 100 streams per connection | As for clients |
//! | HTTP/2 streams that are cancelled before they start | 16,384 per connection | The connection is closed. |
//! | Unread HTTP/2 DATA frames under 256 bytes | At least 8,192 per connection | The connection is closed. |
//! | Idle time within a body | 300 s | 408 |
//! | Calls in progress at shutdown | 3 s | The connection is closed, so the outcome is unknown. |
//!
//! A call counts as its size and 1 KiB of memory, an HTTP request as 4 KiB more, an open stream as 256 KiB and a
//! connection as 24 KiB. Rejections and replies may take half as much again as the limit, and then their stream is
//! ended. So is a stream with an oversized batch. A long poll ends when its client leaves, and is not rejected if the
//! epoch has changed or `wait_ms` is 0.
//!
//! The HTTP statuses 405, 408 and 413 have the code `invalid_request`, and an unknown path has `not_found`.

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
