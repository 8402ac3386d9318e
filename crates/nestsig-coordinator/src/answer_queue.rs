//! Passes the answers that a large write completes to their responders in a job.
//!
//! A responder encodes its reply, updates counters that other threads share, and wakes its connection. On a
//! busy coordinator the job runs on a worker. See `journal/coordinator-io-thread.md`.

use nestsig_records::call::{Answer, CallError, Responder};
use nestsig_wire::AttemptId;
use nestsig_wire::machine::{Action, create_job};

use crate::Coordinator;

/// Fewer answers take less time than waking a worker.
const MIN_JOB_SIZE: usize = 64;

#[derive(Default)]
pub(crate) struct AnswerQueue {
    answers: Vec<(Responder, Answer, Vec<AttemptId>)>,
    is_collecting: bool,
    job_count: usize,
}

impl AnswerQueue {
    /// Announces that up to `count` answers precede the next [`Self::start_job`].
    pub(crate) fn expect_answers(&mut self, count: usize) {
        if count >= MIN_JOB_SIZE {
            self.is_collecting = true;
            self.answers.reserve(count);
        }
    }

    /// An error never waits, since it may be due at its call's deadline.
    pub(crate) fn send_answer(
        &mut self,
        respond: Responder,
        result: Result<Answer, CallError>,
        attempt_ids: Vec<AttemptId>,
    ) {
        match result {
            Ok(answer) if self.is_collecting => self.answers.push((respond, answer, attempt_ids)),
            result => respond(result, &attempt_ids),
        }
    }

    pub(crate) fn start_job(&mut self, actions: &mut Vec<Action<Coordinator>>) {
        self.is_collecting = false;
        if self.answers.is_empty() {
            return;
        }
        let answers = std::mem::take(&mut self.answers);
        let send_answers = move || {
            for (respond, answer, attempt_ids) in answers {
                respond(Ok(answer), &attempt_ids);
            }
        };
        self.job_count += 1;
        actions.push(Action::RunJob(create_job(send_answers, |this: &mut Coordinator, _, ()| {
            this.tasks.answers.job_count -= 1;
        })));
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.answers.is_empty() && self.job_count == 0
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Instant;

    use nestsig_records::call::ErrorCode;

    use super::*;

    #[test]
    fn only_the_successes_of_a_large_write_wait_for_a_job() {
        let (mut queue, mut actions) = (AnswerQueue::default(), Vec::new());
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
        queue.expect_answers(MIN_JOB_SIZE - 1);
        assert_eq!(send_answers(&mut queue), [true, false]);
        queue.expect_answers(MIN_JOB_SIZE);
        assert_eq!(send_answers(&mut queue), [false]);
        queue.start_job(&mut actions);
        assert_eq!(send_answers(&mut queue), [true, false]);
        // A draining coordinator must not stop before the job has ended.
        assert!(!queue.is_empty());
        let Some(Action::RunJob(job)) = actions.pop() else { panic!("expected a job") };
        drop(job(Instant::now()));
        assert_eq!(Vec::from_iter(receiver.try_iter()), [true]);
    }
}
