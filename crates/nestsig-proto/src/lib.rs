//! The gRPC interfaces of nestsig.
