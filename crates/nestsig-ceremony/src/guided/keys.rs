//! An owner's first step: a directory with new keys for each of its instances.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use nestsig_config::{KeyFile, KeyProtection, Name, SignerConfig, WitnessConfig, files};

use super::current::{read_current_keys, read_revoked_keys};
use super::exchange::{PublicKeys, Request, write_json};
use super::history::{History, read_invitations};
use super::inheritance::inherit_restrictions;
use super::installation::State;
use super::manifest::{Deployment, Instance, Role, get_node_name};
use crate::NodeDirectory;
use crate::file_names::{AUDIT_KEY, CEREMONY_STATE, CONFIG, REVOKED_KEYS, TLS_REQUEST};

/// The default `tree_history_file`.
const TREE_HISTORY: &str = "trees.store.bookmark";

/// Returns the path of a signer's identity file, relative to its directory.
pub(super) fn get_identity_path(name: &Name) -> String {
    format!("../{name}.identity.key")
}

/// Updates `request` from those of `owner`'s directories that are here, including the ones that the manifest
/// has dropped. Returns the paths of those. Writes nothing.
fn read_directories(
    deployment: &Deployment,
    root: &Path,
    owner: &Name,
    request: &mut Request,
) -> Result<BTreeSet<String>> {
    let mut present_paths = BTreeSet::from_iter(request.keys.keys().cloned());
    present_paths.retain(|path| root.join(path).join(CEREMONY_STATE).exists());
    present_paths
        .extend(deployment.list_own_instances(owner).map(|instance| instance.path.clone()));
    present_paths.retain(|path| root.join(path).exists());
    for path in &present_paths {
        let directory = NodeDirectory::new(root.join(path));
        let Some(state) = State::read(directory.path())? else { continue };
        state.check_origin(path, deployment)?;
        request.keys.insert(path.clone(), read_current_keys(&directory, &state)?);
        request.revoked_keys.extend(read_revoked_keys(&directory)?);
    }
    Ok(present_paths)
}

/// Creates the directories of `owner`'s new instances, adds their keys to `request`, and describes that.
/// `request` keeps the instances that the manifest has dropped, so that no signer's key is ever created twice.
pub(super) fn create_missing_keys(
    deployment: &Deployment,
    root: &Path,
    owner: &Name,
    request: &mut Request,
) -> Result<Vec<String>> {
    let mut present_paths = read_directories(deployment, root, owner, request)?;
    let History { dropped_keys, revoked_keys, .. } = History::read(root, owner)?;
    request.revoked_keys.extend(revoked_keys);
    let (keys, mut lines) = (&mut request.keys, Vec::new());
    let new_instances =
        Vec::from_iter(deployment.list_own_instances(owner).filter(|Instance { path, .. }| {
            !present_paths.contains(path)
                && keys.get(path).is_none_or(|entry| dropped_keys.get(path) == Some(entry))
        }));
    for instance @ Instance { path, role, .. } in &new_instances {
        let is_replica = |other: &&String| get_node_name(other) == get_node_name(path);
        let has_shared_key = matches!(role, Role::Signer | Role::Coordinator);
        // A replica that the manifest still lists is the more likely to be current.
        let source = (present_paths.iter().filter(is_replica))
            .min_by_key(|other| !deployment.has_instance(other))
            .filter(|_| has_shared_key);
        let replicas = Vec::from_iter(keys.keys().filter(is_replica).map(String::as_str));
        ensure!(
            !has_shared_key || replicas.is_empty() || source.is_some(),
            "{path}: a new replica needs the key of an existing one; put {} here for this command",
            replicas.join(" or ")
        );
        lines.extend(source.map(|source| format!("Copied the key of {source} to {path}")));
        let source = source.map(|source| NodeDirectory::new(root.join(source)));
        let entry = create_directory(deployment, instance, root, source.as_ref());
        keys.insert(path.clone(), entry.with_context(|| path.clone())?);
        present_paths.insert(path.clone());
    }
    for Instance { path, .. } in
        deployment.list_own_instances(owner).filter(|instance| instance.is_node())
    {
        let replicas =
            present_paths.iter().filter(|other| get_node_name(other) == get_node_name(path));
        inherit_restrictions(root, path, replicas).with_context(|| path.clone())?;
    }
    transfer_store_creation(deployment, root, &present_paths)?;
    if !new_instances.is_empty() {
        lines.push(format!("Created keys in new directories: {}", new_instances.len()));
    }
    Ok(lines)
}

/// Lets the first coordinator create the store, if the manifest has dropped the one that was about to.
fn transfer_store_creation(
    deployment: &Deployment,
    root: &Path,
    present_paths: &BTreeSet<String>,
) -> Result<()> {
    let read_new_state =
        |path: &str| anyhow::Ok(State::read(&root.join(path))?.filter(|state| !state.has_files()));
    let Some(first) = deployment.get_replicas(&deployment.manifest.coordinator.name).next() else {
        return Ok(());
    };
    for path in present_paths.iter().filter(|path| !deployment.has_instance(path)) {
        if get_node_name(path) == get_node_name(&first.path)
            && let Some(dropped) = read_new_state(path)?.filter(|state| state.creates_store)
            && let Some(successor) = read_new_state(&first.path)?
            && read_invitations(root, deployment)?.is_empty()
        {
            for (path, mut state, creates_store) in
                [(&first.path, successor, true), (path, dropped, false)]
            {
                state.creates_store = creates_store;
                write_json(&root.join(path).join(CEREMONY_STATE), &state)?;
            }
        }
    }
    Ok(())
}

/// `source` is another replica of the same node.
fn create_directory(
    deployment: &Deployment,
    instance: &Instance,
    root: &Path,
    source: Option<&NodeDirectory>,
) -> Result<PublicKeys> {
    NodeDirectory::new(root.join(&instance.path)).create_atomically(|directory| {
        directory.create_request_file(&instance.name, &instance.list_certificate_hosts()?)?;
        let signing_request = files::read_text(&directory.join(TLS_REQUEST))?;
        let mut keys = PublicKeys { signing_request, ..PublicKeys::default() };
        match instance.role {
            Role::Witness => {
                WitnessConfig::create_signer_records(&directory.join(CONFIG))?;
                keys.witness_pin = Some(directory.read_tls_pin()?);
            }
            Role::Signer => {
                let protection = create_signer_key(&instance.name, directory, source)?;
                // The key is published only after its file has been decrypted once.
                keys.signer_key = Some(directory.read_signer_public_key(&protection)?);
            }
            Role::Coordinator => {
                create_audit_key(directory, source)?;
                // A replica of a coordinator whose audit key was replaced shows that too.
                let source_state = source.map(|source| State::read(source.path())).transpose()?;
                let first_key = source_state.flatten().and_then(|state| state.keys.audit_key);
                keys.audit_key = first_key.or(Some(directory.read_audit_public_key()?));
            }
            Role::Service => files::create_public_file(&directory.join(REVOKED_KEYS), "")?,
            Role::Group | Role::Client => {}
        }
        let creates_store = instance.role == Role::Coordinator
            && source.is_none()
            && read_invitations(root, deployment)?.is_empty();
        let state = State::new(keys, creates_store, deployment.manifest.test_cluster);
        write_json(&directory.join(CEREMONY_STATE), &state)?;
        read_current_keys(directory, &state)
    })
}

/// Each replica's key file is encrypted to an identity of its own.
fn create_signer_key(
    name: &Name,
    directory: &NodeDirectory,
    source: Option<&NodeDirectory>,
) -> Result<KeyProtection> {
    let identity_path = directory.join(&get_identity_path(name));
    if !identity_path.exists() {
        KeyProtection::create_identity_file(&identity_path)?;
    }
    let protection = KeyProtection::IdentityFile(identity_path);
    match source {
        None => directory.generate_signer_key(&protection)?,
        Some(source) => {
            let secret_key = find_key_file(name, source)?.read_secret_key()?;
            directory.get_key_file(&protection).write_secret_key(&secret_key)?;
        }
    }
    Ok(protection)
}

fn find_key_file(name: &Name, directory: &NodeDirectory) -> Result<KeyFile> {
    if directory.join(CONFIG).exists() {
        return Ok(SignerConfig::load(&directory.join(CONFIG))?.key);
    }
    Ok(directory
        .get_key_file(&KeyProtection::IdentityFile(directory.join(&get_identity_path(name)))))
}

fn create_audit_key(directory: &NodeDirectory, source: Option<&NodeDirectory>) -> Result<()> {
    let Some(source) = source else { return directory.generate_audit_key() };
    files::create_secret_file(
        &directory.join(AUDIT_KEY),
        &*files::read_secret_text(&source.join(AUDIT_KEY))?,
    )?;
    if source.join(TREE_HISTORY).exists() {
        files::create_public_file(
            &directory.join(TREE_HISTORY),
            std::fs::read(source.join(TREE_HISTORY))?,
        )?;
    }
    Ok(())
}
