//! The effect of a command on the horizon, the settings and the chain.
//!
//! It depends on no record, so every member computes the same link, also one that replays the log over
//! the later records of a snapshot. A command therefore appends a link even if it changes no record.

use nestsig_chain::{Chain, Link};
use nestsig_store::CommitDigest;
use nestsig_store_rocksdb::STREAM_INDEX;

use super::disk::RecordDatabase;
use crate::error::Result;
use crate::types::{Command, StoreSnapshot};

/// Applies `command` to `state`, and returns the link that it appends. `database` has the links that
/// precede those of `state`.
pub(crate) fn advance_state(
    state: &mut StoreSnapshot,
    command: &Command,
    database: &dyn RecordDatabase,
) -> Result<Option<Link>> {
    let mut digest = CommitDigest::default();
    match command {
        Command::Insert(records) => digest.add_insertions(&*records.0),
        Command::Erase(records) => digest.add_erasures(&*records.0),
        Command::Expire { horizon, records } => {
            state.horizon = state.horizon.merge(*horizon);
            digest.add_expiry(*horizon, records.0.iter().map(|entry| &entry.key));
        }
        Command::Configure(configuration) => {
            let settings = state.settings.as_ref();
            let stored_chain = database.read_state(&configuration.required)?.chain;
            let applies_to = |chain: &Chain| configuration.applies_to(settings, chain);
            if !applies_to(&state.chain) && !applies_to(&stored_chain) {
                return Ok(None);
            }
            state.settings = Some(configuration.settings.clone());
            digest.add_settings(&configuration.settings);
        }
    }
    let has_link = !state.chain.is_empty() || matches!(command, Command::Configure(_));
    Ok(has_link.then(|| state.chain.append_commit(STREAM_INDEX, &digest.finish())))
}
