//! `nestsig witness`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use nestsig_config::WitnessConfig;
use nestsig_node::witness::Witness;
use nestsig_runtime::{IoThread, NodeOptions, WorkerPool};

use nestsig_host::process::{run_process, serve_nodes};
use nestsig_host::reload::{Reconfiguration, Restrictions, RunningNode, warn_about_fixed_fields};
use nestsig_host::settings::{build_access_policy, generate_seed, load_credentials};

pub(super) fn run(config_path: PathBuf) -> Result<()> {
    run_process(0, async |signals| {
        let thread = IoThread::start()?;
        serve_nodes(signals, &[start_witness(&thread, config_path)?], Vec::new(), async {}).await
    })
}

fn start_witness(thread: &IoThread, config_path: PathBuf) -> Result<RunningNode<Witness>> {
    let initial = WitnessConfig::load(&config_path)?;
    let options = NodeOptions {
        credentials: load_credentials(&initial.node, &initial.tls)?,
        listen: Some(initial.listen),
        access_policy: build_access_policy(&initial.signers),
        workers: WorkerPool::new(0)?,
    };
    let witness = Witness::new(*generate_seed()?);
    Ok(RunningNode {
        handle: thread.spawn_node(witness, options, |effect, _| match effect {})?,
        config: initial.node.clone(),
        config_path: config_path.clone(),
        read_restrictions: Arc::new(|fields| Restrictions {
            access_policy: fields.get::<Vec<_>>("signers").as_deref().map(build_access_policy),
            change_machine: Box::new(|_| {}),
        }),
        read_reconfiguration: Arc::new(move || {
            let config = WitnessConfig::load(&config_path)?;
            warn_about_fixed_fields!(initial, config, [listen]);
            Ok(Reconfiguration {
                access_policy: build_access_policy(&config.signers),
                node: config.node,
                change_machine: Box::new(|_| Ok(())),
            })
        }),
    })
}
