//! Connects the store's gate to the children and the file that keep its bookmarks.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use nestsig_config::CoordinatorConfig;
use nestsig_node::coordinator::{BookmarkEvent, Coordinator};
use nestsig_node::wire::Bookmark;
use nestsig_runtime::{Handle, IoThread};
use nestsig_store::{BookmarkKey, StoreGate, VoidedPositions};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::bookmark_file::BookmarkFile;
use super::coordinator::{build_node_options, create_machine};

/// How long calls wait for a child that does not connect. Its trees cannot sign before it does.
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(1);
const SERVER_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long `store recover` waits for a child that does not connect.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct BookmarkExchange {
    gate: Arc<StoreGate>,
    file: Arc<BookmarkFile>,
    /// Changes with each [`BookmarkEvent::Collected`].
    collections: watch::Receiver<()>,
}

impl BookmarkExchange {
    /// Passes the bookmarks of the file and of `coordinator`'s children to `gate`.
    pub(super) fn new(
        gate: Arc<StoreGate>,
        file: Arc<BookmarkFile>,
        coordinator: &mut Coordinator,
    ) -> Result<Self> {
        file.check_writable()?;
        file.read_payload()?.iter().for_each(|payload| gate.submit_bookmark(payload));
        let ((collection_sender, collections), listener_gate) = (watch::channel(()), gate.clone());
        coordinator.get_bookmark_relay().set_listener(move |event| match event {
            BookmarkEvent::Returned(bookmark) => listener_gate.submit_bookmark(&bookmark.payload),
            BookmarkEvent::Connected => listener_gate.request_bookmark(),
            BookmarkEvent::Collected => collection_sender.send_replace(()),
        });
        Ok(Self { gate, file, collections })
    }

    /// Runs the gate of the coordinator behind `handle`.
    pub(super) async fn run_tasks(self, handle: Handle<Coordinator>) -> Infallible {
        let Self { gate, file, mut collections } = self;
        let issuer = u128::from(gate.get_issuer()).to_be_bytes();
        let publish_bookmark = |payload| {
            file.set_payload(payload);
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
        tokio::select! {
            biased;
            never = collect_bookmarks => never,
            never = gate.run_tasks(publish_bookmark) => never,
            never = file.clone().write_payloads() => never,
        }
    }
}

/// Returns the positions that the coordinator's bookmark file and its children name now.
pub(crate) async fn collect_positions(
    config: &CoordinatorConfig,
    config_path: &Path,
) -> Result<VoidedPositions> {
    let mut payloads = Vec::from_iter(BookmarkFile::new(config, config_path).read_payload()?);
    let (mut coordinator, (sender, mut events)) =
        (create_machine(config)?, mpsc::unbounded_channel());
    coordinator.get_bookmark_relay().set_listener(move |event| _ = sender.send(event));
    let (thread, options) = (IoThread::start()?, build_node_options(config)?);
    let _handle = thread.spawn_node(coordinator, options, |_, _| {})?;
    let mut is_complete = config.trees.is_empty();
    // A child's other replicas may connect after the first, and hold later bookmarks.
    let mut deadline = Instant::now() + if is_complete { Duration::ZERO } else { RECOVERY_TIMEOUT };
    while let Ok(Some(event)) = timeout_at(deadline, events.recv()).await {
        match event {
            BookmarkEvent::Returned(bookmark) => payloads.push(bookmark.payload),
            BookmarkEvent::Connected => {}
            BookmarkEvent::Collected => {
                (is_complete, deadline) = (true, deadline.min(Instant::now() + COLLECTION_TIMEOUT));
            }
        }
    }
    if !is_complete {
        eprintln!(
            "warning: a child did not connect within {RECOVERY_TIMEOUT:?}; if it holds a later \
             bookmark, the store is refused until this command is repeated"
        );
    }
    Ok(BookmarkKey::derive(&*config.read_audit_secret_key()?).collect_positions(&payloads))
}
