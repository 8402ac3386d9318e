//! The clients' calls, and what they learn from the answers.

use std::time::Duration;

use bytes::Bytes;
use nestsig_coordinator::EXPIRED_VALUE;
use nestsig_records::call::{Answer, ErrorCode};
use nestsig_records::records::{
    SessionOutcome, SessionRecord, decode_record, encode_key, encode_record,
};
use nestsig_store::{Change, Entry, Horizon};
use rand::RngExt;

use super::checker::Outcome;
use super::coordinators::{CoordinatorId, Input};
use super::{RemovedSafeguard, Run};

/// Clients mostly choose among this many of the latest IDs.
const RECENT_ID_COUNT: u64 = 6;
const CALLS_PER_ID: u64 = 5;

fn format_timed_id(time_ms: u64) -> String {
    format!("00000000-{time_ms:04x}-7000-8000-000000000000")
}

fn create_entry(id: &str, outcome: SessionOutcome) -> Entry {
    let record = SessionRecord {
        request_digest: [0; _],
        tree: "tree".into(),
        owner: "client".into(),
        public_key: [0; _],
        outcome,
        details: None,
    };
    Entry::new(encode_key::<SessionRecord>(id), encode_record(&record))
}

fn encode_signature(call_index: usize) -> [u8; 64] {
    std::array::from_fn(|index| call_index.to_le_bytes().get(index).copied().unwrap_or(0))
}

fn decode_signature(signature: [u8; 64]) -> usize {
    usize::from_le_bytes(std::array::from_fn(|index| signature[index]))
}

pub(super) fn convert_value(value: Bytes) -> Option<Outcome> {
    if value == EXPIRED_VALUE {
        return Some(Outcome::Expired);
    }
    match decode_record::<SessionRecord>(value).ok()?.outcome {
        SessionOutcome::Signed(signature) => Some(Outcome::Stored(decode_signature(signature))),
        _ => Some(Outcome::Erased),
    }
}

pub(super) fn convert_answer(result: Result<Answer, ErrorCode>) -> Option<Outcome> {
    match result {
        Ok(Answer::Session(session)) => Some(Outcome::Signed(decode_signature(session.signature?))),
        Err(ErrorCode::NotFound) => Some(Outcome::NotFound),
        Err(ErrorCode::Erased) => Some(Outcome::Erased),
        Err(ErrorCode::Expired) => Some(Outcome::Expired),
        _ => None,
    }
}

impl Run {
    /// Returns the latest time in any ID that a client has used.
    pub(super) fn get_latest_id_time_ms(&self) -> u64 {
        RECENT_ID_COUNT + self.checker.count_calls() as u64 / CALLS_PER_ID
    }

    pub(super) fn draw_session_id(&mut self) -> String {
        let latest_time_ms = self.get_latest_id_time_ms();
        let max_age_ms = if self.rng.random_ratio(1, 6) { latest_time_ms } else { RECENT_ID_COUNT };
        let time_ms = latest_time_ms - self.rng.random_range(0..max_age_ms);
        match time_ms % 5 {
            0 => format!("{}{time_ms}", self.id_prefix),
            _ => format_timed_id(time_ms),
        }
    }

    pub(super) fn start_call_at(&mut self, coordinator_id: CoordinatorId) {
        let id = self.draw_session_id();
        match self.rng.random_range(0..40) {
            0..14 => self.sign_session(coordinator_id, id),
            14..20 if self.checker.has_record(&id) => self.erase_session(coordinator_id, id),
            20 => self.expire_session(coordinator_id),
            _ => self.look_up_session(coordinator_id, id),
        };
    }

    /// Returns whether the coordinator records an ID that no client has used.
    pub(super) fn try_new_session(&mut self, coordinator_id: CoordinatorId) -> bool {
        let id = format!("00000001-{coordinator_id:04x}-7000-8000-000000000000");
        self.sign_session(coordinator_id, id.clone());
        self.run_for(Duration::from_secs(1));
        self.checker.has_record(&id)
    }

    pub(super) fn look_up_session(&mut self, coordinator_id: CoordinatorId, id: String) -> usize {
        self.submit_call(coordinator_id, id, None)
    }

    pub(super) fn sign_session(&mut self, coordinator_id: CoordinatorId, id: String) -> usize {
        let outcome = SessionOutcome::Signed(encode_signature(self.checker.count_calls()));
        let change = Change::Insert(vec![create_entry(&id, outcome)]);
        self.submit_call(coordinator_id, id, Some(change))
    }

    pub(super) fn erase_session(&mut self, coordinator_id: CoordinatorId, id: String) -> usize {
        let change = Change::Erase(vec![create_entry(&id, SessionOutcome::Erased)]);
        self.submit_call(coordinator_id, id, Some(change))
    }

    /// Deletes the oldest of the recent IDs, as retention does.
    fn expire_session(&mut self, coordinator_id: CoordinatorId) -> usize {
        let time_ms = self.get_latest_id_time_ms() + 1 - RECENT_ID_COUNT;
        let (id, horizon) =
            (format_timed_id(time_ms), Horizon { time_ms: time_ms + 1, clock_ms: 0 });
        self.checker.record_horizon(horizon);
        let change = Change::Expire { horizon, keys: vec![encode_key::<SessionRecord>(&id)] };
        self.submit_call(coordinator_id, id, Some(change))
    }

    /// Returns the call's index.
    fn submit_call(
        &mut self,
        coordinator_id: CoordinatorId,
        id: String,
        change: Option<Change>,
    ) -> usize {
        let index = self.checker.record_call(&id, self.now);
        self.print_trace(|| {
            format!("call {index} for {id} at coordinator {coordinator_id}: {change:?}")
        });
        let connection_id =
            if self.is_removed(RemovedSafeguard::ChallengeBinding) { 0 } else { self.rng.random() };
        self.deliver_input(coordinator_id, Input::Call { index, connection_id, id, change });
        index
    }
}
