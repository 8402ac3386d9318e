//! `nestsig signer`.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nestsig_config::{PolicyConfig, SignerConfig, WitnessPeer, read_enrollments};
use nestsig_host::verify_enrollments;
use nestsig_musig::{PublicKey, SecretKey};
use nestsig_node::enrollment::Enrollments;
use nestsig_node::parents::ParentLimits;
use nestsig_node::signer::{Policy, Rules, Signer, SignerSettings, WitnessAddress};
use nestsig_runtime::process::disable_core_dumps;
use nestsig_runtime::{AccessPolicy, IoThread, NodeOptions};

use super::approver::Approver;
use nestsig_host::process::{configure_arithmetic, run_process, serve_nodes};
use nestsig_host::reload::{Reconfiguration, Restrictions, RunningNode, warn_about_fixed_fields};
use nestsig_host::settings::{build_access_policy, generate_seed, load_credentials};

pub(super) fn run(config_path: PathBuf) -> Result<()> {
    disable_core_dumps()?;
    run_process(0, async |signals| {
        let thread = IoThread::start()?;
        serve_nodes(signals, &[start_signer(&thread, config_path)?], Vec::new(), async {}).await
    })
}

/// What a running signer cannot change.
struct InitialState {
    config: SignerConfig,
    public_key: PublicKey,
    reserved_quota: usize,
    approver: Approver,
}

fn start_signer(thread: &IoThread, config_path: PathBuf) -> Result<RunningNode<Signer>> {
    let config = SignerConfig::load(&config_path)?;
    nestsig_curve::set_vector_nonce_generation(config.vector_nonce_generation);
    let options = NodeOptions {
        credentials: load_credentials(&config.node, &config.tls)?,
        listen: Some(config.listen),
        access_policy: build_signer_access_policy(&config),
        workers: configure_arithmetic(&config.node)?,
    };
    let secret_key = SecretKey::from_bytes(&*config.key.read_secret_key()?)
        .with_context(|| config.key.file.display().to_string())?;
    let public_key = secret_key.public_key();
    let (enrollments, reserved_quota) = load_enrollments(&config, public_key)?;
    let convert_witness = |witness: &WitnessPeer| WitnessAddress {
        name: witness.name.as_str().into(),
        address: witness.address.as_str().into(),
    };
    let settings = SignerSettings {
        name: config.node.name.as_str().into(),
        secret_key,
        enrollments,
        policy: convert_policy(&config.policy),
        limits: ParentLimits {
            parent_count: config.parents.len(),
            max_pooled_nonces: config.nonces.pooled,
            max_reserved_nonces: reserved_quota,
            ..ParentLimits::default()
        },
        witnesses: config.witnesses.iter().map(convert_witness).collect(),
    };
    let signer = Signer::new(settings, &*generate_seed()?)?;
    let approver = Approver::new(options.credentials.clone(), &config.policy);
    let initial = InitialState { config, public_key, reserved_quota, approver: approver.clone() };
    Ok(RunningNode {
        handle: thread.spawn_node(signer, options, move |request, signer| {
            approver.request_approval(request, signer)
        })?,
        config: initial.config.node.clone(),
        config_path: config_path.clone(),
        read_restrictions: Arc::new(|_| Restrictions {
            access_policy: None,
            change_machine: Box::new(|_| {}),
        }),
        read_reconfiguration: Arc::new(move || read_reconfiguration(&config_path, &initial)),
    })
}

fn read_reconfiguration(
    config_path: &Path,
    initial: &InitialState,
) -> Result<Reconfiguration<Signer>> {
    let config = SignerConfig::load(config_path)?;
    let (enrollments, reserved_quota) = load_enrollments(&config, initial.public_key)?;
    warn_about_fixed_fields!(
        initial.config,
        config,
        [listen, vector_nonce_generation, key, nonces]
    );
    if reserved_quota > initial.reserved_quota {
        tracing::warn!(reserved_quota, "the larger quota of reserved nonces needs a restart");
    }
    let is_dialed = |witness: &WitnessPeer| {
        let mut dialed = initial.config.witnesses.iter();
        dialed.any(|other| other.name == witness.name && other.address == witness.address)
    };
    ensure!(
        config.witnesses.iter().any(is_dialed),
        "witnesses: a new witness needs a restart, so expected at least 1 current one, got 0"
    );
    if !config.witnesses.iter().all(is_dialed) {
        tracing::warn!("a new witness is used only after a restart");
    }
    let (policy, parent_count) = (convert_policy(&config.policy), config.parents.len());
    let approver = initial.approver.clone();
    Ok(Reconfiguration {
        access_policy: build_signer_access_policy(&config),
        node: config.node,
        change_machine: Box::new(move |signer| {
            approver.set_policy(&config.policy);
            signer.reload(enrollments, policy, parent_count);
            Ok(())
        }),
    })
}

/// Returns the verified enrollments and the quota of reserved nonces that they need.
fn load_enrollments(config: &SignerConfig, public_key: PublicKey) -> Result<(Enrollments, usize)> {
    let stored = read_enrollments(&config.enrollments)?;
    let enrollments = verify_enrollments(&stored, public_key)
        .with_context(|| config.enrollments.display().to_string())?;
    let allows_counterparty = stored.iter().any(|enrollment| enrollment.allow_counterparty);
    Ok((enrollments, config.nonces.get_reserved_quota(allows_counterparty)))
}

fn build_signer_access_policy(config: &SignerConfig) -> AccessPolicy {
    let pins = config.witnesses.iter().map(|witness| (witness.address.to_string(), witness.pin.0));
    AccessPolicy { outbound_pins: Some(pins.collect()), ..build_access_policy(&config.parents) }
}

fn convert_policy(policy: &PolicyConfig) -> Policy {
    match policy {
        PolicyConfig::AllowAll {} => Policy::AllowAll,
        PolicyConfig::Rules { trees, channels, max_signatures_per_second, frozen } => {
            Policy::Rules(Rules {
                trees: trees.as_ref().map(|names| names.iter().map(ToString::to_string).collect()),
                channels: channels
                    .as_ref()
                    .map(|ranges| ranges.iter().map(|range| range.first..=range.last).collect()),
                max_signatures_per_second: *max_signatures_per_second,
                is_frozen: *frozen,
            })
        }
        PolicyConfig::Approver { timeout_ms, .. } => {
            Policy::Approver { timeout: Duration::from_millis(*timeout_ms) }
        }
    }
}
