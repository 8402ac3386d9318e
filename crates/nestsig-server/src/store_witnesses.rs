//! The dialogue of an operator's command with the store's witnesses.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use nestsig_chain::{Checkpoint, Closure, Phase, Settings};
use nestsig_config::CoordinatorConfig;
use nestsig_coordinator::{
    Coordinator, RecoveryOptions, StoreEffect, StoreState, StoreStatus, StoreWitnessConfig,
};
use nestsig_runtime::{Handle, IoThread};
use nestsig_store::RecordStore;
use tokio::time::sleep;

use crate::coordinator::{build_node_options, build_witness_config, create_childless_machine};
use crate::unreadable_keys::run_request;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How long a command waits for a witness that does not answer.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long `store recover` waits for each of its two commits.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);

/// A coordinator without children or clients.
struct WitnessClient {
    handle: Handle<Coordinator>,
    _thread: IoThread,
}

impl WitnessClient {
    /// Returns once every witness has answered, or after [`CONNECT_TIMEOUT`].
    async fn connect(
        config: &CoordinatorConfig,
        witness_config: StoreWitnessConfig,
        store: Option<Arc<dyn RecordStore>>,
    ) -> Result<Self> {
        let perform_effect = move |StoreEffect { id, request }, handle: &Handle<Coordinator>| {
            let (Some(store), handle) = (store.clone(), handle.clone()) else { return };
            tokio::spawn(async move {
                let result = run_request(&*store, request).await;
                handle.apply_update(Box::new(move |machine, now| {
                    machine.finish_store_request(now, id, result)
                }));
            });
        };
        let (thread, options) = (IoThread::start()?, build_node_options(config)?);
        let witness_count = witness_config.witnesses.len();
        let machine = create_childless_machine(config, witness_config)?;
        let client =
            Self { handle: thread.spawn_node(machine, options, perform_effect)?, _thread: thread };
        client
            .wait_for_status(CONNECT_TIMEOUT, |status| status.witnessed.len() == witness_count)
            .await?;
        Ok(client)
    }

    async fn get_status(&self) -> Result<StoreStatus> {
        let status = self.handle.call_machine(|machine, _| machine.get_store_status()).await;
        status.context("the connection to the witnesses has stopped")
    }

    /// Returns the first status that satisfies `predicate`, or the last one within `timeout`.
    async fn wait_for_status(
        &self,
        timeout: Duration,
        predicate: impl Fn(&StoreStatus) -> bool,
    ) -> Result<StoreStatus> {
        let deadline = Instant::now() + timeout;
        loop {
            let status = self.get_status().await?;
            if predicate(&status) || Instant::now() >= deadline {
                return Ok(status);
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// Returns the checkpoint of each witness that answers.
pub async fn collect_checkpoints(config: &CoordinatorConfig) -> Result<Vec<Checkpoint>> {
    query_witnesses(config, build_witness_config(config)).await
}

async fn query_witnesses(
    config: &CoordinatorConfig,
    witness_config: StoreWitnessConfig,
) -> Result<Vec<Checkpoint>> {
    Ok(WitnessClient::connect(config, witness_config, None).await?.get_status().await?.witnessed)
}

/// Fails if a witness that `settings` lists and `config` omits still holds the store, since no recovery fences it.
async fn check_replaced_witnesses(config: &CoordinatorConfig, settings: &Settings) -> Result<()> {
    let configured = build_witness_config(config);
    let mut witnesses = Vec::from_iter(settings.addresses.values().cloned());
    witnesses.retain(|listed| configured.witnesses.iter().all(|other| other.name != listed.name));
    let names = Vec::from_iter(
        witnesses.iter().map(|witness| format!("{} at {}", witness.name, witness.address)),
    );
    let checkpoints =
        query_witnesses(config, StoreWitnessConfig { witnesses, ..configured }).await?;
    let running_count =
        checkpoints.iter().filter(|checkpoint| !checkpoint.heads.is_empty()).count();
    ensure!(
        running_count == 0,
        "--replace-witnesses: expected the replaced witnesses to be stopped, but {running_count} of {} still \
         run and would accept another copy of the store; stop them for good, or add them to store.witnesses",
        names.join(", ")
    );
    Ok(())
}

/// What `store recover` has found.
pub struct Recovery {
    /// Whether the store had everything that the witnesses had confirmed.
    pub is_lossless: bool,
    /// The IDs that this recovery or an earlier one has closed.
    pub closure: Option<Closure>,
}

/// Moves `store` and its witnesses to a new branch.
pub async fn recover_store(
    config: &CoordinatorConfig,
    store: Arc<dyn RecordStore>,
    options: RecoveryOptions,
) -> Result<Recovery> {
    let client = WitnessClient::connect(config, build_witness_config(config), Some(store)).await?;
    let previous = client.wait_for_status(RECOVERY_TIMEOUT, |status| status.is_loaded).await?;
    if let Some(settings) = &previous.settings {
        let (expected, actual) = (&settings.owner, build_witness_config(config).format_owner());
        // A backup of an earlier release has no owner.
        ensure!(
            expected.is_empty() || *expected == actual || options.replaces_witnesses,
            "the witnesses know this store as `{expected}`, but node.name and store.name give \
             `{actual}`; restore those names, or stop every other copy and add --replace-witnesses"
        );
        if options.replaces_witnesses {
            check_replaced_witnesses(config, settings).await?;
        }
    }
    let branch =
        (client.handle.call_machine(|machine, _| machine.begin_store_recovery(options)).await)
            .context("the connection to the witnesses has stopped")?
            .map_err(|cause| anyhow!(cause))?;
    let is_finished = |status: &StoreStatus| {
        let settings = status.settings.as_ref();
        settings
            .is_some_and(|settings| settings.branch == branch && settings.phase == Phase::Active)
            && status.are_settings_confirmed
            && status.state == StoreState::Trusted
    };
    let status = client.wait_for_status(2 * RECOVERY_TIMEOUT, is_finished).await?;
    if !is_finished(&status) {
        let cause = status.state.describe_failure().unwrap_or("it has not committed".into());
        bail!("the store is not on branch {branch}, because {cause}; repeat the command");
    }
    let get_closure = |status: StoreStatus| status.settings?.closure.clone();
    let closure = get_closure(status);
    let get_id = |closure: &Option<Closure>| closure.as_ref().map(|closure| closure.id);
    Ok(Recovery { is_lossless: get_id(&closure) == get_id(&get_closure(previous)), closure })
}
