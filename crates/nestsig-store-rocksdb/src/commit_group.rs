//! The embedded store's writes that share one commit and one link.

use std::iter::Peekable;

use nestsig_chain::Heads;
use nestsig_store::MAX_MERGED_KEYS;
use nestsig_store::{Change, CommitDigest, Snapshot, StoreError, Values, Write};
use tokio::sync::oneshot;

use crate::{Engine, RecordBatch};

pub(crate) struct WriteRequest {
    pub(crate) write: Write,
    pub(crate) reply: oneshot::Sender<Result<Snapshot, StoreError>>,
}

/// Writes that were queued together. They are concurrent, so any order among them is linearizable.
pub(crate) struct CommitGroup(Vec<WriteRequest>);

impl CommitGroup {
    /// Takes `requests` until the group is full. A configuration is alone in its group, because it
    /// depends on the committed links, and may change the branch.
    pub(crate) fn collect_requests(
        requests: &mut Peekable<impl Iterator<Item = WriteRequest>>,
    ) -> Self {
        let (mut group, mut key_count) = (Vec::new(), 0);
        while key_count < MAX_MERGED_KEYS
            && let Some(request) = requests.next_if(|request| {
                group.is_empty() || !matches!(request.write.change, Change::Configure(_))
            })
        {
            key_count += match &request.write.change {
                Change::Insert(entries) | Change::Erase(entries) => entries.len(),
                Change::Expire { keys, .. } => keys.len(),
                Change::Configure(_) => MAX_MERGED_KEYS,
            };
            group.push(request);
        }
        Self(group)
    }

    /// Removes and returns the later half of the requests, if there are several.
    pub(crate) fn split_off_half(&mut self) -> Option<Self> {
        let request_count = self.0.len();
        (request_count > 1).then(|| Self(self.0.split_off(request_count / 2)))
    }

    /// Fails and removes the requests whose branch or required links `engine` lacks.
    pub(crate) fn check_preconditions(&mut self, engine: &Engine) -> Result<(), StoreError> {
        let required = self.0.iter().map(|request| request.write.required.clone());
        let earliest = required
            .filter(|heads| !heads.is_empty())
            .reduce(|earliest, heads| earliest.compute_minimum(&heads));
        let state =
            earliest.map_or_else(|| engine.read_head_state(), |since| engine.read_state(&since))?;
        for request in std::mem::take(&mut self.0) {
            match state.check_preconditions(request.write.branch, &request.write.required) {
                Ok(()) => self.0.push(request),
                Err(error) => drop(request.reply.send(Err(error))),
            }
        }
        Ok(())
    }

    /// Stages the changes and their link, and returns each request's values after all of them.
    pub(crate) fn stage_changes(
        &self,
        engine: &Engine,
        batch: &mut RecordBatch,
    ) -> Result<Vec<Values>, StoreError> {
        let (mut digest, mut results) = (CommitDigest::default(), Vec::new());
        let mut is_configured = false;
        for WriteRequest { write: Write { change, .. }, .. } in &self.0 {
            change.update_digest(&mut digest);
            results.push(match change {
                Change::Insert(entries) => batch.insert_if_absent(entries)?,
                Change::Erase(entries) => batch.erase(entries)?,
                Change::Expire { horizon, keys } => {
                    batch.expire(*horizon, keys).map(|()| vec![])?
                }
                Change::Configure(configuration) => {
                    let state = engine.read_state(&configuration.required)?;
                    if configuration.applies_to(state.settings.as_ref(), &state.chain) {
                        batch.set_settings(Some(configuration.settings.clone()))?;
                        batch.prune_links(configuration.first_kept.clone());
                        is_configured = true;
                    }
                    Values::new()
                }
            });
        }
        let head = batch.get_head();
        if is_configured || (head.sequence > 0 && batch.get_changed_record_count() > 0) {
            batch.push_link(head.compute_successor(&digest.finish()));
        }
        // The last request has seen every change, and an insertion alters no other's result.
        let mut changes = self.0.iter().map(|request| &request.write.change);
        if !changes.clone().all(|change| matches!(change, Change::Insert(_))) {
            changes.next_back();
            for (change, values) in changes.zip(&mut results) {
                if let Change::Insert(entries) | Change::Erase(entries) = change {
                    batch.update_values(entries, values);
                }
            }
        }
        Ok(results)
    }

    /// Returns the oldest link that a request asks for.
    pub(crate) fn find_earliest_heads(&self) -> Heads {
        let heads = self.0.iter().map(|request| request.write.since.clone());
        heads.reduce(|earliest, since| earliest.compute_minimum(&since)).unwrap_or_default()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Answers each request with its values and the state after the commit.
    pub(crate) fn send_replies(self, result: Result<(Vec<Values>, Snapshot), StoreError>) {
        let mut result = result.map(|(values, state)| (values.into_iter(), state));
        for WriteRequest { write, reply } in self.0 {
            // The caller may have dropped its future.
            let _ = reply.send(match &mut result {
                Ok((values, state)) => Ok(Snapshot {
                    values: values.next().unwrap_or_default(),
                    horizon: state.horizon,
                    settings: state.settings.clone(),
                    chain: state.chain.copy_suffix(&write.since),
                }),
                Err(error) => Err(error.clone()),
            });
        }
    }
}
