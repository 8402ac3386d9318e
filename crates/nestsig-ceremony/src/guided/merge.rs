//! Three-way merges of generated files, which keep what an owner has changed by other means, such as
//! a revoked key or a freeze.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use nestsig_config::{Enrollment, encode_enrollments};
use serde_json::Value;
use toml_edit::DocumentMut;

use super::current::COPY_ADVICE;
use super::exchange::encode_json;
use crate::edit::encode_item;
use crate::file_names::{CLUSTER, CONFIG, DESCRIPTOR, ENROLLMENTS};

/// A field whose generated value has changed. `Value::Null` stands for an absent field.
pub(super) struct Change {
    pub(super) path: Vec<String>,
    pub(super) value: Value,
}

impl Change {
    pub(super) fn describe(&self, file_name: &str) -> String {
        let action = if self.value.is_null() { "remove" } else { "set" };
        format!("{file_name}: {action} {}", self.path.join("."))
    }

    /// Returns whether SIGHUP is known to apply this change of a node's configuration.
    pub(super) fn is_reloadable(&self) -> bool {
        matches!(
            Vec::from_iter(self.path.iter().map(String::as_str))[..],
            ["parents" | "children" | "trees" | "clients" | "signers" | "coordinators", ..]
                | ["policy" | "witnesses" | "cordoned", ..]
                | ["replication", "replicas"]
                | ["store", "witnesses"]
        )
    }
}

/// Returns a file's fields. Enrollments become a table by tree.
pub(super) fn parse_fields(file_name: &str, text: &str) -> Result<Value> {
    Ok(match file_name {
        CLUSTER => serde_json::from_str(text)?,
        ENROLLMENTS => {
            let lines = text.lines().filter(|line| !line.trim().is_empty());
            let entries = lines.map(|line| {
                let enrollment: Enrollment = serde_json::from_str(line)?;
                Ok((enrollment.tree.to_string(), serde_json::to_value(enrollment)?))
            });
            Value::Object(entries.collect::<Result<_>>()?)
        }
        _ => toml_edit::de::from_str(text)?,
    })
}

/// Returns the changes from `base` to `new` that `current` lacks. Fails if `current` has a third value
/// for one of them, or if one would change a key.
pub(super) fn list_changes(
    file_name: &str,
    base: &Value,
    current: &Value,
    new: &Value,
) -> Result<Vec<Change>> {
    if file_name == ENROLLMENTS {
        check_audit_keys(base, current, new)?;
    }
    let (mut changes, mut pending) = (Vec::new(), vec![(Vec::new(), base, current, new)]);
    while let Some((path, base, current, new)) = pending.pop() {
        if base == new || current == new {
            continue;
        }
        if let (Value::Object(base_table), Value::Object(_), Value::Object(new_table)) =
            (base, current, new)
        {
            for field in
                BTreeSet::from_iter(base_table.keys().chain(new_table.keys())).into_iter().rev()
            {
                let path = [&path[..], std::slice::from_ref(field)].concat();
                pending.push((path, &base[field], &current[field], &new[field]));
            }
            continue;
        }
        let field = path.join(".");
        if let Some(advice) =
            explain_fixed_field(file_name, &path).filter(|_| !base.is_null() && !new.is_null())
        {
            bail!("the manifest changes `{field}`, but {advice}");
        }
        if current != base && !has_only_generated_entries(base, current, new) {
            bail!(
                "`{field}` was edited, and the manifest changes it too; set it to {base} or to {new}"
            );
        }
        changes.push(Change { path, value: new.clone() });
    }
    Ok(changes)
}

/// Returns whether `current` is the list `base`, with some entries replaced by those of the same name in `new`.
fn has_only_generated_entries(base: &Value, current: &Value, new: &Value) -> bool {
    let (Value::Array(base), Value::Array(current), Value::Array(new)) = (base, current, new)
    else {
        return false;
    };
    base.len() == current.len()
        && base.iter().zip(current).all(|(old, entry)| {
            let has_same_name = entry["name"].is_string() && entry["name"] == old["name"];
            entry == old || (has_same_name && new.contains(entry))
        })
}

/// Fails if `new` still has an audit key that the owner has replaced by the coordinator's next one.
fn check_audit_keys(base: &Value, current: &Value, new: &Value) -> Result<()> {
    const FIELD: &str = "audit_public_key";
    for (tree, entry) in current.as_object().into_iter().flatten() {
        // Below the top level, the key may be a group's own.
        let is_from_coordinator =
            entry["key_path"][1].is_null() && entry["has_own_audit_key"].is_null();
        let replaced_key = Some(&base[tree][FIELD]).filter(|key| **key != entry[FIELD]);
        let mut new_entries = new.as_object().into_iter().flatten();
        ensure!(
            !is_from_coordinator || new_entries.all(|(_, new)| Some(&new[FIELD]) != replaced_key),
            "tree `{tree}` was enrolled with a new audit key, but the bundle has the former one. For the \
             coordinator, {COPY_ADVICE}"
        );
    }
    Ok(())
}

fn explain_fixed_field(file_name: &str, path: &[String]) -> Option<&'static str> {
    match (file_name, &Vec::from_iter(path.iter().map(String::as_str))[..]) {
        (DESCRIPTOR, ["key"])
        | (ENROLLMENTS, [_, "key_path"])
        | (CONFIG | CLUSTER, ["trees", _]) => {
            Some("other members mean another key: add the changed groups and trees under new names")
        }
        (CONFIG, ["store", "kind"]) => Some(
            "only `nestsig store init` converts a store: stop the coordinator, give it the replicated \
             [store] of the manifest's members, run that command, and repeat this one",
        ),
        (CONFIG, ["store", "member_id"]) => Some("a store keeps its members' IDs"),
        (CONFIG, ["replication", "index"]) => Some(
            "that loses the shared reservations: keep each replica at its position in `replicas`, and \
             put a new one at the position of the one that it replaces",
        ),
        _ => None,
    }
}

pub(super) fn apply_to_fields(fields: &mut Value, changes: &[Change]) -> Result<()> {
    for Change { path, value } in changes {
        let (field, parents) = path.split_last().context("expected a table")?;
        let table = parents.iter().fold(&mut *fields, |table, parent| &mut table[parent]);
        let table = table.as_object_mut().context("expected a table")?;
        match value {
            Value::Null => table.remove(field),
            value => table.insert(field.clone(), value.clone()),
        };
    }
    Ok(())
}

/// Returns `text` with `changes`. A TOML file keeps its comments.
pub(super) fn apply_changes(file_name: &str, text: &str, changes: &[Change]) -> Result<String> {
    if matches!(file_name, CLUSTER | ENROLLMENTS) {
        let mut fields = parse_fields(file_name, text)?;
        apply_to_fields(&mut fields, changes)?;
        if file_name == CLUSTER {
            return encode_json(&fields);
        }
        let entries = fields
            .as_object()
            .into_iter()
            .flatten()
            .map(|(_, entry)| serde_json::from_value(entry.clone()));
        return Ok(String::from_utf8(encode_enrollments(
            &entries.collect::<Result<Vec<_>, _>>()?,
        )?)?);
    }
    let mut document: DocumentMut = text.parse()?;
    for Change { path, value } in changes {
        let (field, parents) = path.split_last().context("expected a table")?;
        let table = parents.iter().fold(document.as_item_mut(), |table, parent| &mut table[parent]);
        let table = table.as_table_like_mut().context("expected a table")?;
        let old_item = table.remove(field);
        if !value.is_null() {
            let mut item = encode_item(value)?;
            if old_item.is_some_and(|item| item.is_array_of_tables()) {
                item = item.into_array_of_tables().map_or_else(|item| item, Into::into);
            }
            table.insert(field, item);
        }
    }
    Ok(document.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn merge_texts(base: &str, current: &str, new: &str) -> Result<String> {
        let [base_fields, current_fields, new_fields] =
            [base, current, new].map(|text| parse_fields(CONFIG, text).unwrap());
        apply_changes(
            CONFIG,
            current,
            &list_changes(CONFIG, &base_fields, &current_fields, &new_fields)?,
        )
    }

    #[test]
    fn edits_and_comments_survive_changes_of_other_fields() {
        let base = "parents = ['a']\nold = 1\n[policy]\nkind = 'rules'\n[[children]]\nname = 'a'\n";
        let current = base.replace("'rules'", "'rules'\nfrozen = true # incident");
        let new = "parents = ['a', 'b']\n[policy]\nkind = 'rules'\ntrees = ['t']\n[nonces]\nreserved = 5\n\
                   [[children]]\nname = 'a'\n[[children]]\nname = 'b'\n";
        let merged = merge_texts(base, &current, new).unwrap();
        assert!(merged.contains("frozen = true # incident"), "{merged}");
        let expected = new.replace("'rules'", "'rules'\nfrozen = true");
        assert_eq!(
            parse_fields(CONFIG, &merged).unwrap(),
            parse_fields(CONFIG, &expected).unwrap()
        );
        assert_eq!(merge_texts(base, &merged, new).unwrap(), merged);
    }

    #[test]
    fn list_entry_that_already_has_its_new_value_is_no_conflict() {
        let format_pins = |first: u8, second: u8| {
            format!(
                "witnesses = [{{ name = 'a', pin = {first} }}, {{ name = 'b', pin = {second} }}]"
            )
        };
        let (base, new) = (format_pins(1, 1), format_pins(2, 2));
        let merged = merge_texts(&base, &format_pins(2, 1), &new).unwrap();
        assert_eq!(parse_fields(CONFIG, &merged).unwrap(), parse_fields(CONFIG, &new).unwrap());
        merge_texts(&base, &format_pins(3, 1), &new).unwrap_err();
    }

    #[test]
    fn field_that_both_sides_changed_is_a_conflict() {
        for current in ["a.b = 2", "a.c = 1", "a = 1"] {
            let error = merge_texts("a.b = 1", current, "a.b = 3").unwrap_err();
            assert!(error.to_string().contains("was edited"), "{error}");
        }
    }
}
