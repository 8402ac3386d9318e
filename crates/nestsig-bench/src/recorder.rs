//! Stores each answer, so that verification can wait until the run is over.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, OnceLock, PoisonError};
use std::time::Duration;

use nestsig_client::{Culprit, Error, ErrorCode, Response};

use crate::workload::Workload;

/// Arrays, because `Bytes` would keep whole receive buffers alive.
pub(crate) enum Answer {
    Signature {
        public_key: [u8; 32],
        signature: [u8; 64],
    },
    Partial {
        public_key: [u8; 32],
        partial_signature: [u8; 32],
        public_nonce: Box<[u8; 66]>,
    },
    /// A success with a missing field or a wrong length.
    Malformed,
    Error {
        code: ErrorCode,
        culprits: Vec<Culprit>,
    },
}

impl From<Error> for Answer {
    fn from(error: Error) -> Self {
        Self::Error { code: error.code(), culprits: error.culprits }
    }
}

pub(crate) struct Completion {
    /// From the intended send time.
    pub(crate) latency: Duration,
    pub(crate) answer: Answer,
}

#[derive(Clone, Debug, serde::Serialize)]
pub(crate) struct ErrorSummary {
    pub(crate) count: usize,
    pub(crate) first: Error,
}

pub(crate) struct Recorder {
    completions: Vec<OnceLock<Completion>>,
    /// The public nonce of each reservation, or `None` if reserving it failed.
    reservations: Vec<OnceLock<Option<[u8; 66]>>>,
    success_count: AtomicUsize,
    errors: Mutex<BTreeMap<ErrorCode, ErrorSummary>>,
}

impl Recorder {
    pub(crate) fn new(workload: &Workload) -> Self {
        Self {
            completions: workload.sessions.iter().map(|_| OnceLock::new()).collect(),
            reservations: vec![
                OnceLock::new();
                workload.get_reservation_count(workload.sessions.len())
            ],
            success_count: AtomicUsize::new(0),
            errors: Mutex::default(),
        }
    }

    pub(crate) fn record_session(
        &self,
        index: usize,
        latency: Duration,
        result: Result<Response, Error>,
    ) {
        let answer = match result {
            Ok(response) => {
                self.success_count.fetch_add(1, Ordering::Relaxed);
                parse_answer(&response).unwrap_or(Answer::Malformed)
            }
            Err(error) => {
                self.record_error(&error);
                error.into()
            }
        };
        self.record_answer(index, latency, answer);
    }

    /// Keeps only the first answer of a session.
    pub(crate) fn record_answer(&self, index: usize, latency: Duration, answer: Answer) {
        self.completions[index].get_or_init(|| Completion { latency, answer });
    }

    pub(crate) fn record_error(&self, error: &Error) {
        let mut errors = self.errors.lock().unwrap_or_else(PoisonError::into_inner);
        let create_summary = || ErrorSummary { count: 0, first: error.clone() };
        errors.entry(error.code()).or_insert_with(create_summary).count += 1;
    }

    pub(crate) fn record_reservation(&self, index: usize, response: Option<Response>) {
        self.reservations[index].get_or_init(|| parse_reserved_nonce(&response?));
    }

    pub(crate) fn wait_for_session(&self, index: usize) -> &Completion {
        self.completions[index].wait()
    }

    pub(crate) fn wait_for_reservation(&self, index: usize) -> Option<&[u8; 66]> {
        self.reservations[index].wait().as_ref()
    }

    pub(crate) fn get_success_count(&self) -> usize {
        self.success_count.load(Ordering::Relaxed)
    }

    pub(crate) fn list_errors(&self) -> Vec<ErrorSummary> {
        self.errors.lock().unwrap_or_else(PoisonError::into_inner).values().cloned().collect()
    }
}

pub(crate) fn parse_reserved_nonce(response: &Response) -> Option<[u8; 66]> {
    let Response::Reservation(reservation) = response else { return None };
    reservation.public_nonce[..].try_into().ok()
}

fn parse_answer(response: &Response) -> Option<Answer> {
    let Response::Session(session) = response else { return None };
    let public_key = session.public_key[..].try_into().ok()?;
    Some(match &session.signature {
        Some(signature) => {
            Answer::Signature { public_key, signature: signature[..].try_into().ok()? }
        }
        None => Answer::Partial {
            public_key,
            partial_signature: session.partial_signature().try_into().ok()?,
            public_nonce: Box::new(session.public_nonce().try_into().ok()?),
        },
    })
}
