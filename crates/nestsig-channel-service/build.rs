//! Compiles the service's schema with `protox`, so that the build needs no `protoc`.

const BOLT_DIRECTORY: &str = "../nestsig-bolt/proto";

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo:rerun-if-changed=proto");
    println!("cargo:rerun-if-changed={BOLT_DIRECTORY}");
    let descriptors =
        protox::compile(["nestsig/channel/v1/channel_signer.proto"], ["proto", BOLT_DIRECTORY])?;
    let builder = tonic_prost_build::configure()
        .extern_path(".nestsig.bolt.v1", "::nestsig_channel::bolt::v1");
    Ok(builder.compile_fds(descriptors)?)
}
