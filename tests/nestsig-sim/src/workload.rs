//! Generates clients' calls.

use std::time::Duration;

use bytes::Bytes;
use nestsig_musig::{KeySelector, PartialSignature, Taproot};
use nestsig_records::call::{Answer, Call, DEFAULT_TIMEOUT, MIN_TIMEOUT, SessionResult, SignCall};
use rand::RngExt;
use rand::seq::IteratorRandom;

use crate::Simulation;
use crate::reference::create_counterparty;

impl Simulation {
    /// Creates an ordinary signing call with a new ID, a random message and a random key selector.
    pub fn create_sign_call(&mut self, tree: &str) -> SignCall {
        let taproot = [None, Some(Taproot::Bip86), Some(Taproot::MerkleRoot(self.rng.random()))];
        let (session_id, rng) = (self.draw_id("session"), &mut self.rng);
        SignCall {
            session_id,
            tree: tree.into(),
            selector: KeySelector {
                channel: rng.random_ratio(3, 4).then(|| rng.random_range(0..8)),
                taproot: taproot[rng.random_range(0..3)],
                counterparty: None,
            },
            message: (0..rng.random_range(0..64)).map(|_| rng.random::<u8>()).collect(),
            policy_data: Bytes::new(),
            expected_public_key: None,
            nonce_id: None,
            counterparty_partial_signature: None,
        }
    }

    /// Creates a counterparty call that uses the reservation `nonce_id`, or else a fresh nonce.
    pub fn create_counterparty_call(
        &mut self,
        tree: &str,
        channel: u32,
        nonce_id: Option<&str>,
    ) -> SignCall {
        let mut call = self.create_sign_call(tree);
        call.selector.channel = Some(channel);
        call.selector.counterparty = Some(create_counterparty(&call.session_id));
        call.message = self.draw_message();
        call.nonce_id = nonce_id.map(String::from);
        call
    }

    /// Returns `call` with the counterparty's partial signature for the tree's nonce `public_nonce`.
    pub fn add_counterparty_signature(&self, call: &SignCall, public_nonce: &[u8; 66]) -> SignCall {
        let signature = self.reference_trees[&call.tree].sign_as_counterparty(call, public_nonce);
        SignCall { counterparty_partial_signature: Some(signature), ..call.clone() }
    }

    /// Submits a new session on a random tree that needs no reservation.
    pub(crate) fn submit_new_session(&mut self) {
        let call = self.create_new_session();
        self.submit_call(call, DEFAULT_TIMEOUT);
    }

    /// Submits a call of any type, which may race with or contradict an earlier one.
    pub(crate) fn submit_random_call(&mut self) {
        let call = match self.rng.random_range(0..20) {
            0..5 => self.create_new_session(),
            5..8 => self.create_reservation_call(),
            8 => Call::GetStatus,
            _ => self.create_dependent_call().unwrap_or_else(|| self.create_new_session()),
        };
        let timeout = match self.rng.random_range(0..8) {
            0 => MIN_TIMEOUT,
            1 | 2 => self.rng.random_range(MIN_TIMEOUT..Duration::from_secs(4)),
            _ => DEFAULT_TIMEOUT,
        };
        self.submit_call(call, timeout);
    }

    pub(crate) fn create_reservation_call(&mut self) -> Call {
        let nonce_id = self.draw_id("nonce");
        Call::ReserveNonce {
            nonce_id,
            tree: self.choose_tree(),
            channel: self.rng.random_range(0..8),
        }
    }

    pub(crate) fn create_new_session(&mut self) -> Call {
        let (tree, channel) = (self.choose_tree(), self.rng.random_range(0..8));
        Call::Sign(match self.rng.random_ratio(1, 4) {
            true => self.create_counterparty_call(&tree, channel, None),
            false => self.create_sign_call(&tree),
        })
    }

    /// Creates a call on the ID of a recent one.
    fn create_dependent_call(&mut self) -> Option<Call> {
        let max_distance = [2, 8, 64][self.rng.random_range(0..3)];
        let entry = self.calls.iter().rev().take(max_distance).choose(&mut self.rng)?.clone();
        let public_nonce = match entry.result {
            Some(Ok(Answer::Reservation(reservation))) => Some(reservation.public_nonce),
            Some(Ok(Answer::Session(SessionResult { partial: Some((nonce, _)), .. }))) => {
                Some(nonce)
            }
            _ => None,
        };
        Some(match (entry.call, self.rng.random_range(0..10)) {
            (Call::Sign(call), 0) => Call::GetSession { session_id: call.session_id },
            (Call::Sign(call), 1 | 2) => Call::EraseSession { session_id: call.session_id },
            (Call::Sign(call), 3) => Call::Sign(SignCall { message: self.draw_message(), ..call }),
            (Call::Sign(SignCall { nonce_id: Some(nonce_id), .. }), 4) => {
                Call::ReleaseNonce { nonce_id }
            }
            (Call::Sign(call), _) => self.vary_counterparty_signature(call, public_nonce),
            (Call::ReserveNonce { nonce_id, .. }, 0) => Call::GetNonce { nonce_id },
            (Call::ReserveNonce { nonce_id, .. }, 1) => Call::ReleaseNonce { nonce_id },
            (Call::ReserveNonce { nonce_id, tree, channel }, 2) => Call::ReserveNonce {
                nonce_id,
                tree,
                channel: channel + self.rng.random_range(0..2),
            },
            (Call::ReserveNonce { nonce_id, tree, channel }, _) => {
                let call = self.create_counterparty_call(&tree, channel, Some(&nonce_id));
                self.vary_counterparty_signature(call, public_nonce)
            }
            (Call::EraseSession { session_id }, _) => {
                let mut calls = self.calls.iter().map(|entry| &entry.call);
                calls
                    .rfind(
                        |call| matches!(call, Call::Sign(call) if call.session_id == session_id),
                    )?
                    .clone()
            }
            _ => return None,
        })
    }

    fn vary_counterparty_signature(
        &mut self,
        call: SignCall,
        public_nonce: Option<[u8; 66]>,
    ) -> Call {
        Call::Sign(match (public_nonce, self.rng.random_range(0..8)) {
            (Some(public_nonce), 0..5) => self.add_counterparty_signature(&call, &public_nonce),
            (Some(_), 5) => SignCall {
                counterparty_partial_signature: PartialSignature::from_bytes(&[1; 32]).ok(),
                ..call
            },
            _ => call,
        })
    }

    fn choose_tree(&mut self) -> String {
        self.cluster.paths.keys().choose(&mut self.rng).expect("a topology has a tree").clone()
    }

    pub(crate) fn draw_message(&mut self) -> Bytes {
        Bytes::copy_from_slice(&self.rng.random::<[u8; 32]>())
    }
}
