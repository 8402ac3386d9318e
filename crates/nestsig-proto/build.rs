//! Compiles every file in `proto/nestsig/v1` with `protox`, so that the build needs no `protoc`.

use std::error::Error;
use std::path::PathBuf;

use protox::prost::Message;
use protox::prost_reflect::prost_types::DescriptorProto;
use protox::prost_reflect::prost_types::field_descriptor_proto::Type;
use tonic_prost_build::Builder;

/// Messages that have no JSON form, or a custom one in `src/json.rs`.
const NO_DERIVED_JSON: &[&str] = &["Call", "CallBatch", "Reply", "ReplyBatch", "Taproot"];
/// Fields that the HTTP API takes from the URL's path, and rejects in a body or a query.
const URL_PATH_FIELDS: &[&str] = &[
    "CounterpartySignRequest.session_id",
    "ExplainSessionRequest.session_id",
    "GetFundingKeyRequest.tree",
    "GetKeyRequest.tree",
    "GetNonceEpochRequest.tree",
    "ListNoncesRequest.tree",
    "ListSessionsRequest.tree",
    "NonceRequest.nonce_id",
    "ReserveNonceRequest.nonce_id",
    "SessionRequest.session_id",
    "SignRequest.session_id",
];
/// Fields that only gRPC has. They are boxed, since most calls lack them.
const GRPC_ONLY_FIELDS: &[&str] = &["SessionRequest.sign", "SessionRequest.sign_with_counterparty"];

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo:rerun-if-changed=proto");
    let mut paths = std::fs::read_dir("proto/nestsig/v1")?
        .map(|entry| entry.map(|entry| entry.path()))
        .collect::<Result<Vec<_>, _>>()?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "proto"));
    paths.sort();
    let descriptors = protox::compile(paths, ["proto"])?;

    let output_directory = PathBuf::from(std::env::var("OUT_DIR")?);
    std::fs::write(output_directory.join("descriptors.bin"), descriptors.encode_to_vec())?;
    let mut builder = tonic_prost_build::configure().bytes(".");
    for file in descriptors.file.iter().filter(|file| file.name().ends_with("/coordinator.proto")) {
        builder = file.message_type.iter().fold(builder, derive_json);
    }
    builder
        // It would enlarge every reply.
        .boxed(".nestsig.v1.Reply.response.session_details")
        .type_attribute(
            ".nestsig.v1.Reply.response",
            "#[derive(serde::Serialize)] #[serde(untagged)]",
        )
        .compile_fds(descriptors)?;
    Ok(())
}

/// Gives a message of the client API its JSON form, so that one schema defines both transports.
fn derive_json(mut builder: Builder, message: &DescriptorProto) -> Builder {
    let name = message.name();
    if NO_DERIVED_JSON.contains(&name) {
        return builder;
    }
    builder = builder.type_attribute(
        format!(".nestsig.v1.{name}"),
        "#[derive(serde::Serialize, serde::Deserialize)] #[serde(deny_unknown_fields)]",
    );
    for field in &message.field {
        let field_path = format!("{name}.{}", field.name());
        let mut options = Vec::new();
        if URL_PATH_FIELDS.contains(&field_path.as_str()) {
            options.push("skip");
        } else if GRPC_ONLY_FIELDS.contains(&field_path.as_str()) {
            options.push("skip");
            builder = builder.boxed(format!(".nestsig.v1.{field_path}"));
        } else if field.proto3_optional() {
            options.push(r#"default, skip_serializing_if = "Option::is_none""#);
        } else if field_path == "Error.culprits" {
            options.push(r#"default, skip_serializing_if = "Vec::is_empty""#);
        }
        options.extend(match (field.r#type(), field.type_name()) {
            (Type::Bytes, _) if field.proto3_optional() => {
                Some(r#"with = "crate::json::optional_bytes""#)
            }
            (Type::Bytes, _) => Some(r#"with = "crate::json::required_bytes""#),
            (_, ".nestsig.v1.ErrorCode") => Some(r#"with = "crate::json::error_code""#),
            (_, ".nestsig.v1.NonceState") => Some(r#"with = "crate::json::nonce_state""#),
            _ => None,
        });
        builder = builder.field_attribute(
            format!(".nestsig.v1.{field_path}"),
            format!("#[serde({})]", options.join(", ")),
        );
    }
    builder
}
