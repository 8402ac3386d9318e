//! Lists a client's reservations of one tree, a page at a time.
//!
//! The store also has every reservation that has ended, so the page comes from the nodes. Their labels give the nonce IDs,
//! and the records decide which of those the caller may see.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use nestsig_node::fanout::{Fanout, ListPurpose, ListQuery, MergedPage};
use nestsig_records::call::{Answer, CallError, ErrorCode, Origin, TaskId};
use nestsig_records::records::ReservationRecord;
use nestsig_wire::AttemptId;
use nestsig_wire::listing::FULL_RANGE;

use super::labels::LabelKey;
use crate::durability::store_queue::StoreRequest;
use crate::task::{Commands, Event, ListedPage, Step, Task, TreeCommand};
use crate::trees::Tree;

/// A link carries a limited number of pages per second, which the passes that free quota need too.
const MAX_PENDING_PAGE_COUNT: usize = 4;

/// The task that waits for each page, by the ID of its listing.
#[derive(Default)]
pub(crate) struct PendingPages(BTreeMap<u64, TaskId>);

impl PendingPages {
    pub(crate) fn request_page<T>(
        &mut self,
        now: Instant,
        fanout: &mut Fanout<T>,
        id: TaskId,
        tree: &Tree,
        first_id: AttemptId,
        deadline: Instant,
    ) -> Result<(), CallError> {
        if self.0.len() >= MAX_PENDING_PAGE_COUNT || deadline <= now {
            let message = format!(
                "{MAX_PENDING_PAGE_COUNT} pages of nonces are in progress, or timeout_ms has passed"
            );
            return Err(CallError::new(ErrorCode::Overloaded, message));
        }
        let range = first_id..=*FULL_RANGE.end();
        let purpose = ListPurpose::Client { child_ids: &tree.child_ids, is_exhaustive: false };
        let query = ListQuery { deadline, range, omits_open_links: false, purpose };
        self.0.insert(fanout.start_listing(now, query), id);
        Ok(())
    }

    /// Returns the event of the task that has requested `merged`, if any has.
    pub(crate) fn finish_page(
        &mut self,
        merged: &MergedPage,
        label_key: Option<&LabelKey>,
    ) -> Option<(TaskId, Event)> {
        let id = self.0.remove(&merged.id)?;
        let is_complete = merged.limiting_peer.is_some() && !merged.is_incomplete;
        let page = label_key.filter(|_| is_complete).map(|key| ListedPage {
            nonce_ids: (merged.page.entries.iter())
                .filter_map(|entry| Some((entry.attempt_id, key.open_label(entry)?)))
                .collect(),
            next_page_token: merged.page.get_next_range().map(|range| *range.start()),
        });
        let message = "no child of the tree has listed all of its reservations within timeout_ms; repeat the call";
        Some((id, Event::Listed(page.ok_or(CallError::new(ErrorCode::OutcomeUnknown, message)))))
    }
}

pub(crate) struct NonceListing {
    origin: Origin,
    tree: Arc<Tree>,
    page_token: AttemptId,
    /// `None` until the children have answered.
    page: Option<ListedPage>,
    pending_read_count: usize,
    visible_ids: Vec<String>,
}

impl NonceListing {
    pub(crate) fn new(origin: Origin, tree: Arc<Tree>, page_token: AttemptId) -> Self {
        Self {
            origin,
            tree,
            page_token,
            page: None,
            pending_read_count: 0,
            visible_ids: Vec::new(),
        }
    }
}

impl Task for NonceListing {
    fn handle_event(
        &mut self,
        now: Instant,
        event: Event,
        commands: &mut Commands,
    ) -> Step<Answer> {
        match (&mut self.page, event) {
            (None, Event::Listed(page)) => {
                let nonce_ids = self.page.insert(page?).nonce_ids.values();
                self.pending_read_count = nonce_ids.len();
                commands.extend(
                    nonce_ids.map(|id| StoreRequest::read_record::<ReservationRecord>(id).into()),
                );
            }
            (None, _) => {
                let deadline = now + (self.origin.round_deadline - now) / 2;
                commands
                    .push(TreeCommand::List(self.tree.clone(), self.page_token, deadline).into());
            }
            (Some(page), Event::Stored(reply)) => {
                reply.get_error().cloned().map_or(Ok(()), Err)?;
                self.pending_read_count -= 1;
                // An expired or unreadable record must not hide the rest of the page.
                if let Ok(Some(record)) = reply.decode_read::<ReservationRecord>()
                    && record.tree_key == self.tree.key_bytes
                    && self.origin.caller.can_read_records_of(&record.owner)
                    && !record.is_finished()
                {
                    self.visible_ids.extend(page.nonce_ids.remove(&record.attempt_id));
                }
            }
            (Some(_), _) => {}
        }
        Ok(self.page.as_ref().filter(|_| self.pending_read_count == 0).map(|page| {
            Answer::NoncePage(std::mem::take(&mut self.visible_ids), page.next_page_token)
        }))
    }
}
