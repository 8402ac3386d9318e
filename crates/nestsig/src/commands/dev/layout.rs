//! `nestsig dev layout`: the directories of a test cluster on several machines.

use std::collections::{BTreeMap, HashMap};
use std::fmt::Write;
use std::fs::{self, Permissions};
use std::num::NonZeroU16;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use nestsig_ceremony::file_names;
use nestsig_client::Role;
use nestsig_config::{Address, Topology, files};

use super::LOG_FILE;
use super::cluster::{CLIENT_DIRECTORY, ClusterOptions, Placement, Plan, write_cluster};
use crate::commands::ceremony::{build_client_tls, select_listen_ip};
use crate::commands::print_line;

const START_SCRIPT_HEADER: &str = include_str!("start.sh");

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// A new directory for hosts/HOST/, client/ and ca/.
    #[arg(long, value_name = "DIR")]
    output_dir: PathBuf,
    /// DNS names or IPv4 addresses. Processes take them round-robin, in the order coordinators,
    /// witnesses, groups, signers, store witnesses.
    #[arg(long, required = true, value_name = "HOST,...", value_delimiter = ',', value_parser = parse_host)]
    hosts: Vec<String>,
    /// The first port on each host.
    #[arg(long, value_name = "PORT", default_value = "7400")]
    base_port: NonZeroU16,
    #[command(flatten)]
    options: ClusterOptions,
}

fn parse_host(host: &str) -> Result<String> {
    ensure!(
        host.starts_with(char::is_alphanumeric) && format!("{host}:1").parse::<Address>().is_ok(),
        "expected a DNS name or an IPv4 address"
    );
    Ok(host.to_owned())
}

pub(crate) fn run(Arguments { output_dir, hosts, base_port, options }: Arguments) -> Result<()> {
    let topology = Topology::load(&options.topology)?;
    // With other hosts or counts, a second run would separate a signer's replicas from its key.
    ensure!(!output_dir.join("hosts").exists(), "{} already has a layout", output_dir.display());
    let get_host_directory = |host: &str| output_dir.join("hosts").join(host);

    let mut next_hosts = hosts.iter().cycle();
    let mut free_ports = HashMap::new();
    let plan = Plan::new(&topology, &options, |port_count| {
        let host = next_hosts.next().context("--hosts is empty")?;
        let ports = free_ports.entry(host).or_insert(base_port.get()..=u16::MAX);
        let ports: Vec<_> = ports.take(port_count).collect();
        ensure!(
            ports.len() == port_count,
            "--base-port {base_port} leaves too few ports on {host}"
        );
        Ok(Placement {
            host: host.clone(),
            listen_ip: select_listen_ip(host),
            host_directory: get_host_directory(host),
            ports,
        })
    })?;

    // Any other store is created on its host.
    let is_store_copied = options.coordinators == 1 && options.store_dir.is_none();
    let mut cluster = write_cluster(
        &topology,
        &options,
        &plan,
        &output_dir,
        Path::new("nestsig"),
        is_store_copied,
    )?;
    let mut scripts = BTreeMap::new();
    for process in &plan.processes {
        let host_directory = get_host_directory(&process.host);
        let command = plan.build_command(process, Path::new("nestsig"), &host_directory);
        let entries = &mut cluster.processes[process.node_indexes.clone()];
        for entry in entries.iter_mut() {
            entry.data_dir = entry.data_dir.strip_prefix(&host_directory)?.to_owned();
            entry.command.clone_from(&command);
        }
        // These paths consist of roles and names, which need no quoting.
        let script =
            scripts.entry(host_directory).or_insert_with(|| START_SCRIPT_HEADER.to_owned());
        if entries[0].role == Role::Coordinator && entries[0].replica == 0 && !is_store_copied {
            let config_arguments = command[2..].join(" ");
            writeln!(
                script,
                r#"[ "${{1-}}" != --init-store ] || create_store {config_arguments}"#
            )?;
            eprintln!("On {}, run `start.sh --init-store` the first time.", process.host);
        }
        let log_path = entries[0].data_dir.join(LOG_FILE);
        writeln!(script, "start_process {} {}", log_path.display(), command[1..].join(" "))?;
    }
    for (host_directory, script) in scripts {
        let path = host_directory.join("start.sh");
        files::create_public_file(&path, script)?;
        fs::set_permissions(&path, Permissions::from_mode(0o755))?;
    }
    cluster.client_tls = build_client_tls(Path::new(""));
    let cluster_path = output_dir.join(CLIENT_DIRECTORY).join(file_names::CLUSTER);
    files::create_public_file(&cluster_path, serde_json::to_vec_pretty(&cluster)?)?;

    for node in &plan.nodes {
        let host = &plan.processes[node.process_index].host;
        print_line(format!("{host}\t{}\t{}\t{}", node.role.as_str(), node.name, node.replica))?;
    }
    Ok(())
}
