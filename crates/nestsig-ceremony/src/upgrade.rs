//! Converts the configuration of a coordinator that predates store witnesses.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use nestsig_config::files::{self, FileLock};
use nestsig_config::{ConfigFields, CoordinatorConfig, StoreWitnessPeer};
use toml_edit::{DocumentMut, Item, RawString, TableLike, value};

use crate::edit::{edit_toml, encode_item};

/// A valid, converted configuration that is not written yet. It excludes other edits of its file.
pub struct ConfigUpgrade {
    path: PathBuf,
    text: String,
    config: CoordinatorConfig,
    /// The audit spool that was named after `bookmark_file`.
    spool_path: Option<PathBuf>,
    _lock: FileLock,
}

impl ConfigUpgrade {
    /// Converts the file at `path` in memory. Without `witnesses`, it keeps those that the file has.
    pub fn prepare(
        path: &Path,
        witnesses: &[StoreWitnessPeer],
        is_test_cluster: bool,
    ) -> Result<Self> {
        let lock = files::lock_files([path])?;
        // Unlike the editor's, this parser's errors quote no line of what may be a secret key.
        let bookmark_path = ConfigFields::read(path)?.get_path("bookmark_file");
        let spool_path = bookmark_path.map(|path| path.with_added_extension("audit"));
        let text =
            edit_toml(path, |document| convert_document(document, witnesses, is_test_cluster))
                .with_context(|| path.display().to_string())?;
        let config = CoordinatorConfig::parse(&text, path)?;
        Ok(Self { path: path.into(), text, config, spool_path, _lock: lock })
    }

    /// Returns the converted configuration.
    pub fn get_config(&self) -> &CoordinatorConfig {
        &self.config
    }

    /// Replaces the file atomically, once the coordinator will find the lines of its audit spool.
    pub fn write_file(self) -> Result<()> {
        if let Some(source) = self.spool_path.filter(|path| path.exists()) {
            copy_spool(&source, &CoordinatorConfig::get_audit_spool_path(&self.path))
                .with_context(|| format!("cannot copy the audit spool {}", source.display()))?;
        }
        Ok(files::replace_public_file(&self.path, self.text)?)
    }
}

fn copy_spool(source: &Path, destination: &Path) -> Result<()> {
    let content = std::fs::read(source)?;
    // Its reserved space is zeros.
    let has_lines = content.iter().any(|byte| *byte != 0);
    if has_lines && !std::fs::read(destination).is_ok_and(|existing| existing == content) {
        files::create_secret_file(destination, content)?;
    }
    Ok(())
}

fn convert_document(
    document: &mut DocumentMut,
    witnesses: &[StoreWitnessPeer],
    is_test_cluster: bool,
) -> Result<()> {
    let mut comments = String::new();
    if let Some(item) = remove_setting(document.as_table_mut(), "bookmark_file", &mut comments) {
        // The history of trees was named after it.
        let path = Path::new(item.as_str().context("bookmark_file: expected a path")?);
        let name = path.file_name().context("bookmark_file: expected a file name")?.display();
        let history_path = path.with_file_name(format!("trees.{name}"));
        document["tree_history_file"] = encode_item(&history_path)?;
        if let Some(mut key) = document.key_mut("tree_history_file") {
            key.leaf_decor_mut().set_prefix(std::mem::take(&mut comments));
        }
    }
    if is_test_cluster {
        get_table(document, "node")?.insert("test_cluster", value(true));
    }
    let store = get_table(document, "store")?;
    remove_setting(store, "failover_is_fenced", &mut comments);
    if !witnesses.is_empty() {
        set_witnesses(store, witnesses)?;
    }
    if !comments.is_empty() {
        let trailing = document.trailing().as_str().unwrap_or_default();
        document.set_trailing(format!("{trailing}{comments}"));
    }
    Ok(())
}

fn get_table<'a>(document: &'a mut DocumentMut, name: &str) -> Result<&'a mut dyn TableLike> {
    (document.get_mut(name).and_then(Item::as_table_like_mut))
        .with_context(|| format!("expected a coordinator's configuration, with a table [{name}]"))
}

/// Appends the comments above and beside the setting to `comments`.
fn remove_setting(table: &mut dyn TableLike, name: &str, comments: &mut String) -> Option<Item> {
    let (key, item) = table.get_key_value(name)?;
    let parts =
        [key.leaf_decor().prefix(), item.as_value().and_then(|value| value.decor().suffix())];
    let lines = parts.into_iter().flatten().filter_map(RawString::as_str).flat_map(str::lines);
    comments
        .extend(lines.map(str::trim).filter(|line| !line.is_empty()).flat_map(|line| [line, "\n"]));
    table.remove(name)
}

/// Writes an array with one line per witness, which is valid in every form of table.
fn set_witnesses(store: &mut dyn TableLike, witnesses: &[StoreWitnessPeer]) -> Result<()> {
    let mut item = encode_item(&witnesses)?;
    let array = item.as_array_mut().context("witnesses are not encoded as an array")?;
    array.iter_mut().for_each(|witness| witness.decor_mut().set_prefix("\n  "));
    array.set_trailing_comma(true);
    array.set_trailing("\n");
    // An assignment keeps the comments above an existing key.
    *store.entry("witnesses").or_insert(Item::None) = item;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEADER: &str = "grpc_listen = '127.0.0.1:1' # gRPC
        http_listen = '127.0.0.1:2'
        audit_secret_key = 'audit.key'
        node.name = 'coordinator'
        tls = { ca = 'ca.crt', certificate = 'tls.crt', key = 'tls.key' }\n";

    fn list_witnesses(count: usize) -> Vec<StoreWitnessPeer> {
        (0..count).map(|index| format!("w{index}=host{index}:7100").parse().unwrap()).collect()
    }

    #[test]
    fn upgrade_keeps_comments_and_file_names_and_is_idempotent() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("config.toml");
        let volume = directory.path().join("volume");
        std::fs::create_dir(&volume).unwrap();
        std::fs::write(volume.join("mark.audit"), "{}\n\0").unwrap();
        let bookmark = "# above\nbookmark_file = 'volume/mark' # beside\n";
        for store in [
            "[store]\nkind = 'postgres'\n# first\nfailover_is_fenced = true # second\nurl_file = 'url'\n[trees]",
            "store = { kind = 'postgres', failover_is_fenced = true, url_file = 'url' } # first # second",
            "store.kind = 'postgres'\r\n# first\r\nstore.failover_is_fenced = true # second\r\nstore.url_file = 'url'",
        ] {
            std::fs::write(&path, [HEADER, bookmark, store].concat()).unwrap();
            let texts = [4, 4, 0].map(|count| {
                let upgrade = ConfigUpgrade::prepare(&path, &list_witnesses(count), false).unwrap();
                upgrade.write_file().unwrap();
                std::fs::read_to_string(&path).unwrap()
            });
            assert!(texts.iter().all(|text| *text == texts[0]), "{texts:#?}");
            for comment in ["# gRPC", "# above", "# beside", "# first", "# second"] {
                assert!(texts[0].contains(comment), "expected {comment} in {}", texts[0]);
            }
            let config = CoordinatorConfig::load(&path).unwrap();
            assert_eq!(config.store.get_witnesses(), list_witnesses(4));
            assert_eq!(config.get_tree_history_path(&path), volume.join("trees.mark"));
            let spool = std::fs::read(CoordinatorConfig::get_audit_spool_path(&path)).unwrap();
            assert_eq!(spool, b"{}\n\0");
        }
    }

    #[test]
    fn only_a_test_cluster_may_have_fewer_than_four_witnesses() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        std::fs::write(&path, format!("{HEADER}[store]\nkind = 'embedded'\ndirectory = 's'"))
            .unwrap();
        let error = ConfigUpgrade::prepare(&path, &list_witnesses(3), false).err().unwrap();
        assert!(error.to_string().contains("expected 4 to 16, got 3"), "{error}");
        ConfigUpgrade::prepare(&path, &list_witnesses(3), true).unwrap();
    }
}
