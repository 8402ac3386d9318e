//! The sessions in memory, by index and by ID.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use nestsig_musig::{SessionKey, derive_keys};
use rustc_hash::FxHashMap;

use super::call::{CallError, SignCall};
use super::context::Context;
use super::lookup::Waiter;
use super::pending_calls::CallContext;
use super::session::{Session, SessionEvent, SessionIndex, SessionRequest};
use super::trees::Tree;
use super::validation::require_valid;
use crate::hash::hash_parts;

/// A signing call whose key is yet to be derived.
pub(super) struct NewSession {
    pub(super) call: SignCall,
    pub(super) tree: Arc<Tree>,
    pub(super) context: CallContext,
}

pub(super) fn derive_session_keys(batch: &[NewSession]) -> Vec<nestsig_musig::Result<SessionKey>> {
    derive_keys(&batch.iter().map(|new| (&new.tree.key, &new.call.selector)).collect::<Vec<_>>())
}

#[derive(Default)]
pub(super) struct SessionTable {
    by_index: FxHashMap<SessionIndex, Session>,
    /// Clients choose the IDs, so this map keeps the keyed default hasher.
    by_id: HashMap<String, SessionIndex>,
    last_index: SessionIndex,
}

impl SessionTable {
    /// Starts the session of a call, or joins the one that already runs under its ID.
    pub(super) fn open_session(
        &mut self,
        now: Instant,
        new: NewSession,
        key: nestsig_musig::Result<SessionKey>,
        context: &mut Context,
    ) {
        let NewSession { call, tree, context: call_context } = new;
        let key = match check_expected_key(&call, key) {
            Ok(key) => key,
            Err(error) => return context.calls.answer_call(call_context.id, Err(error)),
        };
        let digest = compute_request_digest(&call, &key);
        let waiter = Waiter {
            call: call_context.clone(),
            request_digest: digest,
            message: call.message.clone(),
            counterparty_signature: call.counterparty_partial_signature,
        };
        if let Some(session) =
            self.by_id.get(&call.session_id).and_then(|index| self.by_index.get_mut(index))
        {
            context.calls.change_stage(call_context.id, None);
            return session.add_repeat(waiter, context);
        }
        self.last_index += 1;
        let index = self.last_index;
        self.by_id.insert(call.session_id.clone(), index);
        let request = SessionRequest {
            index,
            call,
            tree,
            key,
            context: call_context,
            opened_at: now,
            digest,
        };
        self.by_index.insert(index, Session::open(request, waiter, context));
    }

    /// Passes `event` to the session `index`, and removes the session once it is closed.
    pub(super) fn handle_event(
        &mut self,
        now: Instant,
        index: SessionIndex,
        event: SessionEvent,
        context: &mut Context,
    ) {
        let Some(session) = self.by_index.get_mut(&index) else {
            return event.discard(now, context);
        };
        session.handle_event(now, event, context);
        if session.is_closed() {
            self.by_id.remove(session.get_id());
            self.by_index.remove(&index);
        }
    }

    pub(super) fn get_session_mut(&mut self, index: SessionIndex) -> Option<&mut Session> {
        self.by_index.get_mut(&index)
    }
}

fn check_expected_key(
    call: &SignCall,
    key: nestsig_musig::Result<SessionKey>,
) -> Result<SessionKey, CallError> {
    let key = key?;
    if let Some(expected) = call.expected_public_key {
        let actual = key.public_key().to_x_only_bytes();
        require_valid(expected == actual, || {
            format!(
                "expected_public_key is {}, but the selected key is {}",
                hex::encode(expected),
                hex::encode(actual)
            )
        })?;
    }
    Ok(key)
}

/// Hashes what makes two calls the same request. The nonce ID stands for our public nonce.
fn compute_request_digest(call: &SignCall, key: &SessionKey) -> [u8; 32] {
    let public_key = key.public_key().to_x_only_bytes();
    let Some(counterparty) = &call.selector.counterparty else {
        return hash_parts("nestsig/session-request", &[&public_key, &call.message]);
    };
    let nonce_id = call.nonce_id.as_deref().unwrap_or_default().as_bytes();
    let (their_key, their_nonce) = (counterparty.key.to_bytes(), counterparty.nonce.to_bytes());
    let parts: [&[u8]; 6] =
        [&public_key, &their_key, &their_nonce, &[nonce_id.len() as u8], nonce_id, &call.message];
    hash_parts("nestsig/counterparty-request", &parts)
}
