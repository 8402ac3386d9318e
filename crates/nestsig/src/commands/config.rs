//! `nestsig config`.

use std::path::PathBuf;

use nestsig_ceremony::{NodeDirectory, ReplicaComparison};
use nestsig_config::{Name, ReplicaPeer};

use anyhow::Context;

use crate::commands::{print_line, print_warning};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Validate a topology, or a role's configuration with its keys, certificate and enrollments.
    /// Replicas of one signer are also compared with each other.
    Check {
        /// The TOML files, or a client's cluster.json. No socket or record store is opened, so the node may be running.
        #[arg(value_name = "FILE", required = true)]
        paths: Vec<PathBuf>,
    },
    /// Name the parent in enrollments that have none, as a node with several parents requires.
    SetParent {
        /// The signer's or group's directory.
        #[arg(long = "dir", value_name = "DIR")]
        directory: NodeDirectory,
        /// One of the node's parents.
        #[arg(long, value_name = "NAME")]
        parent: Name,
        /// A tree of that parent. Repeat it for each one. Without it, all trees without a parent.
        #[arg(long = "tree", value_name = "NAME")]
        trees: Vec<Name>,
    },
    /// Let three replicas of a signer share their reservations. Run it with the same replicas for each.
    SetReplication {
        /// The replica's directory.
        #[arg(long = "dir", value_name = "DIR")]
        directory: NodeDirectory,
        /// Each replica's first witness, and the replica's own address.
        #[arg(long = "replica", value_name = "WITNESS=HOST:PORT", required = true, num_args = 1..)]
        #[arg(value_parser = parse_replica)]
        replicas: Vec<ReplicaPeer>,
    },
}

fn parse_replica(text: &str) -> anyhow::Result<ReplicaPeer> {
    let (witness, address) = text.split_once('=').context("expected WITNESS=HOST:PORT")?;
    Ok(ReplicaPeer { address: address.parse()?, witness: witness.parse()? })
}

pub(crate) fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Check { paths } => check_files(paths),
        Command::SetParent { directory, parent, trees } => print_line(format!(
            "enrollments changed: {}",
            directory.set_missing_parent(&parent, &trees)?
        )),
        Command::SetReplication { directory, replicas } => {
            print_line(format!("replication.index: {}", directory.set_replication(replicas)?))
        }
    }
}

fn check_files(paths: Vec<PathBuf>) -> anyhow::Result<()> {
    let mut trees = Vec::new();
    let mut replicas = ReplicaComparison::default();
    for path in paths {
        let mut report = nestsig_ceremony::check_file(&path)?;
        trees.append(&mut report.trees);
        if let Some(config) = &report.coordinator {
            report.warnings.extend(
                nestsig_server::check_coordinator(config, &path)
                    .with_context(|| path.display().to_string())?,
            );
        }
        report.signer.into_iter().try_for_each(|config| replicas.add_replica(&path, config))?;
        report.warnings.iter().for_each(print_warning);
        print_line(format!("valid: {}", report.summary))?;
    }
    nestsig_ceremony::review_trees(&trees).inspect(|warning| print_warning(warning));
    Ok(())
}
