//! The coordinator's gRPC and HTTP servers.
