//! Promise 1: every returned signature verifies under the root key for the requested message.

use nestsig_records::call::{Answer, Call, SessionResult, SignCall};
use secp256k1::schnorr;

use crate::{CallIndex, Simulation};

impl Simulation {
    pub(super) fn check_signatures(&self, index: CallIndex, answer: &Answer) {
        let is_valid = match (&self.calls[index].call, answer) {
            (Call::Sign(call), Answer::Session(result)) => {
                let needs_signature = call.counterparty_partial_signature.is_some();
                self.verify_result(call, result) && (result.signature.is_some() || !needs_signature)
            }
            (Call::GetSession { session_id }, Answer::Session(result)) => self.calls.iter().any(|entry| {
                matches!(&entry.call, Call::Sign(call) if call.session_id == *session_id && self.verify_result(call, result))
            }),
            (Call::ReserveNonce { tree, channel, .. }, Answer::Reservation(reservation)) => {
                reservation.funding_key == self.reference_trees[tree].derive_funding_key(*channel).serialize()
            }
            (Call::Sign(_) | Call::GetSession { .. } | Call::ReserveNonce { .. }, _) | (_, Answer::Session(_)) => false,
            _ => true,
        };
        assert!(is_valid, "promise 1: call {index} returned {answer:?}, which does not verify");
    }

    fn verify_result(&self, call: &SignCall, result: &SessionResult) -> bool {
        let tree = &self.reference_trees[&call.tree];
        let key = tree.derive_root_key(&call.selector).agg_pk();
        let has_required_part = match (&call.selector.counterparty, &result.partial) {
            (None, None) => result.signature.is_some(),
            (Some(_), Some((nonce, signature))) => {
                tree.verify_partial_signature(call, nonce, signature)
            }
            _ => false,
        };
        let signature = result.signature.map(schnorr::Signature::from_byte_array);
        has_required_part
            && result.public_key == key.to_byte_array()
            && signature
                .is_none_or(|signature| schnorr::verify(&signature, &call.message, &key).is_ok())
    }
}
