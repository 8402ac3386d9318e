//! A production witness whose requests the test can hold back.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Instant;

use nestsig_harness::wait_until;
use nestsig_node::witness::Witness;
use nestsig_runtime::{AccessPolicy, Handle, IoThread, NodeOptions, WorkerPool};
use nestsig_tls::{CredentialFiles, Credentials};
use nestsig_wire::machine::{Action, Event, Metric, StateMachine};

struct GatedWitness {
    witness: Witness,
    is_paused: bool,
    events: Vec<Event>,
    frame_count: usize,
}

impl StateMachine for GatedWitness {
    type Effect = Infallible;

    fn handle_event(&mut self, _now: Instant, event: Event) {
        self.frame_count += usize::from(is_frame(&event));
        self.events.push(event);
    }

    fn advance(&mut self, now: Instant, actions: &mut Vec<Action<Self>>) {
        if !self.is_paused {
            self.events.drain(..).for_each(|event| self.witness.handle_event(now, event));
        }
        let mut inner_actions = Vec::new();
        self.witness.advance(now, &mut inner_actions);
        for action in inner_actions {
            let Action::SendInbound { link, frame } = action else { panic!("expected a frame") };
            actions.push(Action::SendInbound { link, frame });
        }
    }

    fn get_next_timeout(&self) -> Option<Instant> {
        self.witness.get_next_timeout()
    }

    fn is_ready(&self) -> bool {
        self.witness.is_ready()
    }

    fn begin_shutdown(&mut self, now: Instant) {
        self.witness.begin_shutdown(now);
    }

    fn is_idle(&self) -> bool {
        self.witness.is_idle()
    }

    fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        self.witness.collect_metrics(metrics);
    }
}

fn is_frame(event: &Event) -> bool {
    matches!(event, Event::InboundFrame { .. })
}

/// Serves over TLS until it is dropped.
pub(crate) struct TestWitness {
    handle: Handle<GatedWitness>,
    _io_thread: IoThread,
}

impl TestWitness {
    pub(crate) fn start(files: &CredentialFiles, is_paused: bool) -> Self {
        let witness = Witness::new(rand::random());
        let machine = GatedWitness { witness, is_paused, events: Vec::new(), frame_count: 0 };
        let options = NodeOptions {
            credentials: Credentials::load(files).unwrap(),
            listen: Some("127.0.0.1:0".parse().unwrap()),
            access_policy: AccessPolicy {
                inbound_names: ["signer".to_owned()].into(),
                ..AccessPolicy::default()
            },
            workers: WorkerPool::new(0).unwrap(),
        };
        let io_thread = IoThread::start().unwrap();
        Self {
            handle: io_thread.spawn_node(machine, options, |_, _| {}).unwrap(),
            _io_thread: io_thread,
        }
    }

    pub(crate) fn get_address(&self) -> SocketAddr {
        self.handle.get_listen_address().unwrap()
    }

    pub(crate) async fn set_paused(&self, is_paused: bool) {
        self.handle.call_machine(move |machine, _| machine.is_paused = is_paused).await.unwrap();
    }

    pub(crate) async fn count_frames(&self) -> usize {
        self.handle.call_machine(|machine, _| machine.frame_count).await.unwrap()
    }

    pub(crate) async fn wait_for_held_request(&self) {
        let has_request = |machine: &mut GatedWitness, _| machine.events.iter().any(is_frame);
        let is_held = async || self.handle.call_machine(has_request).await.unwrap();
        wait_until("the witness holds a request", is_held).await.unwrap();
    }
}
