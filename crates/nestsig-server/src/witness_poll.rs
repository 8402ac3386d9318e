//! Sends one [`RecoveryRequest`] to each of a store's witnesses.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Instant;

use anyhow::{Context, Result};
use bytes::Bytes;
use nestsig_chain::{IdPrefixes, RecoveryReply, RecoveryRequest, WitnessAddress};
use nestsig_config::CoordinatorConfig;
use nestsig_runtime::IoThread;
use nestsig_wire::machine::{Action, Event, Metric, PeerId, StateMachine};
use nestsig_wire::{decode_frame, encode_frame};

use crate::coordinator::{build_node_options, build_witness_config};
use crate::store_witnesses::{CONNECT_TIMEOUT, POLL_INTERVAL};

struct WitnessPoll {
    request: Bytes,
    actions: Vec<Action<Self>>,
    /// `None` for a witness that has rejected the request.
    replies: BTreeMap<PeerId, Option<RecoveryReply>>,
}

/// Adds `id_prefixes` to each configured witness, and returns one reply of each that answers in time.
pub(crate) async fn poll_witnesses(
    config: &CoordinatorConfig,
    id_prefixes: IdPrefixes,
) -> Result<Vec<RecoveryReply>> {
    let witness_config = build_witness_config(config);
    let witness_count = witness_config.witnesses.len();
    let actions = (witness_config.witnesses.into_iter().zip(0..))
        .map(|(WitnessAddress { name, address }, index)| Action::Connect {
            peer: PeerId(index),
            name,
            address,
        })
        .collect();
    let request =
        encode_frame([RecoveryRequest { store_name: witness_config.store_name, id_prefixes }]);
    let machine = WitnessPoll { request, actions, replies: BTreeMap::new() };
    let thread = IoThread::start()?;
    let handle =
        thread.spawn_node(machine, build_node_options(config)?, |never, _| match never {})?;
    let deadline = Instant::now() + CONNECT_TIMEOUT;
    loop {
        let replies = handle.call_machine(|machine, _| machine.replies.clone()).await;
        let replies = replies.context("the connection to the witnesses has stopped")?;
        if replies.len() == witness_count || Instant::now() >= deadline {
            let mut replies = Vec::from_iter(replies.into_values().flatten());
            replies.sort_by_key(|reply| reply.witness_id);
            replies.dedup_by_key(|reply| reply.witness_id);
            return Ok(replies);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

impl StateMachine for WitnessPoll {
    type Effect = Infallible;

    fn handle_event(&mut self, _: Instant, event: Event) {
        match event {
            Event::OutboundOpened { peer } => {
                self.actions.push(Action::SendOutbound { peer, frame: self.request.clone() })
            }
            Event::OutboundFrame { peer, frame } => {
                self.replies.insert(peer, decode_frame(frame).next().and_then(Result::ok));
            }
            Event::OutboundClosed { peer } => _ = self.replies.entry(peer).or_default(),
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
