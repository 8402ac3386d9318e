//! The ceremony from one manifest, in which each owner repeats one command.
//!
//! | Step | Who | Writes |
//! |---|---|---|
//! | Create keys | Each owner | Its directories, and `OWNER.request` |
//! | Issue certificates | The CA's owner | `ceremony.bundle` |
//! | Review | Each owner | Nothing. It prints the confirmation code, a hash of the manifest and the bundle. |
//! | Install | Each owner, given that code | The files of its directories |
//!
//! The files on disk decide which step is next, so any command can be repeated. See
//! `journal/manifest-ceremony.md`.

mod exchange;
mod generate;
mod installation;
mod keys;
mod manifest;
mod merge;
mod review;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use nestsig_config::{HexBytes, Name, files};
use serde::Serialize;
use sha2::{Digest, Sha256};

use self::exchange::{BUNDLE_FILE, Bundle, Issuance, Request, issue_bundle, read_json, write_json};
use self::generate::Generator;
use self::installation::{Installation, State};
use self::manifest::{Deployment, Instance};
use crate::file_names::{CONFIG, ENROLLMENTS};
use crate::{Invitation, NodeDirectory, check_file};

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
        if saved_request.is_none() && self.is_on_host()? {
            // Without the request, nothing shows that the bundle has the owner's other keys.
            let bundle =
                bundle.filter(|bundle| bundle.manifest_digest == self.deployment.manifest_digest);
            let Some((bundle, code)) = bundle.zip(confirmation_code) else {
                bail!(
                    "expected --confirm and the {BUNDLE_FILE} of this manifest; the earlier steps run where {request_name} is"
                );
            };
            return self.install_bundle(&bundle, code, create_store);
        }
        let request = self.create_request(saved_request.unwrap_or_default())?;
        if self.owner == self.deployment.manifest.ca_owner {
            bundle = self.update_bundle(bundle)?;
        } else {
            bundle = self.accept_bundle(bundle, &request)?;
        }
        match (bundle, confirmation_code) {
            (Some(bundle), Some(code)) => self.install_bundle(&bundle, code, create_store),
            (Some(bundle), None) => self.review_bundle(&bundle),
            (None, Some(_)) => bail!("--confirm: there is no {BUNDLE_FILE} for this manifest yet"),
            (None, None) => Ok(()),
        }
    }

    fn list_own_instances(&self) -> impl Iterator<Item = &Instance> {
        self.deployment.instances.iter().filter(|instance| instance.owner == self.owner)
    }

    /// Returns whether only some of the owner's directories are here, and have been installed.
    fn is_on_host(&self) -> Result<bool> {
        let states =
            self.list_own_instances().map(|instance| State::read(&self.root.join(&instance.path)));
        let states = states.collect::<Result<Vec<_>>>()?;
        Ok(states.iter().any(Option::is_none)
            && states.iter().flatten().any(|state| state.confirmation_code.is_some()))
    }

    fn create_request(&mut self, mut request: Request) -> Result<Request> {
        let (keys, created_count) =
            keys::create_missing_keys(&self.deployment, &self.root, &self.owner, &request.keys)?;
        // It keeps the instances that the manifest has dropped, so that no key is ever created twice.
        request.keys.extend(keys);
        write_json(&self.root.join(Request::get_file_name(&self.owner)), &request)?;
        if created_count > 0 {
            self.lines.push(format!("Created keys in new directories: {created_count}"));
        }
        Ok(request)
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
        let line = match missing_instance {
            None if is_current => return Ok(bundle),
            Some(instance) if is_current => bail!(
                "{BUNDLE_FILE} has other keys for {} than yours. Tell the other owners not to confirm it, \
                 and send {request_name} to {ca_owner} again",
                instance.path
            ),
            None => format!(
                "{BUNDLE_FILE} is for another manifest, and you have no new keys to send. {next_step}"
            ),
            Some(_) => format!("Send {request_name} to {ca_owner}. {next_step}"),
        };
        self.lines.push(line);
        Ok(None)
    }

    fn update_bundle(&mut self, previous: Option<Bundle>) -> Result<Option<Bundle>> {
        let (bundle, replaced_paths) =
            match issue_bundle(&self.deployment, &self.root, previous.as_ref())? {
                Issuance::Complete(bundle, replaced_paths) => (bundle, replaced_paths),
                Issuance::MissingRequests(file_names) => {
                    self.lines.push(format!(
                        "Put these files from their owners here, and repeat this command: {}",
                        file_names.join(" ")
                    ));
                    return Ok(None);
                }
            };
        for path in replaced_paths {
            let Some(certificate) =
                previous.as_ref().and_then(|bundle| bundle.certificates.get(&path))
            else {
                continue;
            };
            let file_name =
                format!("replaced-{}.crt", &compute_digest(certificate)?.to_string()[..16]);
            files::ensure_public_file(&self.root.join(&file_name), certificate)?;
            self.warnings
                .insert(format!("{path} has a new TLS key; have every owner revoke {file_name}"));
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
        let plan =
            |instance| Ok((instance, Installation::plan(&self.root, instance, generator, bundle)?));
        let installations = self.list_own_instances().map(plan).collect::<Result<_>>()?;
        generator.invitations.iter().try_for_each(|invitation| self.check_tree_key(invitation))?;
        Ok(installations)
    }

    fn get_invitation_path(&self, tree: &Name) -> PathBuf {
        self.root.join(format!("{tree}.invitation"))
    }

    /// Fails if the tree had another key at an earlier installation. Wallets export their addresses
    /// from its invitation, which stays here when the nodes' directories move to their hosts.
    fn check_tree_key(&self, invitation: &Invitation) -> Result<()> {
        let path = self.get_invitation_path(&invitation.tree);
        if !path.exists() {
            return Ok(());
        }
        let expected = files::read_toml::<Invitation>(&path)?.compute_tree_key()?.key();
        let actual = invitation.compute_tree_key()?.key();
        ensure!(
            expected == actual,
            "{} has the key {expected}, but {BUNDLE_FILE} gives {actual}. Either an owner has created \
             new keys and must restore the earlier ones, or the members have changed: add the changed \
             groups and trees under new names",
            path.display()
        );
        Ok(())
    }

    fn review_bundle(&mut self, bundle: &Bundle) -> Result<()> {
        let (generator, code) =
            (Generator::new(&self.deployment, &bundle.keys)?, compute_digest(bundle)?);
        let mut lines = review::describe_deployment(&self.deployment, &generator, &self.owner)?;
        let mut is_installed = true;
        for (instance, installation) in self.plan_installations(&generator, bundle)? {
            is_installed &= installation
                .as_ref()
                .is_some_and(|plan| plan.state.confirmation_code == Some(code));
            let descriptions = installation.into_iter().flat_map(|plan| plan.descriptions);
            lines
                .extend(descriptions.map(|description| format!("{}/{description}", instance.path)));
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

    fn install_bundle(
        &mut self,
        bundle: &Bundle,
        code: HexBytes<32>,
        create_store: &dyn Fn(&Path) -> Result<()>,
    ) -> Result<()> {
        // The error omits the actual code, which must come from a review.
        ensure!(
            code == compute_digest(bundle)?,
            "--confirm: {code} is not the code of this manifest and {BUNDLE_FILE}; nothing was installed"
        );
        let generator = Generator::new(&self.deployment, &bundle.keys)?;
        self.plan_installations(&generator, bundle)?;
        let (mut lines, mut warnings) = (Vec::new(), Vec::new());
        for instance @ Instance { path, role, name, .. } in self.list_own_instances() {
            let directory = NodeDirectory::new(self.root.join(path));
            let lock = directory.path().exists().then(|| directory.lock_directory()).transpose()?;
            let Some(mut installation) =
                Installation::plan(&self.root, instance, &generator, bundle)?
            else {
                lines.push(format!("{path} is not here: repeat this command on its machine"));
                continue;
            };
            installation.write_files()?;
            drop(lock);
            let (is_new, has_changed) = (
                installation.state.confirmation_code.is_none(),
                !installation.descriptions.is_empty(),
            );
            let needs_restart = installation.needs_restart;
            let signer = self.deployment.manifest.signers.get(name);
            if let Some((approver, _)) = signer.and_then(|signer| signer.policy.get_approver())
                && installation.changes_enrollments
                && instance.replica_index == 0
            {
                lines.push(format!(
                    "Give {path}/{ENROLLMENTS} to the approver `{approver}` and send it SIGHUP, or it refuses new trees"
                ));
            }
            installation
                .complete(instance, bundle, code, create_store)
                .with_context(|| path.clone())?;
            match (instance.is_node(), is_new) {
                (true, true) => {
                    // `settings` may name a file that exists only on the host.
                    let report = check_file(&directory.join(CONFIG));
                    let findings = report
                        .map_or_else(|error| vec![format!("{error:#}")], |report| report.warnings);
                    warnings
                        .extend(findings.iter().map(|warning| format!("{role} {name}: {warning}")));
                    lines.push(format!(
                        "Start on its host: nestsig {role} --config {path}/{CONFIG}"
                    ));
                }
                (true, false) if needs_restart => {
                    lines.push(format!("Restart the process of {path}"))
                }
                (true, false) if has_changed => {
                    lines.push(format!("Send SIGHUP to the process of {path}"))
                }
                (false, _) if is_new || has_changed => lines.push(format!("Ready: {path}")),
                _ => {}
            }
        }
        for invitation in &generator.invitations {
            let path = self.get_invitation_path(&invitation.tree);
            files::replace_public_file(&path, files::encode_toml(invitation)?)?;
        }
        lines.push("Installed. Back up each signer: a lost key is lost funds.".into());
        self.lines.extend(lines);
        self.warnings.extend(warnings);
        Ok(())
    }
}

/// Hashes `value` as JSON with sorted fields.
fn compute_digest(value: &impl Serialize) -> Result<HexBytes<32>> {
    let mut value = serde_json::to_value(value)?;
    value.sort_all_objects();
    Ok(HexBytes(Sha256::digest(value.to_string()).into()))
}
