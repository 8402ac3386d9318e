//! Passes the answers that a large write completes to their responders on another thread.
//!
//! A responder converts its reply, updates counters that other threads share, and wakes its connection.
//! See `journal/coordinator-io-thread.md`.

use nestsig_records::call::{Answer, CallError, Responder};
use nestsig_wire::AttemptId;

/// Fewer answers take less time than waking a thread.
const MIN_BATCH_SIZE: usize = 64;

/// Runs a function soon, and not behind arithmetic.
pub type AnswerExecutor = Box<dyn Fn(Box<dyn FnOnce() + Send>) + Send>;

#[derive(Default)]
pub(crate) struct AnswerQueue {
    /// Without one, every answer is sent at once.
    pub(crate) executor: Option<AnswerExecutor>,
    batch: Option<Vec<(Responder, Answer, Vec<AttemptId>)>>,
}

impl AnswerQueue {
    /// Announces that up to `count` answers precede the next [`Self::flush_batch`].
    pub(crate) fn expect_answers(&mut self, count: usize) {
        if count >= MIN_BATCH_SIZE && self.executor.is_some() {
            self.batch.get_or_insert_default().reserve(count);
        }
    }

    /// An error never waits, since it may be due at its call's deadline.
    pub(crate) fn send_answer(
        &mut self,
        respond: Responder,
        result: Result<Answer, CallError>,
        attempt_ids: Vec<AttemptId>,
    ) {
        match (result, &mut self.batch) {
            (Ok(answer), Some(batch)) => batch.push((respond, answer, attempt_ids)),
            (result, _) => respond(result, &attempt_ids),
        }
    }

    pub(crate) fn flush_batch(&mut self) {
        let Some((batch, execute)) = self.batch.take().zip(self.executor.as_ref()) else { return };
        execute(Box::new(move || {
            for (respond, answer, attempt_ids) in batch {
                respond(Ok(answer), &attempt_ids);
            }
        }));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use nestsig_records::call::ErrorCode;

    use super::*;

    #[test]
    fn only_the_successes_of_a_large_write_go_to_the_executor() {
        let (function_sender, functions) = mpsc::channel();
        let executor: AnswerExecutor = Box::new(move |function| _ = function_sender.send(function));
        let mut queue = AnswerQueue { executor: Some(executor), batch: None };
        let (sender, receiver) = mpsc::channel();
        let send_answers = |queue: &mut AnswerQueue| {
            for result in [Ok(Answer::Erased), Err(CallError::new(ErrorCode::Conflict, ""))] {
                let sender = sender.clone();
                let respond: Responder =
                    Box::new(move |result, _| sender.send(result.is_ok()).unwrap());
                queue.send_answer(respond, result, Vec::new());
            }
            Vec::from_iter(receiver.try_iter())
        };
        queue.expect_answers(MIN_BATCH_SIZE - 1);
        assert_eq!(send_answers(&mut queue), [true, false]);
        queue.expect_answers(MIN_BATCH_SIZE);
        assert_eq!(send_answers(&mut queue), [false]);
        queue.flush_batch();
        assert_eq!(send_answers(&mut queue), [true, false]);
        functions.try_recv().unwrap()();
        assert_eq!(Vec::from_iter(receiver.try_iter()), [true]);
    }
}
