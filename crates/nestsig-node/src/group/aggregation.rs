//! Round 1 at a group: turns one nonce of each child into one nonce for a parent.

use std::time::Instant;

use nestsig_musig::{GroupNonce, aggregate_contributions};

use super::Group;
use crate::fanout::ChildNonce;
use crate::machine::{Action, start_batch_jobs};
use crate::parents::NonceTicket;

/// What a group keeps for a nonce that it issued.
pub(super) struct Aggregate {
    pub(super) nonce: GroupNonce,
    pub(super) children: Vec<ChildNonce>,
}

/// Children's nonces that await aggregation.
pub(super) struct PendingAggregate {
    pub(super) ticket: NonceTicket,
    pub(super) children: Vec<ChildNonce>,
}

impl Group {
    pub(super) fn serve_refills(&mut self) {
        let pool_sizes =
            self.child_ids.iter().map(|child_id| self.fanout.count_nonces(*child_id, false));
        for ticket in self.parents.take_refill_tickets(pool_sizes.min().unwrap_or(0)) {
            match self.fanout.take_nonces(&self.child_ids, false) {
                Ok(children) => self.pending_aggregates.push(PendingAggregate { ticket, children }),
                Err(_) => self.parents.cancel_ticket(ticket),
            }
        }
        let backlog = self.parents.get_refill_demand().count;
        self.child_ids
            .iter()
            .for_each(|child_id| *self.fanout.get_backlog_mut(*child_id) = backlog);
    }

    pub(super) fn start_aggregation_jobs(&mut self, actions: &mut Vec<Action<Self>>) {
        let key = self.key.clone();
        let compute = move |batch: &[PendingAggregate]| {
            let lists: Vec<_> = batch.iter().map(|item| item.children.as_slice()).collect();
            aggregate_contributions(&key, &lists)
        };
        start_batch_jobs(&mut self.pending_aggregates, actions, compute, Self::issue_aggregate);
    }

    fn issue_aggregate(
        &mut self,
        now: Instant,
        pending: PendingAggregate,
        nonce: nestsig_musig::Result<GroupNonce>,
    ) {
        let PendingAggregate { ticket, mut children } = pending;
        let is_reserved = matches!(&ticket, NonceTicket::Commit(request) if request.is_reserved());
        match nonce {
            // A notice that was sent since the nonces were taken would not cover this aggregate.
            Ok(_) if !is_reserved && self.fanout.is_any_withdrawn(&children) => {
                self.fanout.return_nonces(now, children);
                match ticket {
                    NonceTicket::Commit(request) => self.start_commit(now, request),
                    NonceTicket::Refill(_) => self.parents.cancel_ticket(ticket),
                }
            }
            Ok(nonce) => {
                let contribution = nonce.contribution();
                if is_reserved {
                    children.shrink_to_fit();
                }
                let aggregate = Box::new(Aggregate { nonce, children });
                self.parents.issue_nonce(
                    now,
                    ticket,
                    contribution.nonce.to_uncompressed(),
                    contribution.digest,
                    aggregate,
                );
            }
            // The nonces sum to infinity, which takes collusion and identifies no single child.
            Err(_) => {
                children.into_iter().for_each(|nonce| self.fanout.release_nonce(now, nonce));
                self.parents.cancel_ticket(ticket);
            }
        }
    }
}
