//! A gate whose store changes while it runs. The clock is virtual.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use nestsig_store::{
    BookmarkKey, BookmarkPayload, Consistency, Entry, HolderStatus, Horizon, RecordStore,
    StoreError, StoreGate, StoreMetrics,
};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

/// Exceeds every interval of the gate.
const IDLE_DURATION: Duration = Duration::from_secs(5);

type Records = BTreeMap<Bytes, Bytes>;
type Values = Result<Vec<Option<Bytes>>, StoreError>;

const REACHABLE: HolderStatus = HolderStatus { has_holders: Some(true), is_reachable: true };
const SILENT: HolderStatus = HolderStatus { is_reachable: false, ..REACHABLE };

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Reset,
    Hang,
    FillDisk,
}

/// A store in memory, together with the bookmarks that its coordinators' children hold.
#[derive(Default)]
struct Deployment {
    records: Mutex<Records>,
    /// The keys of all inserts, in order.
    inserted_keys: Mutex<Vec<Bytes>>,
    generation: AtomicU64,
    is_shared: bool,
    has_lossy_failover: bool,
    child_bookmarks: Mutex<Vec<BookmarkPayload>>,
    are_children_unreachable: AtomicBool,
    is_file_blocked: AtomicBool,
    is_full: AtomicBool,
    can_forward_writes: bool,
    /// What happens to the next inserts of positions, last first.
    position_faults: Mutex<Vec<Fault>>,
}

#[async_trait]
impl RecordStore for Deployment {
    async fn get(&self, keys: Vec<Bytes>, _: Consistency) -> Values {
        Ok(keys.iter().map(|key| self.records.lock().get(key).cloned()).collect())
    }

    async fn insert_if_absent(&self, entries: Vec<Entry>) -> Values {
        let is_position = entries[0].key.starts_with(b"\0p");
        let fault = self.position_faults.lock().pop_if(|_| is_position);
        if fault == Some(Fault::Hang) {
            return std::future::pending().await;
        }
        self.is_full.fetch_or(fault == Some(Fault::FillDisk), Ordering::SeqCst);
        if fault.is_some() || !(self.is_ready() || self.can_forward_writes) {
            return Err(StoreError::Unavailable("the insert has failed".into()));
        }
        let mut records = self.records.lock();
        let keys = entries.iter().map(|entry| entry.key.clone());
        self.inserted_keys.lock().extend(keys.filter(|key| !records.contains_key(key)));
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
        !self.is_full.load(Ordering::SeqCst)
    }

    fn is_readable(&self) -> bool {
        true
    }

    fn can_forward_writes(&self) -> bool {
        self.can_forward_writes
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

    async fn find_uncovered_key(
        &self,
        keys: Vec<Bytes>,
        position_keys: Vec<Bytes>,
    ) -> Result<Option<Bytes>, StoreError> {
        let inserted_keys = self.inserted_keys.lock();
        let mut later_keys =
            inserted_keys.iter().rev().take_while(|key| !position_keys.contains(key));
        Ok(later_keys.find(|key| keys.contains(key)).cloned())
    }

    fn get_metrics(&self) -> StoreMetrics {
        StoreMetrics::default()
    }

    async fn shutdown(&self) {}
}

impl Deployment {
    async fn start_gate(self: &Arc<Self>) -> Arc<StoreGate> {
        let gate = Arc::new(StoreGate::new(self.clone(), BookmarkKey::derive(b"secret")));
        gate.set_holder_status(REACHABLE);
        let (deployment, running_gate) = (self.clone(), gate.clone());
        tokio::spawn(async move {
            let payloads = &deployment.child_bookmarks;
            let collect_bookmarks = || async {
                running_gate.submit_bookmarks(0, &payloads.lock());
            };
            let publish_bookmark = |payload, index| {
                if !deployment.is_file_blocked.load(Ordering::SeqCst) {
                    running_gate.record_file_write(Some(index));
                }
                if !deployment.are_children_unreachable.load(Ordering::SeqCst) {
                    payloads.lock().push(payload);
                    running_gate.confirm_bookmark(index);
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

    async fn insert_through(&self, gate: &StoreGate) -> Values {
        gate.run_write(&[("payment".into(), "signature".into())], || self.insert_payment()).await
    }

    async fn read_through(&self, gate: &StoreGate) -> Values {
        self.read_key_through(gate, "payment").await
    }

    async fn read_key_through(&self, gate: &StoreGate, key: &'static str) -> Values {
        let keys = [key.into()];
        let start_read = || async {
            Ok((self.get(keys.to_vec(), Consistency::Linearizable).await?, Horizon::default()))
        };
        Ok(gate.run_read(&keys, start_read).await?.0)
    }

    async fn assert_refused(&self, gate: &StoreGate) {
        let result = self.read_through(gate).await;
        assert!(matches!(result, Err(StoreError::Refused(_))), "{result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn every_generation_must_pass_the_bookmarks_that_the_children_have_forgotten() {
    for is_shared in [false, true] {
        let store = Arc::new(Deployment { is_shared, ..Deployment::default() });
        let (writer, older) = (store.start_gate().await, store.copy_records());
        let expected = store.insert_through(&writer).await;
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
        assert_eq!(store.read_through(&successor).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn record_that_only_a_read_has_returned_gets_a_bookmark_that_an_idle_peer_collects() {
    let store = Arc::new(Deployment { is_shared: true, ..Deployment::default() });
    let (reader, peer) = (store.start_gate().await, store.start_gate().await);
    let older = store.copy_records();
    store.insert_payment().await.unwrap();
    store.read_through(&reader).await.unwrap();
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
            Ok((result?, Horizon::default()))
        }
    };
    let result = gate.run_read(&["payment".into()], read_during_replacement).await;
    assert_eq!(result.map(|(values, _)| values), expected);
}

#[tokio::test(start_paused = true)]
async fn loss_within_a_generation_does_not_replace_the_last_bookmark() {
    let store = Arc::new(Deployment::default());
    let (gate, older) = (store.start_gate().await, store.copy_records());
    store.insert_through(&gate).await.unwrap();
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
    store.insert_through(&writer).await.unwrap();
    store.replace_records(older);
    store.assert_refused(&peer).await;
}

#[tokio::test(start_paused = true)]
async fn result_is_withheld_until_a_child_holds_its_bookmark() {
    for has_lossy_failover in [false, true] {
        let store = Arc::new(Deployment { has_lossy_failover, ..Deployment::default() });
        let gate = store.start_gate().await;
        store.are_children_unreachable.store(true, Ordering::SeqCst);
        store.insert_through(&gate).await.unwrap_err();
        store.read_through(&gate).await.unwrap_err();

        let reconnect_child = async {
            sleep(Duration::from_millis(500)).await;
            store.are_children_unreachable.store(false, Ordering::SeqCst);
            gate.request_bookmark();
        };
        let (result, ()) = tokio::join!(store.read_through(&gate), reconnect_child);
        assert_eq!(result, Ok(vec![Some("signature".into())]));
    }
}

#[tokio::test(start_paused = true)]
async fn operations_fail_until_the_collection_has_finished() {
    let (store, answer) = (Arc::new(Deployment::default()), Notify::new());
    let gate = StoreGate::new(store.clone(), BookmarkKey::derive(b"secret"));
    let read_twice = async {
        let error = store.read_through(&gate).await.unwrap_err();
        assert!(error.to_string().contains("no child has returned"), "{error}");
        answer.notify_one();
        sleep(IDLE_DURATION).await;
        store.read_through(&gate).await
    };
    tokio::select! {
        never = gate.run_tasks(|| answer.notified(), |_, _| ()) => match never {},
        result = read_twice => assert_eq!(result, Ok(vec![None])),
    }
}

#[tokio::test(start_paused = true)]
async fn file_never_replaces_silent_children() {
    for (has_lossy_failover, is_file_blocked) in [(false, false), (false, true), (true, false)] {
        let store = Arc::new(Deployment { has_lossy_failover, ..Deployment::default() });
        let gate = store.start_gate().await;
        store.are_children_unreachable.store(true, Ordering::SeqCst);
        store.is_file_blocked.store(is_file_blocked, Ordering::SeqCst);
        let find_silence = async {
            sleep(Duration::from_millis(500)).await;
            gate.set_holder_status(SILENT);
        };
        let (result, ()) = tokio::join!(store.insert_through(&gate), find_silence);
        result.unwrap_err();
        store.read_through(&gate).await.unwrap_err();
    }
}

#[tokio::test(start_paused = true)]
async fn committed_write_waits_for_links_that_stall_briefly() {
    let store = Arc::new(Deployment::default());
    let gate = store.start_gate().await;
    store.are_children_unreachable.store(true, Ordering::SeqCst);
    let stall_links = async {
        for status in [SILENT, REACHABLE] {
            sleep(Duration::from_millis(200)).await;
            gate.set_holder_status(status);
        }
        store.are_children_unreachable.store(false, Ordering::SeqCst);
        gate.request_bookmark();
    };
    let (result, ()) = tokio::join!(store.insert_through(&gate), stall_links);
    assert_eq!(result, Ok(vec![Some("signature".into())]));
}

#[tokio::test(start_paused = true)]
async fn peer_without_children_returns_only_what_precedes_a_position_that_a_child_holds() {
    let store = Arc::new(Deployment { is_shared: true, ..Deployment::default() });
    let (writer, peer) = (store.start_gate().await, store.start_gate().await);
    let insert_earlier = || store.insert_if_absent(vec![Entry::new("earlier", "commitment")]);
    let expected = writer.run_write(&[], insert_earlier).await;
    store.are_children_unreachable.store(true, Ordering::SeqCst);
    store.insert_through(&writer).await.unwrap_err();
    // The peer's own position follows both records, but only its file holds that bookmark.
    peer.request_bookmark();
    sleep(IDLE_DURATION).await;
    peer.submit_held_position(writer.get_held_position().unwrap());

    let records = store.copy_records();
    for gate in [&writer, &peer] {
        gate.set_holder_status(SILENT);
        assert_eq!(store.read_key_through(gate, "earlier").await, expected);
        let error = store.read_through(gate).await.unwrap_err();
        assert!(matches!(&error, StoreError::WithheldKey { key, .. } if key == "payment"));
    }
    assert_eq!(store.copy_records(), records, "a read without children wrote a position");
}

#[tokio::test(start_paused = true)]
async fn file_confirms_no_erasure_while_a_child_that_keeps_bookmarks_is_silent() {
    let without_holders = HolderStatus { has_holders: Some(false), is_reachable: false };
    for status in [SILENT, without_holders] {
        let store = Arc::new(Deployment::default());
        let gate = store.start_gate().await;
        store.are_children_unreachable.store(true, Ordering::SeqCst);
        let erase_payment = || async {
            store.records.lock().insert("payment".into(), "tombstone".into());
            gate.set_holder_status(status);
            store.read_payment().await
        };
        let result =
            gate.run_erasure(&[("payment".into(), "tombstone".into())], erase_payment).await;
        for result in [result, store.read_through(&gate).await] {
            assert_eq!(result.is_err(), status == SILENT, "{result:?}");
        }

        store.are_children_unreachable.store(false, Ordering::SeqCst);
        gate.set_holder_status(REACHABLE);
        assert_eq!(store.read_through(&gate).await, Ok(vec![Some("tombstone".into())]));
    }
}

#[tokio::test(start_paused = true)]
async fn blocked_file_or_one_failed_position_only_delays_a_result() {
    for fault in [None, Some(Fault::Reset), Some(Fault::Hang)] {
        let store = Arc::new(Deployment::default());
        let (gate, start_time) = (store.start_gate().await, Instant::now());
        let bookmark_count = store.child_bookmarks.lock().len();
        store.is_file_blocked.store(fault.is_none(), Ordering::SeqCst);
        store.position_faults.lock().extend(fault);
        store.insert_through(&gate).await.unwrap();
        assert_eq!(store.child_bookmarks.lock().len(), bookmark_count + 1);
        assert!(start_time.elapsed() < Duration::from_millis(300));
    }
}

#[tokio::test(start_paused = true)]
async fn full_store_withholds_only_the_record_whose_position_it_rejected() {
    for is_shared in [false, true] {
        let store = Arc::new(Deployment { is_shared, ..Deployment::default() });
        store.records.lock().insert("earlier".into(), "commitment".into());
        let gate = store.start_gate().await;
        store.position_faults.lock().push(Fault::FillDisk);
        store.insert_through(&gate).await.unwrap_err();
        let error = store.read_through(&gate).await.unwrap_err();
        assert!(matches!(&error, StoreError::WithheldKey { key, .. } if key == "payment"));
        let earlier = store.read_key_through(&gate, "earlier").await;
        assert_eq!(earlier, Ok(vec![Some("commitment".into())]));

        store.is_full.store(false, Ordering::SeqCst);
        assert_eq!(store.read_through(&gate).await, Ok(vec![Some("signature".into())]));
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_write_on_a_full_store_does_not_hide_a_confirmed_record() {
    for is_shared in [false, true] {
        let store = Arc::new(Deployment { is_shared, ..Deployment::default() });
        let gate = store.start_gate().await;
        let expected = store.insert_through(&gate).await.unwrap();
        store.is_full.store(true, Ordering::SeqCst);
        store.insert_through(&gate).await.unwrap_err();
        assert_eq!(store.read_through(&gate).await, Ok(expected));
    }
}

#[tokio::test(start_paused = true)]
async fn identical_write_whose_position_fills_the_disk_does_not_hide_a_confirmed_record() {
    for (is_shared, is_concurrent) in [(false, false), (false, true), (true, false), (true, true)] {
        let store = Arc::new(Deployment { is_shared, ..Deployment::default() });
        let gate = store.start_gate().await;
        let entries = [("payment".into(), "signature".into())];
        let fill_disk = || async {
            sleep(IDLE_DURATION).await;
            store.position_faults.lock().push(Fault::FillDisk);
            store.insert_payment().await
        };
        let repeat_write = async {
            sleep(if is_concurrent { Duration::ZERO } else { IDLE_DURATION }).await;
            gate.run_write(&entries, fill_disk).await
        };
        let (result, repeat_result) = tokio::join!(store.insert_through(&gate), repeat_write);
        repeat_result.unwrap_err();
        assert_eq!(store.read_through(&gate).await, Ok(result.unwrap()));
    }
}

#[tokio::test(start_paused = true)]
async fn confirmed_write_that_had_no_effect_does_not_reveal_an_unconfirmed_record() {
    let store = Arc::new(Deployment::default());
    let gate = store.start_gate().await;
    let entries = [("payment".into(), "signature".into())];
    assert_eq!(gate.run_erasure(&entries, || store.read_payment()).await, Ok(vec![None]));
    store.position_faults.lock().push(Fault::FillDisk);
    store.insert_through(&gate).await.unwrap_err();
    store.read_through(&gate).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn repeated_write_on_a_full_store_does_not_reveal_an_unconfirmed_record() {
    let store = Arc::new(Deployment::default());
    let gate = store.start_gate().await;
    store.position_faults.lock().push(Fault::FillDisk);
    for _ in 0..2 {
        store.insert_through(&gate).await.unwrap_err();
        store.read_through(&gate).await.unwrap_err();
    }
}

#[tokio::test(start_paused = true)]
async fn full_member_forwards_the_position_of_a_forwarded_write() {
    let deployment = Deployment { is_shared: true, can_forward_writes: true, ..Default::default() };
    let store = Arc::new(deployment);
    let gate = store.start_gate().await;
    let bookmark_count = store.child_bookmarks.lock().len();
    store.is_full.store(true, Ordering::SeqCst);
    store.position_faults.lock().push(Fault::Reset);
    store.insert_through(&gate).await.unwrap_err();
    assert_eq!(store.read_through(&gate).await, Ok(vec![Some("signature".into())]));
    store.insert_through(&gate).await.unwrap();
    assert_eq!(store.child_bookmarks.lock().len(), bookmark_count + 2);
}

#[tokio::test(start_paused = true)]
async fn read_only_gate_refuses_its_store_after_a_peer_has_moved_to_a_copy() {
    let store = Arc::new(Deployment { is_shared: true, ..Deployment::default() });
    let gate = store.start_gate().await;
    store.is_full.store(true, Ordering::SeqCst);
    sleep(IDLE_DURATION).await;
    assert_eq!(store.read_through(&gate).await, Ok(vec![None]));

    let copy = Arc::new(Deployment { records: store.copy_records().into(), ..Default::default() });
    copy.insert_through(&*copy.start_gate().await).await.unwrap();
    store.child_bookmarks.lock().extend(copy.child_bookmarks.lock().iter());
    sleep(IDLE_DURATION).await;
    store.assert_refused(&gate).await;
}

#[tokio::test(start_paused = true)]
async fn covered_record_of_an_unshared_store_is_read_without_a_child_or_a_write() {
    let store = Arc::new(Deployment::default());
    let gate = store.start_gate().await;
    let expected = store.insert_through(&gate).await;
    store.are_children_unreachable.store(true, Ordering::SeqCst);
    let records = store.copy_records();
    assert_eq!(store.read_through(&gate).await, expected);
    sleep(IDLE_DURATION).await;
    assert_eq!(store.copy_records(), records);
}

#[tokio::test(start_paused = true)]
async fn own_bookmark_that_a_resumed_process_has_overtaken_refuses_its_store() {
    let store = Arc::new(Deployment::default());
    let gate = store.start_gate().await;
    let older = store.copy_records();
    store.insert_through(&gate).await.unwrap();
    let (lost_bookmarks, lost_records) =
        (store.child_bookmarks.lock().clone(), store.copy_records());
    store.insert_through(&gate).await.unwrap();
    // As after a memory snapshot, the store has only the positions that the process remembers.
    store
        .records
        .lock()
        .retain(|key, _| older.contains_key(key) || !lost_records.contains_key(key));
    gate.submit_bookmarks(0, &lost_bookmarks);
    store.assert_refused(&gate).await;
}

#[tokio::test(start_paused = true)]
async fn file_does_not_replace_children_whose_addresses_have_changed() {
    let store = Arc::new(Deployment { has_lossy_failover: true, ..Deployment::default() });
    let gate = store.start_gate().await;
    store.are_children_unreachable.store(true, Ordering::SeqCst);
    gate.set_holder_status(HolderStatus::default());
    store.insert_through(&gate).await.unwrap_err();
}
