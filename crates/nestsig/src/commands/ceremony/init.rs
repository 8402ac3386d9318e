//! `nestsig init`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use nestsig_ceremony::{Descriptor, NodeDirectory, RestoreOptions, defaults, file_names};
use nestsig_client::{ClusterFile, CoordinatorUrls};
use nestsig_config::{
    Address, CallKind, ClientConfig, FormatVersion, HexBytes, Name, NodeConfig, PolicyConfig,
    PolicyKind, files,
};

use super::options::{ProtectionOptions, read_descriptors};
use crate::commands::{print_line, print_warning};

const CLIENT_CALLS: [CallKind; 4] =
    [CallKind::GetKey, CallKind::Sign, CallKind::GetSession, CallKind::Status];

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// A witness, which must run on another host than its signers and stores, and is never restored with them.
    Witness {
        #[command(flatten)]
        node: NodeOptions,
        #[command(flatten)]
        link: LinkOptions,
        /// A signer that may use this witness. Repeatable.
        #[arg(long = "signer", value_name = "NAME", required_unless_present = "coordinators")]
        signers: Vec<Name>,
        /// A coordinator whose record store may use this witness. Repeatable.
        #[arg(long = "coordinator", value_name = "NAME")]
        coordinators: Vec<Name>,
    },
    /// A signer with a new secret key.
    Signer {
        #[command(flatten)]
        node: NodeOptions,
        #[command(flatten)]
        link: LinkOptions,
        #[command(flatten)]
        protection: ProtectionOptions,
        /// The descriptor of a witness to pin. Repeatable.
        #[arg(long = "witness", value_name = "FILE", required = true)]
        witnesses: Vec<PathBuf>,
        /// The initial policy. Edit config.toml for local rules or an approver.
        #[arg(long)]
        policy: InitialPolicy,
    },
    /// A further replica of a signer, with a TLS key and witnesses of its own. It can be repeated.
    Replica(ReplicaArguments),
    /// A signer that implements the signer interface itself, and keeps its secret key.
    ///
    /// After `enroll` and `certificate install`, give it the directory's enrollments.jsonl and TLS files.
    Device {
        #[command(flatten)]
        identity: IdentityOptions,
        /// The device's public key, 33 bytes in hex.
        #[arg(long, value_name = "HEX")]
        public_key: HexBytes<33>,
        /// The address that parents connect to. Repeat it for each replica.
        #[arg(long = "address", value_name = "HOST:PORT", required = true)]
        addresses: Vec<Address>,
    },
    /// A group, from the descriptors of its members.
    Group {
        #[command(flatten)]
        node: NodeOptions,
        #[command(flatten)]
        link: LinkOptions,
        /// The descriptor of a member. Repeatable.
        #[arg(long = "child", value_name = "FILE", required = true)]
        children: Vec<PathBuf>,
    },
    /// A coordinator with an embedded store and a new audit key.
    Coordinator {
        #[command(flatten)]
        node: NodeOptions,
        /// The address of the gRPC API.
        #[arg(long, value_name = "IP:PORT")]
        grpc_listen: SocketAddr,
        /// The address of the HTTP/JSON API.
        #[arg(long, value_name = "IP:PORT")]
        http_listen: SocketAddr,
        /// A DNS name or IP address in clients' URLs, for the signing request. Repeatable.
        #[arg(long = "host", value_name = "HOST")]
        hosts: Vec<String>,
        /// A client that may sign with every tree. Repeatable. Edit config.toml for other rights.
        #[arg(long = "client", value_name = "NAME")]
        clients: Vec<Name>,
        /// The descriptors of the store's witnesses: at least four, on distinct hosts.
        #[arg(long = "witness", value_name = "FILE", required = true, num_args = 1..)]
        witnesses: Vec<PathBuf>,
    },
    /// An approver's TLS key.
    Approver(IdentityOptions),
    /// A channel service's TLS key.
    ChannelService(IdentityOptions),
    /// A client's TLS key and cluster file.
    Client {
        #[command(flatten)]
        identity: IdentityOptions,
        /// A coordinator's gRPC address. One per coordinator.
        #[arg(long = "grpc-address", value_name = "HOST:PORT", required = true)]
        grpc_addresses: Vec<Address>,
        /// A coordinator's HTTP address. One per coordinator, in the same order.
        #[arg(long = "http-address", value_name = "HOST:PORT", required = true)]
        http_addresses: Vec<Address>,
    },
}

#[derive(clap::Args)]
pub(crate) struct ReplicaArguments {
    /// The directory to create.
    #[arg(long = "dir", value_name = "DIR")]
    directory: NodeDirectory,
    /// The directory of an existing replica. Its descriptor.toml gets the new address too.
    #[arg(long = "from", value_name = "DIR")]
    original: NodeDirectory,
    #[command(flatten)]
    link: LinkOptions,
    /// The plain HTTP address of /metrics, /health and /ready [default: that of the existing replica]
    #[arg(long, value_name = "IP:PORT")]
    metrics_listen: Option<SocketAddr>,
    #[command(flatten)]
    protection: ProtectionOptions,
    /// The descriptor of a witness to pin. Repeatable.
    #[arg(long = "witness", value_name = "FILE", required = true)]
    witnesses: Vec<PathBuf>,
}

#[derive(clap::Args)]
pub(crate) struct IdentityOptions {
    /// The directory to create. It must be absent or empty.
    #[arg(long = "dir", value_name = "DIR")]
    directory: NodeDirectory,
    /// The identity in the certificate.
    #[arg(long)]
    name: Name,
}

#[derive(clap::Args)]
pub(crate) struct NodeOptions {
    #[command(flatten)]
    identity: IdentityOptions,
    /// The plain HTTP address of /metrics, /health and /ready.
    #[arg(long, value_name = "IP:PORT")]
    metrics_listen: Option<SocketAddr>,
    /// Accept witnesses on this node's own host, where one restore can leak a key. Never use it with funds.
    #[arg(long, env = "NESTSIG_TEST_CLUSTER", value_parser = clap::builder::BoolishValueParser::new())]
    test_cluster: bool,
}

impl NodeOptions {
    fn build_config(&self) -> NodeConfig {
        NodeConfig {
            metrics_listen: self.metrics_listen,
            test_cluster: self.test_cluster,
            ..NodeConfig::new(self.identity.name.clone())
        }
    }
}

#[derive(clap::Args)]
pub(crate) struct LinkOptions {
    /// The address that peers connect to. Repeat it for each replica of a signer or group.
    #[arg(long = "address", value_name = "HOST:PORT", required = true)]
    addresses: Vec<Address>,
    /// The address to bind [default: the first --address if it is loopback or localhost, else its port on all interfaces]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
}

impl LinkOptions {
    fn get_listen_address(&self) -> Result<SocketAddr> {
        let address = self.addresses.first().context("expected --address")?;
        let (host, port) = address.rsplit_once(':').context("--address: expected HOST:PORT")?;
        Ok(self.listen.unwrap_or((defaults::select_listen_ip(host), port.parse()?).into()))
    }
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub(crate) enum InitialPolicy {
    /// Sign every request for an enrolled tree.
    AllowAll,
    /// Refuse every request until the policy is edited.
    Frozen,
}

impl From<InitialPolicy> for PolicyConfig {
    fn from(policy: InitialPolicy) -> Self {
        match policy {
            InitialPolicy::AllowAll => Self::new(PolicyKind::AllowAll),
            InitialPolicy::Frozen => Self { frozen: true, ..Self::new(PolicyKind::Rules) },
        }
    }
}

pub(crate) fn run(command: Command) -> Result<()> {
    let identity = match command {
        Command::Witness { node, link, signers, coordinators } => {
            let mut config =
                defaults::build_witness_config(node.build_config(), link.get_listen_address()?);
            (config.signers, config.coordinators) = (signers, coordinators);
            let [address] =
                link.addresses.try_into().ok().context("a witness has exactly one --address")?;
            node.identity.directory.initialize_witness(&config, address)?;
            node.identity
        }
        Command::Signer { node, link, protection, witnesses, policy } => {
            let witnesses = read_descriptors(&witnesses)?;
            let (listen, protection) =
                (link.get_listen_address()?, protection.prepare_protection()?);
            let config = defaults::build_signer_config(
                node.build_config(),
                listen,
                protection,
                policy.into(),
                &witnesses,
            );
            print_line(format!(
                "key: {}",
                node.identity.directory.initialize_signer(&config, link.addresses)?.key
            ))?;
            node.identity
        }
        Command::Replica(arguments) => return initialize_replica(arguments),
        Command::Device { identity, public_key: key, addresses } => {
            let (version, name) = (FormatVersion, identity.name.clone());
            identity.directory.initialize_device(&Descriptor { version, name, key, addresses })?;
            identity
        }
        Command::Group { node, link, children } => {
            let (listen, children) = (link.get_listen_address()?, read_descriptors(&children)?);
            let directory = &node.identity.directory;
            let descriptor = directory.initialize_group(
                node.build_config(),
                listen,
                &children,
                link.addresses,
            )?;
            print_line(format!("key: {}", descriptor.key))?;
            node.identity
        }
        Command::Coordinator { node, grpc_listen, http_listen, hosts, clients, witnesses } => {
            let mut config = defaults::build_coordinator_config(
                node.build_config(),
                grpc_listen,
                http_listen,
                &read_descriptors(&witnesses)?,
            );
            let authorize_client = |name| ClientConfig::new(name, &CLIENT_CALLS);
            config.clients = clients.into_iter().map(authorize_client).collect();
            node.identity.directory.initialize_coordinator(&config, &hosts)?;
            crate::commands::store::create_embedded_store(&node.identity.directory)?;
            node.identity
        }
        Command::Approver(identity) | Command::ChannelService(identity) => {
            identity.directory.initialize_approver(&identity.name)?;
            identity
        }
        Command::Client { identity, grpc_addresses, http_addresses } => {
            initialize_client(&identity, &grpc_addresses, &http_addresses)?;
            identity
        }
    };
    print_public_files(&identity.directory)
}

fn print_public_files(directory: &NodeDirectory) -> Result<()> {
    for file_name in [file_names::TLS_REQUEST, file_names::DESCRIPTOR] {
        let path = directory.join(file_name);
        if path.exists() {
            print_line(format!("public file: {}", path.display()))?;
        }
    }
    Ok(())
}

fn initialize_replica(arguments: ReplicaArguments) -> Result<()> {
    let ReplicaArguments { directory, original, link, metrics_listen, protection, witnesses } =
        arguments;
    let listen = Some(link.get_listen_address()?);
    let [address] =
        link.addresses.try_into().ok().context("a replica has exactly one --address")?;
    let options = RestoreOptions {
        witnesses: read_descriptors(&witnesses)?,
        protection: protection.prepare_protection()?,
        is_replica: true,
        listen,
        address: Some(address),
        lost_addresses: Vec::new(),
        metrics_listen,
    };
    directory.initialize_replica(&original, &options)?.into_iter().for_each(print_warning);
    print_public_files(&directory)
}

fn initialize_client(
    identity: &IdentityOptions,
    grpc_addresses: &[Address],
    http_addresses: &[Address],
) -> Result<()> {
    let (expected, actual) = (grpc_addresses.len(), http_addresses.len());
    ensure!(expected == actual, "--http-address: expected {expected} values, got {actual}");
    let coordinators = grpc_addresses.iter().zip(http_addresses).map(|(grpc, http)| {
        CoordinatorUrls { http_url: format!("https://{http}"), grpc_url: format!("https://{grpc}") }
    });
    let cluster = serde_json::to_vec_pretty(&ClusterFile {
        coordinators: coordinators.collect(),
        client_tls: defaults::build_client_tls(Path::new("")),
        trees: Some(Default::default()),
        signer_keys: Default::default(),
        processes: Vec::new(),
    })?;
    identity.directory.create_atomically(|directory| {
        directory.create_request_file(&identity.name, &[])?;
        Ok(files::create_public_file(&directory.join(file_names::CLUSTER), cluster)?)
    })
}
