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

use crate::checkpoint_saver::CheckpointSaver;
use crate::record_file::RecordFile;
use crate::witness_router::WitnessRouter;

pub(super) fn run(config_path: PathBuf) -> Result<()> {
    run_process(0, async |signals| {
        let thread = IoThread::start()?;
        serve_nodes(signals, &mut [start_witness(&thread, config_path)?], Vec::new(), async {})
            .await
    })
}

fn start_witness(thread: &IoThread, config_path: PathBuf) -> Result<RunningNode<WitnessHost>> {
    let initial = WitnessConfig::load(&config_path)?;
    let saver = CheckpointSaver::new(initial.get_checkpoint_path(&config_path));
    let host = Arc::new(WitnessHost { initial: initial.clone(), saver });
    let options = NodeOptions {
        credentials: load_credentials(&initial.node, &initial.tls)?,
        listen: Some(initial.listen),
        access_policy: host.build_access_policy(&initial),
        workers: WorkerPool::new(0)?,
    };
    nestsig_host::persist_revocations(&options.credentials, &config_path);
    let mut witness = Witness::new(*generate_seed()?);
    witness.set_host_id(read_host_id()?);
    let record_file = RecordFile::load(&mut witness, &config_path, !initial.signers.is_empty())?;
    let mut router = WitnessRouter::new(witness);
    host.clone().prepare_change(initial.clone())?(&mut router)?;
    let effect_host = host.clone();
    let handle = thread.spawn_node(router, options, move |state, handle| {
        effect_host.saver.start_save(state, handle);
    })?;
    let save_handle = handle.clone();
    tokio::spawn(record_file.save_changes(move |change_count| {
        save_handle.apply_update(Box::new(move |router, now| {
            router.get_signer_witness().finish_save(now, change_count)
        }))
    }));
    Ok(RunningNode::new(handle, host, config_path, initial))
}

struct WitnessHost {
    initial: WitnessConfig,
    saver: CheckpointSaver,
}

impl NodeHost for WitnessHost {
    type Machine = WitnessRouter;
    type Config = WitnessConfig;

    fn build_access_policy(&self, config: &WitnessConfig) -> AccessPolicy {
        build_access_policy(&[&config.signers[..], &config.coordinators].concat())
    }

    fn prepare_change(
        self: Arc<Self>,
        config: WitnessConfig,
    ) -> Result<MachineChange<WitnessRouter>> {
        warn_about_fixed_fields!(self.initial, config, [listen, checkpoint_file]);
        let store_witness =
            if config.coordinators.is_empty() { None } else { self.saver.load_witness()? };
        Ok(Box::new(move |router| {
            router.set_coordinators(&config.coordinators, store_witness);
            Ok(())
        }))
    }

    fn handle_restore(router: &mut WitnessRouter, _: Instant, seed: &[u8; 32]) {
        router.get_signer_witness().handle_restore(*seed);
    }

    fn prepare_restriction(
        self: Arc<Self>,
        _: WitnessConfig,
        _: &mut ValidSettings,
    ) -> Restriction<WitnessRouter> {
        Box::new(|_| {})
    }
}
