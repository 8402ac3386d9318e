//! The read that precedes an unrecorded error.
//!
//! A call's first read may miss a record that another coordinator has just written. It therefore answers
//! an error only after a linearizable read has found no record.

use nestsig_records::call::{CallError, ErrorCode};
use nestsig_records::records::StoredRecord;

use crate::durability::store_queue::{StoreReply, StoreRequest};
use crate::task::{Command, Commands};

pub(crate) struct FinalRead(CallError);

impl FinalRead {
    pub(crate) fn start<R: StoredRecord>(
        id: &str,
        error: CallError,
        commands: &mut Commands,
    ) -> Self {
        if !error.culprits.is_empty() {
            commands.push(Command::SetCulprits(error.culprits.clone()));
        }
        commands.push(StoreRequest::read_record::<R>(id).into());
        Self(error)
    }

    /// Returns the record, or else the error to answer.
    pub(crate) fn handle_reply<R: StoredRecord>(&self, reply: StoreReply) -> Result<R, CallError> {
        let is_final = !matches!(self.0.code, ErrorCode::Overloaded | ErrorCode::OutcomeUnknown);
        match reply.decode_read() {
            Ok(Some(record)) => Ok(record),
            Err(error) if is_final => Err(error),
            _ => Err(self.0.clone()),
        }
    }
}
