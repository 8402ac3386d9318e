//! Connects the [`Dispatcher`] to the streams and the clock.

use std::time::Instant;

use futures::channel::mpsc::UnboundedSender;
use nestsig_proto::v1::Call;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;

use crate::connection::{Connector, Event};
use crate::dispatcher::{Callback, Dispatcher, TICK_INTERVAL};
use crate::{ClientOptions, ConnectError, Request};

/// The most submissions that one flush takes, so that a burst is spread over the coordinators.
const MAX_FLUSH_SIZE: usize = 512;

pub(crate) struct Driver {
    dispatcher: Dispatcher,
    senders: Vec<Option<UnboundedSender<Vec<Call>>>>,
    events: mpsc::UnboundedReceiver<(usize, Event)>,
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
            dispatcher: Dispatcher::new(coordinator_count, options, Instant::now()),
            senders: vec![None; coordinator_count],
            events,
            _tasks: tasks.collect(),
        }
    }

    /// Returns when one coordinator has answered, or each has failed once.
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
        Err(ConnectError::Unreachable(failures.into_iter().flatten().collect()))
    }

    pub(crate) async fn run(
        mut self,
        mut submissions: mpsc::UnboundedReceiver<(Request, Callback)>,
    ) {
        let mut ticks = tokio::time::interval(TICK_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut batch = Vec::new();
        let mut has_clients = true;
        while has_clients || !self.dispatcher.is_idle() {
            tokio::select! {
                Some((index, event)) = self.events.recv() => self.handle_event(index, event),
                count = submissions.recv_many(&mut batch, MAX_FLUSH_SIZE), if has_clients => {
                    has_clients = count > 0;
                    let now = Instant::now();
                    for (request, callback) in batch.drain(..) {
                        self.dispatcher.submit_call(request, callback, now);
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

    fn handle_event(&mut self, index: usize, event: Event) {
        match event {
            Event::Opened(sender) => self.senders[index] = Some(sender),
            Event::Replies(batch) => self.dispatcher.handle_replies(index, batch, Instant::now()),
            Event::Closed(reason) => {
                self.senders[index] = None;
                self.dispatcher.handle_disconnection(index, reason, Instant::now());
            }
        }
    }
}
