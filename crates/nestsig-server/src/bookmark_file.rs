//! The file that keeps a coordinator's latest bookmark across a restart of all nodes.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nestsig_config::CoordinatorConfig;
use nestsig_host::parent_bookmarks::overwrite_file;
use nestsig_runtime::Dependency;
use nestsig_store::{BookmarkPayload, FileBookmark};
use nestsig_wire::machine::Metric;
use tokio::sync::watch;

const DEFAULT_FILE_NAME: &str = "store.bookmark";
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A write that takes longer counts as failed until it completes.
const WRITE_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct BookmarkFile {
    path: PathBuf,
    /// The latest payload, with its index.
    latest_payload: watch::Sender<Option<(u64, BookmarkPayload)>>,
    has_write_failed: AtomicBool,
}

impl BookmarkFile {
    pub(crate) fn new(config: &CoordinatorConfig, config_path: &Path) -> Self {
        let path = config.bookmark_file.clone();
        Self {
            path: path.unwrap_or_else(|| config_path.with_file_name(DEFAULT_FILE_NAME)),
            latest_payload: watch::Sender::default(),
            has_write_failed: AtomicBool::new(false),
        }
    }

    /// Returns `None` if the file is missing or empty. Another length is an error: the file may have
    /// another purpose, and no write would make a longer one valid.
    pub(crate) fn read_bookmark(&self) -> Result<Option<FileBookmark>> {
        let path = self.path.display();
        let content = match fs::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            result => result.with_context(|| format!("cannot read bookmark_file {path}"))?,
        };
        let (expected, actual) = (size_of::<BookmarkPayload>(), content.len());
        ensure!(
            actual == 0 || actual == expected,
            "bookmark_file {path}: expected {expected} bytes, got {actual}; correct the setting, or \
             delete the file"
        );
        Ok(content.try_into().ok().map(|payload| FileBookmark { path: self.path.clone(), payload }))
    }

    pub(crate) fn get_path(&self) -> &Path {
        &self.path
    }

    /// Fails if the file cannot be written, unless its disk is full: reads must work then.
    pub(crate) fn check_writable(&self) -> Result<()> {
        let is_disk_full =
            |kind| [ErrorKind::StorageFull, ErrorKind::QuotaExceeded].contains(&kind);
        match File::options().append(true).create(true).open(&self.path) {
            Err(error) if !is_disk_full(error.kind()) => Err(error).with_context(|| {
                let path = self.path.display();
                format!("cannot write {path}; set bookmark_file to a path on a writable volume")
            }),
            _ => Ok(()),
        }
    }

    pub(crate) fn set_payload(&self, index: u64, payload: BookmarkPayload) {
        self.latest_payload.send_replace(Some((index, payload)));
    }

    /// Writes the latest payload, and passes its index to `report_write`, or `None` on an error.
    pub(crate) async fn write_payloads(
        self: Arc<Self>,
        report_write: impl Fn(Option<u64>),
    ) -> Infallible {
        let report_failure = |error: io::Error| {
            report_write(None);
            if !self.has_write_failed.swap(true, Ordering::Relaxed) {
                tracing::error!(%error, "cannot write {}; retrying", self.path.display());
            }
        };
        let mut payloads = self.latest_payload.subscribe();
        loop {
            let payload = *payloads.borrow_and_update();
            if let Some((index, payload)) = payload {
                let file = self.clone();
                let write_file = move || overwrite_file(&file.path, &payload);
                let mut write = tokio::task::spawn_blocking(write_file);
                let result = match tokio::time::timeout(WRITE_TIMEOUT, &mut write).await {
                    Ok(result) => result,
                    Err(elapsed) => {
                        report_failure(elapsed.into());
                        write.await
                    }
                };
                if let Err(error) = result.unwrap_or_else(|error| Err(error.into())) {
                    report_failure(error);
                    tokio::time::sleep(RETRY_INTERVAL).await;
                    continue;
                }
                report_write(Some(index));
                self.has_write_failed.store(false, Ordering::Relaxed);
            }
            // It cannot fail, because `self` holds the sender.
            let _ = payloads.changed().await;
        }
    }
}

impl Dependency for BookmarkFile {
    fn get_name(&self) -> &str {
        "bookmark file"
    }

    fn is_ready(&self) -> bool {
        !self.has_write_failed.load(Ordering::Relaxed)
    }

    fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        let help = "0 while the store's latest bookmark cannot be written to bookmark_file.";
        metrics.push(Metric::new("store_bookmark_file_writable", help, self.is_ready().into()));
    }
}
