//! Connects the store's gate to the children and the file that keep its bookmarks.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use nestsig_config::CoordinatorConfig;
use nestsig_coordinator::{BookmarkEvent, CollectionProgress, Coordinator};
use nestsig_runtime::{Handle, IoThread};
use nestsig_store::{BookmarkKey, BookmarkPayload, CollectedBookmarks, HolderStatus, StoreGate};
use nestsig_wire::Bookmark;
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

use crate::bookmark_file::BookmarkFile;
use crate::coordinator::{build_node_options, create_machine};

/// How long a collection waits for a replica that does not answer. It cannot sign before it does.
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct BookmarkExchange {
    gate: Arc<StoreGate>,
    file: Arc<BookmarkFile>,
    /// The fields of the last [`BookmarkEvent::Collected`].
    progress: watch::Receiver<(u64, CollectionProgress)>,
}

impl BookmarkExchange {
    /// Passes the bookmarks of the file and of `coordinator`'s children to `gate`.
    pub(crate) fn new(
        gate: Arc<StoreGate>,
        file: Arc<BookmarkFile>,
        coordinator: &mut Coordinator,
    ) -> Result<Self> {
        file.check_writable()?;
        if let Some(bookmark) = file.read_bookmark()? {
            gate.submit_trusted_bookmark(bookmark);
        }
        let ((sender, progress), listener_gate) =
            (watch::channel(Default::default()), gate.clone());
        coordinator.get_bookmark_relay().set_listener(move |event| match event {
            BookmarkEvent::Returned(peer, bookmarks) => {
                listener_gate.submit_bookmarks(peer.0, &list_payloads(&bookmarks))
            }
            BookmarkEvent::Exchanged(bookmarks) => {
                listener_gate.submit_further_bookmarks(&list_payloads(&bookmarks))
            }
            BookmarkEvent::HoldersChanged { has_holders, is_reachable } => {
                listener_gate.set_holder_status(HolderStatus { has_holders, is_reachable })
            }
            BookmarkEvent::Connected => listener_gate.request_bookmark(),
            BookmarkEvent::Confirmed(index) => listener_gate.confirm_bookmark(index),
            BookmarkEvent::Collected(index, progress) => _ = sender.send_replace((index, progress)),
        });
        Ok(Self { gate, file, progress })
    }

    /// Runs the gate of the coordinator behind `handle`.
    pub(crate) async fn run_tasks(self, handle: Handle<Coordinator>) -> Infallible {
        let Self { gate, file, progress } = self;
        let issuer = u128::from(gate.get_issuer()).to_be_bytes();
        let publish_bookmark = |payload, index| {
            file.set_payload(index, payload);
            handle.apply_update(Box::new(move |coordinator, _| {
                let bookmark = Bookmark { issuer, payload };
                coordinator.get_bookmark_relay().publish_bookmark(index, bookmark);
            }));
        };
        let mut collection_count = 0;
        let collect_bookmarks = || {
            let index = collection_count;
            collection_count += 1;
            if index > 0 {
                handle.apply_update(Box::new(move |coordinator, _| {
                    coordinator.get_bookmark_relay().collect_again(index);
                }));
            }
            wait_for_collection(progress.clone(), index)
        };
        tokio::select! {
            biased;
            never = gate.run_tasks(collect_bookmarks, publish_bookmark) => never,
            never = file.clone().write_payloads(|index| gate.record_file_write(index)) => never,
        }
    }
}

fn list_payloads(bookmarks: &[Bookmark]) -> Vec<BookmarkPayload> {
    bookmarks.iter().map(|bookmark| bookmark.payload).collect()
}

/// Waits until collection `index` is complete, or after [`COLLECTION_TIMEOUT`] has sufficient answers.
async fn wait_for_collection(mut progress: watch::Receiver<(u64, CollectionProgress)>, index: u64) {
    let is_complete = |actual: &_| *actual == (index, CollectionProgress::Complete);
    let _ = timeout(COLLECTION_TIMEOUT, progress.wait_for(is_complete)).await;
    if progress.wait_for(|actual| *actual >= (index, CollectionProgress::Partial)).await.is_err() {
        // The coordinator has stopped.
        std::future::pending().await
    }
}

/// Returns the bookmarks that the coordinator's file holds, and those that its children return
/// within `collection_timeout`.
pub async fn collect_bookmarks(
    config: &CoordinatorConfig,
    config_path: &Path,
    collection_timeout: Duration,
) -> Result<CollectedBookmarks> {
    Ok(CollectedBookmarks {
        payload_lists: collect_payloads(config, collection_timeout).await?,
        key: BookmarkKey::derive(&*config.read_audit_secret_key()?),
        file_bookmark: BookmarkFile::new(config, config_path).read_bookmark()?,
    })
}

/// Like [`collect_bookmarks`], but only warns about a source that fails. An expired certificate or a
/// damaged file must not prevent a backup.
pub async fn collect_available_bookmarks(
    config: &CoordinatorConfig,
    config_path: &Path,
) -> CollectedBookmarks {
    fn unwrap_or_warn<T: Default>(source: &str, result: Result<T>) -> T {
        result.unwrap_or_else(|error| {
            eprintln!("warning: continuing without {source}: {error:#}");
            T::default()
        })
    }
    let payload_lists = collect_payloads(config, COLLECTION_TIMEOUT).await;
    let file_bookmark = BookmarkFile::new(config, config_path).read_bookmark();
    CollectedBookmarks {
        // The children cannot be asked without the key, and the file counts under any key.
        key: config
            .read_audit_secret_key()
            .map_or_else(|_| BookmarkKey::derive(&[]), |secret| BookmarkKey::derive(&*secret)),
        payload_lists: unwrap_or_warn("the children's bookmarks", payload_lists),
        file_bookmark: unwrap_or_warn("the coordinator's own bookmark", file_bookmark),
    }
}

/// Returns what each replica returns within `collection_timeout`.
async fn collect_payloads(
    config: &CoordinatorConfig,
    collection_timeout: Duration,
) -> Result<Vec<Vec<BookmarkPayload>>> {
    let (mut coordinator, (sender, mut events)) =
        (create_machine(config)?, mpsc::unbounded_channel());
    coordinator.get_bookmark_relay().set_listener(move |event| _ = sender.send(event));
    let (thread, options) = (IoThread::start()?, build_node_options(config)?);
    let _handle = thread.spawn_node(coordinator, options, |_, _| {})?;
    let mut payloads_by_peer = BTreeMap::new();
    let receive_payloads = async {
        while let Some(event) = events.recv().await {
            match event {
                BookmarkEvent::Returned(peer, bookmarks) => {
                    payloads_by_peer.insert(peer, list_payloads(&bookmarks));
                }
                BookmarkEvent::Collected(_, CollectionProgress::Complete) => break,
                _ => {}
            }
        }
    };
    if timeout(collection_timeout, receive_payloads).await.is_err() {
        eprintln!(
            "warning: a child did not connect within {collection_timeout:?} at one of its \
             addresses; this command continues without the bookmarks of that replica"
        );
    }
    Ok(payloads_by_peer.into_values().collect())
}
