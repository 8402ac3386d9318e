//! Moves the table to the first witness, after a reload has made another one the first.
//!
//! A member has one witness for life, so the replica drops its table and copies it back from both peers. If two replicas
//! did that at once, the table would be lost. Each therefore announces its intent, pings both peers, and proceeds only if
//! neither has announced one by its pong. Of two that have, the higher index withdraws.

use std::time::Instant;

use nestsig_signer_core::table::REPLICA_COUNT;

use super::Replication;
use super::status::View;
use crate::signer::Signer;

impl Replication {
    /// Returns whether the peers would keep the table and sign without this replica, and neither has precedence.
    fn may_announce_witness_change(&self) -> bool {
        let is_obstacle = |view: View| {
            view.may_stop
                || view.is_changing_witness && view.index < self.index
                || count_set_flags(view.reached_flags) < REPLICA_COUNT - 1
        };
        count_set_flags(self.responsive_peers) == REPLICA_COUNT - 1
            && !self.links.iter_peer_views().any(is_obstacle)
    }

    /// Announces or withdraws the intent. Returns whether the replica may drop its table now.
    fn negotiate_witness_change(&mut self, now: Instant) -> bool {
        if !self.may_announce_witness_change() {
            self.witness_change_announced_at = None;
            return false;
        }
        let Some(announced_at) = self.witness_change_announced_at else {
            self.witness_change_announced_at = Some(now);
            self.links.send_pings(now, &[0, 1, 2]);
            return false;
        };
        self.links.has_pongs_until(announced_at)
            && !self.links.iter_peer_views().any(|view| view.is_changing_witness)
    }
}

impl Signer {
    /// Ends a member whose witness is no longer the first, once that loses nothing. The caller must then publish the status.
    pub(super) fn change_table_witness(&mut self, now: Instant) {
        let Some(replication) = self.replication.as_deref_mut() else { return };
        let former_id = replication.table.get_incarnation_id().filter(|id| {
            let first_id = self.witnesses.get_first_chain().map(|chain| chain.incarnation().id());
            first_id.is_some_and(|first| first != *id && self.witnesses.can_extend(now, first))
        });
        let Some(former_id) = former_id else {
            replication.witness_change_announced_at = None;
            return;
        };
        // A peer may have become overdue since the latest event.
        self.update_table_status(now);
        let Some(replication) = self.replication.as_deref_mut() else { return };
        if replication.table.get_table_id().is_none() || replication.negotiate_witness_change(now) {
            tracing::info!(signer = %self.name, "rejoining the table of bindings through the first witness");
            replication.witness_change_announced_at = None;
            self.end_table_incarnation(now, former_id);
        }
    }
}

pub(super) fn count_set_flags(flags: [bool; REPLICA_COUNT]) -> usize {
    flags.into_iter().filter(|flag| *flag).count()
}
