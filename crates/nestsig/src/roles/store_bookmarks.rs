//! Connects the store's gate to the children and the file that keep its bookmarks.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use nestsig_node::coordinator::{BookmarkEvent, Coordinator};
use nestsig_node::wire::Bookmark;
use nestsig_runtime::Handle;
use nestsig_store::{BookmarkPayload, StoreGate};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// Beside the configuration file. It detects an old store after a restart of all nodes.
const BOOKMARK_FILE_NAME: &str = "store.bookmark";
/// How long calls wait for a child that does not connect. Its trees cannot sign before it does.
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(1);
const SERVER_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(super) struct BookmarkExchange {
    gate: Arc<StoreGate>,
    file_path: PathBuf,
    /// Changes with each [`BookmarkEvent::Collected`].
    collections: watch::Receiver<()>,
}

impl BookmarkExchange {
    /// Passes the bookmarks of the file and of `coordinator`'s children to `gate`.
    pub(super) fn new(
        gate: Arc<StoreGate>,
        config_path: &Path,
        coordinator: &mut Coordinator,
    ) -> Self {
        let file_path = config_path.with_file_name(BOOKMARK_FILE_NAME);
        if let Ok(payload) = fs::read(&file_path).unwrap_or_default().try_into() {
            gate.submit_bookmark(&payload);
        }
        let ((collection_sender, collections), listener_gate) = (watch::channel(()), gate.clone());
        coordinator.get_bookmark_relay().set_listener(move |event| match event {
            BookmarkEvent::Returned(bookmark) => listener_gate.submit_bookmark(&bookmark.payload),
            BookmarkEvent::Collected => collection_sender.send_replace(()),
        });
        Self { gate, file_path, collections }
    }

    /// Runs the gate of the coordinator behind `handle`.
    pub(super) async fn run_tasks(self, handle: Handle<Coordinator>) -> Infallible {
        let Self { gate, file_path, mut collections } = self;
        let (payload_sender, payloads) = watch::channel([0; _]);
        let issuer = u128::from(gate.get_issuer()).to_be_bytes();
        let publish_bookmark = |payload| {
            payload_sender.send_replace(payload);
            handle.apply_update(Box::new(move |coordinator, _| {
                coordinator.get_bookmark_relay().publish_bookmark(Bookmark { issuer, payload });
            }));
        };
        let collect_bookmarks = async {
            let mut is_first_collection = true;
            loop {
                if let Some(server_index) = gate.start_collection() {
                    if !std::mem::take(&mut is_first_collection) {
                        collections.mark_unchanged();
                        handle.apply_update(Box::new(|coordinator, _| {
                            coordinator.get_bookmark_relay().collect_again();
                        }));
                    }
                    let _ = timeout(COLLECTION_TIMEOUT, collections.changed()).await;
                    gate.finish_collection(server_index);
                }
                sleep(SERVER_POLL_INTERVAL).await;
            }
        };
        tokio::spawn(async move {
            if let Err(error) = write_payloads(&file_path, payloads).await {
                tracing::warn!(%error, "cannot write {}, so only children keep bookmarks", file_path.display());
            }
        });
        tokio::select! {
            biased;
            never = collect_bookmarks => never,
            never = gate.run_tasks(publish_bookmark) => never,
        }
    }
}

/// Overwrites the file in place and without a sync, since an older bookmark is still valid.
async fn write_payloads(
    path: &Path,
    mut payloads: watch::Receiver<BookmarkPayload>,
) -> io::Result<()> {
    while payloads.changed().await.is_ok() {
        let (path, payload) = (path.to_owned(), *payloads.borrow_and_update());
        let write_file = move || {
            File::options()
                .write(true)
                .create(true)
                .truncate(false)
                .open(path)?
                .write_all_at(&payload, 0)
        };
        tokio::task::spawn_blocking(write_file).await??;
    }
    Ok(())
}
