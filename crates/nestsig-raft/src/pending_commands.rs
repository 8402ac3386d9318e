//! The unapplied commands of a log, as far as they concern one read.

use std::collections::{HashMap, HashSet};

use bytes::Bytes;
use nestsig_chain::{Digest, Heads, Link, SETTINGS_KEY};
use nestsig_store::{Entry, HORIZON_KEY};
use nestsig_store_rocksdb::STREAM_INDEX;
use serde::{Deserialize, Serialize};

use crate::types::{Command, LogId, StoreSnapshot};

/// A log entry that may be uncommitted.
#[derive(Serialize, Deserialize)]
pub(crate) struct PendingCommand {
    log_id: LogId,
    /// The sequence number and the hash of the link that it appends.
    link: Option<(u64, Digest)>,
    /// Without the records of other keys.
    command: Command,
}

impl PendingCommand {
    pub(crate) fn new(
        log_id: LogId,
        link: Option<Link>,
        mut command: Command,
        keys: &HashSet<&Bytes>,
    ) -> Self {
        if let Command::Insert(records)
        | Command::Erase(records)
        | Command::Expire { records, .. } = &mut command
        {
            records.0 =
                records.0.iter().filter(|entry| keys.contains(&entry.key)).cloned().collect();
        }
        Self { log_id, link: link.map(|link| (link.sequence, link.hash)), command }
    }

    fn get_link(&self) -> Option<Link> {
        self.link.map(|(sequence, hash)| Link { sequence, hash })
    }
}

/// Extends `snapshot`, which has the values of `keys` and every entry up to `applied`, by those of `commands`
/// that a `witnessed` link shows to be committed. Fails with a key whose result a later command changes.
pub(crate) fn extend_snapshot(
    mut snapshot: StoreSnapshot,
    keys: &[Bytes],
    applied: Option<LogId>,
    commands: &[PendingCommand],
    witnessed: &[Heads],
) -> Result<StoreSnapshot, Bytes> {
    let head = snapshot.chain.get_heads().get_link(STREAM_INDEX);
    let commands = Vec::from_iter(commands.iter().filter(|pending| {
        Some(pending.log_id) > applied
            && pending.get_link().map_or(head.sequence == 0, |link| link.sequence > head.sequence)
    }));
    let is_witnessed = |link| witnessed.iter().any(|heads| heads.get_link(STREAM_INDEX) == link);
    let last_index =
        commands.iter().rposition(|pending| pending.get_link().is_some_and(is_witnessed));
    let (committed, undecided) = commands.split_at(last_index.map_or(0, |index| index + 1));

    let mut values: HashMap<_, _> = keys.iter().cloned().zip(snapshot.values.drain(..)).collect();
    for pending in committed {
        values.extend(apply_command(&mut snapshot, &values, &pending.command));
        pending
            .get_link()
            .into_iter()
            .for_each(|link| snapshot.chain.push_link(STREAM_INDEX, link));
    }
    let mut later_state = StoreSnapshot { horizon: snapshot.horizon, ..StoreSnapshot::default() };
    for pending in undecided {
        let changes = apply_command(&mut later_state, &values, &pending.command);
        if let Some((key, _)) = changes.into_iter().find(|(key, value)| values[key] != *value) {
            return Err(key);
        }
    }
    // An absent key means "expired" once the horizon covers it.
    let is_expiring = |key: &&Bytes| {
        values[*key].is_none()
            && later_state.horizon.covers_key(key) != snapshot.horizon.covers_key(key)
    };
    if let Some(key) = keys.iter().find(is_expiring) {
        return Err(key.clone());
    }
    Ok(StoreSnapshot { values: keys.iter().map(|key| values[key].clone()).collect(), ..snapshot })
}

/// Applies `command` to the horizon and the settings of `state`, and returns its changes to `values`.
fn apply_command(
    state: &mut StoreSnapshot,
    values: &HashMap<Bytes, Option<Bytes>>,
    command: &Command,
) -> Vec<(Bytes, Option<Bytes>)> {
    let has_value = |key: &Bytes| values.get(key).is_some_and(Option::is_some);
    // A key's first entry takes effect, so it is listed last.
    let entries = command.get_entries().iter().rev().cloned();
    let mut changes: Vec<_> = match command {
        Command::Insert(_) => entries
            .filter(|entry| !has_value(&entry.key) && !state.horizon.refuses_key(&entry.key))
            .map(|Entry { key, value }| (key, Some(value)))
            .collect(),
        Command::Erase(_) => (entries.filter(|entry| has_value(&entry.key)))
            .map(|Entry { key, value }| (key, Some(value)))
            .collect(),
        Command::Expire { horizon, .. } => {
            state.horizon = state.horizon.merge(*horizon);
            let horizon_change = (HORIZON_KEY.into(), Some(state.horizon.encode()));
            entries.map(|entry| (entry.key, None)).chain([horizon_change]).collect()
        }
        Command::Configure(configuration) => {
            state.settings = Some(configuration.settings.clone());
            vec![(SETTINGS_KEY.into(), state.settings.clone())]
        }
    };
    changes.retain(|(key, _)| values.contains_key(key));
    changes
}
