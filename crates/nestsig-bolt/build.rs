//! Compiles the schema with `protox`, so that the build needs no `protoc`. In JSON, bytes are hex.

use protox::prost_reflect::prost_types::field_descriptor_proto::Type;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo:rerun-if-changed=proto");
    let descriptors = protox::compile(["nestsig/bolt/v1/description.proto"], ["proto"])?;
    let mut builder = tonic_prost_build::configure().type_attribute(
        ".",
        r#"#[derive(serde::Serialize, serde::Deserialize)]
           #[serde(deny_unknown_fields, rename_all = "snake_case")]"#,
    );
    for message in descriptors.file.iter().flat_map(|file| &file.message_type) {
        for field in message.field.iter().filter(|field| field.r#type() == Type::Bytes) {
            let path = format!(".nestsig.bolt.v1.{}.{}", message.name(), field.name());
            builder = builder.field_attribute(path, r#"#[serde(with = "hex")]"#);
        }
    }
    Ok(builder.compile_fds(descriptors)?)
}
