//! `nestsig signer`.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use nestsig_config::{PolicyConfig, SignerConfig, ValidSettings};
use nestsig_host::audit_log::AuditLog;
use nestsig_host::owner::{Cordon, MarkerFile, OwnerRequest, handle_owner_frame};
use nestsig_host::process::{configure_arithmetic, run_process, serve_nodes};
use nestsig_host::reload::{
    FixedFile, MachineChange, NodeHost, Restriction, RunningNode, warn_about_fixed_fields,
};
use nestsig_host::settings::{
    build_access_policy, describe_installation, generate_seed, load_credentials, read_host_id,
};
use nestsig_host::{EnrollmentFile, load_enrollments};
use nestsig_musig::PublicKey;
use nestsig_node::enrollment::Enrollments;
use nestsig_node::parents::ParentLimits;
use nestsig_node::signer::{
    Policy, ReplicaProcess, SettingsDigest, Signer, SignerEffect, SignerSettings, SigningKey,
    WitnessAddress,
};
use nestsig_runtime::process::{Signals, disable_core_dumps};
use nestsig_runtime::{AccessPolicy, Dependency, Handle, IoThread, NodeOptions, OwnerIdentity};
use nestsig_tls::{Credentials, SnapshotGuard};
use parking_lot::Mutex;
use sha2::{Digest, Sha256};

use crate::approver::Approver;
use crate::audit::AuditLine;
use crate::key::load_key;
use crate::owner::{RECORD_QUERY, answer_record_query};
use crate::start_file::create_process;

pub(crate) fn run(config_path: PathBuf) -> Result<()> {
    disable_core_dumps()?;
    run_process(0, |signals| serve_signer(signals, config_path))
}

/// What a running signer has outside its state machine.
struct SignerHost {
    initial: SignerConfig,
    config_path: PathBuf,
    process: ReplicaProcess,
    /// The hash of the files as of the last reload.
    files_digest: Mutex<SettingsDigest>,
    credentials: Credentials,
    key_files: [FixedFile; 2],
    public_key: PublicKey,
    enrollment_file: EnrollmentFile,
    reserved_quota: usize,
    approver: Arc<Approver>,
    audit_log: Option<Arc<AuditLog>>,
    freeze_file: MarkerFile,
    cordon: Cordon,
}

async fn serve_signer(signals: Signals, config_path: PathBuf) -> Result<()> {
    let config = SignerConfig::load(&config_path)?;
    if let Some(enabled) = config.vector_nonce_generation {
        nestsig_curve::set_vector_nonce_generation(enabled);
    }
    let credentials = load_credentials(&config.node, &config.tls)?;
    let workers = configure_arithmetic(&config.node)?;
    let key = load_key(&config_path)?;
    let enrollments = load_enrollments(&config.enrollments, key.public_key(), &config.parents)?;
    let host = Arc::new(SignerHost {
        public_key: key.public_key(),
        enrollment_file: EnrollmentFile::new(key.public_key(), enrollments.clone()),
        reserved_quota: get_reserved_quota(&config, &enrollments),
        approver: Approver::new(credentials.clone()),
        audit_log: config.audit_log.as_ref().map(AuditLog::open).transpose()?,
        freeze_file: OwnerRequest::Freeze.get_marker(&config_path),
        cordon: Cordon::new(&config_path, config.cordoned),
        key_files: [&config.key.file, config.key.protection.get_path()].map(FixedFile::new),
        files_digest: hash_files(&config_path, &config).into(),
        process: create_process(&config_path, config.listen)?,
        credentials: credentials.clone(),
        config_path: config_path.clone(),
        initial: config,
    });
    let options = NodeOptions {
        credentials,
        listen: Some(host.initial.listen),
        access_policy: SignerHost::build_access_policy(&host.initial),
        workers,
    };
    let thread = IoThread::start()?;
    let [effect_host, owner_host, policy_host] = [(); 3].map(|()| host.clone());
    let mut signer = host.create_signer(key, enrollments)?;
    signer.set_installation(&describe_installation(&config_path, host.initial.listen));
    let handle = thread.spawn_node(signer, options, move |effect, handle| {
        effect_host.start_effect(effect, handle);
    })?;
    handle.serve_owner(move |signer, now, frame| {
        if frame == RECORD_QUERY.as_bytes() {
            return answer_record_query(signer);
        }
        handle_owner_frame(frame, |request| owner_host.apply_request(signer, now, request))
    });
    let approval_handle = handle.clone();
    // The key that gave an earlier approval may be the revoked one.
    let invalidate_approvals = handle.get_credentials().follow_revocations(move || {
        approval_handle.apply_update(Box::new(|signer, now| {
            signer.invalidate_approvals();
            signer.set_policy(now, signer.policy().clone());
        }))
    });
    let (trust_handle, trust_host) = (handle.clone(), host.clone());
    // The CA file also loads without a reload.
    let record_authorities = handle.get_credentials().follow_changes(move || {
        let host = trust_host.clone();
        trust_handle.apply_update(Box::new(move |signer, _| host.record_settings(signer)))
    });
    handle
        .call_machine(move |signer, _| {
            tokio::spawn(invalidate_approvals);
            tokio::spawn(record_authorities);
            policy_host.apply_policy(signer, &policy_host.initial.policy);
            tokio::spawn(policy_host.approver.clone().probe_periodically());
        })
        .await;
    let node = RunningNode::new(handle, host.clone(), config_path, host.initial.clone());
    let mut dependencies: Vec<Arc<dyn Dependency>> = vec![host.approver.clone()];
    dependencies.extend(host.audit_log.clone().map(|log| log as Arc<dyn Dependency>));
    serve_nodes(signals, &mut [node], dependencies, async {}).await
}

impl SignerHost {
    /// An approver is unavailable until [`apply_policy`](Self::apply_policy) has run on its thread.
    fn create_signer(&self, key: SigningKey, enrollments: Enrollments) -> Result<Signer> {
        let config = &self.initial;
        let settings = SignerSettings {
            name: config.node.name.as_str().into(),
            enrollments,
            policy: self.convert_policy(&config.policy),
            limits: ParentLimits {
                parent_count: config.parents.len(),
                max_pooled_nonces: config.nonces.pooled,
                max_reserved_nonces: self.reserved_quota,
                ..ParentLimits::default()
            },
            witnesses: convert_witnesses(config),
            host_id: (!config.node.test_cluster).then(read_host_id).transpose()?,
        };
        let mut signer = Signer::new(settings, key, &*generate_seed()?)?;
        signer.set_cordoned(Instant::now(), self.cordon.is_set());
        self.record_settings(&mut signer);
        if self.audit_log.is_some() {
            signer.enable_audit_log();
        }
        Ok(signer)
    }

    fn start_effect(&self, effect: SignerEffect, handle: &Handle<Signer>) {
        match effect {
            SignerEffect::Approve(request) => self.approver.request_approval(request, handle),
            SignerEffect::RecordFreeze => {
                if let Err(error) = self.freeze_file.record_request(OwnerRequest::Freeze) {
                    tracing::error!(error = format!("{error:#}"), "cannot record the freeze");
                }
            }
            SignerEffect::WriteAuditLog(entries) => {
                let audit_log = self.audit_log.as_ref().expect("the audit log was enabled");
                let handle = handle.clone();
                audit_log.append_entries(
                    entries.into_iter().map(AuditLine).collect(),
                    move |is_written| {
                        handle.apply_update(Box::new(move |signer, now| {
                            signer.finish_audit_write(now, is_written)
                        }));
                    },
                );
            }
        }
    }

    /// This blocks the signer's thread, so no reload can read a marker file in between.
    fn apply_request(
        &self,
        signer: &mut Signer,
        now: Instant,
        request: OwnerRequest,
    ) -> Result<()> {
        if request == OwnerRequest::Freeze {
            self.set_policy(signer, Policy { is_frozen: true, ..signer.policy().clone() });
            return self.freeze_file.record_request(request);
        }
        let result = self.cordon.record_request(request);
        signer.set_cordoned(now, self.cordon.is_set());
        result
    }

    fn apply_policy(&self, signer: &mut Signer, config: &PolicyConfig) {
        if self.approver.set_policy(config) {
            signer.invalidate_approvals();
        }
        self.set_policy(signer, self.convert_policy(config));
    }

    fn set_policy(&self, signer: &mut Signer, policy: Policy) {
        if policy.is_frozen {
            tracing::warn!("this replica is frozen; `nestsig freeze` stops all replicas");
        }
        signer.set_policy(Instant::now(), policy);
        self.record_settings(signer);
    }

    fn record_settings(&self, signer: &mut Signer) {
        let hasher = Sha256::new_with_prefix(*self.files_digest.lock());
        let hasher = hasher.chain_update(self.credentials.hash_authorities());
        let digest = hasher.chain_update([signer.policy().is_frozen.into()]).finalize();
        signer.set_settings_digest(self.process, digest.into());
        signer.set_restore_count(SnapshotGuard::get_instance().get_restore_count());
    }

    fn convert_policy(&self, config: &PolicyConfig) -> Policy {
        Policy {
            trees: config
                .trees
                .as_ref()
                .map(|names| names.iter().map(ToString::to_string).collect()),
            channels: config
                .channels
                .as_ref()
                .map(|ranges| ranges.iter().map(|range| range.first..=range.last).collect()),
            max_signatures_per_second: config.max_signatures_per_second,
            is_frozen: config.frozen || self.freeze_file.is_set(),
            approver_timeout: config.get_approver_timeout(),
        }
    }
}

impl NodeHost for SignerHost {
    type Machine = Signer;
    type Config = SignerConfig;

    fn build_access_policy(config: &SignerConfig) -> AccessPolicy {
        let pins =
            config.witnesses.iter().map(|witness| (witness.address.to_string(), witness.pin.0));
        AccessPolicy {
            outbound_pins: Some(pins.collect()),
            owner: OwnerIdentity::Name,
            ..build_access_policy(&config.parents)
        }
    }

    fn prepare_change(self: Arc<Self>, config: SignerConfig) -> Result<MachineChange<Signer>> {
        let enrollments = load_enrollments(&config.enrollments, self.public_key, &config.parents)?;
        warn_about_fixed_fields!(
            self.initial,
            config,
            [listen, vector_nonce_generation, key, nonces, audit_log]
        );
        self.key_files.iter().for_each(FixedFile::warn_if_modified);
        let reserved_quota = get_reserved_quota(&config, &enrollments);
        if reserved_quota > self.reserved_quota {
            tracing::warn!(reserved_quota, "the larger quota of reserved nonces needs a restart");
        }
        *self.files_digest.lock() = hash_files(&self.config_path, &config);
        Ok(Box::new(move |signer| {
            self.enrollment_file.set_enrollments(enrollments.clone());
            signer.set_enrollments(enrollments, config.parents.len());
            self.apply_policy(signer, &config.policy);
            signer.set_witnesses(convert_witnesses(&config));
            signer.set_cordoned(Instant::now(), self.cordon.reconfigure(config.cordoned));
            Ok(())
        }))
    }

    fn handle_restore(signer: &mut Signer, now: Instant, seed: &[u8; 32]) {
        signer.handle_restore(now, seed);
    }

    /// A removed witness only loses its pin: a failed reload must not erase reservations.
    fn prepare_restriction(
        self: Arc<Self>,
        config: SignerConfig,
        settings: &mut ValidSettings,
    ) -> Restriction<Signer> {
        let enrollments =
            self.enrollment_file.read_restrictions(settings, &config.enrollments, &config.parents);
        let new_policy = settings.get_policy();
        *self.files_digest.lock() = hash_files(&self.config_path, &config);
        Box::new(move |signer| {
            enrollments.as_ref().inspect(|enrollments| signer.restrict_enrollments(enrollments));
            if new_policy.as_ref().is_some_and(|policy| self.approver.add_policy(policy)) {
                signer.invalidate_approvals();
            }
            let mut policy = self.convert_policy(&config.policy);
            policy.trees = match new_policy.and_then(|policy| self.convert_policy(&policy).trees) {
                Some(names) => Some(signer.intersect_trees(&names, enrollments.as_ref())),
                None => signer.policy().trees.clone(),
            };
            policy.is_frozen |= signer.policy().is_frozen;
            self.set_policy(signer, policy);
            if self.cordon.reconfigure(config.cordoned) {
                signer.set_cordoned(Instant::now(), true);
            }
        })
    }
}

/// Hashes the files that a reload reads to decide what a signer permits. An unreadable one counts as empty.
fn hash_files(config_path: &Path, config: &SignerConfig) -> SettingsDigest {
    let digests = [config_path, &config.enrollments]
        .map(|path| Sha256::digest(std::fs::read(path).unwrap_or_default()));
    digests.iter().fold(Sha256::new(), Digest::chain_update).finalize().into()
}

fn convert_witnesses(config: &SignerConfig) -> Vec<WitnessAddress> {
    let addresses = config.witnesses.iter().map(|witness| WitnessAddress {
        name: witness.name.as_str().into(),
        address: witness.address.as_str().into(),
        pin: witness.pin.0,
    });
    addresses.collect()
}

fn get_reserved_quota(config: &SignerConfig, enrollments: &Enrollments) -> usize {
    config
        .nonces
        .get_reserved_quota(enrollments.iter().any(|enrollment| enrollment.allow_counterparty))
}
