//! An owner's first step: a directory with new keys for each of its instances.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use nestsig_config::{KeyFile, KeyProtection, Name, SignerConfig, WitnessConfig, files};

use super::exchange::{KeysByPath, PublicKeys, write_json};
use super::installation::State;
use super::manifest::{Deployment, Instance, Role};
use crate::NodeDirectory;
use crate::file_names::{AUDIT_KEY, CEREMONY_STATE, CONFIG, REVOKED_KEYS, TLS_REQUEST};

/// The default `tree_history_file`.
const TREE_HISTORY: &str = "trees.store.bookmark";

/// Returns the path of a signer's identity file, relative to its directory.
pub(super) fn get_identity_path(name: &Name) -> String {
    format!("../{name}.identity.key")
}

/// Returns the keys of all of `owner`'s instances, and the number of those that it has created.
/// `saved_keys` has those whose directories have moved to their hosts.
pub(super) fn create_missing_keys(
    deployment: &Deployment,
    root: &Path,
    owner: &Name,
    saved_keys: &KeysByPath,
) -> Result<(KeysByPath, usize)> {
    let (mut keys, mut new_instances) = (KeysByPath::new(), Vec::new());
    for instance in deployment.instances.iter().filter(|instance| instance.owner == *owner) {
        let state = State::read(&root.join(&instance.path))?;
        match state.map(|state| state.keys).or_else(|| saved_keys.get(&instance.path).cloned()) {
            Some(entry) => drop(keys.insert(instance.path.clone(), entry)),
            None => new_instances.push(instance),
        }
    }
    for instance in &new_instances {
        // A replica that the manifest no longer lists also has the node's key.
        let suffix = format!("/{}.{}", instance.role, instance.name);
        let replicas = Vec::from_iter(
            keys.iter().chain(saved_keys).filter(|(path, _)| path.ends_with(&suffix)),
        );
        let source = replicas.iter().map(|(path, _)| root.join(path)).find(|path| path.exists());
        ensure!(
            !matches!(instance.role, Role::Signer | Role::Coordinator)
                || replicas.is_empty()
                || source.is_some(),
            "{}: a new replica needs the key of an existing one; put {} here for this command",
            instance.path,
            replicas[0].0
        );
        let entry = create_directory(instance, root, source.map(NodeDirectory::new).as_ref());
        keys.insert(instance.path.clone(), entry.with_context(|| instance.path.clone())?);
    }
    Ok((keys, new_instances.len()))
}

/// `source` is another replica of the same node.
fn create_directory(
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
                keys.audit_key = Some(directory.read_audit_public_key()?);
            }
            Role::Service => files::create_public_file(&directory.join(REVOKED_KEYS), "")?,
            Role::Group | Role::Client => {}
        }
        let creates_store = instance.role == Role::Coordinator && source.is_none();
        write_json(&directory.join(CEREMONY_STATE), &State::new(keys.clone(), creates_store))?;
        Ok(keys)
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
