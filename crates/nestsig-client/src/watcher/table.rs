//! Which reservations a watcher must query, and what it must report, without I/O or a clock.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::sync::Arc;

use crate::dispatcher::TURN_LENGTH;
use crate::{Error, ErrorCode, NonceState, NonceStatus};

pub(super) struct Query {
    pub(super) nonce_id: String,
    /// Selects the coordinator.
    pub(super) turn: usize,
}

struct Entry {
    is_queued: bool,
    /// Advances after each query without a state, so that its repeat goes to another coordinator.
    turn: usize,
    /// Consecutive rejections of its queries. They count once every coordinator has had a turn.
    rejection_count: usize,
    /// The name of its tree in the latest reply that had one.
    tree: Option<Arc<str>>,
}

#[derive(Default)]
pub(super) struct NonceTable {
    entries: HashMap<String, Entry>,
    /// First in, first out, so that frequent epoch changes starve no reservation. An ID counts
    /// only while its entry `is_queued`.
    queue: VecDeque<String>,
    insertion_count: u64,
    /// The calls of [`Self::enqueue_all`].
    scan_count: u64,
    /// The names under which epochs are polled.
    trees: HashSet<Arc<str>>,
    /// Those of them whose polls have not started.
    new_trees: Vec<Arc<str>>,
    lost_ids: BTreeSet<String>,
    /// The reservations whose latest status was at risk, and whether its state was unknown.
    at_risk_ids: BTreeMap<String, bool>,
    /// The reservations that retention has deleted, so that nothing shows how they ended.
    ended_ids: BTreeSet<String>,
    /// The unreported rejection of each tracked ID's latest query.
    rejections: BTreeMap<String, Error>,
    /// The unreported error of each coordinator's latest poll.
    poll_errors: Vec<Option<Error>>,
}

impl NonceTable {
    pub(super) fn new(coordinator_count: usize) -> Self {
        Self { poll_errors: vec![None; coordinator_count], ..Self::default() }
    }

    pub(super) fn track_nonce(&mut self, nonce_id: &str) {
        let is_reported = self.lost_ids.contains(nonce_id) || self.ended_ids.contains(nonce_id);
        if !self.entries.contains_key(nonce_id) && !is_reported {
            let turn = self.allocate_turn();
            let entry = Entry { is_queued: true, turn, rejection_count: 0, tree: None };
            self.entries.insert(nonce_id.into(), entry);
            self.queue.push_back(nonce_id.into());
        }
    }

    pub(super) fn get_scan_count(&self) -> u64 {
        self.scan_count
    }

    /// Tracks a reservation of `tree` that was created after `scan_count` was read. Its reply shows
    /// as much as a query that answers `live`, unless a scan has started since.
    pub(super) fn track_new_nonce(&mut self, nonce_id: &str, tree: &str, scan_count: u64) {
        if scan_count != self.scan_count || self.entries.contains_key(nonce_id) {
            return self.track_nonce(nonce_id);
        }
        let (turn, tree) = (self.allocate_turn(), Some(self.insert_tree(tree)));
        self.entries
            .insert(nonce_id.into(), Entry { is_queued: false, turn, rejection_count: 0, tree });
    }

    fn allocate_turn(&mut self) -> usize {
        self.insertion_count += 1;
        ((self.insertion_count - 1) / TURN_LENGTH) as usize
    }

    pub(super) fn untrack_nonce(&mut self, nonce_id: &str) {
        self.entries.remove(nonce_id);
        self.lost_ids.remove(nonce_id);
        self.at_risk_ids.remove(nonce_id);
        self.ended_ids.remove(nonce_id);
        self.rejections.remove(nonce_id);
    }

    pub(super) fn insert_tree(&mut self, tree: &str) -> Arc<str> {
        self.trees.get(tree).cloned().unwrap_or_else(|| {
            let tree = Arc::<str>::from(tree);
            self.trees.insert(tree.clone());
            self.new_trees.push(tree.clone());
            tree
        })
    }

    /// Returns whether a tree waits for [`Self::take_new_trees`].
    pub(super) fn record_tree(&mut self, nonce_id: &str, tree: &str) -> bool {
        let tree = self.insert_tree(tree);
        if let Some(entry) = self.entries.get_mut(nonce_id) {
            entry.tree = Some(tree);
        }
        !self.new_trees.is_empty()
    }

    pub(super) fn take_new_trees(&mut self) -> Vec<Arc<str>> {
        std::mem::take(&mut self.new_trees)
    }

    pub(super) fn find_nonce_of_tree(&self, tree: &str) -> Option<String> {
        let mut entries = self.entries.iter();
        entries.find(|(_, entry)| entry.tree.as_deref() == Some(tree)).map(|(id, _)| id.clone())
    }

    /// Also enqueues the reservations whose query is in progress, since its answer may be stale.
    pub(super) fn enqueue_all(&mut self) {
        self.scan_count += 1;
        for (nonce_id, entry) in &mut self.entries {
            if !std::mem::replace(&mut entry.is_queued, true) {
                self.queue.push_back(nonce_id.clone());
            }
        }
    }

    pub(super) fn take_queries(&mut self, max_count: usize) -> Vec<Query> {
        let queries = std::iter::from_fn(|| self.queue.pop_front()).filter_map(|nonce_id| {
            let entry = self.entries.get_mut(&nonce_id)?;
            std::mem::take(&mut entry.is_queued).then_some(Query { nonce_id, turn: entry.turn })
        });
        queries.take(max_count).collect()
    }

    /// Like [`Self::record_query`]. The return of a silent holder changes the epoch, so its reservations wait for that,
    /// or for [`Self::enqueue_silent`].
    pub(super) fn record_status(
        &mut self,
        nonce_id: &str,
        result: Result<NonceStatus, Error>,
    ) -> bool {
        match &result {
            Ok(status) if status.at_risk() && self.entries.contains_key(nonce_id) => {
                let is_silent = status.state() == NonceState::Unknown;
                self.at_risk_ids.insert(nonce_id.into(), is_silent);
                return self.record_query(nonce_id, Ok(NonceState::Live));
            }
            Ok(status) if status.state() != NonceState::Unknown => {
                self.at_risk_ids.remove(nonce_id);
            }
            _ => {}
        }
        self.record_query(nonce_id, result.map(|status| status.state()))
    }

    /// Enqueues the reservations whose only holder was silent.
    pub(super) fn enqueue_silent(&mut self) {
        for (nonce_id, _) in self.at_risk_ids.iter().filter(|(_, is_silent)| **is_silent) {
            if let Some(entry) = self.entries.get_mut(nonce_id).filter(|entry| !entry.is_queued) {
                (entry.is_queued, entry.turn) = (true, entry.turn + 1);
                self.queue.push_back(nonce_id.clone());
            }
        }
    }

    pub(super) fn list_at_risk_ids(&self) -> Vec<String> {
        self.at_risk_ids.keys().cloned().collect()
    }

    /// Returns whether `result` is conclusive. Otherwise the query is enqueued again.
    pub(super) fn record_query(
        &mut self,
        nonce_id: &str,
        result: Result<NonceState, Error>,
    ) -> bool {
        let Some(entry) = self.entries.get_mut(nonce_id) else { return true };
        self.rejections.remove(nonce_id);
        if result.as_ref().is_err_and(|error| error.code() == ErrorCode::Expired) {
            self.untrack_nonce(nonce_id);
            self.ended_ids.insert(nonce_id.into());
            return true;
        }
        let is_rejected = result.as_ref().is_err_and(is_permanent);
        entry.rejection_count = if is_rejected { entry.rejection_count + 1 } else { 0 };
        let state = result.unwrap_or_else(|mut error| {
            // For example after the store was restored from a backup. No session can use it.
            if error.code() == ErrorCode::NotFound {
                return NonceState::Lost;
            }
            if entry.rejection_count >= self.poll_errors.len() {
                error.message = format!("reservation {nonce_id:?}: {}", error.message);
                self.rejections.insert(nonce_id.into(), error);
            }
            NonceState::Unknown
        });
        match state {
            NonceState::Live => {}
            NonceState::Unknown => {
                entry.turn += 1;
                if !std::mem::replace(&mut entry.is_queued, true) {
                    self.queue.push_back(nonce_id.into());
                }
            }
            NonceState::Lost => {
                self.untrack_nonce(nonce_id);
                self.lost_ids.insert(nonce_id.into());
            }
            NonceState::Consumed | NonceState::Released => self.untrack_nonce(nonce_id),
        }
        state != NonceState::Unknown
    }

    pub(super) fn record_poll(&mut self, coordinator_index: usize, error: Option<Error>) {
        self.poll_errors[coordinator_index] = error;
    }

    pub(super) fn take_lost_ids(&mut self) -> Vec<String> {
        std::mem::take(&mut self.lost_ids).into_iter().collect()
    }

    pub(super) fn take_ended_ids(&mut self) -> Vec<String> {
        std::mem::take(&mut self.ended_ids).into_iter().collect()
    }

    pub(super) fn has_result(&self) -> bool {
        !self.lost_ids.is_empty()
            || self.find_rejected_poll().is_some()
            || !self.rejections.is_empty()
    }

    /// Returns losses before errors.
    pub(super) fn take_result(&mut self) -> Option<Result<Vec<String>, Error>> {
        if !self.lost_ids.is_empty() {
            return Some(Ok(self.take_lost_ids()));
        }
        if let Some(index) = self.find_rejected_poll() {
            return self.poll_errors[index].take().map(Err);
        }
        self.rejections.pop_first().map(|(_, error)| Err(error))
    }

    /// A rejected poll counts only if no coordinator has an epoch.
    fn find_rejected_poll(&self) -> Option<usize> {
        let index =
            self.poll_errors.iter().position(|error| error.as_ref().is_some_and(is_permanent));
        index.filter(|_| !self.poll_errors.contains(&None))
    }
}

pub(super) fn is_permanent(error: &Error) -> bool {
    matches!(error.code(), ErrorCode::InvalidRequest | ErrorCode::Unauthorized)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_table(nonce_ids: &[&str]) -> NonceTable {
        let mut table = NonceTable::new(2);
        nonce_ids.iter().for_each(|nonce_id| table.track_nonce(nonce_id));
        table
    }

    fn take_ids(table: &mut NonceTable, max_count: usize) -> Vec<String> {
        table.take_queries(max_count).into_iter().map(|query| query.nonce_id).collect()
    }

    #[test]
    fn reservation_is_at_risk_until_a_query_shows_another_state() {
        let mut table = create_table(&["cordoned", "silent"]);
        let create_status = |state: NonceState, at_risk| {
            Ok(NonceStatus { state: state.into(), at_risk, ..NonceStatus::default() })
        };
        take_ids(&mut table, 2);
        assert!(table.record_status("cordoned", create_status(NonceState::Live, Some(true))));
        assert!(table.record_status("silent", create_status(NonceState::Unknown, Some(true))));
        assert!(take_ids(&mut table, 2).is_empty());
        table.enqueue_silent();
        assert_eq!(take_ids(&mut table, 2), ["silent"]);
        assert!(!table.record_status("silent", create_status(NonceState::Unknown, None)));
        assert_eq!(table.list_at_risk_ids(), ["cordoned", "silent"]);

        table.record_status("cordoned", create_status(NonceState::Live, None));
        table.record_status("silent", create_status(NonceState::Lost, None));
        assert_eq!(
            (table.list_at_risk_ids(), table.take_lost_ids()),
            (vec![], vec!["silent".into()])
        );
    }

    #[test]
    fn new_reservation_is_queried_only_after_a_scan_that_followed_its_start() {
        let mut table = create_table(&[]);
        let scan_count = table.get_scan_count();
        table.track_new_nonce("a", "main", scan_count);
        assert!(take_ids(&mut table, 9).is_empty());
        table.enqueue_all();
        table.track_new_nonce("b", "main", scan_count);
        assert_eq!(take_ids(&mut table, 9), ["a", "b"]);
    }

    #[test]
    fn answer_from_before_an_epoch_change_does_not_count() {
        let mut table = create_table(&["a"]);
        assert_eq!(take_ids(&mut table, 9), ["a"]);
        table.enqueue_all();
        table.record_query("a", Ok(NonceState::Live));
        assert_eq!(take_ids(&mut table, 9), ["a"]);
        table.record_query("a", Ok(NonceState::Live));
        assert!(table.take_queries(9).is_empty());
    }

    #[test]
    fn frequent_epoch_changes_starve_no_reservation() {
        let mut table = create_table(&["a", "b", "c"]);
        for expected in ["a", "b", "c", "a", "b", "c"] {
            assert_eq!(take_ids(&mut table, 1), [expected]);
            table.enqueue_all();
        }
    }

    #[test]
    fn inconclusive_query_moves_to_the_next_coordinator() {
        let mut table = create_table(&["a"]);
        let results = [Ok(NonceState::Unknown), Err(Error::new(ErrorCode::Overloaded, ""))];
        for (turn, result) in results.into_iter().enumerate() {
            assert_eq!(table.take_queries(1)[0].turn, turn);
            assert!(!table.record_query("a", result));
        }
        assert_eq!((table.take_queries(1)[0].turn, table.take_result()), (2, None));
    }

    #[test]
    fn deleted_reservation_has_ended_and_a_missing_one_is_lost() {
        let mut table = create_table(&["deleted", "missing"]);
        table.record_query("deleted", Err(Error::new(ErrorCode::Expired, "")));
        table.record_query("missing", Err(Error::new(ErrorCode::NotFound, "")));
        assert_eq!(table.take_result(), Some(Ok(vec!["missing".into()])));
        assert_eq!(table.take_ended_ids(), ["deleted"]);
        assert_eq!((table.take_ended_ids().len(), table.take_queries(2).len()), (0, 0));
    }

    #[test]
    fn rejected_id_hides_no_loss_and_is_forgotten_when_untracked() {
        let mut table = create_table(&["a/b", "lost"]);
        let rejection = Err(Error::new(ErrorCode::InvalidRequest, "invalid"));
        table.take_queries(2);
        table.record_query("a/b", rejection.clone());
        table.record_query("a/b", rejection.clone());
        table.record_query("lost", Ok(NonceState::Lost));
        table.track_nonce("lost");
        assert_eq!(table.take_result(), Some(Ok(vec!["lost".into()])));
        let error = table.take_result().unwrap().unwrap_err();
        assert_eq!(error.message, "reservation \"a/b\": invalid");

        assert_eq!(take_ids(&mut table, 2), ["a/b"]);
        table.record_query("a/b", rejection);
        table.untrack_nonce("a/b");
        assert_eq!((table.take_queries(2).len(), table.take_result()), (0, None));
    }

    #[test]
    fn rejection_that_another_coordinator_does_not_share_is_not_reported() {
        let mut table = create_table(&["a"]);
        for result in [Ok(NonceState::Unknown), Ok(NonceState::Live)] {
            table.record_query("a", Err(Error::new(ErrorCode::Unauthorized, "")));
            assert_eq!(table.take_result(), None);
            table.record_query("a", result);
        }
    }

    #[test]
    fn rejected_poll_is_reported_only_if_every_poll_fails() {
        let (mut table, rejection) = (create_table(&[]), Error::new(ErrorCode::Unauthorized, ""));
        table.record_poll(0, Some(rejection.clone()));
        assert_eq!(table.take_result(), None);
        table.record_poll(1, Some(Error::new(ErrorCode::Overloaded, "")));
        assert_eq!(table.take_result(), Some(Err(rejection)));
    }
}
