//! Connects the [`Dispatcher`] to the streams and the clock.

use std::time::Instant;

use futures::channel::mpsc::UnboundedSender;
use nestsig_proto::v1::{Call, Reply, ReplyBatch};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;

use crate::connection::{Connector, Event};
use crate::dispatcher::{Dispatcher, Submission, TICK_INTERVAL};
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
    senders: Vec<Option<UnboundedSender<Vec<Call>>>>,
    events: mpsc::UnboundedReceiver<(usize, Event)>,
    /// Each job returns the replies of the coordinator at an index.
    verifications: JoinSet<(usize, Vec<Reply>)>,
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
            senders: vec![None; coordinator_count],
            events,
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
            tokio::select! {
                Some((index, event)) = self.events.recv() => self.handle_event(index, event),
                Some(Ok((index, replies))) = self.verifications.join_next() => {
                    self.dispatcher.handle_replies(index, replies, Instant::now());
                }
                count = submissions.recv_many(&mut batch, MAX_FLUSH_SIZE), if has_clients => {
                    has_clients = count > 0;
                    let now = Instant::now();
                    for submission in batch.drain(..) {
                        self.dispatcher.submit_call(submission, now);
                    }
                }
                _ = ticks.tick(), if !self.dispatcher.is_idle() => {
                    self.dispatcher.handle_tick(Instant::now());
                }
            }
            self.dispatcher.flush_outboxes(|index, calls| {
                // If the stream has failed, its `Closed` event reassigns these calls.
                if let Some(sender) = &self.senders[index] {
                    let _ = sender.unbounded_send(calls);
                }
            });
        }
    }

    fn handle_batch(&mut self, index: usize, mut batch: ReplyBatch) {
        let mut unverified = Vec::new();
        for Reply { tag, response } in std::mem::take(&mut batch.replies) {
            match (response, self.dispatcher.get_expectation(tag)) {
                (Some(response), Some(expectation)) if !matches!(response, Response::Error(_)) => {
                    unverified.push(UnverifiedReply { tag, response, expectation });
                }
                (response, _) => batch.replies.push(Reply { tag, response }),
            }
        }
        while unverified.len() > MAX_INLINE_VERIFICATION_COUNT {
            let replies =
                unverified.split_off(unverified.len().saturating_sub(MAX_VERIFICATION_BATCH_SIZE));
            self.verifications.spawn_blocking(move || (index, verify_replies(replies)));
        }
        if !unverified.is_empty() {
            batch.replies.extend(verify_replies(unverified));
        }
        self.dispatcher.handle_batch(index, batch, Instant::now());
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
