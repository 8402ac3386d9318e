//! Calls that name a tree which is not configured.
//!
//! A record outlives its tree. Such a call starts nothing, but is rejected only after a linearizable read
//! has found no record that it repeats.

use std::sync::Arc;
use std::time::Instant;

use nestsig_records::call::{Answer, CallError, Caller, SignCall};
use nestsig_records::records::{ReservationRecord, SessionRecord};

use super::lookup::{RecordReader, compute_digest_without_tree};
use crate::durability::store_queue::{StoreReply, StoreRequest};
use crate::reservation::answers::{report_conflict, restore_reservation};
use crate::reservation::repeat::RepeatedReservation;
use crate::task::{Commands, Event, Step, Task};
use crate::trees::{Trees, check_tree_access};

pub(crate) struct UnknownTreeSession {
    caller: Arc<Caller>,
    trees: Arc<Trees>,
    call: SignCall,
    /// The answer if the ID has no record that `caller` may use.
    rejection: CallError,
    reader: Option<RecordReader>,
}

impl UnknownTreeSession {
    pub(crate) fn new(
        caller: Arc<Caller>,
        trees: Arc<Trees>,
        call: SignCall,
        rejection: CallError,
    ) -> Self {
        Self { caller, trees, call, rejection, reader: None }
    }

    fn match_record(&self, reply: StoreReply) -> Result<RecordReader, CallError> {
        let Self { caller, trees, call, .. } = self;
        let may_use = |record: &SessionRecord| {
            ([&*call.tree, &*record.tree].iter())
                .all(|name| check_tree_access(caller, name).is_ok())
        };
        let record = reply.decode_read()?.filter(may_use).ok_or_else(|| self.rejection.clone())?;
        // The comparison's error would tell another client that it has guessed the message.
        let digest = match caller.can_read_records_of(&record.owner) {
            true => compute_digest_without_tree(trees, call, &record)?,
            false => None,
        };
        RecordReader::for_repeat(record, caller, call, digest)
    }
}

impl Task for UnknownTreeSession {
    fn handle_event(&mut self, _: Instant, event: Event, commands: &mut Commands) -> Step<Answer> {
        let session_id = &self.call.session_id;
        match (&mut self.reader, event) {
            (None, Event::Started { .. }) => {
                commands.push(StoreRequest::read_record::<SessionRecord>(session_id).into());
                Ok(None)
            }
            (None, Event::Stored(reply)) => {
                let reader = self.match_record(reply)?;
                self.reader.insert(reader).start(session_id, commands)
            }
            (Some(reader), Event::Stored(reply)) => {
                reader.handle_reply(session_id, reply, commands)
            }
            _ => Ok(None),
        }
    }
}

pub(crate) struct UnknownTreeReservation {
    pub(crate) caller: Arc<Caller>,
    pub(crate) trees: Arc<Trees>,
    pub(crate) nonce_id: String,
    pub(crate) tree_name: String,
    pub(crate) channel: u32,
    /// The answer if the ID has no record of `caller` that it may still use.
    pub(crate) rejection: CallError,
    pub(crate) repeat: Option<RepeatedReservation>,
}

impl Task for UnknownTreeReservation {
    fn handle_event(&mut self, _: Instant, event: Event, commands: &mut Commands) -> Step<Answer> {
        let Self { caller, trees, nonce_id, tree_name, channel, rejection, repeat } = self;
        let Event::Stored(reply) = event else {
            commands.push(StoreRequest::read_record::<ReservationRecord>(nonce_id).into());
            return Ok(None);
        };
        if let Some(repeat) = repeat {
            return repeat.handle_reply(nonce_id, reply, commands);
        }
        let record = reply.decode_read::<ReservationRecord>()?;
        let record = record.filter(|record| record.owner == caller.name);
        let record = record.ok_or_else(|| rejection.clone())?;
        let renamed_tree =
            trees.find_tree_by_key(caller, &record).map_err(|_| rejection.clone())?;
        if *record.tree != **tree_name || record.channel != *channel || record.is_unreserved() {
            return Err(report_conflict(nonce_id, &record));
        }
        let mut former_trees = trees.list_former_trees(tree_name).iter();
        let former_tree = former_trees.find(|tree| tree.key_bytes == record.tree_key);
        let tree = renamed_tree.as_ref().or(former_tree);
        let reservation = restore_reservation(tree.map(Arc::as_ref), &record)?;
        *repeat = Some(RepeatedReservation::start(nonce_id, &record, reservation, commands));
        Ok(None)
    }
}
