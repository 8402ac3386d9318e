//! Limits of the client API on which clients and servers must agree.

/// The largest encoded gRPC request or batch of calls, and the largest HTTP request body.
pub const MAX_REQUEST_BYTES: usize = 256 * 1024;
/// The `timeout_ms` of a call that gives none.
pub const DEFAULT_TIMEOUT_MS: u32 = 2_000;
/// The smallest `timeout_ms`.
pub const MIN_TIMEOUT_MS: u32 = 100;
/// The largest `timeout_ms`.
pub const MAX_TIMEOUT_MS: u32 = 60_000;
/// The `wait_ms` of a long poll that gives none.
pub const DEFAULT_WAIT_MS: u32 = 30_000;
/// The largest `wait_ms`.
pub const MAX_WAIT_MS: u32 = 60_000;
/// The `page_size` of a listing that gives none.
pub const DEFAULT_PAGE_SIZE: u32 = 100;
/// The largest `page_size`.
pub const MAX_PAGE_SIZE: u32 = 1_000;
