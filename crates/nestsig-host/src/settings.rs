//! Conversions from configuration files that several roles share.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result};
use nestsig_config::files::get_parent_directory;
use nestsig_config::{ChildConfig, HexBytes, Name, NodeConfig, TlsFiles};
use nestsig_musig::PublicKey;
use nestsig_node::witness::{HostId, derive_host_id};
use nestsig_runtime::AccessPolicy;
use nestsig_tls::{CredentialFiles, Credentials};
use zeroize::Zeroizing;

/// Loads the TLS files of a node or client. The key file must be private.
pub fn load_tls_files(tls: &TlsFiles) -> Result<Credentials> {
    let TlsFiles { ca, certificate, key, revoked_keys } = tls.clone();
    let credentials = Credentials::load(&CredentialFiles { ca, certificate, key })?;
    credentials.revoke_keys(revoked_keys.into_iter().map(|pin| pin.0));
    Ok(credentials)
}

/// Loads a node's TLS files, whose certificate must name the node.
pub fn load_credentials(node: &NodeConfig, tls: &TlsFiles) -> Result<Credentials> {
    let credentials = load_tls_files(tls)?;
    let identity = credentials.get_identity();
    identity.check_name(&node.name).with_context(|| tls.certificate.display().to_string())?;
    Ok(credentials)
}

/// Parses a compressed public key.
pub fn parse_key(key: &HexBytes<33>) -> Result<PublicKey> {
    PublicKey::from_bytes(&key.0).with_context(|| format!("invalid key {key}"))
}

/// Returns the policy that accepts links from `inbound_names`.
pub fn build_access_policy(inbound_names: &[Name]) -> AccessPolicy {
    AccessPolicy {
        inbound_names: inbound_names.iter().map(Name::to_string).collect(),
        ..AccessPolicy::default()
    }
}

/// Returns `children` in the form that a state machine uses.
pub fn convert_children(children: &[ChildConfig]) -> Result<Vec<nestsig_node::ChildConfig>> {
    let convert_child =
        |ChildConfig { name, key, addresses, heartbeat_timeout_ms }: &ChildConfig| {
            Ok(nestsig_node::ChildConfig {
                name: name.to_string(),
                key: PublicKey::from_bytes(&key.0)
                    .with_context(|| format!("key of child `{name}`"))?,
                addresses: addresses.iter().map(ToString::to_string).collect(),
                heartbeat_timeout: heartbeat_timeout_ms.map_or(
                    nestsig_node::DEFAULT_HEARTBEAT_TIMEOUT,
                    std::time::Duration::from_millis,
                ),
            })
        };
    children.iter().map(convert_child).collect()
}

/// Returns what a node keeps when it restarts, and shares with no running replica: only one process can listen
/// on `listen` in one network namespace of one running kernel. Copies of a machine may share everything else.
pub fn describe_installation(config_path: &Path, listen: SocketAddr) -> Vec<u8> {
    let machine =
        ["/etc/machine-id", "/proc/sys/kernel/hostname", "/proc/sys/kernel/random/boot_id"]
            .map(|path| std::fs::read_to_string(path).ok());
    let namespace = std::fs::read_link("/proc/self/ns/net").ok();
    format!("{machine:?} {namespace:?} {listen} {:?}", std::path::absolute(config_path).ok()).into()
}

/// Returns what a replica also keeps when its machine reboots. Copies of a machine differ in their MAC addresses,
/// and containers that share those too differ in the creation time of their directories.
pub fn describe_replica(config_path: &Path, listen: SocketAddr) -> Vec<u8> {
    let machine = ["/etc/machine-id", "/proc/sys/kernel/hostname"]
        .map(|path| std::fs::read_to_string(path).ok());
    let interfaces = std::fs::read_dir("/sys/class/net").into_iter().flatten().flatten();
    // Virtual interfaces come and go on a host, but a container has no others.
    let (devices, others): (Vec<_>, Vec<_>) =
        interfaces.map(|entry| entry.path()).partition(|path| path.join("device").exists());
    let addresses: BTreeSet<_> = (if devices.is_empty() { others } else { devices }.iter())
        .filter_map(|path| std::fs::read_to_string(path.join("address")).ok())
        .collect();
    let path = std::path::absolute(config_path).ok();
    let created_at =
        get_parent_directory(config_path).metadata().and_then(|data| data.created()).ok();
    format!("{machine:?} {addresses:?} {listen} {path:?} {created_at:?}").into()
}

/// Returns a value that exactly the processes under this running kernel share, also across containers.
pub fn read_host_id() -> Result<HostId> {
    let path = "/proc/sys/kernel/random/boot_id";
    let boot_id =
        std::fs::read(path).with_context(|| format!("cannot read the boot ID in {path}"))?;
    Ok(derive_host_id(&boot_id))
}

/// Draws a state machine's seed from the operating system.
pub fn generate_seed() -> Result<Zeroizing<[u8; 32]>> {
    let mut seed = Zeroizing::new([0; 32]);
    getrandom::fill(&mut *seed).context("cannot read the system's random number generator")?;
    Ok(seed)
}
