//! Reads a session's records, and turns them into an answer.
//!
//! Lookups and repeats share [`RecordReader`], so they agree. An erasure's first tombstone decides, and
//! whoever finds it writes the second. A session that expires without a completion has expired as a whole.

use std::sync::Arc;
use std::time::Instant;

use nestsig_musig::combine_signatures;
use nestsig_records::call::{
    Answer, CallError, Caller, ErrorCode, Origin, SessionResult, SignCall,
};
use nestsig_records::records::{CompletionRecord, SessionOutcome, SessionRecord};

use super::attempt::{SessionRequest, compute_request_digest};
use crate::access::authorize_session;
use crate::durability::store_queue::{StoreReply, StoreRequest};
use crate::task::{Command, Commands, Event, Step, Task};
use crate::trees::{Tree, Trees};

pub(crate) struct Lookup {
    caller: Arc<Caller>,
    trees: Arc<Trees>,
    session_id: String,
    expected: Option<ExpectedRequest>,
    state: State,
}

/// The request that a lookup's record must have.
enum ExpectedRequest {
    /// It names a configured tree.
    WithTree(Arc<SessionRequest>),
    /// It names a tree that is not configured.
    WithoutTree(Box<SignCall>),
}

enum State {
    Reading,
    Deriving(SessionRecord),
    Answering(RecordReader),
}

impl Lookup {
    pub(crate) fn new(caller: Arc<Caller>, trees: Arc<Trees>, session_id: String) -> Self {
        Self { caller, trees, session_id, expected: None, state: State::Reading }
    }

    /// Creates a lookup that answers `conflict` if a repeat of `call` would.
    pub(crate) fn for_request(
        origin: Origin,
        trees: Arc<Trees>,
        call: SignCall,
    ) -> Result<Self, CallError> {
        let (caller, session_id) = (origin.caller.clone(), call.session_id.clone());
        // The counterparty's part would complete the record, which takes the permission to sign.
        let call = SignCall { counterparty_partial_signature: None, ..call };
        let expected = if trees.contains_tree(&call.tree) {
            let tree = trees.find_tree(&caller, &call.tree)?;
            ExpectedRequest::WithTree(Arc::new(SessionRequest::new(call, tree, origin)))
        } else {
            ExpectedRequest::WithoutTree(Box::new(call))
        };
        Ok(Self { expected: Some(expected), ..Self::new(caller, trees, session_id) })
    }

    fn match_record(&mut self, record: SessionRecord, commands: &mut Commands) -> Step<Answer> {
        let reader = match &self.expected {
            None => RecordReader::new(record, None),
            Some(ExpectedRequest::WithoutTree(call)) => {
                let digest = compute_digest_without_tree(&self.trees, call, &record)?;
                RecordReader::for_repeat(record, &self.caller, call, digest)?
            }
            Some(ExpectedRequest::WithTree(request)) => {
                let call = &request.call;
                let digest = match request.get_key() {
                    Ok(Some(key)) => Some(key.digest),
                    Ok(None) => {
                        commands.push(Command::DeriveKey(request.clone()));
                        self.state = State::Deriving(record);
                        return Ok(None);
                    }
                    Err(error) if call.expected_public_key.is_none() => return Err(error),
                    Err(_) => compute_digest_without_tree(&self.trees, call, &record)?,
                };
                RecordReader::for_repeat(record, &self.caller, call, digest)?
            }
        };
        let step = reader.start(&self.session_id, commands);
        self.state = State::Answering(reader);
        step
    }
}

impl Task for Lookup {
    fn handle_event(&mut self, _: Instant, event: Event, commands: &mut Commands) -> Step<Answer> {
        let Self { caller, session_id, state, .. } = self;
        match (state, event) {
            (State::Reading, Event::Stored(reply)) => {
                let record = authorize_session(caller, session_id, reply)?;
                self.match_record(record, commands)
            }
            (State::Reading, _) => {
                commands.push(StoreRequest::read_record::<SessionRecord>(session_id).into());
                Ok(None)
            }
            (State::Deriving(record), Event::KeyDerived) => {
                let record = record.clone();
                self.match_record(record, commands)
            }
            (State::Answering(reader), Event::Stored(reply)) => {
                reader.handle_reply(session_id, reply, commands)
            }
            _ => Ok(None),
        }
    }
}

/// Returns the digest of a `call` whose tree is not configured, or does not select its `expected_public_key`.
/// `None` means that it does not repeat `record`. Fails if it may, but under no tree that is known.
pub(crate) fn compute_digest_without_tree(
    trees: &Trees,
    call: &SignCall,
    record: &SessionRecord,
) -> Result<Option<[u8; 32]>, CallError> {
    let is_recorded_key = |key: [u8; 32]| {
        call.expected_public_key.is_none_or(|expected| expected == key)
            && compute_request_digest(call, &key) == record.request_digest
    };
    let selects_recorded_key = |tree: &Arc<Tree>| {
        tree.key.derive_key(&call.selector).is_ok_and(|key| is_recorded_key(key.to_x_only_bytes()))
    };
    if trees.list_former_trees(&call.tree).iter().any(selects_recorded_key) {
        return Ok(Some(record.request_digest));
    }
    if *record.tree != *call.tree {
        return Ok(None);
    }
    let is_tree_known = trees.find_tree_key(&call.tree).is_some();
    let cause = match call.expected_public_key {
        None if !is_tree_known && record.outcome == SessionOutcome::Erased => {
            return Ok(Some(record.request_digest));
        }
        key if !is_recorded_key(key.unwrap_or(record.public_key)) => return Ok(None),
        _ if is_tree_known => "no known tree of that name selects its key for this request; get",
        // Nothing else selects a key.
        Some(_) => return Ok(Some(record.request_digest)),
        None => "this coordinator never had that tree's key; add expected_public_key, or get",
    };
    let message = format!(
        "session ID {:?} is recorded for tree {:?}, but {cause} the session by its ID alone",
        call.session_id, record.tree
    );
    Err(CallError::new(ErrorCode::Conflict, message))
}

/// Answers from a session's record, together with its completion if it can have one.
pub(crate) struct RecordReader {
    record: SessionRecord,
    /// The complete signature to record if the session has no completion yet.
    signature: Option<[u8; 64]>,
    is_erasing: bool,
}

impl RecordReader {
    fn new(record: SessionRecord, signature: Option<[u8; 64]>) -> Self {
        Self { record, signature, is_erasing: false }
    }

    /// Fails unless `call`, whose digest is `request_digest`, repeats `record`. The reader completes the
    /// record if `call` has the counterparty's part.
    pub(crate) fn for_repeat(
        record: SessionRecord,
        caller: &Caller,
        call: &SignCall,
        request_digest: Option<[u8; 32]>,
    ) -> Result<Self, CallError> {
        let create_conflict = |other: &str| {
            let message =
                format!("session ID {:?} is recorded for another {other}", call.session_id);
            Err(CallError::new(ErrorCode::Conflict, message))
        };
        if !caller.can_read_records_of(&record.owner) {
            return create_conflict("client");
        }
        if record.outcome == SessionOutcome::ErasedUnused {
            let message = format!(
                "session ID {:?} was erased before it was signed; use a new ID",
                call.session_id
            );
            return Err(CallError::new(ErrorCode::Conflict, message));
        }
        if request_digest != Some(record.request_digest) {
            return create_conflict("request");
        }
        let parts = record.outcome.get_incomplete().zip(call.counterparty_partial_signature);
        let signature = parts.map(|(ours, theirs)| {
            combine_signatures(&ours.signature, theirs, &record.public_key, &call.message)
        });
        let signature = signature.transpose().map_err(|_| CallError::blame_counterparty())?;
        Ok(Self::new(record, signature))
    }

    pub(crate) fn start(&self, session_id: &str, commands: &mut Commands) -> Step<Answer> {
        if self.record.outcome.get_incomplete().is_none() {
            return create_answer(&self.record, None).map(Some);
        }
        commands.push(StoreRequest::read_record::<CompletionRecord>(session_id).into());
        Ok(None)
    }

    pub(crate) fn handle_reply(
        &mut self,
        session_id: &str,
        reply: StoreReply,
        commands: &mut Commands,
    ) -> Step<Answer> {
        if self.is_erasing {
            // The answer does not depend on this write, which fails on a full disk.
            return create_answer(&self.record, Some(CompletionRecord(None))).map(Some);
        }
        if !reply.is_for::<CompletionRecord>() {
            return Ok(None);
        }
        match reply.decode_read()? {
            Some(CompletionRecord(None)) => {
                self.is_erasing = true;
                commands.push(
                    StoreRequest::erase_record(session_id, &self.record.create_tombstone()).into(),
                );
                Ok(None)
            }
            None if self.signature.is_some() => {
                let completion = CompletionRecord(self.signature.take());
                commands.push(StoreRequest::insert_record(session_id, &completion).into());
                Ok(None)
            }
            completion => create_answer(&self.record, completion).map(Some),
        }
    }
}

pub(crate) fn create_answer(
    record: &SessionRecord,
    completion: Option<CompletionRecord>,
) -> Result<Answer, CallError> {
    let (signature, partial) = match (&record.outcome, completion) {
        (SessionOutcome::Erased | SessionOutcome::ErasedUnused, _)
        | (_, Some(CompletionRecord(None))) => {
            return Err(CallError::new(ErrorCode::Erased, "the session's result was erased"));
        }
        (SessionOutcome::Failed(culprits), _) => {
            return Err(CallError::blame_culprits(
                ErrorCode::Failed,
                "the session failed",
                culprits.clone(),
            ));
        }
        (SessionOutcome::NonceLost(culprits), _) => {
            let summary = "the reserved nonce is lost";
            return Err(CallError::blame_culprits(ErrorCode::NonceLost, summary, culprits.clone()));
        }
        (SessionOutcome::Signed(signature), _) => (Some(*signature), None),
        (SessionOutcome::PartiallySigned(partial), completion) => (
            partial
                .is_complete
                .then_some(partial.signature)
                .or(completion.and_then(|record| record.0)),
            Some((partial.public_nonce, partial.partial_signature)),
        ),
    };
    Ok(Answer::Session(SessionResult { public_key: record.public_key, signature, partial }))
}
