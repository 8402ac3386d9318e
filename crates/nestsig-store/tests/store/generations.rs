//! A gate whose store changes while it runs. The clock is virtual.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use nestsig_store::{
    BookmarkKey, BookmarkPayload, Consistency, Entry, Horizon, RecordStore, StoreError, StoreGate,
    StoreMetrics,
};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

/// Exceeds every interval of the gate.
const IDLE_DURATION: Duration = Duration::from_secs(5);

type Records = BTreeMap<Bytes, Bytes>;
type Values = Result<Vec<Option<Bytes>>, StoreError>;

/// A store in memory, together with the bookmarks that its coordinators' children hold.
#[derive(Default)]
struct Deployment {
    records: Mutex<Records>,
    generation: AtomicU64,
    is_shared: bool,
    has_lossy_failover: bool,
    child_bookmarks: Mutex<Vec<BookmarkPayload>>,
    are_children_unreachable: AtomicBool,
}

#[async_trait]
impl RecordStore for Deployment {
    async fn get(&self, keys: Vec<Bytes>, _: Consistency) -> Values {
        Ok(keys.iter().map(|key| self.records.lock().get(key).cloned()).collect())
    }

    async fn insert_if_absent(&self, entries: Vec<Entry>) -> Values {
        let mut records = self.records.lock();
        let insert_entry = |Entry { key, value }| Some(records.entry(key).or_insert(value).clone());
        Ok(entries.into_iter().map(insert_entry).collect())
    }

    async fn erase(&self, _: Vec<Entry>) -> Values {
        unreachable!("a gate erases nothing")
    }

    async fn scan_keys(&self, _: Bytes) -> Result<Vec<Bytes>, StoreError> {
        unreachable!("the store has no horizon")
    }

    async fn expire(&self, _: Horizon, _: Vec<Bytes>) -> Result<(), StoreError> {
        unreachable!("a gate deletes nothing")
    }

    fn is_ready(&self) -> bool {
        true
    }

    fn get_generation(&self) -> u64 {
        self.generation.load(Ordering::SeqCst)
    }

    fn is_shared(&self) -> bool {
        self.is_shared
    }

    fn has_lossy_failover(&self) -> bool {
        self.has_lossy_failover
    }

    fn get_metrics(&self) -> StoreMetrics {
        StoreMetrics::default()
    }

    async fn shutdown(&self) {}
}

impl Deployment {
    async fn start_gate(self: &Arc<Self>) -> Arc<StoreGate> {
        let gate = Arc::new(StoreGate::new(self.clone(), BookmarkKey::derive(b"secret")));
        let (deployment, running_gate) = (self.clone(), gate.clone());
        tokio::spawn(async move {
            let payloads = &deployment.child_bookmarks;
            let collect_bookmarks = || async {
                running_gate.submit_bookmarks(&payloads.lock());
            };
            let publish_bookmark = |payload, index: Option<u64>| {
                if !deployment.are_children_unreachable.load(Ordering::SeqCst) {
                    payloads.lock().push(payload);
                    index.into_iter().for_each(|index| running_gate.confirm_bookmark(index));
                }
            };
            running_gate.run_tasks(collect_bookmarks, publish_bookmark).await
        });
        sleep(IDLE_DURATION).await;
        gate
    }

    fn copy_records(&self) -> Records {
        self.records.lock().clone()
    }

    /// Starts a generation with `records`, and returns the previous ones.
    fn replace_records(&self, records: Records) -> Records {
        self.generation.fetch_add(1, Ordering::SeqCst);
        std::mem::replace(&mut self.records.lock(), records)
    }

    async fn insert_payment(&self) -> Values {
        self.insert_if_absent(vec![Entry::new("payment", "signature")]).await
    }

    async fn read_payment(&self) -> Values {
        self.get(vec!["payment".into()], Consistency::Linearizable).await
    }

    async fn assert_refused(&self, gate: &StoreGate) {
        let result = gate.run_operation(|| self.read_payment()).await;
        assert!(matches!(result, Err(StoreError::Refused(_))), "{result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn every_generation_must_pass_the_bookmarks_that_the_children_have_forgotten() {
    for is_shared in [false, true] {
        let store = Arc::new(Deployment { is_shared, ..Deployment::default() });
        let (writer, older) = (store.start_gate().await, store.copy_records());
        let expected = writer.run_operation(|| store.insert_payment()).await;
        sleep(IDLE_DURATION).await;
        let successor = store.start_gate().await;
        store.child_bookmarks.lock().clear();

        let current = store.replace_records(older);
        for gate in [&writer, &successor] {
            store.assert_refused(gate).await;
            gate.request_bookmark();
        }
        sleep(IDLE_DURATION).await;
        assert!(store.child_bookmarks.lock().is_empty(), "a refused store issued a bookmark");

        store.replace_records(current);
        sleep(IDLE_DURATION).await;
        assert_eq!(successor.run_operation(|| store.read_payment()).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn record_that_only_a_read_has_returned_gets_a_bookmark_that_an_idle_peer_collects() {
    let store = Arc::new(Deployment { is_shared: true, ..Deployment::default() });
    let (reader, peer) = (store.start_gate().await, store.start_gate().await);
    let older = store.copy_records();
    store.insert_payment().await.unwrap();
    reader.run_operation(|| store.read_payment()).await.unwrap();
    sleep(IDLE_DURATION).await;
    store.replace_records(older);
    store.assert_refused(&peer).await;
}

#[tokio::test(start_paused = true)]
async fn result_of_an_unchecked_generation_is_discarded() {
    let store = Arc::new(Deployment::default());
    let gate = store.start_gate().await;
    let (mut older, expected) = (Some(store.copy_records()), store.insert_payment().await);
    let read_during_replacement = || {
        let (current, store) = (older.take().map(|older| store.replace_records(older)), &store);
        async move {
            let result = store.read_payment().await;
            if let Some(current) = current {
                store.replace_records(current);
            }
            result
        }
    };
    assert_eq!(gate.run_operation(read_during_replacement).await, expected);
}

#[tokio::test(start_paused = true)]
async fn loss_within_a_generation_does_not_replace_the_last_bookmark() {
    let store = Arc::new(Deployment::default());
    let (gate, older) = (store.start_gate().await, store.copy_records());
    gate.run_operation(|| store.insert_payment()).await.unwrap();
    sleep(IDLE_DURATION).await;
    let expected = store.child_bookmarks.lock().clone();

    *store.records.lock() = older;
    gate.request_bookmark();
    sleep(IDLE_DURATION).await;
    store.assert_refused(&gate).await;
    assert_eq!(*store.child_bookmarks.lock(), expected);
}

#[tokio::test(start_paused = true)]
async fn failover_directly_after_an_answer_stops_the_peer() {
    let deployment = Deployment { is_shared: true, has_lossy_failover: true, ..Default::default() };
    let store = Arc::new(deployment);
    let (writer, peer) = (store.start_gate().await, store.start_gate().await);
    writer.request_bookmark();
    sleep(Duration::from_millis(1)).await;
    let older = store.copy_records();
    writer.run_operation(|| store.insert_payment()).await.unwrap();
    store.replace_records(older);
    store.assert_refused(&peer).await;
}

#[tokio::test(start_paused = true)]
async fn result_that_a_failover_could_lose_is_withheld_until_a_child_holds_its_bookmark() {
    for has_lossy_failover in [false, true] {
        let store = Arc::new(Deployment { has_lossy_failover, ..Deployment::default() });
        let gate = store.start_gate().await;
        store.are_children_unreachable.store(true, Ordering::SeqCst);
        assert_eq!(
            gate.run_operation(|| store.insert_payment()).await.is_err(),
            has_lossy_failover
        );
        assert_eq!(gate.run_operation(|| store.read_payment()).await.is_err(), has_lossy_failover);

        let reconnect_child = async {
            sleep(Duration::from_millis(500)).await;
            store.are_children_unreachable.store(false, Ordering::SeqCst);
            gate.request_bookmark();
        };
        let (result, ()) =
            tokio::join!(gate.run_operation(|| store.read_payment()), reconnect_child);
        assert_eq!(result, Ok(vec![Some("signature".into())]));
    }
}

#[tokio::test(start_paused = true)]
async fn operations_fail_until_the_collection_has_finished() {
    let (store, answer) = (Arc::new(Deployment::default()), Notify::new());
    let gate = StoreGate::new(store.clone(), BookmarkKey::derive(b"secret"));
    let read_twice = async {
        let error = gate.run_operation(|| store.read_payment()).await.unwrap_err();
        assert!(error.to_string().contains("no child has returned"), "{error}");
        answer.notify_one();
        sleep(IDLE_DURATION).await;
        gate.run_operation(|| store.read_payment()).await
    };
    tokio::select! {
        never = gate.run_tasks(|| answer.notified(), |_, _| ()) => match never {},
        result = read_twice => assert_eq!(result, Ok(vec![None])),
    }
}
