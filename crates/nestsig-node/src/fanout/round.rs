//! A round: one request to every child of a node, ending with all replies or the first fault.

use std::sync::Arc;
use std::time::Instant;

use nestsig_musig::{
    PartialCheck, PartialSignature, PublicKey, SessionValues, verify_partial_signatures,
};
use nestsig_wire::machine::PeerId;
use nestsig_wire::report::{Finding, Reason};
use nestsig_wire::{AttemptId, KeyBytes, NonceState, Report};

use super::ChildId;
use super::nonce::ChildNonce;

/// What every request of a round shares.
#[derive(Clone, Copy, Debug)]
pub struct RoundHeader {
    pub attempt_id: AttemptId,
    pub tree_key: KeyBytes,
    pub deadline: Instant,
}

/// Why a round failed. It is a *verdict* unless it is retryable.
#[derive(Clone, Debug)]
pub struct Fault {
    pub finding: Finding,
    /// The blamed child's own report, if it sent one.
    pub report: Option<Report>,
    pub is_retryable: bool,
}

impl Fault {
    /// Creates a fault that this node observed. Without `child` it names no child.
    pub(crate) fn new(child: Option<&Arc<str>>, reason: Reason, is_retryable: bool) -> Self {
        Self {
            finding: Finding { child: child.cloned(), reason: Some(reason) },
            report: None,
            is_retryable,
        }
    }
}

/// What one replica has contributed to a round.
#[derive(Debug)]
pub(super) enum Reply {
    /// A fetch asks it only after the first child.
    Unasked,
    Pending,
    /// It has said that it has answered. Links are ordered, so the answer will not arrive by itself.
    Dropped,
    Nonce(Box<ChildNonce>),
    Signature(PartialSignature),
    State(NonceState),
}

impl Reply {
    /// Returns whether the replica owes it.
    pub(super) fn is_missing(&self) -> bool {
        matches!(self, Self::Pending | Self::Dropped)
    }

    pub(super) fn has_arrived(&self) -> bool {
        !matches!(self, Self::Unasked | Self::Pending | Self::Dropped)
    }
}

/// The unverified replies of a signing round, in the order of the children.
#[derive(Debug)]
pub struct Signed {
    pub(super) nonces: Vec<ChildNonce>,
    pub(super) replies: Vec<(PeerId, Reply)>,
    pub(super) last_child: Option<ChildId>,
    /// The replicas that lack a reserved nonce.
    pub(super) declined_peers: Vec<PeerId>,
}

impl Signed {
    pub(crate) fn nonces(&self) -> &[ChildNonce] {
        &self.nonces
    }

    /// Returns the child whose reply came last, unless all replies were known before the round.
    pub fn get_last_child(&self) -> Option<ChildId> {
        self.last_child
    }

    pub fn sum_signatures(&self) -> PartialSignature {
        self.list_signatures().sum()
    }

    /// Returns the replicas whose partial signatures are wrong.
    pub fn find_invalid_peers(
        &self,
        child_keys: &[PublicKey],
        get_child_values: impl Fn(usize) -> SessionValues,
    ) -> Vec<PeerId> {
        let checks: Vec<_> =
            (self.nonces.iter().zip(self.list_signatures()).zip(child_keys).enumerate())
                .map(|(index, ((nonce, signature), key))| PartialCheck {
                    values: get_child_values(index),
                    key: *key,
                    nonce: nonce.contribution.nonce,
                    signature,
                })
                .collect();
        let results = self.nonces.iter().zip(verify_partial_signatures(&checks));
        results.filter(|(_, is_valid)| !is_valid).map(|(nonce, _)| nonce.peer).collect()
    }

    fn list_signatures(&self) -> impl Iterator<Item = PartialSignature> {
        self.replies.iter().filter_map(|(_, reply)| match reply {
            Reply::Signature(signature) => Some(*signature),
            _ => None,
        })
    }
}

/// How a round ended.
#[derive(Debug)]
pub enum Outcome {
    Committed(Vec<ChildNonce>),
    Signed(Signed),
    /// The worst state.
    Queried(NonceState),
    /// The parts of a reservation, each with the replica that has it now.
    Fetched(Vec<ChildNonce>),
    /// A fetch has found that a part of its nonce is gone.
    Lost(Fault),
    Failed(Fault),
}
