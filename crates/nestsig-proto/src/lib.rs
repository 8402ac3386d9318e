//! The gRPC interfaces of nestsig, generated from `proto/nestsig/v1`.

mod approval;
mod error;
mod json;
pub mod limits;
mod request;

/// The messages, clients and servers of the package `nestsig.v1`.
#[allow(missing_docs, clippy::large_enum_variant, reason = "generated code")]
pub mod v1 {
    tonic::include_proto!("nestsig.v1");
}

/// The encoded `FileDescriptorSet` of the package, for gRPC reflection.
pub const FILE_DESCRIPTOR_SET: &[u8] = tonic::include_file_descriptor_set!("descriptors");
