//! The file that keeps every definition of a tree that a coordinator has had.
//!
//! A session's record has neither its tree's key nor its selector, so a repeat can be compared with it only
//! under the tree that signed. The file has one line of JSON per definition, and only grows.
//! Clients are granted records by their tree's name, so a name never gets a second definition.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;

use anyhow::{Result, ensure};
use nestsig_config::{CoordinatorConfig, HexBytes, Name};
use nestsig_coordinator::Coordinator;
use nestsig_host::settings::parse_key;
use nestsig_musig::GroupKey;
use serde::{Deserialize, Serialize};

#[derive(PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
struct Definition {
    tree: Name,
    child_keys: BTreeSet<HexBytes<33>>,
}

/// Its I/O errors are only logged, since a coordinator must start on a full disk.
pub(crate) struct TreeHistory {
    path: PathBuf,
}

impl TreeHistory {
    pub(crate) fn new(path: PathBuf) -> Self {
        Self { path }
    }

    /// Passes each recorded definition that `config` lacks to `coordinator`.
    pub(crate) fn restore_trees(&self, config: &CoordinatorConfig, coordinator: &mut Coordinator) {
        let configured = list_definitions(config);
        let recorded = self.read_definitions().inspect_err(|error| self.log_error(error));
        let former_trees = (recorded.into_iter().flatten())
            .filter(|definition| !configured.contains(definition))
            .filter_map(|Definition { tree, child_keys }| {
                let keys: Vec<_> =
                    child_keys.iter().map(parse_key).collect::<Result<_, _>>().ok()?;
                Some((tree.as_str().into(), GroupKey::new(keys).ok()?))
            });
        coordinator.add_former_trees(former_trees);
    }

    /// Fails if `config` gives a recorded name to other children. A definition that is recorded itself passes,
    /// since release 21bc6881 accepted that.
    pub(crate) fn check_names(&self, config: &CoordinatorConfig) -> Result<()> {
        let recorded = self.read_definitions().inspect_err(|error| self.log_error(error));
        let recorded = BTreeSet::from_iter(recorded.into_iter().flatten());
        let names = BTreeSet::from_iter(recorded.iter().map(|definition| &definition.tree));
        for Definition { tree, .. } in list_definitions(config).difference(&recorded) {
            ensure!(
                !names.contains(tree),
                "trees.{tree}: an earlier tree with other children had this name, and its records would be \
                 shared; use a new name, or if that tree was never used, delete its line in {}",
                self.path.display()
            );
        }
        Ok(())
    }

    /// Appends the definitions of `config` that the file lacks.
    pub(crate) fn record_trees(&self, config: &CoordinatorConfig) {
        if let Err(error) = self.append_definitions(list_definitions(config)) {
            self.log_error(&error);
        }
    }

    fn append_definitions(&self, mut definitions: BTreeSet<Definition>) -> io::Result<()> {
        for recorded in self.read_definitions()? {
            definitions.remove(&recorded);
        }
        if definitions.is_empty() {
            return Ok(());
        }
        // The first newline ends a line that a crash or a full disk has torn.
        let mut text = String::from("\n");
        for definition in &definitions {
            text += &(serde_json::to_string(definition)? + "\n");
        }
        let mut file = File::options().append(true).create(true).open(&self.path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        File::open(nestsig_config::files::get_parent_directory(&self.path))?.sync_all()
    }

    /// Returns the intact lines, oldest first.
    fn read_definitions(&self) -> io::Result<Vec<Definition>> {
        let contents = match fs::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            result => result?,
        };
        let lines = contents.split(|byte| *byte == b'\n');
        Ok(lines.filter_map(|line| serde_json::from_slice(line).ok()).collect())
    }

    fn log_error(&self, error: &io::Error) {
        tracing::error!(%error, "cannot use the history of trees in {}", self.path.display());
    }
}

fn list_definitions(config: &CoordinatorConfig) -> BTreeSet<Definition> {
    let keys: HashMap<_, _> =
        config.children.iter().map(|child| (&child.name, child.key)).collect();
    let definitions = config.trees.iter().map(|(tree, children)| Definition {
        tree: tree.clone(),
        child_keys: children.iter().filter_map(|child| keys.get(child).copied()).collect(),
    });
    definitions.collect()
}
