//! Combines the answers of the replicas without replica tags that a query or check asks for one nonce.
//!
//! One `Live` answer names the holder. `Lost` needs that answer from all of them. The entry of a replica that is
//! not the holder becomes `Live`, which leaves the round's outcome to the other entries.

use nestsig_wire::machine::PeerId;
use nestsig_wire::{NonceId, NonceState};

use super::Round;
use crate::fanout::holders::HolderSearch;
use crate::fanout::round::Reply;
use crate::fanout::single_use::SingleUseSignings;
use crate::fanout::{ChildNonce, ReplicaSet};

/// The replicas that one round asks about its reserved nonces.
#[derive(Default)]
pub(super) struct Targets {
    /// Each replica with its nonce, and whether it can be asked now.
    pub(super) requests: Vec<(PeerId, NonceId, bool)>,
    pub(super) searches: Vec<HolderSearch>,
}

/// Omits the nonces that a signing request of this node has consumed, since it has their replies or awaits them.
pub(super) fn select_targets(
    replicas: &ReplicaSet,
    single_use: &SingleUseSignings,
    nonces: &[ChildNonce],
) -> Targets {
    let mut targets = Targets::default();
    for nonce in nonces.iter().filter(|nonce| !single_use.contains_nonce(replicas, nonce)) {
        if let Some(search) = replicas.plan_search(nonce) {
            let create_request = |peer: &PeerId| (*peer, nonce.id, replicas[*peer].is_connected());
            targets.requests.extend(search.candidates.iter().map(create_request));
            targets.searches.push(search);
        } else {
            let holder = replicas.find_holder(nonce);
            targets.requests.push((holder, nonce.id, replicas.can_answer_for(holder, nonce)));
        }
    }
    targets
}

impl<T> Round<T> {
    /// Returns what the answer `state` of `peer`, whose reply is still missing, means for this round.
    pub(super) fn interpret_state(
        &mut self,
        replicas: &mut ReplicaSet,
        peer: PeerId,
        state: NonceState,
    ) -> NonceState {
        let Some(search) = self.searches.iter().find(|search| search.candidates.contains(&peer))
        else {
            return state;
        };
        let mut open_replies = self.replies.iter_mut().filter(|(other, reply)| {
            *other != peer
                && search.candidates.contains(other)
                && !matches!(reply, Reply::State(NonceState::Live))
        });
        match state {
            NonceState::Live => {
                for (_, reply) in open_replies {
                    self.missing_count -= usize::from(reply.is_missing());
                    *reply = Reply::State(NonceState::Live);
                }
                if search.candidates.len() > 1 {
                    replicas.record_holder(search.nonce_id, peer);
                }
                state
            }
            NonceState::Lost if open_replies.next().is_some() => NonceState::Live,
            NonceState::Lost if search.is_exhaustive => state,
            _ => NonceState::Unknown,
        }
    }
}
