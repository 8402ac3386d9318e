//! Detects that two members have applied different entries at one log index.
//!
//! Raft excludes that unless a whole quorum has lost data, as when the disk and the configuration
//! of a former only voter are restored. Such a quorum resumes in a random term (see `guard`), so
//! log IDs distinguish its entries from those of the history that it lacks.
//!
//! The histories of two stores always conflict. A conflict therefore stops a member only if the other
//! side has shown the same store ID, and a member knows its ID before it has a history.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use nestsig_chain::Heads;
use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::config::MemberId;
use crate::error::{ReplicationError, Result};
use crate::guard::check_store_id;
use crate::network::message::ConfirmedHeads;
use crate::storage::StoreId;
use crate::storage::state_machine::Applied;
use crate::types::LogId;

const MAX_TERM_COUNT: usize = 1024;

/// The terms and memberships that a member has applied.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct History {
    /// The first known entry of each recent term, in order.
    term_starts: Vec<LogId>,
    last_log_id: Option<LogId>,
    membership_index: Option<u64>,
    /// Present and removed members.
    pub(crate) member_ids: BTreeSet<MemberId>,
}

impl History {
    /// Adds the next entry, and returns whether it starts a term or a membership.
    pub(crate) fn push_position(&mut self, applied: &Applied) -> bool {
        self.last_log_id = applied.log_id;
        let membership_index = applied.membership.log_id().index();
        let is_new_membership =
            std::mem::replace(&mut self.membership_index, membership_index) != membership_index;
        if is_new_membership {
            self.member_ids.extend(applied.membership.nodes().map(|(member_id, _)| member_id));
        }
        let leader_id = self.term_starts.last().map(|start| start.leader_id);
        let term_start = applied.log_id.filter(|log_id| Some(log_id.leader_id) != leader_id);
        self.term_starts.extend(term_start);
        self.term_starts.drain(..self.term_starts.len().saturating_sub(MAX_TERM_COUNT));
        term_start.is_some() || is_new_membership
    }

    /// Moves the end to `applied`. Forgets the earlier terms unless they lead there: a disk of
    /// release 9d3e81e has applied entries without a history.
    pub(crate) fn align_with(mut self, applied: &Applied) -> Self {
        self.term_starts.retain(|start| Some(*start) <= applied.log_id);
        let leader_id = applied.log_id.map(|log_id| log_id.leader_id);
        if self.term_starts.last().map(|start| start.leader_id) != leader_id {
            self.term_starts.clear();
        }
        self.push_position(applied);
        self
    }

    /// Returns whether a log that ends at `last_log_id` can contain this history.
    pub(crate) fn is_prefix_of(&self, last_log_id: Option<LogId>) -> bool {
        self.last_log_id <= last_log_id && !last_log_id.is_some_and(|id| self.contradicts(id))
    }

    /// Returns whether each of the ascending `log_ids` is the applied entry at its index, or has a later index.
    pub(crate) fn matches_entries(&self, log_ids: impl Iterator<Item = LogId>) -> bool {
        let mut applied_ids = log_ids.take_while(|id| Some(id.index) <= self.last_log_id.index());
        !applied_ids.any(|log_id| self.contradicts(log_id))
    }

    /// Returns whether no log contains both this history and `log_id`.
    pub(crate) fn contradicts(&self, log_id: LogId) -> bool {
        let preceding_count = self.term_starts.partition_point(|start| start.index <= log_id.index);
        match self.term_starts[..preceding_count].last() {
            None => self.term_starts.first().is_some_and(|next| next.leader_id < log_id.leader_id),
            Some(start) if Some(log_id.index) <= self.last_log_id.index() => {
                start.leader_id != log_id.leader_id
            }
            Some(start) => start.leader_id > log_id.leader_id,
        }
    }
}

/// Compares a member's history with what other members send, and holds the reason why it stopped.
#[derive(Default)]
pub(crate) struct ForkDetector {
    /// The store to which `history` belongs.
    pub(crate) store_id: Arc<OnceLock<StoreId>>,
    pub(crate) history: Mutex<History>,
    /// `None` until the first report of the witnesses' state.
    confirmed_heads: Mutex<Option<ConfirmedHeads>>,
    divergence: watch::Sender<Option<String>>,
}

impl ForkDetector {
    /// Adopts the `history` of a disk. Fails if an earlier disk of this process had another `store_id`.
    pub(crate) fn load_history(&self, store_id: Option<StoreId>, history: History) -> Result<()> {
        check_store_id(store_id, store_id.map(|id| *self.store_id.get_or_init(|| id)))?;
        *self.history.lock() = history;
        Ok(())
    }

    /// Returns whether `store_id` is known, and is this member's.
    fn is_same_store(&self, store_id: Option<StoreId>) -> bool {
        store_id.is_some() && store_id.as_ref() == self.store_id.get()
    }

    /// Stops the member permanently, and returns the error that says so.
    pub(crate) fn report_divergence(&self, reason: String) -> ReplicationError {
        self.divergence.send_modify(|first_reason| {
            first_reason.get_or_insert_with(|| reason.clone());
        });
        ReplicationError::Diverged(reason)
    }

    pub(crate) fn get_divergence(&self) -> Option<String> {
        self.divergence.borrow().clone()
    }

    pub(crate) async fn wait_for_divergence(&self) -> ReplicationError {
        // `self` holds the sender, so the channel is open.
        let _ = self.divergence.subscribe().wait_for(Option::is_some).await;
        ReplicationError::Diverged(self.get_divergence().unwrap_or_default())
    }

    /// Takes a report of confirmed heads, with those heads if this member's chain has them.
    pub(crate) fn record_confirmed_heads(&self, own_heads: Option<Heads>) {
        let mut confirmed_heads = self.confirmed_heads.lock();
        let ConfirmedHeads(latest) = confirmed_heads.get_or_insert_default();
        if let Some(heads) = own_heads.filter(|heads| heads.dominates(latest)) {
            *latest = heads;
        }
    }

    /// Returns `None` if no witnesses check this store.
    pub(crate) fn get_confirmed_heads(&self) -> Option<ConfirmedHeads> {
        self.confirmed_heads.lock().clone()
    }

    /// After a fork, this member stops if it lacks confirmed heads that the caller has. `lacks_caller_heads` tells
    /// that for a chain that has the given entry. Otherwise the call fails, since the witnesses may yet confirm
    /// either side, and the caller stops when this side calls it with later heads.
    ///
    /// Without witnesses, the side that lacks a membership change stops, or else the one that ends in the earlier
    /// term. [`ReplicationError::Diverged`] then means that the caller must stop.
    pub(crate) fn check_caller(
        &self,
        store_id: Option<StoreId>,
        caller: &History,
        lacks_caller_heads: impl FnOnce(Option<LogId>) -> bool,
    ) -> Result<()> {
        let own = self.history.lock();
        let conflict = (caller.last_log_id.filter(|log_id| own.contradicts(*log_id)))
            .or(own.last_log_id.filter(|log_id| caller.contradicts(*log_id)));
        let Some(reason) = conflict.map(describe_conflict) else { return Ok(()) };
        let (membership_index, last_log_id) = (own.membership_index, own.last_log_id);
        drop(own);
        if !self.is_same_store(store_id) {
            let message = "the call has a conflicting history, and lacks this member's store ID";
            return Err(ReplicationError::from_unavailable(message));
        }
        if self.get_confirmed_heads().is_none() {
            if (caller.membership_index, caller.last_log_id) < (membership_index, last_log_id) {
                return Err(ReplicationError::Diverged(reason));
            }
        } else if self.get_divergence().is_none() && !lacks_caller_heads(last_log_id) {
            return Err(build_undecided_error(&reason));
        }
        self.report_divergence(reason);
        Ok(())
    }

    /// Takes a receiver's demand that this member stop. Release ceed05a4 makes it regardless of the witnesses.
    pub(crate) fn handle_rejection(&self, reason: &str) -> ReplicationError {
        match self.get_confirmed_heads() {
            Some(_) => build_undecided_error(reason),
            None => ReplicationError::from_unavailable(self.report_divergence(reason.to_owned())),
        }
    }
}

fn build_undecided_error(reason: &str) -> ReplicationError {
    ReplicationError::Unavailable(format!(
        "{reason}; keep both directories until the store witnesses have confirmed one side"
    ))
}

fn describe_conflict(log_id: LogId) -> String {
    format!("another member committed a different entry at or before log index {}", log_id.index)
}
