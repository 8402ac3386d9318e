//! Connects the [`Dispatcher`] to the streams and the clock.

use std::collections::VecDeque;
use std::time::Instant;

use futures::channel::mpsc::UnboundedSender;
use nestsig_proto::v1::{Call, Reply, ReplyBatch};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;

use crate::connection::{Connector, Event};
use crate::dispatcher::{Dispatcher, Submission, TICK_INTERVAL};
use crate::reply_format::enforce_format;
use crate::verification::{UnverifiedReply, verify_replies};
use crate::{ClientOptions, ConnectError, ErrorCode, Response};

/// The most submissions that one flush takes, so that a burst is spread over the coordinators.
const MAX_FLUSH_SIZE: usize = 512;
/// Verifying this many replies takes about as long as waking another thread and being woken by it.
const MAX_INLINE_VERIFICATION_COUNT: usize = 2;
/// A larger batch is no cheaper per signature, and would leave other cores idle.
const MAX_VERIFICATION_BATCH_SIZE: usize = 256;

pub(crate) struct Driver {
    dispatcher: Dispatcher,
    verifies_replies: bool,
    senders: Vec<Option<UnboundedSender<Vec<Call>>>>,
    events: mpsc::UnboundedReceiver<(usize, Event)>,
    /// The replies that wait for verification, each with its coordinator's index.
    unverified: VecDeque<(usize, UnverifiedReply)>,
    verifications: JoinSet<Vec<(usize, Reply)>>,
    /// Dropping the set closes the streams.
    _tasks: JoinSet<()>,
}

impl Driver {
    pub(crate) fn new(connectors: Vec<Connector>, options: &ClientOptions) -> Self {
        let (event_sender, events) = mpsc::unbounded_channel();
        let coordinator_count = connectors.len();
        let tasks = connectors.into_iter().enumerate().map(|(index, connector)| {
            let event_sender = event_sender.clone();
            connector.maintain_stream(move |event| drop(event_sender.send((index, event))))
        });
        Self {
            dispatcher: Dispatcher::new(coordinator_count, options, rand::random()),
            verifies_replies: options.verifies_replies,
            senders: vec![None; coordinator_count],
            events,
            unverified: VecDeque::new(),
            verifications: JoinSet::new(),
            _tasks: tasks.collect(),
        }
    }

    /// Returns when one coordinator has answered, or each has failed once. A refusal of this
    /// client is no failure to connect: its calls report it, until a reload authorizes it.
    pub(crate) async fn wait_for_connection(&mut self) -> Result<(), ConnectError> {
        let mut failures = vec![None; self.senders.len()];
        while failures.contains(&None)
            && let Some((index, event)) = self.events.recv().await
        {
            let has_answered = matches!(event, Event::Replies(_));
            if let Event::Closed(reason) = &event {
                failures[index] = Some(reason.clone());
            }
            self.handle_event(index, event);
            if has_answered {
                return Ok(());
            }
        }
        if failures.iter().flatten().any(|error| error.code() == ErrorCode::Unauthorized) {
            return Ok(());
        }
        Err(ConnectError::Unreachable(
            failures.into_iter().flatten().map(|error| error.message).collect(),
        ))
    }

    pub(crate) async fn run(mut self, mut submissions: mpsc::UnboundedReceiver<Box<Submission>>) {
        let mut ticks = tokio::time::interval(TICK_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut batch = Vec::new();
        let mut has_clients = true;
        while has_clients || !self.dispatcher.is_idle() {
            let mut has_backlog = false;
            tokio::select! {
                Some((index, event)) = self.events.recv() => self.handle_event(index, event),
                Some(Ok(replies)) = self.verifications.join_next() => self.deliver_replies(replies),
                count = submissions.recv_many(&mut batch, MAX_FLUSH_SIZE), if has_clients => {
                    (has_clients, has_backlog) = (count > 0, count == MAX_FLUSH_SIZE);
                    let now = Instant::now();
                    for submission in batch.drain(..) {
                        self.dispatcher.submit_call(submission, now);
                    }
                }
                _ = ticks.tick(), if !self.dispatcher.is_idle() => {
                    self.handle_queued_events();
                    self.dispatcher.handle_tick(Instant::now());
                }
            }
            // One event per iteration would let replies queue behind new calls until they are too late.
            self.handle_queued_events();
            self.start_verifications();
            self.dispatcher.flush_outboxes(|index, calls| {
                // If the stream has failed, its `Closed` event reassigns these calls.
                if let Some(sender) = &self.senders[index] {
                    let _ = sender.unbounded_send(calls);
                }
            });
            // The streams' tasks may share this thread. A backlog must wait here, where no deadline runs,
            // and not in their buffers, where every call would expire.
            if has_backlog {
                tokio::task::yield_now().await;
            }
        }
    }

    fn handle_batch(&mut self, index: usize, mut batch: ReplyBatch) {
        for Reply { tag, mut response } in std::mem::take(&mut batch.replies) {
            let Some(submission) = self.dispatcher.get_submission(tag) else { continue };
            if self.verifies_replies {
                response = response.map(|response| enforce_format(&submission.request, response));
            }
            match (response, submission.expectation.clone()) {
                (Some(response), Some(expectation)) if !matches!(response, Response::Error(_)) => {
                    self.unverified
                        .push_back((index, UnverifiedReply { tag, response, expectation }));
                }
                (response, _) => batch.replies.push(Reply { tag, response }),
            }
        }
        self.dispatcher.handle_batch(index, batch, Instant::now());
    }

    /// Replies that arrive during a job share the next one, so batches grow with the load. Only a
    /// full batch gets a further thread.
    fn start_verifications(&mut self) {
        while self.unverified.len() >= MAX_VERIFICATION_BATCH_SIZE
            || !self.unverified.is_empty() && self.verifications.is_empty()
        {
            let count = self.unverified.len().min(MAX_VERIFICATION_BATCH_SIZE);
            let (indexes, replies): (Vec<_>, Vec<_>) = self.unverified.drain(..count).unzip();
            let verify_batch = || indexes.into_iter().zip(verify_replies(replies)).collect();
            if count <= MAX_INLINE_VERIFICATION_COUNT {
                self.deliver_replies(verify_batch());
            } else {
                self.verifications.spawn_blocking(verify_batch);
            }
        }
    }

    fn deliver_replies(&mut self, replies: Vec<(usize, Reply)>) {
        let now = Instant::now();
        for (index, reply) in replies {
            self.dispatcher.handle_reply(index, reply, now);
        }
    }

    fn handle_queued_events(&mut self) {
        for _ in 0..self.events.len() {
            let Ok((index, event)) = self.events.try_recv() else { return };
            self.handle_event(index, event);
        }
    }

    fn handle_event(&mut self, index: usize, event: Event) {
        match event {
            Event::Opened(sender) => self.senders[index] = Some(sender),
            Event::Replies(batch) => self.handle_batch(index, batch),
            Event::Closed(reason) => {
                self.senders[index] = None;
                self.dispatcher.handle_disconnection(index, reason, Instant::now());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;

    use super::*;
    use crate::dispatcher::Route;
    use crate::{Request, Session};

    /// The test's task stands for the stream of a coordinator, on the driver's thread.
    #[tokio::test]
    async fn backlog_of_submissions_starves_neither_the_stream_nor_its_replies() {
        let (event_sender, events) = mpsc::unbounded_channel();
        let options = ClientOptions { verifies_replies: false, ..ClientOptions::default() };
        let driver = Driver {
            dispatcher: Dispatcher::new(1, &options, 0),
            senders: vec![None],
            events,
            ..Driver::new(Vec::new(), &options)
        };
        let (sender, mut stream) = futures::channel::mpsc::unbounded();
        event_sender.send((0, Event::Opened(sender))).unwrap();
        event_sender.send((0, Event::Replies(ReplyBatch::default()))).unwrap();
        let (submission_sender, submissions) = mpsc::unbounded_channel();
        let (result_sender, results) = std::sync::mpsc::channel();
        for _ in 0..100 * MAX_FLUSH_SIZE {
            let (request, sender) = (Request::Sign(Default::default()), result_sender.clone());
            let callback =
                Box::new(move |result: Result<_, _>| sender.send(result.is_ok()).unwrap());
            let submission = Submission { request, route: Route::Any, expectation: None, callback };
            assert!(submission_sender.send(Box::new(submission)).is_ok());
        }
        tokio::spawn(driver.run(submissions));

        let (mut sent_count, mut answered_count) = (0, 0);
        while sent_count < 100 * MAX_FLUSH_SIZE {
            let calls = stream.next().await.unwrap();
            sent_count += calls.len();
            answered_count += results.try_iter().filter(|is_ok| *is_ok).count();
            let pending_count = sent_count - answered_count;
            assert!(pending_count <= 4 * MAX_FLUSH_SIZE, "{pending_count} calls are pending");
            for Call { tag, .. } in calls {
                let response = Some(Response::Session(Session::default()));
                let batch =
                    ReplyBatch { replies: vec![Reply { tag, response }], ..Default::default() };
                event_sender.send((0, Event::Replies(batch))).unwrap();
            }
        }
    }
}
