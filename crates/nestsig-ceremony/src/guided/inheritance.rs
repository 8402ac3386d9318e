//! What a new replica takes over from the existing ones: their freeze, and their owner's edits.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use nestsig_config::files;
use nestsig_host::owner::{OUTDATED_CAUSE, OwnerRequest};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::exchange::write_json;
use super::installation::{FieldsByFile, State};
use super::merge::{Change, apply_to_fields, list_changes, parse_fields};
use crate::file_names::{CEREMONY_STATE, CONFIG, ENROLLMENTS};

/// The fields of a configuration that say what may be signed. The others belong to one replica.
const SHARED_FIELDS: [&str; 5] = ["policy", "parents", "clients", "children", "trees"];

/// The shared fields of an existing replica.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct InheritedEdits {
    pub(super) source_path: String,
    generated_files: FieldsByFile,
    current_files: FieldsByFile,
}

impl InheritedEdits {
    /// Returns `None` if the replica has no edits.
    fn read(root: &Path, source_path: &str, state: &State) -> Result<Option<Self>> {
        let (mut generated_files, mut current_files) = (FieldsByFile::new(), FieldsByFile::new());
        for file_name in [CONFIG, ENROLLMENTS] {
            let Some(generated) = state.generated_files.get(file_name) else { continue };
            let path = root.join(source_path).join(file_name);
            let current = parse_fields(file_name, &files::read_text(&path)?)
                .with_context(|| path.display().to_string())?;
            generated_files.insert(file_name.into(), select_shared_fields(file_name, generated));
            current_files.insert(file_name.into(), select_shared_fields(file_name, &current));
        }
        let source_path = source_path.into();
        Ok((generated_files != current_files).then_some(Self {
            source_path,
            generated_files,
            current_files,
        }))
    }

    /// Returns what gives the generated fields `new` the result of their merge at the existing replica.
    pub(super) fn list_changes(&self, file_name: &str, new: &Value) -> Result<Vec<Change>> {
        let Some((base, current)) =
            self.generated_files.get(file_name).zip(self.current_files.get(file_name))
        else {
            return Ok(Vec::new());
        };
        let (new, mut merged) = (select_shared_fields(file_name, new), current.clone());
        let changes = list_changes(file_name, base, current, &new)
            .with_context(|| format!("it takes over the edits of {}", self.source_path))?;
        apply_to_fields(&mut merged, &changes)?;
        list_changes(file_name, &new, &new, &merged)
    }
}

fn select_shared_fields(file_name: &str, fields: &Value) -> Value {
    let mut fields = fields.clone();
    if let (CONFIG, Value::Object(table)) = (file_name, &mut fields) {
        table.retain(|name, _| SHARED_FIELDS.contains(&name.as_str()));
    }
    fields
}

/// Records in the directory `path` what it takes over from the installed ones among `source_paths`,
/// unless it is installed itself.
pub(super) fn inherit_restrictions<'a>(
    root: &Path,
    path: &str,
    source_paths: impl Iterator<Item = &'a String>,
) -> Result<()> {
    let directory = root.join(path);
    let Some(mut state) = State::read(&directory)?.filter(|state| !state.has_files()) else {
        return Ok(());
    };
    let get_marker = |path: &str| OwnerRequest::Freeze.get_marker(&root.join(path).join(CONFIG));
    let (mut has_source, mut is_frozen, mut edits) = (false, false, None::<InheritedEdits>);
    for source_path in source_paths {
        let Some(source) = State::read(&root.join(source_path))?.filter(State::has_files) else {
            continue;
        };
        let marker = get_marker(source_path);
        ensure!(
            !marker.has_cause(OUTDATED_CAUSE),
            "{source_path} was rolled back to older settings; put a current replica's directory here instead"
        );
        (has_source, is_frozen) = (true, is_frozen || marker.is_set());
        let Some(new) = InheritedEdits::read(root, source_path, &source)? else { continue };
        let first = edits.get_or_insert(new.clone());
        ensure!(
            first.current_files == new.current_files,
            "{} and {source_path} have different edits; leave only the one here that the new replica follows",
            first.source_path
        );
    }
    if !has_source {
        return Ok(());
    }
    match (is_frozen, get_marker(path)) {
        (true, marker) if !marker.is_set() => marker.record_request(OwnerRequest::Freeze)?,
        (true, _) => {}
        (false, marker) => marker.remove_file()?,
    }
    state.inherited_edits = edits;
    write_json(&directory.join(CEREMONY_STATE), &state)
}
