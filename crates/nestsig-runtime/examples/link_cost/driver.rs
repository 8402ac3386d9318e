//! The workload on the production driver.

use std::convert::Infallible;
use std::time::Instant;

use nestsig_node::machine::{Action, Event, Metric, PeerId, StateMachine};
use nestsig_runtime::{AccessPolicy, IoThread, NodeOptions, WorkerPool};
use tokio::sync::mpsc;

use crate::{CHILD_COUNT, Meter, Workload};

/// Acts as a child on inbound links and as the parent on outbound ones.
struct Node {
    workload: Workload,
    actions: Vec<Action<Self>>,
    reply_count: usize,
    meter: Meter,
    results: mpsc::UnboundedSender<String>,
}

impl Node {
    fn count_reply(&mut self) {
        self.reply_count += 1;
        if !self.reply_count.is_multiple_of(CHILD_COUNT) {
            return;
        }
        if let Some(result) = self.meter.finish_round() {
            return self.results.send(result).unwrap();
        }
        for peer in (0..CHILD_COUNT as u32).map(PeerId) {
            self.actions.push(Action::SendOutbound { peer, frame: self.workload.request.clone() });
        }
    }
}

impl StateMachine for Node {
    type Effect = Infallible;

    fn handle_event(&mut self, _: Instant, event: Event) {
        match event {
            Event::InboundFrame { link, .. } => {
                self.actions.push(Action::SendInbound { link, frame: self.workload.reply.clone() });
            }
            Event::OutboundOpened { .. } | Event::OutboundFrame { .. } => self.count_reply(),
            _ => {}
        }
    }

    fn advance(&mut self, _: Instant, actions: &mut Vec<Action<Self>>) {
        actions.append(&mut self.actions);
    }

    fn get_next_timeout(&self) -> Option<Instant> {
        None
    }

    fn is_ready(&self) -> bool {
        true
    }

    fn begin_shutdown(&mut self, _: Instant) {}

    fn is_idle(&self) -> bool {
        true
    }

    fn collect_metrics(&self, _: &mut Vec<Metric>) {}
}

pub(crate) async fn measure_driver(workload: Workload) -> String {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let start_node = |actions| {
        let options = NodeOptions {
            credentials: workload.credentials.clone(),
            listen: Some(([127, 0, 0, 1], 0).into()),
            access_policy: AccessPolicy {
                inbound_names: ["node".into()].into(),
                outbound_pins: None,
            },
            workers: WorkerPool::new(0).unwrap(),
        };
        let (workload, results) = (workload.clone(), sender.clone());
        let node = Node { workload, actions, reply_count: 0, meter: Meter::default(), results };
        let thread = IoThread::start().unwrap();
        let handle = thread.spawn_node(node, options, |effect, _| match effect {}).unwrap();
        (thread, handle.get_listen_address().unwrap().to_string())
    };
    let children: Vec<_> = (0..CHILD_COUNT).map(|_| start_node(Vec::new())).collect();
    let actions = children.iter().zip(0..).map(|((_, address), index)| Action::Connect {
        peer: PeerId(index),
        name: "node".into(),
        address: address.as_str().into(),
    });
    let _parent = start_node(actions.collect());
    receiver.recv().await.unwrap()
}
