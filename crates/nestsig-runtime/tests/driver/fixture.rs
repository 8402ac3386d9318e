//! A scripted machine on a real driver.

use std::time::{Duration, Instant};

use nestsig_runtime::{AccessPolicy, Handle, IoThread, NodeOptions, WorkerPool};
use nestsig_tls::Credentials;
use nestsig_tls::testing::TestAuthority;
use nestsig_wire::machine::{Action, Event, LinkId, Metric, PeerId, StateMachine};
use tokio::sync::mpsc;

pub(crate) const PEER: PeerId = PeerId(7);
/// Only a failing test waits this long.
const EVENT_TIMEOUT: Duration = Duration::from_secs(60);

/// Reports its events to the test and executes the test's actions.
pub(crate) struct ScriptedMachine {
    events: mpsc::UnboundedSender<Event>,
    pub actions: Vec<Action<Self>>,
    /// `actions` are held until this time.
    pub timeout: Option<Instant>,
    /// Whether the test gets [`Event::OutboundConnected`] too.
    pub reports_connections: bool,
    pub is_ready: bool,
    pub is_idle: bool,
    pub shutdown_actions: Vec<Action<Self>>,
}

impl StateMachine for ScriptedMachine {
    type Effect = Box<dyn FnOnce() + Send>;

    fn handle_event(&mut self, _: Instant, event: Event) {
        if self.reports_connections || !matches!(event, Event::OutboundConnected { .. }) {
            let _ = self.events.send(event);
        }
    }

    fn advance(&mut self, now: Instant, actions: &mut Vec<Action<Self>>) {
        self.timeout.take_if(|timeout| *timeout <= now);
        if self.timeout.is_none() {
            actions.append(&mut self.actions);
        }
    }

    fn get_next_timeout(&self) -> Option<Instant> {
        self.timeout
    }

    fn is_ready(&self) -> bool {
        self.is_ready
    }

    fn begin_shutdown(&mut self, _: Instant) {
        self.actions.append(&mut self.shutdown_actions);
    }

    fn is_idle(&self) -> bool {
        self.is_idle
    }

    fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        metrics.push(Metric::new("example_total", "An example.", 3.0));
    }
}

pub(crate) struct TestNode {
    pub handle: Handle<ScriptedMachine>,
    pub credentials: Credentials,
    pub events: mpsc::UnboundedReceiver<Event>,
    _thread: IoThread,
}

impl TestNode {
    /// Starts a node on a free port that accepts links from `parent`.
    pub(crate) fn start(authority: &TestAuthority, name: &str) -> Self {
        Self::start_on_port(authority, name, 0)
    }

    pub(crate) fn start_on_port(authority: &TestAuthority, name: &str, port: u16) -> Self {
        Self::start_with_workers(authority, name, port, WorkerPool::new(2).unwrap())
    }

    pub(crate) fn start_with_workers(
        authority: &TestAuthority,
        name: &str,
        port: u16,
        workers: WorkerPool,
    ) -> Self {
        let (sender, events) = mpsc::unbounded_channel();
        let machine = ScriptedMachine {
            events: sender,
            actions: Vec::new(),
            timeout: None,
            reports_connections: false,
            is_ready: false,
            is_idle: true,
            shutdown_actions: Vec::new(),
        };
        let credentials = authority.issue_credentials(name);
        let options = NodeOptions {
            credentials: credentials.clone(),
            listen: Some(([127, 0, 0, 1], port).into()),
            access_policy: AccessPolicy {
                inbound_names: ["parent".into()].into(),
                ..AccessPolicy::default()
            },
            workers,
        };
        let thread = IoThread::start().unwrap();
        let handle = thread.spawn_node(machine, options, |effect, _| effect()).unwrap();
        Self { handle, credentials, events, _thread: thread }
    }

    pub(crate) fn get_address(&self) -> String {
        self.handle.get_listen_address().unwrap().to_string()
    }

    pub(crate) fn execute_actions(
        &self,
        actions: impl IntoIterator<Item = Action<ScriptedMachine>>,
    ) {
        let actions: Vec<_> = actions.into_iter().collect();
        self.handle.apply_update(Box::new(|machine, _| machine.actions.extend(actions)));
    }

    pub(crate) fn dial_child(&self, address: &str) {
        self.execute_actions([Action::Connect {
            peer: PEER,
            name: "child".into(),
            address: address.into(),
        }]);
    }

    pub(crate) async fn receive_event(&mut self) -> Event {
        tokio::time::timeout(EVENT_TIMEOUT, self.events.recv()).await.unwrap().unwrap()
    }

    pub(crate) async fn count_open_links(&self) -> f64 {
        let metrics = self.handle.collect_metrics().await.unwrap();
        metrics.iter().filter(|metric| metric.name == "links_open").map(|metric| metric.value).sum()
    }

    pub(crate) async fn accept_link(&mut self) -> LinkId {
        match self.receive_event().await {
            Event::InboundOpened { link, peer_name } if &*peer_name == "parent" => link,
            event => panic!("expected a link from the parent, got {event:?}"),
        }
    }
}

macro_rules! assert_next_event {
    ($node:expr, $($pattern:tt)+) => {
        let event = $node.receive_event().await;
        assert!(matches!(&event, $($pattern)+), "unexpected {event:?}");
    };
}
pub(crate) use assert_next_event;

/// Returns a parent, its child and the ID of their link at the child.
pub(crate) async fn start_linked_nodes(authority: &TestAuthority) -> (TestNode, TestNode, LinkId) {
    let mut parent = TestNode::start(authority, "parent");
    let mut child = TestNode::start(authority, "child");
    parent.dial_child(&child.get_address());
    assert_next_event!(parent, Event::OutboundOpened { peer: PEER });
    let link = child.accept_link().await;
    (parent, child, link)
}
