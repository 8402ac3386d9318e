//! The metrics of a member of a replicated store.

use nestsig_store::ReplicationMetrics;
use nestsig_wire::machine::Metric;

pub(crate) fn collect_metrics(member: &ReplicationMetrics, metrics: &mut Vec<Metric>) {
    let samples = [
        ("raft_is_leader", "1 if this member leads a quorum.", member.is_leader.into()),
        (
            "raft_leader_id",
            "The member ID of the leader, or -1 without contact to one.",
            member.leader_id.map_or(-1.0, |id| id as f64),
        ),
        (
            "raft_leader_changes_total",
            "Terms in which this member has had a leader.",
            member.leader_change_count as f64,
        ),
        (
            "raft_applied_index",
            "The last log index that this member has applied.",
            member.applied_index as f64,
        ),
        (
            "raft_apply_lag_entries",
            "Committed entries that this member has not applied.",
            member.unapplied_entry_count as f64,
        ),
        (
            "raft_apply_lag_seconds",
            "Time from a commit notice to the local apply.",
            member.apply_lag.as_secs_f64(),
        ),
        (
            "raft_diverged",
            "1 if this member has stopped because it contradicts the store.",
            member.has_diverged.into(),
        ),
    ];
    metrics.extend(samples.map(|(name, help, value)| Metric::new(name, help, value)));
    metrics.extend(member.missing_entry_counts.iter().map(|(member_id, entry_count)| {
        let help = "On the leader: log entries that a member has not acknowledged.";
        Metric::new("raft_replication_lag_entries", help, *entry_count as f64)
            .with_label("member", member_id.to_string())
    }));
}
