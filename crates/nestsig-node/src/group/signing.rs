//! Round 2 at a group: admits the context, asks the children, and verifies their sum.

use std::sync::{Arc, OnceLock};
use std::time::Instant;

use nestsig_musig::{
    GroupKey, PartialCheck, PartialSignature, SessionInput, SessionValues, check_nonce_paths,
    derive_sessions, get_level_size, verify_partial_signatures,
};

use super::aggregation::Aggregate;
use super::{Group, Round, create_round_header};
use crate::enrollment::Enrollment;
use crate::fanout::{ChildNonce, Signed};
use crate::machine::{Action, PeerId, start_batch_jobs};
use crate::parents::Request;
use crate::report::Reason;
use crate::wire::SigningContext;

/// A parent's signing request.
pub(super) struct SigningRound {
    pub(super) request: Request,
    session: Arc<Session>,
}

/// What the jobs of one signing request share.
pub(super) struct Session {
    enrollment: Arc<Enrollment>,
    context: Box<SigningContext>,
    /// Without its `children`, which the fan-out holds.
    aggregate: Box<Aggregate>,
    /// Derived while the children sign, or else by the verification. `None` if that failed.
    values: OnceLock<Option<SessionValues>>,
}

impl Session {
    fn get_input(&self) -> SessionInput<'_> {
        SessionInput {
            key_path: &self.enrollment.key_path,
            selector: &self.context.selector,
            message: &self.context.message,
            nonce_path: &self.context.nonce_path,
            digest: self.aggregate.nonce.digest(),
        }
    }

    fn create_child_context(&self, children: &[ChildNonce]) -> SigningContext {
        let SigningContext { selector, message, policy_data, nonce_path } = &*self.context;
        let mut child_path = Vec::with_capacity(nonce_path.len() + get_level_size(children.len()));
        child_path.extend_from_slice(nonce_path);
        self.aggregate.nonce.encode_level(children, &mut child_path);
        SigningContext {
            selector: *selector,
            message: message.clone(),
            policy_data: policy_data.clone(),
            nonce_path: child_path.into(),
        }
    }
}

/// A signing request that awaits the admission check.
pub(super) struct ReceivedRequest {
    round: SigningRound,
    children: Vec<ChildNonce>,
}

/// Children's partial signatures that await verification.
pub(super) struct PendingSignature {
    pub(super) round: SigningRound,
    pub(super) signed: Signed,
}

/// The verified sum, or the replicas that sent wrong partial signatures.
type VerificationResult = Result<PartialSignature, Vec<PeerId>>;

impl Group {
    pub(super) fn queue_signing(
        &mut self,
        request: Request,
        context: Box<SigningContext>,
        mut aggregate: Box<Aggregate>,
    ) {
        let children = std::mem::take(&mut aggregate.children);
        let enrollment = request.enrollment.clone();
        let session = Arc::new(Session { enrollment, context, aggregate, values: OnceLock::new() });
        self.received_requests
            .push(ReceivedRequest { round: SigningRound { request, session }, children });
    }

    /// Checks the received requests as one batch, and forwards the valid ones.
    pub(super) fn start_signing(&mut self, now: Instant) {
        if self.received_requests.is_empty() {
            return;
        }
        let sessions = self.received_requests.iter().map(|received| &received.round.session);
        let results =
            check_nonce_paths(&sessions.map(|session| session.get_input()).collect::<Vec<_>>());
        for (ReceivedRequest { round, children }, result) in
            self.received_requests.drain(..).zip(results)
        {
            if result.is_err() {
                self.fanout.return_nonces(now, children);
                self.parents.reject_request(round.request, Reason::InvalidContext);
                continue;
            }
            let header = create_round_header(&round.request);
            let context = round.session.create_child_context(&children);
            self.pending_derivations.push(round.session.clone());
            self.fanout.start_signing(now, header, children, context, Round::Sign(round));
        }
    }

    pub(super) fn start_derivation_jobs(&mut self, actions: &mut Vec<Action<Self>>) {
        let compute = |batch: &[Arc<Session>]| {
            derive_missing_values(batch.iter());
            vec![(); batch.len()]
        };
        start_batch_jobs(&mut self.pending_derivations, actions, compute, |_, _, _, ()| {});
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

fn derive_missing_values<'a>(sessions: impl Iterator<Item = &'a Arc<Session>>) {
    let sessions: Vec<_> = sessions.filter(|session| session.values.get().is_none()).collect();
    if sessions.is_empty() {
        return;
    }
    let inputs: Vec<_> = sessions.iter().map(|session| session.get_input()).collect();
    for (session, values) in sessions.iter().zip(derive_sessions(&inputs)) {
        session.values.get_or_init(|| values.ok());
    }
}

/// Verifies all sums at once, and each child only where a sum is wrong.
fn verify_sums(key: &GroupKey, batch: &[PendingSignature]) -> Vec<VerificationResult> {
    derive_missing_values(batch.iter().map(|item| &item.round.session));
    let (mut indexes, mut checks) =
        (Vec::with_capacity(batch.len()), Vec::with_capacity(batch.len()));
    for (index, PendingSignature { round, signed }) in batch.iter().enumerate() {
        let Some(&Some(values)) = round.session.values.get() else { continue };
        let nonce = round.session.aggregate.nonce.contribution().nonce;
        indexes.push(index);
        checks.push(PartialCheck {
            values,
            key: key.key(),
            nonce,
            signature: signed.sum_signatures(),
        });
    }
    let mut verdicts = vec![Err(Vec::new()); batch.len()];
    for ((index, check), is_valid) in
        indexes.into_iter().zip(&checks).zip(verify_partial_signatures(&checks))
    {
        let PendingSignature { round, signed } = &batch[index];
        let get_child_values =
            |child_index| check.values.descend(key, &round.session.aggregate.nonce, child_index);
        verdicts[index] = if is_valid {
            Ok(check.signature)
        } else {
            Err(signed.find_invalid_peers(key.child_keys(), get_child_values))
        };
    }
    verdicts
}
