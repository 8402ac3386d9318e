//! `nestsig signer`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use nestsig_config::{ConfigFields, Name, PolicyConfig, SignerConfig, WitnessPeer};
use nestsig_host::audit_log::AuditLog;
use nestsig_host::owner::{
    Cordon, MarkerFile, OwnerRequest, build_owner_access_policy, handle_owner_frame,
};
use nestsig_host::process::{configure_arithmetic, run_process, serve_nodes};
use nestsig_host::reload::{
    FixedFile, Reconfiguration, Restrictions, RunningNode, warn_about_fixed_fields,
};
use nestsig_host::settings::{generate_seed, load_credentials};
use nestsig_host::{load_enrollments, load_valid_enrollments};
use nestsig_musig::PublicKey;
use nestsig_node::enrollment::Enrollments;
use nestsig_node::parents::ParentLimits;
use nestsig_node::signer::{
    Policy, Signer, SignerEffect, SignerSettings, SigningKey, WitnessAddress,
};
use nestsig_runtime::process::{Signals, disable_core_dumps};
use nestsig_runtime::{AccessPolicy, Dependency, Handle, IoThread, NodeOptions};

use crate::approver::Approver;
use crate::audit::AuditLine;
use crate::key::load_key;

pub(crate) fn run(config_path: PathBuf) -> Result<()> {
    disable_core_dumps()?;
    run_process(0, |signals| serve_signer(signals, config_path))
}

/// What a running signer has outside its state machine.
struct SignerHost {
    config_path: PathBuf,
    initial: SignerConfig,
    key_files: [FixedFile; 2],
    public_key: PublicKey,
    reserved_quota: usize,
    approver: Arc<Approver>,
    audit_log: Option<Arc<AuditLog<AuditLine>>>,
    freeze_file: MarkerFile,
    cordon: Cordon,
    /// The latest valid `parents` and `witnesses`.
    peers: std::sync::Mutex<(Vec<Name>, Vec<WitnessPeer>)>,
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
        reserved_quota: get_reserved_quota(&config, &enrollments),
        approver: Approver::new(credentials.clone()),
        audit_log: config.audit_log.as_ref().map(AuditLog::open).transpose()?,
        freeze_file: OwnerRequest::Freeze.get_marker(&config_path),
        cordon: Cordon::new(&config_path, config.cordoned),
        peers: (config.parents.clone(), config.witnesses.clone()).into(),
        config_path: config_path.clone(),
        key_files: [&config.key.file, config.key.protection.get_path()].map(FixedFile::new),
        initial: config,
    });
    let options = NodeOptions {
        credentials,
        listen: Some(host.initial.listen),
        access_policy: host.update_peers(None, None).0,
        workers,
    };
    let thread = IoThread::start()?;
    let [effect_host, owner_host, policy_host, restriction_host, reload_host] =
        [(); 5].map(|()| host.clone());
    let handle = thread.spawn_node(
        host.create_signer(key, enrollments)?,
        options,
        move |effect, handle| {
            effect_host.start_effect(effect, handle);
        },
    )?;
    handle.serve_owner(move |signer, now, frame| {
        handle_owner_frame(frame, |request| owner_host.apply_request(signer, now, request))
    });
    handle
        .call_machine(move |signer, _| {
            policy_host.apply_policy(signer, Some(&policy_host.initial.policy), false);
            tokio::spawn(policy_host.approver.clone().probe_periodically());
        })
        .await;
    let node = RunningNode {
        handle,
        config: host.initial.node.clone(),
        config_path,
        read_restrictions: Arc::new(move |fields| {
            restriction_host.clone().read_restrictions(fields)
        }),
        read_reconfiguration: Arc::new(move || reload_host.clone().read_reconfiguration()),
    };
    let mut dependencies: Vec<Arc<dyn Dependency>> = vec![host.approver.clone()];
    dependencies.extend(host.audit_log.clone().map(|log| log as Arc<dyn Dependency>));
    serve_nodes(signals, &[node], dependencies, async {}).await
}

impl SignerHost {
    /// The signer is frozen until [`apply_policy`](Self::apply_policy) has run on its thread.
    fn create_signer(&self, key: SigningKey, enrollments: Enrollments) -> Result<Signer> {
        let config = &self.initial;
        let settings = SignerSettings {
            name: config.node.name.as_str().into(),
            enrollments,
            policy: Policy { is_frozen: true, ..Policy::default() },
            limits: ParentLimits {
                parent_count: config.parents.len(),
                max_pooled_nonces: config.nonces.pooled,
                max_reserved_nonces: self.reserved_quota,
                ..ParentLimits::default()
            },
            witnesses: self.update_peers(None, None).1,
        };
        let mut signer = Signer::new(settings, key, &*generate_seed()?)?;
        signer.set_cordoned(Instant::now(), self.cordon.is_set());
        if self.audit_log.is_some() {
            signer.enable_audit_log();
        }
        Ok(signer)
    }

    fn start_effect(&self, effect: SignerEffect, handle: &Handle<Signer>) {
        match effect {
            SignerEffect::Approve(request) => self.approver.request_approval(request, handle),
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
            self.apply_policy(signer, None, true);
            return self.freeze_file.record_request(request);
        }
        let result = self.cordon.record_request(request);
        signer.set_cordoned(now, self.cordon.is_set());
        result
    }

    fn read_reconfiguration(self: Arc<Self>) -> Result<Reconfiguration<Signer>> {
        let config = SignerConfig::load(&self.config_path)?;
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
        let parent_count = config.parents.len();
        let (access_policy, witnesses) =
            self.update_peers(Some(config.parents), Some(config.witnesses));
        let change_machine = move |signer: &mut Signer| {
            signer.set_enrollments(enrollments, parent_count);
            self.apply_policy(signer, Some(&config.policy), false);
            signer.set_witnesses(witnesses);
            signer.set_cordoned(Instant::now(), self.cordon.reconfigure(Some(config.cordoned)));
            Ok(())
        };
        Ok(Reconfiguration {
            access_policy,
            node: config.node,
            change_machine: Box::new(change_machine),
        })
    }

    fn read_restrictions(self: Arc<Self>, fields: &ConfigFields) -> Restrictions<Signer> {
        let policy =
            fields.get::<PolicyConfig>("policy").filter(|policy| policy.validate().is_ok());
        let is_frozen = fields.get("policy.frozen") == Some(true);
        let is_cordoned = fields.get("cordoned").filter(|&is_cordoned| is_cordoned);
        let enrollments = load_valid_enrollments(fields, self.public_key);
        // A witness without a pin is only disconnected: an invalid file must not erase reservations.
        let (access_policy, _) = self.update_peers(fields.get("parents"), fields.get("witnesses"));
        let change_machine = move |signer: &mut Signer| {
            if let Some(enrollments) = &enrollments {
                signer.restrict_enrollments(enrollments);
            }
            self.apply_policy(signer, policy.as_ref(), is_frozen);
            if self.cordon.reconfigure(is_cordoned) {
                signer.set_cordoned(Instant::now(), true);
            }
        };
        Restrictions {
            access_policy: Some(access_policy),
            change_machine: Box::new(change_machine),
        }
    }

    /// Replaces the policy by `config`, if given. `must_freeze` and the freeze file override it.
    fn apply_policy(&self, signer: &mut Signer, config: Option<&PolicyConfig>, must_freeze: bool) {
        config.inspect(|config| self.approver.set_policy(config));
        let mut policy = config.map_or_else(|| signer.policy().clone(), convert_policy);
        policy.is_frozen |= must_freeze || self.freeze_file.is_set();
        if policy.is_frozen {
            tracing::warn!("this replica is frozen; `nestsig freeze` stops all replicas");
        }
        signer.set_policy(Instant::now(), policy);
    }

    /// Replaces the given lists, and returns the resulting access policy and witnesses.
    fn update_peers(
        &self,
        parents: Option<Vec<Name>>,
        witnesses: Option<Vec<WitnessPeer>>,
    ) -> (AccessPolicy, Vec<WitnessAddress>) {
        let mut peers = self.peers.lock().expect("a panic aborts the process");
        let (previous_parents, previous_witnesses) = std::mem::take(&mut *peers);
        *peers = (parents.unwrap_or(previous_parents), witnesses.unwrap_or(previous_witnesses));
        let (parents, witnesses) = &*peers;
        let mut access_policy = build_owner_access_policy(&self.initial.node.name, parents);
        let pins = witnesses.iter().map(|witness| (witness.address.to_string(), witness.pin.0));
        access_policy.outbound_pins = Some(pins.collect());
        let addresses = witnesses.iter().map(|witness| WitnessAddress {
            name: witness.name.as_str().into(),
            address: witness.address.as_str().into(),
        });
        (access_policy, addresses.collect())
    }
}

fn get_reserved_quota(config: &SignerConfig, enrollments: &Enrollments) -> usize {
    config
        .nonces
        .get_reserved_quota(enrollments.iter().any(|enrollment| enrollment.allow_counterparty))
}

fn convert_policy(config: &PolicyConfig) -> Policy {
    Policy {
        trees: config.trees.as_ref().map(|names| names.iter().map(ToString::to_string).collect()),
        channels: config
            .channels
            .as_ref()
            .map(|ranges| ranges.iter().map(|range| range.first..=range.last).collect()),
        max_signatures_per_second: config.max_signatures_per_second,
        is_frozen: config.frozen,
        approver_timeout: config.get_approver_timeout(),
    }
}
