//! Compares a store of a release up to 21bc6881 with that release's bookmarks. The store's witnesses have no
//! earlier state, so they would accept an older copy.
//!
//! The coordinator's first start decides, since only a running quorum can read a replicated store. `store upgrade`
//! makes the same comparison where it can, while the earlier release can still accept a loss.

mod bookmark;
mod children;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use nestsig_chain::SETTINGS_KEY;
use nestsig_config::{ConfigFields, CoordinatorConfig, StoreWitnessPeer};
use nestsig_coordinator::{Coordinator, FirstStart};
use nestsig_runtime::Handle;
use nestsig_store::{Consistency, RecordStore};
use nestsig_store_postgres::{PostgresConfig, UpgradeReader};
use nestsig_store_rocksdb::checkpoint::StoreView;
use tokio::runtime::Runtime;
use tokio::time::sleep;

use self::bookmark::{Bookmark, IDENTITY_KEY, RecordReader};
use self::children::{Collection, collect_bookmarks};

const DEFAULT_FILE_NAME: &str = "store.bookmark";
/// The pause after a read that the store has failed, as during an election.
const READ_RETRY_INTERVAL: Duration = Duration::from_millis(20);
const REFUSAL_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The bookmarks of a coordinator whose configuration is not upgraded yet.
pub struct EarlierBookmarks(Vec<Bookmark>);

impl EarlierBookmarks {
    /// Reads the coordinator's own file. Returns `None` if the configuration is upgraded.
    pub fn read_file(config_path: &Path) -> Result<Option<Self>> {
        let fields = ConfigFields::read(config_path)?;
        let path = match fields.get_path("bookmark_file") {
            Some(path) => path,
            None if fields.get::<Vec<StoreWitnessPeer>>("store.witnesses").is_some() => {
                return Ok(None);
            }
            None => config_path.with_file_name(DEFAULT_FILE_NAME),
        };
        Ok(Some(Self(Vec::from_iter(Bookmark::read_file(&path)?))))
    }

    /// Adds those of the children of `config` that answer.
    pub fn ask_children(mut self, config: &CoordinatorConfig) -> Self {
        let collection =
            create_runtime().and_then(|runtime| runtime.block_on(collect_bookmarks(config)));
        // The first start asks again, and reports any error.
        self.0.extend(collection.into_iter().flat_map(|collection| collection.bookmarks));
        self
    }

    /// Checks an embedded store. The directory of a replicated member may lag, and so proves nothing.
    pub fn check_directory(&self, directory: &Path) -> Result<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        let view = StoreView::open(directory);
        self.check_store(&view.context("cannot compare the store with its bookmarks")?)
    }

    /// Checks a PostgreSQL store.
    pub fn check_postgres(&self, config: &PostgresConfig) -> Result<()> {
        let runtime = create_runtime()?;
        let reader = runtime.block_on(UpgradeReader::connect(config))?;
        self.check_store(&(runtime, reader))
    }

    fn check_store(&self, store: &dyn RecordReader) -> Result<()> {
        let Some(loss) = describe_first_loss(&self.0, store)? else { return Ok(()) };
        bail!(
            "the store is refused: {loss}. Put the current store back, or accept the loss with the previous \
             release's `nestsig store recover --accept-data-loss`. Then repeat this command"
        )
    }
}

fn create_runtime() -> Result<Runtime> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?)
}

fn describe_first_loss(bookmarks: &[Bookmark], store: &dyn RecordReader) -> Result<Option<String>> {
    bookmarks.iter().find_map(|bookmark| bookmark.describe_loss(store).transpose()).transpose()
}

/// Lets the coordinator of `handle` give `store` its first witnesses, once that has passed the bookmarks.
pub(crate) async fn guard_first_start(
    config: CoordinatorConfig,
    config_path: PathBuf,
    store: Arc<dyn RecordStore>,
    handle: Handle<Coordinator>,
) {
    // The history of trees is named after the bookmark file.
    let history_path = config.get_tree_history_path(&config_path);
    let file_name = history_path.file_name().and_then(|name| name.to_str()?.strip_prefix("trees."));
    let file_path = history_path.with_file_name(file_name.unwrap_or(DEFAULT_FILE_NAME));
    let set_state =
        |state| handle.apply_update(Box::new(|machine, _| machine.set_first_start(state)));
    loop {
        let keys = vec![SETTINGS_KEY.into(), IDENTITY_KEY.into()];
        let is_earlier_store = match store.get(keys, Consistency::Linearizable).await.as_deref() {
            Ok([None, identity]) => identity.is_some() || file_path.exists(),
            Ok(_) => false,
            Err(_) => {
                sleep(READ_RETRY_INTERVAL).await;
                continue;
            }
        };
        if !is_earlier_store {
            return set_state(FirstStart::Allowed);
        }
        match find_loss(&config, &file_path, store.clone()).await {
            Ok(None) => return set_state(FirstStart::Allowed),
            Ok(Some(loss)) => set_state(FirstStart::Refused(loss)),
            Err(error) => set_state(FirstStart::Delayed(format!("{error:#}"))),
        }
        sleep(REFUSAL_RETRY_INTERVAL).await;
    }
}

async fn find_loss(
    config: &CoordinatorConfig,
    file_path: &Path,
    store: Arc<dyn RecordStore>,
) -> Result<Option<String>> {
    let file_bookmark = Bookmark::read_file(file_path)?;
    let Collection { mut bookmarks, silent_replicas, replica_count } =
        collect_bookmarks(config).await?;
    bookmarks.splice(..0, file_bookmark);
    let reader = (tokio::runtime::Handle::current(), store);
    let loss =
        tokio::task::spawn_blocking(move || describe_first_loss(&bookmarks, &reader)).await??;
    ensure!(
        loss.is_some() || 2 * silent_replicas.len() <= replica_count,
        "expected the bookmarks of half of the children's replicas, but {} do not answer",
        silent_replicas.join(", ")
    );
    Ok(loss)
}

impl RecordReader for StoreView {
    fn read_value(&self, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(self.get_record(key)?)
    }

    fn scan_keys(&self, start_key: &[u8]) -> Result<Vec<Bytes>> {
        Ok(StoreView::scan_keys(self, start_key)?)
    }
}

impl RecordReader for (Runtime, UpgradeReader) {
    fn read_value(&self, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(self.0.block_on(self.1.read_value(key))?)
    }

    fn scan_keys(&self, start_key: &[u8]) -> Result<Vec<Bytes>> {
        Ok(self.0.block_on(self.1.scan_keys(start_key))?)
    }
}

impl RecordReader for (tokio::runtime::Handle, Arc<dyn RecordStore>) {
    fn read_value(&self, key: &[u8]) -> Result<Option<Bytes>> {
        let read = self.1.get(vec![Bytes::copy_from_slice(key)], Consistency::Linearizable);
        Ok(self.0.block_on(read)?.pop().flatten())
    }

    fn scan_keys(&self, start_key: &[u8]) -> Result<Vec<Bytes>> {
        Ok(self.0.block_on(self.1.scan_keys(Bytes::copy_from_slice(start_key)))?)
    }
}
