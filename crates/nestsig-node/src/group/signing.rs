//! Round 2 at a group: admits the context, asks the children, and verifies their sum.

use std::time::Instant;

use nestsig_musig::{
    GroupKey, PartialCheck, PartialSignature, SessionInput, check_nonce_path, derive_sessions,
    get_level_size, verify_partial_signatures,
};

use super::aggregation::Aggregate;
use super::{Group, Round, create_round_header};
use crate::fanout::Signed;
use crate::machine::{Action, PeerId, start_batch_jobs};
use crate::parents::Request;
use crate::report::Reason;
use crate::wire::SigningContext;

/// A parent's signing request that was forwarded to the children.
pub(super) struct SigningRound {
    pub(super) request: Request,
    context: Box<SigningContext>,
    /// Without its `children`, which the fan-out holds.
    aggregate: Box<Aggregate>,
}

impl SigningRound {
    fn get_session_input(&self) -> SessionInput<'_> {
        SessionInput {
            key_path: &self.request.enrollment.key_path,
            selector: &self.context.selector,
            message: &self.context.message,
            nonce_path: &self.context.nonce_path,
            digest: self.aggregate.nonce.digest(),
        }
    }
}

/// Children's partial signatures that await verification.
pub(super) struct PendingSignature {
    pub(super) round: Box<SigningRound>,
    pub(super) signed: Signed,
}

/// The verified sum, or the replicas that sent wrong partial signatures.
type VerificationResult = Result<PartialSignature, Vec<PeerId>>;

impl Group {
    pub(super) fn start_signing(
        &mut self,
        now: Instant,
        request: Request,
        context: Box<SigningContext>,
        mut aggregate: Box<Aggregate>,
    ) {
        let children = std::mem::take(&mut aggregate.children);
        let header = create_round_header(&request);
        let round = Box::new(SigningRound { request, context, aggregate });
        if check_nonce_path(&round.get_session_input()).is_err() {
            self.fanout.return_nonces(now, children);
            return self.parents.reject_request(round.request, Reason::InvalidContext);
        }
        let mut nonce_path =
            Vec::with_capacity(round.context.nonce_path.len() + get_level_size(children.len()));
        nonce_path.extend_from_slice(&round.context.nonce_path);
        round.aggregate.nonce.encode_level(&children, &mut nonce_path);
        let context = SigningContext {
            selector: round.context.selector,
            message: round.context.message.clone(),
            policy_data: round.context.policy_data.clone(),
            nonce_path: nonce_path.into(),
        };
        self.fanout.start_signing(now, header, children, context, Round::Sign(round));
    }

    pub(super) fn start_verification_jobs(&mut self, actions: &mut Vec<Action<Self>>) {
        let key = self.key.clone();
        let compute = move |batch: &[PendingSignature]| verify_sums(&key, batch);
        start_batch_jobs(&mut self.pending_signatures, actions, compute, Self::handle_verification);
    }

    fn handle_verification(
        &mut self,
        now: Instant,
        pending: PendingSignature,
        result: VerificationResult,
    ) {
        let request = pending.round.request;
        match result {
            Ok(sum) => self.parents.send_partial_signature(now, request, sum.to_bytes()),
            Err(peers) => {
                let fault = self.fanout.blame_invalid_peers(now, &peers);
                self.send_fault(request, fault);
            }
        }
    }
}

/// Verifies all sums at once, and each child only where a sum is wrong.
fn verify_sums(key: &GroupKey, batch: &[PendingSignature]) -> Vec<VerificationResult> {
    let inputs: Vec<_> = batch.iter().map(|item| item.round.get_session_input()).collect();
    let (indexes, checks): (Vec<_>, Vec<_>) = (derive_sessions(&inputs)
        .into_iter()
        .zip(batch)
        .enumerate())
    .filter_map(|(index, (values, item))| {
        let (nonce, signature) =
            (item.round.aggregate.nonce.contribution().nonce, item.signed.sum_signatures());
        Some((index, PartialCheck { values: values.ok()?, key: key.key(), nonce, signature }))
    })
    .unzip();
    let mut verdicts = vec![Err(Vec::new()); batch.len()];
    for ((index, check), is_valid) in
        indexes.into_iter().zip(&checks).zip(verify_partial_signatures(&checks))
    {
        let PendingSignature { round, signed } = &batch[index];
        let get_child_values =
            |child_index| check.values.descend(key, &round.aggregate.nonce, child_index);
        verdicts[index] = if is_valid {
            Ok(check.signature)
        } else {
            Err(signed.find_invalid_peers(key.child_keys(), get_child_values))
        };
    }
    verdicts
}
