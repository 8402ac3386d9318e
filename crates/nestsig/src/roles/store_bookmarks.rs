//! Connects the store's gate to the children and the file that keep its bookmarks.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use nestsig_config::CoordinatorConfig;
use nestsig_node::coordinator::{BookmarkEvent, CollectionProgress, Coordinator};
use nestsig_node::wire::Bookmark;
use nestsig_runtime::{Handle, IoThread};
use nestsig_store::{BookmarkKey, BookmarkPayload, CollectedBookmarks, StoreGate};
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

use super::bookmark_file::BookmarkFile;
use super::coordinator::{build_node_options, create_machine};

/// How long a collection waits for a replica that does not answer. It cannot sign before it does.
pub(crate) const COLLECTION_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct BookmarkExchange {
    gate: Arc<StoreGate>,
    file: Arc<BookmarkFile>,
    /// The fields of the last [`BookmarkEvent::Collected`].
    progress: watch::Receiver<(u64, CollectionProgress)>,
}

impl BookmarkExchange {
    /// Passes the bookmarks of the file and of `coordinator`'s children to `gate`.
    pub(super) fn new(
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
            BookmarkEvent::Returned(bookmarks) => {
                listener_gate.submit_bookmarks(&list_payloads(&bookmarks))
            }
            BookmarkEvent::Connected => listener_gate.request_bookmark(),
            BookmarkEvent::Confirmed(index) => listener_gate.confirm_bookmark(index),
            BookmarkEvent::Collected(index, progress) => _ = sender.send_replace((index, progress)),
        });
        Ok(Self { gate, file, progress })
    }

    /// Runs the gate of the coordinator behind `handle`.
    pub(super) async fn run_tasks(self, handle: Handle<Coordinator>) -> Infallible {
        let Self { gate, file, progress } = self;
        let issuer = u128::from(gate.get_issuer()).to_be_bytes();
        let publish_bookmark = |payload, confirmation_index| {
            file.set_payload(payload);
            handle.apply_update(Box::new(move |coordinator, _| {
                let relay = coordinator.get_bookmark_relay();
                relay.publish_bookmark(Bookmark { issuer, payload });
                if let Some(index) = confirmation_index {
                    relay.request_confirmation(index);
                }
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
            never = file.clone().write_payloads() => never,
        }
    }
}

fn list_payloads(bookmarks: &[Bookmark]) -> Vec<BookmarkPayload> {
    bookmarks.iter().map(|bookmark| bookmark.payload).collect()
}

/// Waits until collection `index` is complete, or after [`COLLECTION_TIMEOUT`] has any answer.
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
pub(crate) async fn collect_bookmarks(
    config: &CoordinatorConfig,
    config_path: &Path,
    collection_timeout: Duration,
) -> Result<CollectedBookmarks> {
    let (mut coordinator, (sender, mut events)) =
        (create_machine(config)?, mpsc::unbounded_channel());
    coordinator.get_bookmark_relay().set_listener(move |event| _ = sender.send(event));
    let (thread, options) = (IoThread::start()?, build_node_options(config)?);
    let _handle = thread.spawn_node(coordinator, options, |_, _| {})?;
    let mut payload_lists = Vec::new();
    let receive_payloads = async {
        while let Some(event) = events.recv().await {
            match event {
                BookmarkEvent::Returned(bookmarks) => payload_lists.push(list_payloads(&bookmarks)),
                BookmarkEvent::Collected(_, CollectionProgress::Complete) => break,
                BookmarkEvent::Collected(..)
                | BookmarkEvent::Connected
                | BookmarkEvent::Confirmed(_) => {}
            }
        }
    };
    if timeout(collection_timeout, receive_payloads).await.is_err() {
        eprintln!(
            "warning: a child did not connect within {collection_timeout:?} at one of its \
             addresses; this command continues without the bookmarks of that replica"
        );
    }
    Ok(CollectedBookmarks { payload_lists, ..read_own_bookmark(config, config_path)? })
}

/// Returns only the bookmark that the coordinator's file holds.
pub(crate) fn read_own_bookmark(
    config: &CoordinatorConfig,
    config_path: &Path,
) -> Result<CollectedBookmarks> {
    Ok(CollectedBookmarks {
        key: BookmarkKey::derive(&*config.read_audit_secret_key()?),
        file_bookmark: BookmarkFile::new(config, config_path).read_bookmark()?,
        payload_lists: Vec::new(),
    })
}
