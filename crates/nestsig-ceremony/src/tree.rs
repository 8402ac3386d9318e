//! Assembling a tree at the coordinator.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use nestsig_config::{CoordinatorConfig, Name};
use toml_edit::{ArrayOfTables, DocumentMut, Item};

use crate::directory::read_audit_public_key;
use crate::edit::encode_item;
use crate::{Descriptor, Invitation, NodeDirectory, file_names};

impl NodeDirectory {
    /// Adds the tree `name` to a coordinator's configuration and writes the invitation for its
    /// `children` to `output_path`. A repeat updates their addresses. No tree can change its key.
    /// Also returns a warning for each address that it removes.
    pub fn add_tree(
        &self,
        name: &Name,
        children: &[Descriptor],
        output_path: &Path,
    ) -> Result<(Invitation, Vec<String>)> {
        let _lock = self.lock_directory()?;
        let mut config = CoordinatorConfig::load(&self.join(file_names::CONFIG))?;
        let mut child_names: Vec<_> = children.iter().map(|child| child.name.clone()).collect();
        child_names.sort();
        if let Some(mut existing) = config.trees.insert(name.clone(), child_names.clone()) {
            existing.sort();
            ensure!(
                existing == child_names,
                "tree `{name}` already exists with children {}",
                existing.join(", ")
            );
        }
        let mut warnings = Vec::new();
        for child in children {
            if let Some(existing) = config.children.iter().find(|entry| entry.name == child.name) {
                let (expected, actual) = (existing.key, child.key);
                ensure!(
                    expected == actual,
                    "key of child `{}`: expected {expected}, got {actual}",
                    child.name
                );
                let removed =
                    existing.addresses.iter().filter(|old| !child.addresses.contains(old));
                warnings.extend(removed.map(|address| {
                    format!("removing {address}, which the descriptor of `{}` lacks", child.name)
                }));
            }
            config.children.retain(|entry| entry.name != child.name);
            config.children.push(child.to_child_config());
        }
        config.validate()?;

        let audit_public_key = read_audit_public_key(&config.audit_secret_key)?;
        let keys = children.iter().map(|child| child.key);
        let invitation = Invitation::new(name.clone(), &config.node.name, audit_public_key, keys);
        invitation.compute_tree_key()?;
        invitation.write_file(output_path)?;
        self.edit_config(|document| {
            document["trees"].or_insert(toml_edit::table())[name.as_str()] =
                encode_item(&child_names)?;
            upsert_children(document, children)
        })?;
        Ok((invitation, warnings))
    }
}

fn upsert_children(document: &mut DocumentMut, children: &[Descriptor]) -> Result<()> {
    let mut tables: ArrayOfTables =
        std::mem::take(&mut document["children"]).into_array_of_tables().unwrap_or_default();
    for child in children {
        let existing = tables.iter_mut().find(|table| table["name"].as_str() == Some(&child.name));
        if let Some(table) = existing {
            table["addresses"] = encode_item(&child.addresses)?;
        } else {
            let table = encode_item(&child.to_child_config())?.into_table();
            tables.push(table.ok().context("a child is not encoded as a table")?);
        }
    }
    document["children"] = Item::ArrayOfTables(tables);
    Ok(())
}
