//! What `store recover` asks the witnesses before it changes anything.

use std::iter::zip;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use nestsig_chain::{IN_USE_DURATION, IdPrefixes, RecoveryReply, Settings, compute_quorum_size};
use nestsig_config::CoordinatorConfig;
use nestsig_coordinator::{RecoveryOptions, StoreWitnessConfig};

use crate::coordinator::build_witness_config;
use crate::store_witnesses::query_witnesses;
use crate::witness_poll::poll_witnesses;

const IN_USE_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the settings in a store's `value`. The recovery itself reports those that are invalid.
pub fn decode_settings(value: Option<Bytes>) -> Option<Settings> {
    Settings::from_value(value?).ok()
}

/// Fails if the copy with `settings` must not be recovered with `options`. Otherwise it returns the prefixes
/// that the witnesses must hold first.
pub async fn check_recovery(
    config: &CoordinatorConfig,
    settings: Option<&Settings>,
    options: &RecoveryOptions,
) -> Result<IdPrefixes> {
    if let Some(settings) = settings {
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
    let replies = wait_until_unused(config).await?;
    let Some(prefix) = &options.id_prefix else { return Ok(IdPrefixes::default()) };
    check_prefix_quorum(config, &replies)?;
    let mut id_prefixes = IdPrefixes::default();
    replies.iter().for_each(|reply| id_prefixes.merge_prefixes(&reply.id_prefixes));
    // A prefix that the witnesses lack was opened by an earlier release, or with other witnesses.
    let closure = settings.and_then(|settings| settings.closure.as_ref());
    for open_prefix in closure.iter().flat_map(|closure| &closure.open_prefixes) {
        id_prefixes.0.entry(open_prefix.clone()).or_insert(0);
    }
    let answer_branch = replies.iter().map(|reply| reply.answer_branch).fold(0, u64::max);
    if let Some(used) = id_prefixes.find_used_prefix(prefix, answer_branch) {
        bail!(
            "--id-prefix: expected one that no client has used, got {prefix:?}, but an earlier \
             recovery has opened {used:?}"
        );
    }
    let branch = replies.iter().map(|reply| reply.branch).fold(0, u64::max) + 1;
    id_prefixes.merge_prefixes(&IdPrefixes([(prefix.clone(), branch)].into()));
    Ok(id_prefixes)
}

/// Stores the result of [`check_recovery`] at a quorum of the witnesses.
pub(crate) async fn record_id_prefixes(
    config: &CoordinatorConfig,
    id_prefixes: IdPrefixes,
) -> Result<()> {
    if id_prefixes.0.is_empty() {
        return Ok(());
    }
    check_prefix_quorum(config, &poll_witnesses(config, id_prefixes).await?)
}

fn check_prefix_quorum(config: &CoordinatorConfig, replies: &[RecoveryReply]) -> Result<()> {
    let (expected, actual) =
        (compute_quorum_size(config.store.get_witnesses().len()), replies.len());
    ensure!(
        actual >= expected,
        "--id-prefix: expected {expected} of store.witnesses to return the store's prefixes, got \
         {actual}; start them, upgrade those of an earlier release, and see their logs"
    );
    Ok(())
}

/// Returns the witnesses' replies, unless a coordinator keeps serving from some copy of the store.
async fn wait_until_unused(config: &CoordinatorConfig) -> Result<Vec<RecoveryReply>> {
    // The links of a machine that has just lost its power are still open.
    let deadline = Instant::now() + IN_USE_DURATION;
    loop {
        let is_last_attempt = Instant::now() >= deadline;
        let replies = poll_witnesses(config, IdPrefixes::default()).await?;
        let user_count = replies.iter().filter(|reply| reply.is_in_use).count();
        if user_count == 0 {
            return Ok(replies);
        }
        ensure!(
            !is_last_attempt,
            "expected every coordinator to be stopped, but {user_count} of store.witnesses report \
             one that serves from a current store, whose later records this recovery would discard; \
             if that is intended, stop it, or revoke its key at the witnesses"
        );
        tokio::time::sleep(IN_USE_RETRY_INTERVAL).await;
    }
}

/// Fails if a witness that `settings` lists and `config` omits still holds the store, since no recovery fences it.
/// Only its ID tells a witness from its successor, which may have the same name.
async fn check_replaced_witnesses(config: &CoordinatorConfig, settings: &Settings) -> Result<()> {
    let configured = build_witness_config(config);
    let configured_ids = query_witnesses(config, configured.clone()).await?.witness_ids;
    let replaced = settings.addresses.iter().filter(|(id, _)| !configured_ids.contains(id));
    let witnesses = Vec::from_iter(replaced.map(|(_, address)| address.clone()));
    let names = Vec::from_iter(
        witnesses.iter().map(|witness| format!("{} at {}", witness.name, witness.address)),
    );
    let store_name = settings.owner.split_once('/').map_or("", |(_, name)| name).into();
    let status =
        query_witnesses(config, StoreWitnessConfig { witnesses, store_name, ..configured }).await?;
    let running_count = zip(status.witness_ids, status.witnessed)
        .filter(|(id, checkpoint)| !configured_ids.contains(id) && !checkpoint.heads.is_empty())
        .count();
    ensure!(
        running_count == 0,
        "--replace-witnesses: expected the replaced witnesses to be stopped, but {running_count} of {} still \
         run and would accept another copy of the store; stop them for good, or add them to store.witnesses",
        names.join(", ")
    );
    Ok(())
}
