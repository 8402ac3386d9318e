//! Copies log entries from a member that cannot run Raft, as on a full disk.
//!
//! If only such members hold the floor, no candidate qualifies. A rejoining member then adopts the
//! holder's log before it starts Raft. The crate's README.md has the safety argument.

use openraft::LogIdOptionExt;

use crate::config::MemberId;
use crate::error::{ReplicationError, Result};
use crate::guard::Floor;
use crate::member::Member;
use crate::network::message::{Request, Response};
use crate::network::peers::{Peers, STATUS_TIMEOUT, run_with_timeout};
use crate::runtime::run_blocking;
use crate::storage::Storage;
use crate::storage::disk::{LogDatabase, Mutation};
use crate::types::{LogEntry, LogId};

/// Returns the first entries after `previous`. Fails unless the log contains that entry. Blocks.
pub(crate) fn read_entries_after(log: &dyn LogDatabase, previous: LogId) -> Result<Vec<LogEntry>> {
    let (summary, next_index) = (log.read_summary()?, previous.index.saturating_add(1));
    let stored = log.read_page(previous.index..next_index)?.first().map(|entry| entry.log_id);
    let entries = log.read_page(next_index..u64::MAX)?;
    let final_summary = log.read_summary()?;
    if stored.or(summary.purged) != Some(previous)
        || (final_summary.purged, final_summary.last) != (summary.purged, summary.last)
    {
        let message = format!("the log lacks entry {previous}, or has changed");
        return Err(ReplicationError::Unavailable(message));
    }
    Ok(entries)
}

async fn list_holders(peers: &Peers, floor: Floor) -> Vec<MemberId> {
    let mut statuses = peers.poll_members().await.map(|poll| poll.statuses).unwrap_or_default();
    statuses.retain(|_, status| {
        status.as_ref().is_ok_and(|status| status.state.last_log_id >= floor.log_id)
    });
    statuses.into_keys().collect()
}

/// Returns no entries if the holder fails or refuses.
async fn request_entries(peers: &Peers, holder_id: MemberId, previous: LogId) -> Vec<LogEntry> {
    let call = peers.send_request(holder_id, Request::ReadLog { previous });
    match run_with_timeout(STATUS_TIMEOUT, call).await {
        Ok(Response::LogEntries(entries)) => entries,
        _ => Vec::new(),
    }
}

/// Returns whether a holder of `floor` offers the entries after `applied`.
pub(crate) async fn can_copy_entries(peers: &Peers, applied: LogId, floor: Floor) -> bool {
    for holder_id in list_holders(peers, floor).await {
        if !request_entries(peers, holder_id, applied).await.is_empty() {
            return true;
        }
    }
    false
}

/// Extends the log toward `floor`, as far as its holders allow. Fails only if `storage` does.
pub(crate) async fn copy_missing_entries(
    member: &Member,
    storage: &Storage,
    floor: Floor,
) -> Result<()> {
    for holder_id in list_holders(&member.peers, floor).await {
        copy_from_holder(member, storage, floor, holder_id).await?;
    }
    Ok(())
}

async fn copy_from_holder(
    member: &Member,
    storage: &Storage,
    floor: Floor,
    holder_id: MemberId,
) -> Result<()> {
    let state = storage.read_consensus_state().await?;
    let vote = floor.select_vote(member.config.member_id, &state);
    // An empty disk needs a snapshot.
    let Some(applied) = storage.state_machine.get_applied_log_id() else { return Ok(()) };
    let (mut previous, mut last_log_id, mut entries) = (applied, state.last_log_id, Vec::new());
    while last_log_id < floor.log_id {
        let mut page = request_entries(&member.peers, holder_id, previous).await;
        page.retain(|entry| Some(entry.log_id) <= floor.log_id);
        let Some(last_entry) = page.last() else { break };
        previous = last_entry.log_id;
        entries.extend(page);
        // Only a later log may replace entries.
        if Some(previous) <= last_log_id {
            continue;
        }
        last_log_id = Some(previous);
        let mut mutations = vec![Mutation::TruncateFrom(entries[0].log_id.index)];
        mutations.extend(vote.map(Mutation::SaveVote));
        mutations.extend(entries.drain(..).map(Mutation::Append));
        let log = storage.log.clone();
        run_blocking(move || {
            // An entry can be applied before its own sync, and the log must have no gap.
            if log.read_summary()?.last < Some(applied) {
                mutations.push(Mutation::Purge(applied));
            }
            log.write_mutations(&mutations)
        })
        .await?;
        tracing::info!(holder_id, last_log_index = last_log_id.index(), "copied log entries");
    }
    Ok(())
}
