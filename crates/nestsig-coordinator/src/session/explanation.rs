//! Reads a session's record for its details.

use std::sync::Arc;
use std::time::Instant;

use nestsig_records::call::{Answer, Caller};
use nestsig_records::records::SessionRecord;

use crate::access::authorize_session;
use crate::durability::store_queue::StoreRequest;
use crate::task::{Commands, Event, Step, Task};

pub(crate) struct Explanation {
    pub(crate) caller: Arc<Caller>,
    pub(crate) session_id: String,
}

impl Task for Explanation {
    fn handle_event(&mut self, _: Instant, event: Event, commands: &mut Commands) -> Step<Answer> {
        let Event::Stored(reply) = event else {
            commands.push(StoreRequest::read_record::<SessionRecord>(&self.session_id).into());
            return Ok(None);
        };
        let record = authorize_session(&self.caller, &self.session_id, reply)?;
        Ok(Some(Answer::Explanation(Box::new((std::mem::take(&mut self.session_id), record)))))
    }
}
