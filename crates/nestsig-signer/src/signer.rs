//! `nestsig signer`.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Instant, SystemTime};

use anyhow::{Result, ensure};
use nestsig_config::{PolicyConfig, SignerConfig, ValidSettings};
use nestsig_host::audit_log::AuditLog;
use nestsig_host::owner::{Cordon, MarkerFile, OUTDATED_CAUSE, OwnerRequest, handle_owner_frame};
use nestsig_host::process::{configure_arithmetic, run_process, serve_nodes};
use nestsig_host::reload::{
    FixedFile, MachineChange, NodeHost, Restriction, RunningNode, warn_about_fixed_fields,
};
use nestsig_host::settings::{
    build_access_policy, describe_installation, describe_replica, generate_seed, load_credentials,
    read_host_id,
};
use nestsig_host::{EnrollmentFile, load_enrollments};
use nestsig_musig::PublicKey;
use nestsig_node::enrollment::Enrollments;
use nestsig_node::parents::ParentLimits;
use nestsig_node::signer::{
    Policy, ReplicaState, Signer, SignerEffect, SignerSettings, SigningKey, StateChange,
    WitnessAddress,
};
use nestsig_node::witness::{LegacyDigest, ReplicaId};
use nestsig_runtime::process::{Signals, disable_core_dumps};
use nestsig_runtime::{AccessPolicy, Dependency, Handle, IoThread, NodeOptions, OwnerIdentity};
use nestsig_tls::Credentials;
use parking_lot::Mutex;
use sha2::{Digest, Sha256};

use crate::approver::Approver;
use crate::audit::AuditLine;
use crate::former_witnesses::FormerWitnesses;
use crate::key::load_key;
use crate::owner::answer_record_query;
use crate::replication::Replication;
use crate::siblings::Siblings;
use crate::table_report::TABLE_QUERY;
use crate::version_file::VersionFile;

pub(crate) fn run(config_path: PathBuf) -> Result<()> {
    disable_core_dumps()?;
    run_process(0, |signals| serve_signer(signals, config_path))
}

/// What a running signer has outside its state machine.
struct SignerHost {
    initial: SignerConfig,
    config_path: PathBuf,
    replica_id: ReplicaId,
    version_file: VersionFile,
    /// The hash of the permissions in the configuration that applies.
    config_digest: Mutex<[u8; 32]>,
    credentials: Credentials,
    key_files: [FixedFile; 2],
    public_key: PublicKey,
    enrollment_file: EnrollmentFile,
    approver: Arc<Approver>,
    audit_log: Option<Arc<AuditLog>>,
    freeze_file: MarkerFile,
    cordon: Cordon,
    replication: Replication,
    siblings: Arc<Siblings>,
    former_witnesses: Arc<FormerWitnesses>,
}

async fn serve_signer(signals: Signals, config_path: PathBuf) -> Result<()> {
    let config = SignerConfig::load(&config_path)?;
    if let Some(enabled) = config.vector_nonce_generation {
        nestsig_curve::set_vector_nonce_generation(enabled);
    }
    let credentials = load_credentials(&config.node, &config.tls)?;
    nestsig_host::persist_revocations(&credentials, &config_path);
    let workers = configure_arithmetic(&config.node)?;
    let key = load_key(&config_path)?;
    let enrollments = load_enrollments(&config.enrollments, key.public_key(), &config.parents)?;
    let audit_log = config.audit_log.as_ref().map(AuditLog::open).transpose()?;
    // On an overlay file system, this first write changes what `describe_replica` returns.
    let version_file = VersionFile::open(&config_path);
    let replica_id = Sha256::digest(describe_replica(&config_path, config.listen)).into();
    let host = Arc::new(SignerHost {
        public_key: key.public_key(),
        enrollment_file: EnrollmentFile::new(key.public_key(), enrollments.clone()),
        approver: Approver::new(credentials.clone()),
        audit_log,
        freeze_file: OwnerRequest::Freeze.get_marker(&config_path),
        cordon: Cordon::new(&config_path, config.cordoned),
        replication: Replication::new(&config),
        key_files: [&config.key.file, config.key.protection.get_path()].map(FixedFile::new),
        config_digest: hash_permissions(&config).into(),
        siblings: Siblings::new(replica_id, credentials.clone(), &config_path, &config),
        former_witnesses: FormerWitnesses::load(&config_path, &config),
        replica_id,
        version_file,
        credentials: credentials.clone(),
        config_path: config_path.clone(),
        initial: config,
    });
    if let Some(address) = host.siblings.find_frozen_sibling().await
        && !host.has_freeze_file()
    {
        tracing::warn!(%address, "another replica is frozen");
        host.save_state(StateChange::Frozen);
    }
    let options = NodeOptions {
        credentials,
        listen: Some(host.initial.listen),
        access_policy: host.build_access_policy(&host.initial),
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
        if frame == TABLE_QUERY.as_bytes() {
            let report = owner_host.replication.create_report(signer, owner_host.cordon.is_set());
            return Err(serde_json::json!(report).to_string());
        }
        let follow_freeze = |signer: &mut Signer| {
            tracing::warn!("another replica is frozen");
            freeze_signer(signer);
            owner_host.save_state(StateChange::Frozen);
        };
        if let Some(reply) = owner_host.siblings.answer_frame(frame, signer, follow_freeze) {
            return Err(reply);
        }
        answer_record_query(signer, &owner_host.former_witnesses, frame).unwrap_or_else(|| {
            handle_owner_frame(frame, |request| owner_host.apply_request(signer, now, request))
        })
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
    let probe_handle = handle.clone();
    handle
        .call_machine(move |signer, _| {
            tokio::spawn(invalidate_approvals);
            tokio::spawn(record_authorities);
            policy_host.apply_policy(signer, &policy_host.initial.policy);
            tokio::spawn(policy_host.approver.clone().probe_periodically(probe_handle));
        })
        .await;
    tokio::spawn(host.siblings.clone().exchange_periodically(handle.clone()));
    tokio::spawn(host.former_witnesses.clone().follow_signer(handle.clone()));
    let node = RunningNode::new(handle, host.clone(), config_path, host.initial.clone());
    let mut dependencies: Vec<Arc<dyn Dependency>> = vec![host.approver.clone()];
    dependencies.extend(host.audit_log.clone().map(|log| log as Arc<dyn Dependency>));
    serve_nodes(signals, &mut [node], dependencies, async {}).await?;
    host.siblings.announce_stop().await;
    Ok(())
}

impl SignerHost {
    /// An approver is unavailable until [`apply_policy`](Self::apply_policy) has run on its thread.
    fn create_signer(&self, key: SigningKey, enrollments: Enrollments) -> Result<Signer> {
        let config = &self.initial;
        let max_reserved_nonces = get_reserved_quota(config, &enrollments);
        let settings = SignerSettings {
            name: config.node.name.as_str().into(),
            enrollments,
            policy: self.convert_policy(&config.policy),
            limits: ParentLimits {
                parent_count: config.parents.len(),
                max_pooled_nonces: config.nonces.pooled,
                max_reserved_nonces,
                ..ParentLimits::default()
            },
            witnesses: convert_witnesses(config),
            replication: self.replication.get_settings(),
            host_id: (!config.node.test_cluster).then(read_host_id).transpose()?,
        };
        let mut signer = Signer::new(settings, key, &*generate_seed()?)?;
        let replica = ReplicaState {
            id: self.replica_id,
            settings: self.version_file.read_version().unwrap_or_default(),
            is_outdated: self.freeze_file.has_cause(OUTDATED_CAUSE),
            legacy_freeze: self.compute_legacy_freeze(),
        };
        signer.load_replica(Instant::now(), replica);
        self.synchronize_freeze_file(&mut signer);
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
            SignerEffect::SaveState(change) => self.save_state(change),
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

    fn save_state(&self, change: StateChange) {
        let freeze = OwnerRequest::Freeze.as_str();
        let cause = match change {
            StateChange::Settings(version) => return self.version_file.write_version(version),
            StateChange::Frozen => {
                tracing::error!("this signer is frozen until `nestsig unfreeze`");
                freeze
            }
            StateChange::Outdated => {
                tracing::error!(
                    "this replica was rolled back, and a witness has later settings: bring its files up to date, \
                     send SIGHUP, and run `nestsig unfreeze`"
                );
                if self.has_freeze_file() { freeze } else { OUTDATED_CAUSE }
            }
        };
        if let Err(error) = self.freeze_file.write_cause(cause) {
            tracing::error!(error = format!("{error:#}"), "cannot record the freeze");
        }
    }

    fn has_freeze_file(&self) -> bool {
        self.freeze_file.is_set() && !self.freeze_file.has_cause(OUTDATED_CAUSE)
    }

    /// Freezes the signer if the file is new, and writes it again if it has disappeared.
    fn synchronize_freeze_file(&self, signer: &mut Signer) {
        match signer.get_stop_cause() {
            Some(cause) if !self.freeze_file.is_set() => self.save_state(cause),
            None if self.freeze_file.is_set() => freeze_signer(signer),
            // A file that could not be written is no request of the owner.
            Some(StateChange::Outdated)
                if self.has_freeze_file() && self.freeze_file.path().is_file() =>
            {
                freeze_signer(signer)
            }
            _ => {}
        }
    }

    /// Returns what 21bc6881 recorded for a frozen replica with the current files, less the line that the
    /// upgrade adds in a test cluster.
    fn compute_legacy_freeze(&self) -> LegacyDigest {
        let [config, enrollments] = [&self.config_path, &self.initial.enrollments]
            .map(|path| std::fs::read_to_string(path).unwrap_or_default());
        let digests =
            [config.replace("test_cluster = true\n", ""), enrollments].map(Sha256::digest);
        let files_digest = digests.iter().fold(Sha256::new(), Digest::chain_update).finalize();
        let hasher =
            Sha256::new_with_prefix(files_digest).chain_update(self.credentials.hash_authorities());
        let digest = hasher.chain_update([1]).finalize();
        std::array::from_fn(|index| digest[index])
    }

    /// This blocks the signer's thread, so no reload can read a marker file in between.
    fn apply_request(
        &self,
        signer: &mut Signer,
        now: Instant,
        request: OwnerRequest,
    ) -> Result<()> {
        match request {
            OwnerRequest::Freeze => {
                freeze_signer(signer);
                self.freeze_file.record_request(request)
            }
            OwnerRequest::Unfreeze => {
                ensure!(
                    self.freeze_file.has_cause(request.as_str()),
                    "expected the request in {} too: run `nestsig unfreeze` on the machine of this replica",
                    self.freeze_file.path().display()
                );
                self.freeze_file.remove_file()?;
                signer.unfreeze(now);
                self.siblings.record_unfreeze();
                ensure!(
                    !signer.policy().is_frozen,
                    "the policy has `frozen = true`; remove it and send SIGHUP"
                );
                Ok(())
            }
            OwnerRequest::Cordon | OwnerRequest::Uncordon => {
                let result = self.cordon.record_request(request);
                signer.set_cordoned(now, self.cordon.is_set());
                result
            }
        }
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
        self.synchronize_freeze_file(signer);
        self.record_settings(signer);
    }

    fn record_settings(&self, signer: &mut Signer) {
        let hasher = Sha256::new_with_prefix(*self.config_digest.lock())
            .chain_update(self.credentials.hash_authorities())
            .chain_update(signer.enrollments().compute_digest())
            .chain_update(format!("{:?}", signer.policy()));
        signer.set_settings_digest(hasher.finalize().into());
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
            is_frozen: config.frozen,
            approver_timeout: config.get_approver_timeout(),
        }
    }
}

impl NodeHost for SignerHost {
    type Machine = Signer;
    type Config = SignerConfig;

    fn build_access_policy(&self, config: &SignerConfig) -> AccessPolicy {
        let pins =
            config.witnesses.iter().map(|witness| (witness.address.to_string(), witness.pin.0));
        AccessPolicy {
            outbound_pins: Some(pins.collect()),
            owner: OwnerIdentity::Name,
            replica_addresses: self.replication.list_peer_addresses(),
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
        let stored_witnesses = self.former_witnesses.read_entries();
        Ok(Box::new(move |signer| {
            signer.raise_reserved_quota(get_reserved_quota(&self.initial, &enrollments))?;
            *self.config_digest.lock() = hash_permissions(&config);
            self.enrollment_file.set_enrollments(enrollments.clone());
            signer.set_enrollments(enrollments, config.parents.len());
            self.apply_policy(signer, &config.policy);
            signer.set_witnesses(convert_witnesses(&config));
            self.former_witnesses.reconfigure(stored_witnesses, &config);
            self.replication.reconfigure(signer, &config);
            self.siblings.reconfigure(&config);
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
        mut config: SignerConfig,
        settings: &mut ValidSettings,
    ) -> Restriction<Signer> {
        let enrollments =
            self.enrollment_file.read_restrictions(settings, &config.enrollments, &config.parents);
        let new_policy = settings.get_policy();
        config.tls.revoked_keys.extend(settings.list_revoked_keys());
        Box::new(move |signer| {
            *self.config_digest.lock() = hash_permissions(&config);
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

fn freeze_signer(signer: &mut Signer) {
    // The start has shown that the generator works, and nothing may prevent a freeze.
    let seed = generate_seed().unwrap_or_default();
    let id = Sha256::new_with_prefix(*seed).chain_update(format!("{:?}", SystemTime::now()));
    tracing::warn!("this signer is frozen until `nestsig unfreeze`");
    signer.freeze(Instant::now(), id.finalize().into());
}

/// Hashes the values that were parsed, because the file may have changed since.
fn hash_permissions(config: &SignerConfig) -> [u8; 32] {
    let SignerConfig { policy, parents, tls, witnesses, .. } = config;
    let pins = BTreeSet::from_iter(witnesses.iter().map(|witness| witness.pin));
    let revoked_keys = BTreeSet::from_iter(&tls.revoked_keys);
    Sha256::digest(format!("{policy:?} {parents:?} {revoked_keys:?} {pins:?}")).into()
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
