//! Drives one coordinator, its store and its witnesses.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use nestsig_chain::{Advance, StoreWitness, WitnessState};
use nestsig_coordinator::{
    Coordinator, CoordinatorConfig, HedgingPolicy, StoreEffect, StoreOperation, StoreResult,
    StoreState, StoreWitnessAddress, StoreWitnessConfig, TreeConfig,
};
use nestsig_musig::SecretKey;
use nestsig_node::{ChildConfig, DEFAULT_HEARTBEAT_TIMEOUT};
use nestsig_records::call::{Answer, Call, Caller, DEFAULT_TIMEOUT, ErrorCode, Request};
use nestsig_store::testing::MemoryStore;
use nestsig_store::{Change, Entry, Request as StoreRequest, StoreError, Write};
use nestsig_wire::encode_frame;
use nestsig_wire::machine::{Action, Event, LinkId, PeerId, StateMachine};
use nestsig_wire::report::AuditSecretKey;

pub(crate) struct Cluster {
    pub(crate) coordinator: Coordinator,
    pub(crate) config: CoordinatorConfig,
    pub(crate) store: MemoryStore,
    /// If present, it answers the reads that no witness checks.
    pub(crate) stale_store: Option<MemoryStore>,
    /// If present, it gets every request too, as from a clone of the coordinator.
    pub(crate) cloned_store: Option<MemoryStore>,
    /// Whether `cloned_store` replaces `store` just before a deletion.
    pub(crate) fails_over_at_deletion: bool,
    /// Selects the requests that the store fails.
    pub(crate) is_failing: fn(&StoreRequest) -> bool,
    /// The witnesses whose frames are lost.
    pub(crate) silent_indexes: BTreeSet<u8>,
    pub(crate) witness_request_count: usize,
    witnesses: BTreeMap<u8, StoreWitness>,
    /// The witness and the link of each peer.
    links: BTreeMap<PeerId, (u8, LinkId)>,
    now: Instant,
    next_number: u64,
}

/// Returns the key of a session whose ID is a UUIDv7 with `time_ms`.
pub(crate) fn create_key(time_ms: u64) -> Bytes {
    format!("s00000000-{time_ms:04x}-7000-8000-000000000000").into()
}

pub(crate) fn is_deletion(request: &StoreRequest) -> bool {
    matches!(request, StoreRequest::Write(Write { change: Change::Expire { .. }, .. }))
}

fn create_addresses(indexes: &[u8]) -> Vec<StoreWitnessAddress> {
    let create_address = |index| StoreWitnessAddress {
        name: format!("witness-{index}").into(),
        address: format!("{index}").into(),
    };
    indexes.iter().map(create_address).collect()
}

impl Cluster {
    pub(crate) fn start(stream_count: usize) -> Self {
        let children = [1, 2].map(|index| ChildConfig {
            name: format!("signer-{index}"),
            key: SecretKey::from_bytes(&[index; 32]).unwrap().public_key(),
            addresses: vec![format!("signer-{index}:1")],
            heartbeat_timeout: DEFAULT_HEARTBEAT_TIMEOUT,
        });
        let names = children.iter().map(|child| child.name.clone()).collect();
        let config = CoordinatorConfig {
            children: children.into(),
            trees: vec![TreeConfig { name: "tree".into(), children: names }],
            audit_key: AuditSecretKey::from_bytes(&[3; 32]),
            hedging: HedgingPolicy::Off,
            max_batch_delay: Duration::ZERO,
            store: StoreWitnessConfig {
                coordinator_name: "coordinator".into(),
                store_name: "default".into(),
                witnesses: create_addresses(&[1, 2, 3, 4]),
                repeated_erasures: None,
            },
        };
        let mut cluster = Self {
            coordinator: Coordinator::new(config.clone(), [0; 32]).unwrap(),
            config,
            store: MemoryStore::new(stream_count),
            stale_store: None,
            cloned_store: None,
            fails_over_at_deletion: false,
            is_failing: |_| false,
            silent_indexes: BTreeSet::new(),
            witness_request_count: 0,
            witnesses: BTreeMap::new(),
            links: BTreeMap::new(),
            now: Instant::now(),
            next_number: 1,
        };
        (1..=8).for_each(|index| cluster.replace_witness(index, [index; 16]));
        cluster.run_for(Duration::from_millis(10));
        assert_eq!(cluster.get_state(), StoreState::Trusted);
        cluster
    }

    pub(crate) fn get_state(&self) -> StoreState {
        self.coordinator.get_store_status().state
    }

    pub(crate) fn is_refused(&self) -> bool {
        matches!(self.get_state(), StoreState::Refused(_))
    }

    pub(crate) fn restart_coordinator(&mut self) {
        self.next_number += 1;
        self.coordinator =
            Coordinator::new(self.config.clone(), [self.next_number as u8; 32]).unwrap();
        self.links.clear();
        self.run_for(Duration::from_millis(10));
    }

    /// Pauses the coordinator while another one performs `operate`.
    pub(crate) fn run_peer(&mut self, operate: impl FnOnce(&mut Self)) {
        let peer = Coordinator::new(self.config.clone(), [u8::MAX; 32]).unwrap();
        let coordinator = std::mem::replace(&mut self.coordinator, peer);
        let paused = (coordinator, self.config.clone(), std::mem::take(&mut self.links));
        self.run_for(Duration::from_millis(10));
        operate(self);
        (self.coordinator, self.config, self.links) = paused;
    }

    pub(crate) fn configure_witnesses(&mut self, indexes: &[u8]) {
        self.config.store.witnesses = create_addresses(indexes);
        self.coordinator.reconfigure(self.config.clone()).unwrap();
        self.run_for(Duration::from_millis(10));
    }

    /// Gives the witness `index` an empty state with `id`.
    pub(crate) fn replace_witness(&mut self, index: u8, id: [u8; 16]) {
        self.witnesses.insert(index, StoreWitness::new(WitnessState::new(id)));
        let peers = self.links.iter().filter(|(_, link)| link.0 == index).map(|(peer, _)| *peer);
        Vec::from_iter(peers).into_iter().for_each(|peer| self.reopen_link(peer));
    }

    /// Passes another coordinator's `request` to every witness.
    pub(crate) fn send_peer_request(&mut self, request: Advance) {
        let (link, frame) = (LinkId(0), encode_frame([request]));
        for witness in self.witnesses.values_mut() {
            witness.handle_event(
                self.now,
                Event::InboundOpened { link, peer_name: "coordinator".into() },
            );
            witness.handle_event(self.now, Event::InboundFrame { link, frame: frame.clone() });
            witness.handle_event(self.now, Event::InboundClosed { link });
        }
    }

    pub(crate) fn run_operation(&mut self, operation: StoreOperation) -> StoreResult {
        let (sender, results) = mpsc::channel();
        self.coordinator
            .submit_store_operation(operation, move |result| sender.send(result).unwrap());
        self.wait_for_message(&results)
    }

    pub(crate) fn insert_value(
        &mut self,
        key: &Bytes,
        value: impl Into<Bytes>,
    ) -> Result<Bytes, StoreError> {
        let change = Change::Insert(vec![Entry::new(key.clone(), value)]);
        Ok(self.run_operation(StoreOperation::Write(change))?.remove(0).unwrap())
    }

    pub(crate) fn read_value(&mut self, key: &Bytes) -> Result<Option<Bytes>, StoreError> {
        Ok(self.run_operation(StoreOperation::Read(vec![key.clone()]))?.remove(0))
    }

    pub(crate) fn run_call(&mut self, call: Call) -> Result<Answer, ErrorCode> {
        let (sender, answers) = mpsc::channel();
        let request = Request {
            call,
            caller: Arc::new(Caller { name: "client".into(), ..Caller::default() }),
            connection_id: 0,
            log_result: None,
            timeout: DEFAULT_TIMEOUT,
            respond: Box::new(move |result, _| sender.send(result).unwrap()),
        };
        self.coordinator.submit(self.now, request);
        self.wait_for_message(&answers).map_err(|error| error.code)
    }

    pub(crate) fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.run_step();
        }
    }

    fn wait_for_message<T>(&mut self, receiver: &mpsc::Receiver<T>) -> T {
        let find_message = |_| {
            self.run_step();
            receiver.try_recv().ok()
        };
        (0..10_000).find_map(find_message).expect("a result arrives within 10 s")
    }

    fn run_step(&mut self) {
        let mut actions = Vec::new();
        self.coordinator.advance(self.now, &mut actions);
        actions.into_iter().for_each(|action| self.execute_action(action));
        self.now += Duration::from_millis(1);
    }

    fn execute_action(&mut self, action: Action<Coordinator>) {
        match action {
            Action::RunJob(job) => job(self.now)(&mut self.coordinator, self.now),
            Action::Effect(StoreEffect { id, request }) if (self.is_failing)(&request) => {
                let error = StoreError::Unavailable("injected failure".into());
                self.coordinator.finish_store_request(self.now, id, Err(error));
            }
            Action::Effect(StoreEffect { id, request }) => {
                if let Some(store) = self
                    .cloned_store
                    .take_if(|_| is_deletion(&request) && self.fails_over_at_deletion)
                {
                    self.store = store;
                }
                self.cloned_store.iter_mut().for_each(|store| _ = store.run_request(&request));
                let stale_store =
                    self.stale_store.as_mut().filter(|_| matches!(request, StoreRequest::Get(_)));
                let result = stale_store.unwrap_or(&mut self.store).run_request(&request);
                self.coordinator.finish_store_request(self.now, id, result);
            }
            Action::Connect { peer, address, .. } => {
                address.parse().into_iter().for_each(|index| self.open_link(peer, index));
            }
            Action::Disconnect { peer } => drop(self.links.remove(&peer)),
            Action::ResetOutbound { peer, .. } => self.reopen_link(peer),
            Action::SendOutbound { peer, frame } => self.send_request(peer, frame),
            _ => {}
        }
    }

    fn open_link(&mut self, peer: PeerId, index: u8) {
        self.next_number += 1;
        let (link, peer_name) = (LinkId(self.next_number), "coordinator".into());
        self.links.insert(peer, (index, link));
        let witness = self.witnesses.get_mut(&index).unwrap();
        witness.handle_event(self.now, Event::InboundOpened { link, peer_name });
        self.coordinator.handle_event(self.now, Event::OutboundOpened { peer });
    }

    fn reopen_link(&mut self, peer: PeerId) {
        self.coordinator.handle_event(self.now, Event::OutboundClosed { peer });
        self.open_link(peer, self.links[&peer].0);
    }

    fn send_request(&mut self, peer: PeerId, frame: Bytes) {
        let (index, link) = self.links[&peer];
        if self.silent_indexes.contains(&index) {
            return;
        }
        self.witness_request_count += 1;
        let (witness, mut actions) = (self.witnesses.get_mut(&index).unwrap(), Vec::new());
        witness.handle_event(self.now, Event::InboundFrame { link, frame });
        witness.advance(self.now, &mut actions);
        witness.finish_save(self.now, true);
        witness.advance(self.now, &mut actions);
        for action in actions {
            if let Action::SendInbound { frame, .. } = action {
                self.coordinator.handle_event(self.now, Event::OutboundFrame { peer, frame });
            }
        }
    }

    /// Ends every silence, as the reopening of a link does.
    pub(crate) fn heal_links(&mut self) {
        self.silent_indexes.clear();
        Vec::from_iter(self.links.keys().copied())
            .into_iter()
            .for_each(|peer| self.reopen_link(peer));
        self.run_for(Duration::from_millis(10));
    }
}
