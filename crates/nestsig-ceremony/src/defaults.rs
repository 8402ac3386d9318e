//! The initial configuration of each role, with paths relative to its node directory.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::Path;

use nestsig_client::ClientTls;
use nestsig_config::{
    CoordinatorConfig, FormatVersion, GroupConfig, KeyFile, KeyProtection, NodeConfig,
    PolicyConfig, SignerConfig, StoreConfig, TlsFiles, WitnessConfig,
};

use crate::{Descriptor, WitnessDescriptor, file_names};

/// The record store's directory inside a coordinator's node directory.
pub const STORE_DIRECTORY: &str = "store";

/// Returns the TLS files of a node directory.
pub(crate) fn build_tls_files() -> TlsFiles {
    TlsFiles {
        ca: file_names::CA_CERTIFICATE.into(),
        certificate: file_names::TLS_CERTIFICATE.into(),
        key: file_names::TLS_KEY.into(),
        revoked_keys: Vec::new(),
    }
}

/// Returns the configuration of a witness that accepts no signer or coordinator yet.
pub fn build_witness_config(node: NodeConfig, listen: SocketAddr) -> WitnessConfig {
    WitnessConfig {
        version: FormatVersion,
        listen,
        signers: Vec::new(),
        coordinators: Vec::new(),
        checkpoint_file: None,
        node,
        tls: build_tls_files(),
    }
}

/// Returns the configuration of a signer that has no parent yet.
pub fn build_signer_config(
    node: NodeConfig,
    listen: SocketAddr,
    protection: KeyProtection,
    policy: PolicyConfig,
    witnesses: &[WitnessDescriptor],
) -> SignerConfig {
    SignerConfig {
        version: FormatVersion,
        listen,
        parents: Vec::new(),
        enrollments: file_names::ENROLLMENTS.into(),
        vector_nonce_generation: None,
        node,
        tls: build_tls_files(),
        key: KeyFile { file: file_names::SIGNER_KEY.into(), protection },
        policy,
        audit_log: None,
        cordoned: false,
        nonces: Default::default(),
        replication: None,
        witnesses: witnesses.iter().map(WitnessDescriptor::to_peer).collect(),
    }
}

/// Returns the configuration of a group that has no parent yet.
pub fn build_group_config(
    node: NodeConfig,
    listen: SocketAddr,
    children: &[Descriptor],
) -> GroupConfig {
    GroupConfig {
        version: FormatVersion,
        listen,
        parents: Vec::new(),
        enrollments: file_names::ENROLLMENTS.into(),
        node,
        tls: build_tls_files(),
        cordoned: false,
        children: children.iter().map(Descriptor::to_child_config).collect(),
    }
}

/// Returns the configuration of a coordinator with an embedded store and no trees or clients yet.
pub fn build_coordinator_config(
    node: NodeConfig,
    grpc_listen: SocketAddr,
    http_listen: SocketAddr,
    witnesses: &[WitnessDescriptor],
) -> CoordinatorConfig {
    CoordinatorConfig {
        version: FormatVersion,
        grpc_listen,
        http_listen,
        audit_secret_key: file_names::AUDIT_KEY.into(),
        tree_history_file: None,
        hedging: Default::default(),
        node,
        tls: build_tls_files(),
        store: StoreConfig::new_embedded(STORE_DIRECTORY.into())
            .with_witnesses(witnesses.iter().map(WitnessDescriptor::to_store_peer).collect()),
        audit_log: None,
        clients: Vec::new(),
        children: Vec::new(),
        trees: Default::default(),
    }
}

/// Returns a loopback address for a loopback `host`, including the names of RFC 6761, and otherwise
/// the address of all interfaces. It resolves no name, since the node may run on another machine.
pub fn select_listen_ip(host: &str) -> IpAddr {
    let top_level_label = host.trim_end_matches('.').rsplit('.').next().unwrap_or_default();
    match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => ip,
        _ if host.starts_with('[') => Ipv6Addr::UNSPECIFIED.into(),
        _ if top_level_label.eq_ignore_ascii_case("localhost") => Ipv4Addr::LOCALHOST.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    }
}

/// Returns the paths of the client's credentials in `client_directory`.
pub fn build_client_tls(client_directory: &Path) -> ClientTls {
    ClientTls {
        ca: client_directory.join(file_names::CA_CERTIFICATE),
        certificate: client_directory.join(file_names::TLS_CERTIFICATE),
        key: client_directory.join(file_names::TLS_KEY),
        revoked_keys: Vec::new(),
    }
}
