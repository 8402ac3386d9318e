//! `nestsig witness`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use nestsig_config::{ValidSettings, WitnessConfig};
use nestsig_node::witness::Witness;
use nestsig_runtime::{AccessPolicy, IoThread, NodeOptions, WorkerPool};

use nestsig_host::process::{run_process, serve_nodes};
use nestsig_host::reload::{
    MachineChange, NodeHost, Restriction, RunningNode, warn_about_fixed_fields,
};
use nestsig_host::settings::{build_access_policy, generate_seed, load_credentials, read_host_id};

use crate::register_file::RegisterFile;

pub(super) fn run(config_path: PathBuf) -> Result<()> {
    run_process(0, async |signals| {
        let thread = IoThread::start()?;
        serve_nodes(signals, &mut [start_witness(&thread, config_path)?], Vec::new(), async {})
            .await
    })
}

fn start_witness(thread: &IoThread, config_path: PathBuf) -> Result<RunningNode<WitnessHost>> {
    let initial = WitnessConfig::load(&config_path)?;
    let options = NodeOptions {
        credentials: load_credentials(&initial.node, &initial.tls)?,
        listen: Some(initial.listen),
        access_policy: WitnessHost::build_access_policy(&initial),
        workers: WorkerPool::new(0)?,
    };
    let mut witness = Witness::new(*generate_seed()?);
    witness.set_host_id(read_host_id()?);
    let register_file = RegisterFile::load(&mut witness, &config_path);
    let handle = thread.spawn_node(witness, options, |effect, _| match effect {})?;
    tokio::spawn(register_file.save_changes(handle.clone()));
    let host = Arc::new(WitnessHost { initial: initial.clone() });
    Ok(RunningNode::new(handle, host, config_path, initial))
}

struct WitnessHost {
    initial: WitnessConfig,
}

impl NodeHost for WitnessHost {
    type Machine = Witness;
    type Config = WitnessConfig;

    fn build_access_policy(config: &WitnessConfig) -> AccessPolicy {
        build_access_policy(&config.signers)
    }

    fn prepare_change(self: Arc<Self>, config: WitnessConfig) -> Result<MachineChange<Witness>> {
        warn_about_fixed_fields!(self.initial, config, [listen]);
        Ok(Box::new(|_| Ok(())))
    }

    fn handle_restore(witness: &mut Witness, _: Instant, seed: &[u8; 32]) {
        witness.handle_restore(*seed);
    }

    fn prepare_restriction(
        self: Arc<Self>,
        _: WitnessConfig,
        _: &mut ValidSettings,
    ) -> Restriction<Witness> {
        Box::new(|_| {})
    }
}
