//! The ceremony from one manifest, in which each owner repeats one command.
//!
//! | Step | Who | Writes |
//! |---|---|---|
//! | Create keys | Each owner | Its directories, and `OWNER.request` |
//! | Issue certificates | The CA's owner | `ceremony.bundle` |
//! | Review | Each owner | Nothing. It prints the confirmation code, a hash of the manifest and the bundle. |
//! | Install | Each owner, given that code | The files of its directories, and `OWNER.installed`. It creates no key. |
//!
//! The files on disk decide which step is next, so any command can be repeated. See
//! `journal/manifest-ceremony.md`.

mod current;
mod exchange;
mod generate;
mod history;
mod inheritance;
mod installation;
mod keys;
mod manifest;
mod merge;
mod review;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use nestsig_config::{HexBytes, Name, files};
use nestsig_host::owner::OwnerRequest;
use serde::Serialize;
use sha2::{Digest, Sha256};

use self::current::{COPY_ADVICE, check_keys};
use self::exchange::{BUNDLE_FILE, Bundle, Issuance, Request, issue_bundle, read_json, write_json};
use self::generate::Generator;
use self::history::{History, check_coordinator_name, check_invitation, get_invitation_path};
use self::installation::{Activation, Installation, State};
use self::manifest::{Deployment, Instance};
use crate::certificate::compute_certificate_pin;
use crate::file_names::{CONFIG, ENROLLMENTS};
use crate::{NodeDirectory, check_file};

/// One owner's part of the ceremony, in the directory of the manifest.
pub struct GuidedCeremony {
    deployment: Deployment,
    root: PathBuf,
    owner: Name,
    /// What the command has done, and what the owner does next.
    pub lines: Vec<String>,
    /// What the owner should correct.
    pub warnings: BTreeSet<String>,
}

impl GuidedCeremony {
    /// Fails if the manifest is invalid, or does not name `owner`.
    pub fn open(manifest_path: &Path, owner: Name) -> Result<Self> {
        let deployment = Deployment::load(manifest_path)?;
        generate::check_settings(&deployment)
            .with_context(|| manifest_path.display().to_string())?;
        let owners = deployment.list_owners();
        ensure!(
            owners.contains(&owner),
            "--owner: expected one of {}, got `{owner}`",
            Vec::from_iter(owners.iter().map(|owner| owner.as_str())).join(", ")
        );
        let root = files::get_parent_directory(manifest_path).into();
        Ok(Self { deployment, root, owner, lines: Vec::new(), warnings: BTreeSet::new() })
    }

    /// Runs every step that the owner can run now. Only `confirmation_code` allows the installation.
    /// `create_store` gets the configuration file of the first coordinator.
    pub fn run_steps(
        &mut self,
        confirmation_code: Option<HexBytes<32>>,
        create_store: &dyn Fn(&Path) -> Result<()>,
    ) -> Result<()> {
        let request_name = Request::get_file_name(&self.owner);
        let saved_request = read_json::<Request>(&self.root.join(&request_name))?;
        let mut bundle = read_json::<Bundle>(&self.root.join(BUNDLE_FILE))?;
        check_coordinator_name(&self.root, &self.deployment)?;
        if let Some(code) = confirmation_code {
            let digest = self.deployment.manifest_digest;
            let bundle =
                (bundle.filter(|bundle| bundle.manifest_digest == digest)).with_context(|| {
                    format!("--confirm: there is no {BUNDLE_FILE} for this manifest yet")
                })?;
            return self.confirm_bundle(&bundle, saved_request, code, create_store);
        }
        // Without the request, nothing shows that the bundle has the owner's other keys.
        ensure!(
            saved_request.is_some() || !self.is_on_host(),
            "expected --confirm and the {BUNDLE_FILE} of this manifest; the earlier steps run where {request_name} is"
        );
        let mut request = saved_request.unwrap_or_default();
        let lines =
            keys::create_missing_keys(&self.deployment, &self.root, &self.owner, &mut request)?;
        self.lines.extend(lines);
        write_json(&self.root.join(request_name), &request)?;
        if self.owner == self.deployment.manifest.ca_owner {
            bundle = self.update_bundle(bundle)?;
        } else {
            bundle = self.accept_bundle(bundle, &request)?;
        }
        bundle.map_or(Ok(()), |bundle| self.review_bundle(&bundle))
    }

    fn list_own_instances(&self) -> impl Iterator<Item = &Instance> {
        self.deployment.list_own_instances(&self.owner)
    }

    /// Returns whether some of the owner's directories are absent, and some node here has been installed.
    /// The manifest may have dropped that node.
    fn is_on_host(&self) -> bool {
        let list_entries = |path: PathBuf| {
            path.read_dir().into_iter().flatten().flatten().map(|entry| entry.path())
        };
        let own_paths = Vec::from_iter(
            self.list_own_instances().map(|instance| self.root.join(&instance.path)),
        );
        let is_installed = |path: PathBuf| {
            State::read(&path).ok().flatten().is_some_and(|state| state.confirmation_code.is_some())
        };
        let mut paths =
            list_entries(self.root.join("hosts")).flat_map(list_entries).chain(own_paths.clone());
        own_paths.iter().any(|path| !path.exists()) && paths.any(is_installed)
    }

    fn describe_other_keys(&self, path: &str) -> String {
        format!(
            "{BUNDLE_FILE} has other keys for {path} than yours. Tell the other owners not to confirm it, \
             and send {} to {} again",
            Request::get_file_name(&self.owner),
            self.deployment.manifest.ca_owner
        )
    }

    /// A host has no request, or one that lacks the owner's later instances.
    fn confirm_bundle(
        &mut self,
        bundle: &Bundle,
        request: Option<Request>,
        code: HexBytes<32>,
        create_store: &dyn Fn(&Path) -> Result<()>,
    ) -> Result<()> {
        let is_present = |instance: &Instance| self.root.join(&instance.path).exists();
        ensure!(
            request.is_some() || self.list_own_instances().any(is_present),
            "--confirm: the manifest has no directory of `{}` that is here; stop the nodes that it has dropped",
            self.owner
        );
        for Instance { path, .. } in self.list_own_instances() {
            let directory = NodeDirectory::new(self.root.join(path));
            if let Some(state) = State::read(directory.path())? {
                check_keys(&directory, &state, path, bundle)?;
            } else if let Some(request) = &request {
                let is_equal = match request.keys.get(path) {
                    Some(keys) => bundle.keys.get(path) == Some(keys),
                    None => self.is_on_host(),
                };
                ensure!(is_equal, self.describe_other_keys(path));
            }
        }
        // The error omits the actual code, which must come from a review.
        ensure!(
            code == compute_digest(bundle)?,
            "--confirm: {code} is not the code of this manifest and {BUNDLE_FILE}; nothing was installed"
        );
        let generator = Generator::new(&self.deployment, &bundle.keys)?;
        let installations = self.plan_installations(&generator, bundle)?;
        let mut lines = self.describe_changes(&generator, &installations)?;
        let mut warnings = Vec::new();
        for (instance, _) in installations {
            self.install_instance(
                instance,
                &generator,
                bundle,
                create_store,
                &mut lines,
                &mut warnings,
            )?;
        }
        for invitation in &generator.invitations {
            let path = get_invitation_path(&self.root, &invitation.tree);
            files::replace_public_file(&path, files::encode_toml(invitation)?)?;
        }
        if let Some(Request { mut keys, .. }) = request {
            keys.retain(|path, _| self.list_own_instances().all(|instance| instance.path != *path));
            let files = (self.list_own_instances())
                .map(|instance| Ok((instance.path.clone(), generator.generate_fields(instance)?)));
            History::new(files.collect::<Result<_>>()?, keys, bundle)
                .write(&self.root, &self.owner)?;
        }
        lines.push("Installed. Back up each signer: a lost key is lost funds.".into());
        self.lines.extend(lines);
        self.warnings.extend(warnings);
        Ok(())
    }

    /// Returns `bundle` if it is for this manifest, and has the owner's keys.
    fn accept_bundle(
        &mut self,
        bundle: Option<Bundle>,
        request: &Request,
    ) -> Result<Option<Bundle>> {
        let (ca_owner, request_name) =
            (&self.deployment.manifest.ca_owner, Request::get_file_name(&self.owner));
        let missing_instance = self.list_own_instances().find(|Instance { path, .. }| {
            bundle.as_ref().and_then(|bundle| bundle.keys.get(path)) != request.keys.get(path)
        });
        let next_step =
            format!("Put the {BUNDLE_FILE} that {ca_owner} sends here, and repeat this command.");
        let is_current = bundle
            .as_ref()
            .is_some_and(|bundle| bundle.manifest_digest == self.deployment.manifest_digest);
        let has_revocations = bundle
            .as_ref()
            .is_some_and(|bundle| bundle.revoked_keys.is_superset(&request.revoked_keys));
        let line = match missing_instance {
            Some(instance) if is_current => bail!(self.describe_other_keys(&instance.path)),
            None if is_current && has_revocations => return Ok(bundle),
            None if has_revocations => format!(
                "{BUNDLE_FILE} is for another manifest, and you have no new keys to send. {next_step}"
            ),
            _ => format!("Send {request_name} to {ca_owner}. {next_step}"),
        };
        self.lines.push(line);
        Ok(None)
    }

    fn update_bundle(&mut self, previous: Option<Bundle>) -> Result<Option<Bundle>> {
        let bundle = match issue_bundle(&self.deployment, &self.root, previous.as_ref())? {
            Issuance::Complete(bundle) => bundle,
            Issuance::MissingRequests(file_names) => {
                self.lines.push(format!(
                    "Put these files from their owners here, and repeat this command: {}",
                    file_names.join(" ")
                ));
                return Ok(None);
            }
        };
        self.plan_installations(&Generator::new(&self.deployment, &bundle.keys)?, &bundle)?;
        for (path, certificate) in
            previous.iter().flat_map(|old| old.list_retired_certificates(&bundle))
        {
            let file_name =
                format!("replaced-{}.crt", &compute_digest(certificate)?.to_string()[..16]);
            files::ensure_public_file(&self.root.join(&file_name), certificate)?;
            if bundle.revoked_keys.contains(&compute_certificate_pin(certificate)?) {
                self.lines.push(format!(
                    "The bundle revokes the former TLS key of {path}, and the later ones in ca/issued. \
                     Have every owner revoke any other."
                ));
            } else {
                self.warnings.insert(format!(
                    "the bundle drops a TLS key of {path}; once that has stopped, have every owner revoke {file_name}, \
                     and any later key of it"
                ));
            }
        }
        if previous.as_ref() != Some(&bundle) {
            write_json(&self.root.join(BUNDLE_FILE), &bundle)?;
            self.lines.push(format!("Send {BUNDLE_FILE} to every other owner."));
        }
        Ok(Some(bundle))
    }

    /// Fails if any directory has a conflict.
    fn plan_installations(
        &self,
        generator: &Generator,
        bundle: &Bundle,
    ) -> Result<Vec<(&Instance, Option<Installation>)>> {
        let plan = |instance| {
            Ok((
                instance,
                Installation::plan(&self.root, instance, &self.deployment, generator, bundle)?,
            ))
        };
        let installations = self.list_own_instances().map(plan).collect::<Result<Vec<_>>>()?;
        for invitation in &generator.invitations {
            check_invitation(&self.root, invitation, bundle)?;
        }
        Ok(installations)
    }

    /// Fails if the manifest changes a fixed field of a directory that has moved.
    fn describe_changes(
        &self,
        generator: &Generator,
        installations: &[(&Instance, Option<Installation>)],
    ) -> Result<Vec<String>> {
        let (history, mut lines) = (History::read(&self.root, &self.owner)?, Vec::new());
        for (instance @ Instance { path, .. }, installation) in installations {
            let descriptions = match installation {
                Some(plan) => Some(plan.descriptions.clone()),
                None => history.describe_changes(path, &generator.generate_fields(instance)?)?,
            };
            lines.extend(descriptions.iter().flatten().map(|line| format!("{path}/{line}")));
            if OwnerRequest::Freeze.get_marker(&self.root.join(path).join(CONFIG)).is_set() {
                lines.push(format!("{path} is frozen until `nestsig unfreeze`"));
            }
        }
        Ok(lines)
    }

    fn review_bundle(&mut self, bundle: &Bundle) -> Result<()> {
        let (generator, code) =
            (Generator::new(&self.deployment, &bundle.keys)?, compute_digest(bundle)?);
        let mut lines = review::describe_deployment(&self.deployment, &generator, &self.owner)?;
        lines.extend(bundle.revoked_keys.iter().map(|pin| format!("revoked TLS key: {pin}")));
        let installations = self.plan_installations(&generator, bundle)?;
        lines.extend(self.describe_changes(&generator, &installations)?);
        let (history, mut is_installed) = (History::read(&self.root, &self.owner)?, true);
        for (Instance { path, .. }, installation) in installations {
            if installation.is_none() && !history.files.contains_key(path) {
                lines.push(format!("{path} is not here; to see its changes, {COPY_ADVICE}"));
            }
            is_installed &=
                installation.is_some_and(|plan| plan.state.confirmation_code == Some(code));
        }
        lines.push(format!("Confirmation code: {code}"));
        lines.push(if is_installed {
            "Compare it with the other owners. You have nothing left to install.".into()
        } else {
            "Check the above. If every other owner has the same code, repeat this command with --confirm CODE.".into()
        });
        self.lines.extend(lines);
        self.warnings.extend(review::review_policies(&self.deployment, &generator));
        Ok(())
    }

    fn install_instance(
        &self,
        instance @ Instance { path, role, name, .. }: &Instance,
        generator: &Generator,
        bundle: &Bundle,
        create_store: &dyn Fn(&Path) -> Result<()>,
        lines: &mut Vec<String>,
        warnings: &mut Vec<String>,
    ) -> Result<()> {
        let (directory, code) = (NodeDirectory::new(self.root.join(path)), compute_digest(bundle)?);
        let lock = directory.path().exists().then(|| directory.lock_directory()).transpose()?;
        let Some(mut installation) =
            Installation::plan(&self.root, instance, &self.deployment, generator, bundle)?
        else {
            lines.push(format!("{path} is not here: repeat this command on its machine"));
            return Ok(());
        };
        installation.write_files(code)?;
        drop(lock);
        let (is_new, activation) =
            (installation.state.confirmation_code.is_none(), installation.activation);
        let signer = self.deployment.manifest.signers.get(name);
        if let Some((approver, _)) = signer.and_then(|signer| signer.policy.get_approver())
            && installation.changes_enrollments
            && instance.replica_index == 0
        {
            lines.push(format!(
                "Give {path}/{ENROLLMENTS} to the approver `{approver}` and send it SIGHUP, or it refuses new trees"
            ));
        }
        if is_new && installation.lacks_embedded_store() {
            lines.push(format!(
                "{path} has no record store: stop the former coordinator, and move its `store` here before the start"
            ));
        }
        installation
            .complete(instance, bundle, code, create_store)
            .with_context(|| path.clone())?;
        match (instance.is_node(), activation) {
            (true, _) if is_new => {
                // `settings` may name a file that exists only on the host.
                let report = check_file(&directory.join(CONFIG));
                let findings = report
                    .map_or_else(|error| vec![format!("{error:#}")], |report| report.warnings);
                warnings.extend(findings.iter().map(|warning| format!("{role} {name}: {warning}")));
                lines.push(format!("Start on its host: nestsig {role} --config {path}/{CONFIG}"));
            }
            (true, Some(Activation::Restart)) => {
                lines.push(format!("Restart the process of {path}"))
            }
            (true, Some(Activation::Reload)) => {
                lines.push(format!("Send SIGHUP to the process of {path}"))
            }
            (false, _) if is_new || activation.is_some() => lines.push(format!("Ready: {path}")),
            _ => {}
        }
        Ok(())
    }
}

/// Hashes `value` as JSON with sorted fields.
fn compute_digest(value: &impl Serialize) -> Result<HexBytes<32>> {
    let mut value = serde_json::to_value(value)?;
    value.sort_all_objects();
    Ok(HexBytes(Sha256::digest(value.to_string()).into()))
}
