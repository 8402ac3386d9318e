//! Compiles the service's schema with `protox`, so that the build needs no `protoc`.
//!
//! A package has no file outside its directory, so `proto` links to the schema of `nestsig-bolt`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo:rerun-if-changed=proto");
    let descriptors = protox::compile(["nestsig/channel/v1/channel_signer.proto"], ["proto"])?;
    let builder = tonic_prost_build::configure()
        .extern_path(".nestsig.bolt.v1", "::nestsig_channel::bolt::v1");
    Ok(builder.compile_fds(descriptors)?)
}
