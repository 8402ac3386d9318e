//! Decides when a member may start an election.
//!
//! An election takes four syncs in sequence: the candidate and a voter each save the vote, and then
//! its committed form. openraft's timeout is fixed, and would interrupt every slower election. So
//! after a vote, a member waits for a time that grows with its own sync and with each term that has
//! committed nothing, until an election completes.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::Instant;

use crate::member::Member;
use crate::monitor::find_live_leader;
use crate::replica::Replica;

/// Several checks fit in openraft's shortest timeout, which is half of the lease.
const CHECKS_PER_LEASE: u32 = 12;
const SYNCS_PER_ELECTION: u32 = 4;
/// Limits the backoff to 32 election timeouts.
const MAX_BACKOFF_EXPONENT: u32 = 6;
/// The election timeouts for which a member with unreadable records leaves an election to the
/// others. It must campaign eventually, because it may have the only complete log.
const UNREADABLE_DELAY_TIMEOUTS: u32 = 4;

/// Enables and disables the replica's elections.
pub(crate) async fn schedule_campaigns(member: &Member, replica: &Replica) -> Infallible {
    let (config, lease) = (&member.config, member.config.get_leader_lease());
    let (mut last_leader_time, mut last_term) = (Instant::now(), None);
    // `None` once the current term has committed an entry.
    let mut failed_term_count: Option<u32> = None;
    loop {
        let metrics = replica.get_metrics();
        let term = replica.log.get_summary().vote.map(|vote| vote.leader_id.term);
        if std::mem::replace(&mut last_term, term).is_some_and(|previous| Some(previous) < term) {
            failed_term_count = Some(failed_term_count.map_or(0, |count| count + 1));
        }
        if find_live_leader(&metrics, config).is_some() {
            last_leader_time = Instant::now();
            if metrics.cluster_committed.map(|log_id| log_id.leader_id.term) == term {
                failed_term_count = None;
            }
        }
        let is_election_over = replica.log.get_vote_sync().is_some_and(|(synced_at, duration)| {
            let delay = failed_term_count.map_or(Duration::ZERO, |count| {
                let backoff = lease * ((1 << count.min(MAX_BACKOFF_EXPONENT)) - 1);
                duration * SYNCS_PER_ELECTION + backoff
            });
            synced_at.elapsed() >= delay
        });
        let defers_to_others = replica.state_machine.has_unreadable_records()
            && last_leader_time.elapsed() < config.election_timeout * UNREADABLE_DELAY_TIMEOUTS;
        replica.allow_campaigns(is_election_over && !defers_to_others);
        tokio::time::sleep(lease / CHECKS_PER_LEASE).await;
    }
}
