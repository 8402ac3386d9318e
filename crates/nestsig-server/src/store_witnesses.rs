//! The dialogue of an operator's command with the store's witnesses.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use nestsig_chain::{Checkpoint, Closure, Phase, SETTINGS_KEY, Settings};
use nestsig_config::CoordinatorConfig;
use nestsig_coordinator::{
    Coordinator, DiscardedRecords, RecoveryOptions, StoreEffect, StoreState, StoreStatus,
    StoreWitnessConfig,
};
use nestsig_runtime::{Handle, IoThread};
use nestsig_store::{Consistency, RecordStore};
use tokio::time::sleep;

use crate::coordinator::{build_node_options, build_witness_config, create_childless_machine};
use crate::recovery_checks::{check_recovery, decode_settings, record_id_prefixes};
use crate::unreadable_keys::run_request;

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How long a command waits for a witness that does not answer.
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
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
    Ok(query_witnesses(config, build_witness_config(config)).await?.witnessed)
}

/// Returns a status without a store, which has the replies of the witnesses in `witness_config`.
pub(crate) async fn query_witnesses(
    config: &CoordinatorConfig,
    witness_config: StoreWitnessConfig,
) -> Result<StoreStatus> {
    WitnessClient::connect(config, witness_config, None).await?.get_status().await
}

/// What `store recover` has found.
pub struct Recovery {
    /// Whether the store had everything that the witnesses had confirmed.
    pub is_lossless: bool,
    /// The IDs that this recovery or an earlier one has closed.
    pub closure: Option<Closure>,
    /// The records that may never have been confirmed.
    pub discarded: DiscardedRecords,
}

/// Moves `store` and its witnesses to a new branch.
pub async fn recover_store(
    config: &CoordinatorConfig,
    store: Arc<dyn RecordStore>,
    options: RecoveryOptions,
) -> Result<Recovery> {
    let values = store.get(vec![SETTINGS_KEY.into()], Consistency::Linearizable).await?;
    let previous = decode_settings(values.into_iter().next().flatten());
    let id_prefixes = check_recovery(config, previous.as_ref(), &options).await?;
    record_id_prefixes(config, id_prefixes).await?;
    let client = WitnessClient::connect(config, build_witness_config(config), Some(store)).await?;
    // The client completes an interrupted recovery by itself, unless another copy has overtaken it.
    let is_settled = |status: &StoreStatus| {
        let is_recovering = |settings: &Arc<Settings>| {
            matches!(settings.phase, Phase::Recovering { .. })
                && status.witnessed.iter().all(|checkpoint| checkpoint.branch <= settings.branch)
        };
        status.is_loaded && !status.settings.as_ref().is_some_and(is_recovering)
    };
    client.wait_for_status(RECOVERY_TIMEOUT, is_settled).await?;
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
    let closure = status.settings.and_then(|settings| settings.closure.clone());
    let previous_id = previous.and_then(|settings| settings.closure).map(|closure| closure.id);
    let is_lossless = closure.as_ref().map(|closure| closure.id) == previous_id;
    Ok(Recovery { is_lossless, closure, discarded: status.discarded })
}
