//! `nestsig coordinator`.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use nestsig_api::{Api, ApiEvent, AuditSink};
use nestsig_config::{CoordinatorConfig, HedgingPolicy, StoreConfig, ValidSettings, files};
use nestsig_coordinator::{
    Coordinator, DEFAULT_MAX_BATCH_DELAY, FirstStart, StoreWitnessAddress, StoreWitnessConfig,
    TreeConfig,
};
use nestsig_host::audit_log::AuditLog;
use nestsig_host::process::{configure_arithmetic, count_cores, run_process, serve_nodes};
use nestsig_host::reload::{
    MachineChange, NodeHost, Restriction, RunningNode, warn_about_fixed_fields,
};
use nestsig_host::settings::{convert_children, generate_seed, load_credentials};
use nestsig_runtime::process::{Signals, disable_core_dumps};
use nestsig_runtime::{
    AccessPolicy, Dependency, Handle, IoThread, MAX_DRAIN_DURATION, NodeOptions,
};
use nestsig_tls::Listener;
use nestsig_wire::report::AuditSecretKey;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::call_log::CallLog;
use crate::checked_store::CheckedStore;
use crate::earlier_bookmarks::guard_first_start;
use crate::record_store::StoreAdapter;
use crate::tree_history::TreeHistory;

/// Threads for the API servers and the store's network traffic.
const MAX_SERVER_THREADS: usize = 4;
const ISOLATION_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) fn run(config_path: PathBuf) -> Result<()> {
    disable_core_dumps()?;
    let thread_count = count_cores().min(MAX_SERVER_THREADS);
    run_process(thread_count, |signals| serve_coordinator(signals, config_path))
}

async fn serve_coordinator(mut signals: Signals, config_path: PathBuf) -> Result<()> {
    let initial = CoordinatorConfig::load(&config_path)?;
    let options = build_node_options(&initial)?;
    let credentials = options.credentials.clone();
    nestsig_host::persist_revocations(&credentials, &config_path);
    let audit_key = read_audit_key(&initial)?;
    let mut coordinator =
        create_machine(&initial).with_context(|| config_path.display().to_string())?;
    let tree_history = TreeHistory::new(initial.get_tree_history_path(&config_path));
    tree_history.check_names(&initial)?;
    let audit_log = initial.audit_log.as_ref().map(AuditLog::open).transpose()?;
    let spool_path = CoordinatorConfig::get_audit_spool_path(&config_path);
    ensure!(
        initial.audit_log.as_ref().is_none_or(|log| log.file != spool_path),
        "audit_log.file: expected another path than that of the spool, got {}",
        spool_path.display()
    );
    let call_log = audit_log.clone().map(|log| CallLog::new(log, spool_path)).transpose()?;
    let store = tokio::select! {
        store = StoreAdapter::open(&initial, &config_path, &credentials) => store?,
        () = signals.wait_for_shutdown() => return Ok(()),
    };

    tree_history.restore_trees(&initial, &mut coordinator);
    tree_history.record_trees(&initial);

    let api_runtime = tokio::runtime::Handle::current();
    coordinator.set_answer_executor(Box::new(move |send_answers| {
        api_runtime.spawn(async { send_answers() });
    }));
    let (thread, effect_store) = (IoThread::start()?, store.clone());
    let handle = thread.spawn_node(coordinator, options, move |effect, handle| {
        effect_store.start_request(effect, handle);
    })?;

    let api = create_api(
        &initial,
        handle.clone(),
        store.clone(),
        call_log.clone().map(CallLog::create_sink),
    );
    if let Some(call_log) = call_log.clone() {
        let handle = handle.clone();
        tokio::spawn(call_log.write_batches(move |task_ids| {
            handle
                .apply_update(Box::new(|machine, now| machine.record_logged_results(now, task_ids)))
        }));
    }
    let mut store_tasks = JoinSet::new();
    store_tasks.spawn(store.clone().forward_readiness(
        handle.clone(),
        api.clone(),
        call_log.clone(),
    ));
    store_tasks.spawn(store.clone().wait_for_revocations(handle.clone()));
    store_tasks.spawn(store.clone().exchange_statuses(handle.clone()));
    store_tasks.spawn(store.clone().run_maintenance());
    let first_start = guard_first_start(
        initial.clone(),
        config_path.clone(),
        store.get_unchecked_store(),
        handle.clone(),
    );
    store_tasks.spawn(async {
        first_start.await;
        std::future::pending().await
    });
    let checked_store = CheckedStore::new(store.clone(), handle.clone());
    api.set_record_source(checked_store.clone());
    store_tasks.spawn(checked_store.maintain_records(initial.store.get_retention_period()));
    tokio::spawn(forward_isolation(handle.clone(), api.clone()));
    let stop_servers = start_servers(
        &api,
        Listener::bind(initial.grpc_listen, &credentials)?,
        Listener::bind(initial.http_listen, &credentials)?,
    );
    let measured_api = api.clone();
    let host = CoordinatorHost {
        initial: initial.clone(),
        audit_key,
        api,
        store: store.clone(),
        tree_history,
    };
    let node = RunningNode::new(handle, Arc::new(host), config_path, initial);
    let mut dependencies = Vec::from_iter(audit_log.map(|log| log as Arc<dyn Dependency>));
    dependencies.push(store.clone());
    dependencies.push(Arc::new(move |metrics: &mut _| measured_api.collect_metrics(metrics)));
    let result = serve_nodes(signals, &mut [node], dependencies, stop_servers).await;
    if let Some(call_log) = call_log {
        call_log.flush().await;
    }
    store_tasks.shutdown().await;
    store.shut_down().await;
    result
}

/// Does what start-up does before it opens a socket or the store, and returns warnings.
pub fn check_coordinator(config: &CoordinatorConfig, config_path: &Path) -> Result<Vec<String>> {
    create_machine(config)?;
    files::check_file_path(&config.get_tree_history_path(config_path))
        .context("tree_history_file")?;
    TreeHistory::new(config.get_tree_history_path(config_path)).check_names(config)?;
    let StoreConfig::Postgres { url_file, .. } = &config.store else { return Ok(Vec::new()) };
    let postgres_config =
        crate::store_settings::build_encrypted_postgres_config(config, config_path)?;
    postgres_config.check_settings().with_context(|| url_file.display().to_string())
}

pub(crate) fn build_node_options(config: &CoordinatorConfig) -> Result<NodeOptions> {
    Ok(NodeOptions {
        credentials: load_credentials(&config.node, &config.tls)?,
        listen: None,
        access_policy: AccessPolicy::default(),
        workers: configure_arithmetic(&config.node)?,
    })
}

pub(crate) fn create_machine(config: &CoordinatorConfig) -> Result<Coordinator> {
    start_machine(build_machine_config(config, read_audit_key(config)?)?)
}

/// Returns a machine that only talks to the store and the witnesses of `store`.
pub(crate) fn create_childless_machine(
    config: &CoordinatorConfig,
    store: StoreWitnessConfig,
) -> Result<Coordinator> {
    let config = build_machine_config(config, AuditSecretKey::from_bytes(&*generate_seed()?))?;
    start_machine(nestsig_coordinator::CoordinatorConfig {
        children: Vec::new(),
        trees: Vec::new(),
        store,
        ..config
    })
}

/// Returns a machine that only dials the children.
pub(crate) fn create_witnessless_machine(config: &CoordinatorConfig) -> Result<Coordinator> {
    let config = build_machine_config(config, AuditSecretKey::from_bytes(&*generate_seed()?))?;
    start_machine(nestsig_coordinator::CoordinatorConfig {
        store: StoreWitnessConfig::default(),
        ..config
    })
}

fn start_machine(config: nestsig_coordinator::CoordinatorConfig) -> Result<Coordinator> {
    let mut coordinator = Coordinator::new(config, *generate_seed()?)?;
    coordinator.set_first_start(FirstStart::Delayed("the store is being read".into()));
    coordinator.set_wall_clock(Instant::now(), UNIX_EPOCH.elapsed().unwrap_or_default());
    Ok(coordinator)
}

fn read_audit_key(config: &CoordinatorConfig) -> Result<AuditSecretKey> {
    Ok(AuditSecretKey::from_bytes(&*config.read_audit_secret_key()?))
}

fn create_api(
    config: &CoordinatorConfig,
    handle: Handle<Coordinator>,
    store: Arc<StoreAdapter>,
    audit_sink: Option<AuditSink>,
) -> Api {
    let forward_event = move |event| {
        let received_at = Instant::now();
        if let ApiEvent::Requests(requests) = &event {
            store
                .get_retention()
                .record_client_ids(requests.iter().filter_map(|request| request.call.get_id()));
        }
        handle.apply_update(Box::new(move |coordinator, _| match event {
            ApiEvent::Requests(requests) => {
                requests.into_iter().for_each(|request| coordinator.submit(received_at, request))
            }
            ApiEvent::Disconnection(connection_id) => coordinator.cancel_repeats(connection_id),
        }));
    };
    Api::new(forward_event, audit_sink, &config.clients)
}

async fn forward_isolation(handle: Handle<Coordinator>, api: Api) {
    while let Some(is_isolated) = handle.call_machine(|machine, _| machine.is_isolated()).await {
        api.set_isolated(is_isolated);
        tokio::time::sleep(ISOLATION_POLL_INTERVAL).await;
    }
}

/// Returns a future that stops both servers and waits for the calls in progress.
fn start_servers(
    api: &Api,
    grpc_listener: Listener,
    http_listener: Listener,
) -> impl Future<Output = ()> + use<> {
    let (mut servers, shutdown) = (JoinSet::new(), CancellationToken::new());
    let (grpc_api, token) = (api.clone(), shutdown.clone());
    servers.spawn(async move { grpc_api.serve_grpc(grpc_listener, token).await });
    let (http_api, token) = (api.clone(), shutdown.clone());
    servers.spawn(async move { http_api.serve_http(http_listener, token).await });
    async move {
        shutdown.cancel();
        if tokio::time::timeout(MAX_DRAIN_DURATION, servers.join_all()).await.is_err() {
            tracing::warn!("client connections are still open after {MAX_DRAIN_DURATION:?}");
        }
    }
}

/// What a reload needs outside the state machine.
struct CoordinatorHost {
    initial: CoordinatorConfig,
    audit_key: AuditSecretKey,
    api: Api,
    store: Arc<StoreAdapter>,
    tree_history: TreeHistory,
}

impl NodeHost for CoordinatorHost {
    type Machine = Coordinator;
    type Config = CoordinatorConfig;

    fn build_access_policy(&self, _: &CoordinatorConfig) -> AccessPolicy {
        AccessPolicy::default()
    }

    fn prepare_change(
        self: Arc<Self>,
        config: CoordinatorConfig,
    ) -> Result<MachineChange<Coordinator>> {
        warn_about_fixed_fields!(
            self.initial,
            config,
            [audit_log, audit_secret_key, grpc_listen, http_listen, tree_history_file]
        );
        if self.initial.store.copy_fixed_settings() != config.store.copy_fixed_settings() {
            tracing::warn!(field = "store", "this change takes effect only on a restart");
        }
        self.tree_history.check_names(&config)?;
        let mut machine_config = build_machine_config(&config, self.audit_key.clone())?;
        machine_config.store.coordinator_name = self.initial.node.name.as_str().into();
        machine_config.store.store_name = self.initial.store.get_name().into();
        // A new `url_file` may be for another server, so it counts only once the old one is gone.
        let has_moved = matches!(&self.initial.store, StoreConfig::Postgres { url_file, .. } if !url_file.exists());
        self.store.reload_secrets(if has_moved { &config.store } else { &self.initial.store })?;
        self.tree_history.record_trees(&config);
        Ok(Box::new(move |coordinator| {
            coordinator.reconfigure(machine_config)?;
            self.api.set_clients(&config.clients);
            Ok(())
        }))
    }

    fn prepare_restriction(
        self: Arc<Self>,
        config: CoordinatorConfig,
        _: &mut ValidSettings,
    ) -> Restriction<Coordinator> {
        Box::new(move |coordinator| {
            self.api.set_clients(&config.clients);
            let names: HashSet<_> = config.trees.keys().map(|name| name.as_str()).collect();
            coordinator.retain_trees(|name| names.contains(name));
        })
    }
}

pub(crate) fn build_witness_config(config: &CoordinatorConfig) -> StoreWitnessConfig {
    let witnesses = config.store.get_witnesses().iter().map(|witness| StoreWitnessAddress {
        name: witness.name.as_str().into(),
        address: witness.address.to_string().into(),
    });
    StoreWitnessConfig {
        coordinator_name: config.node.name.as_str().into(),
        store_name: config.store.get_name().into(),
        witnesses: witnesses.collect(),
        repeated_erasures: config.store.get_repeated_erasures(),
    }
}

fn build_machine_config(
    config: &CoordinatorConfig,
    audit_key: AuditSecretKey,
) -> Result<nestsig_coordinator::CoordinatorConfig> {
    let trees = config.trees.iter().map(|(name, children)| TreeConfig {
        name: name.to_string(),
        children: children.iter().map(ToString::to_string).collect(),
    });
    Ok(nestsig_coordinator::CoordinatorConfig {
        children: convert_children(&config.children)?,
        trees: trees.collect(),
        audit_key,
        hedging: match config.hedging {
            HedgingPolicy::Off => nestsig_coordinator::HedgingPolicy::Off,
            HedgingPolicy::Adaptive => nestsig_coordinator::HedgingPolicy::Adaptive,
            HedgingPolicy::Sequential => nestsig_coordinator::HedgingPolicy::Sequential,
            HedgingPolicy::Doubling => nestsig_coordinator::HedgingPolicy::Doubling,
        },
        max_batch_delay: config
            .node
            .max_batch_delay_us
            .map_or(DEFAULT_MAX_BATCH_DELAY, Duration::from_micros),
        store: build_witness_config(config),
    })
}
