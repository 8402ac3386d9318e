//! The state machine of a witness process, which serves signers and coordinators on one listener.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Instant;

use nestsig_chain::{SaveState, StoreWitness};
use nestsig_config::Name;
use nestsig_node::witness::Witness;
use nestsig_wire::machine::{Action, Event, LinkId, Metric, StateMachine};

/// Passes each link to the signers' witness or to the store witness, by its peer's name.
pub(crate) struct WitnessRouter {
    signer_witness: Witness,
    /// Absent until the configuration lists a coordinator, so that other witnesses need no checkpoint file.
    store_witness: Option<StoreWitness>,
    coordinator_names: HashSet<Arc<str>>,
    peer_names: HashMap<LinkId, Arc<str>>,
    /// The links whose peers a reload has moved into or out of `coordinator_names`.
    misrouted_links: Vec<LinkId>,
    signer_actions: Vec<Action<Witness>>,
    store_actions: Vec<Action<StoreWitness>>,
}

impl WitnessRouter {
    pub(crate) fn new(signer_witness: Witness) -> Self {
        Self {
            signer_witness,
            store_witness: None,
            coordinator_names: HashSet::new(),
            peer_names: HashMap::new(),
            misrouted_links: Vec::new(),
            signer_actions: Vec::new(),
            store_actions: Vec::new(),
        }
    }

    pub(crate) fn get_signer_witness(&mut self) -> &mut Witness {
        &mut self.signer_witness
    }

    /// Routes the links of `names` to the store witness, which is `new_witness` unless one exists.
    pub(crate) fn set_coordinators(&mut self, names: &[Name], new_witness: Option<StoreWitness>) {
        self.store_witness = self.store_witness.take().or(new_witness);
        let names: HashSet<Arc<str>> = names.iter().map(|name| name.as_str().into()).collect();
        let is_moved = |name: &_| names.contains(name) != self.coordinator_names.contains(name);
        let moved_links = self.peer_names.iter().filter(|(_, name)| is_moved(*name));
        for link in Vec::from_iter(moved_links.map(|(link, _)| *link)) {
            self.handle_event(Instant::now(), Event::InboundClosed { link });
            self.misrouted_links.push(link);
        }
        self.coordinator_names = names;
    }

    /// Reports whether the last [`SaveState`] is durable.
    pub(crate) fn finish_save(&mut self, now: Instant, is_durable: bool) {
        self.store_witness.iter_mut().for_each(|witness| witness.finish_save(now, is_durable));
    }
}

impl StateMachine for WitnessRouter {
    type Effect = SaveState;

    fn handle_event(&mut self, now: Instant, event: Event) {
        let peer_name = match &event {
            Event::InboundOpened { link, peer_name } => {
                self.peer_names.insert(*link, peer_name.clone());
                Some(peer_name.clone())
            }
            Event::InboundFrame { link, .. } => self.peer_names.get(link).cloned(),
            Event::InboundClosed { link } => self.peer_names.remove(link),
            _ => None,
        };
        let Some(peer_name) = peer_name else { return };
        if !self.coordinator_names.contains(&peer_name) {
            self.signer_witness.handle_event(now, event);
        } else if let Some(store_witness) = &mut self.store_witness {
            store_witness.handle_event(now, event);
        }
    }

    fn advance(&mut self, now: Instant, actions: &mut Vec<Action<Self>>) {
        self.signer_witness.advance(now, &mut self.signer_actions);
        if let Some(store_witness) = &mut self.store_witness {
            store_witness.advance(now, &mut self.store_actions);
        }
        let signer_actions = self.signer_actions.drain(..);
        actions.extend(signer_actions.map(|action| convert_action(action, |never| match never {})));
        actions
            .extend(self.store_actions.drain(..).map(|action| convert_action(action, |save| save)));
        let reason = "a reload has changed the witness's `coordinators`";
        let misrouted_links = self.misrouted_links.drain(..);
        actions.extend(
            misrouted_links.map(|link| Action::CloseInbound { link, reason: reason.into() }),
        );
    }

    fn get_next_timeout(&self) -> Option<Instant> {
        let store_timeout = self.store_witness.as_ref().and_then(StoreWitness::get_next_timeout);
        store_timeout.into_iter().chain(self.signer_witness.get_next_timeout()).min()
    }

    fn is_ready(&self) -> bool {
        self.signer_witness.is_ready() && self.store_witness.iter().all(StoreWitness::is_ready)
    }

    fn begin_shutdown(&mut self, now: Instant) {
        self.signer_witness.begin_shutdown(now);
        self.store_witness.iter_mut().for_each(|witness| witness.begin_shutdown(now));
    }

    fn is_idle(&self) -> bool {
        self.signer_witness.is_idle() && self.store_witness.iter().all(StoreWitness::is_idle)
    }

    fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        self.signer_witness.collect_metrics(metrics);
        self.store_witness.iter().for_each(|witness| witness.collect_metrics(metrics));
    }
}

fn convert_action<M: StateMachine>(
    action: Action<M>,
    convert_effect: fn(M::Effect) -> SaveState,
) -> Action<WitnessRouter> {
    match action {
        Action::SendInbound { link, frame } => Action::SendInbound { link, frame },
        Action::CloseInbound { link, reason } => Action::CloseInbound { link, reason },
        Action::Effect(effect) => Action::Effect(convert_effect(effect)),
        _ => unreachable!("a witness dials no peer and runs no job"),
    }
}

#[cfg(test)]
mod tests {
    use nestsig_chain::{Advance, WitnessState};
    use nestsig_wire::encode_frame;

    use super::*;

    /// Opens `link` for `peer_name`, and sends a coordinator's request on it.
    fn send_request(router: &mut WitnessRouter, link: LinkId, peer_name: &str) {
        let frame = encode_frame([Advance::default()]);
        router.handle_event(
            Instant::now(),
            Event::InboundOpened { link, peer_name: peer_name.into() },
        );
        router.handle_event(Instant::now(), Event::InboundFrame { link, frame });
    }

    fn describe_actions(router: &mut WitnessRouter) -> Vec<String> {
        let mut actions = Vec::new();
        router.advance(Instant::now(), &mut actions);
        let describe_action = |action| match action {
            Action::SendInbound { link, .. } => format!("send {}", link.0),
            Action::CloseInbound { link, .. } => format!("close {}", link.0),
            _ => "save".into(),
        };
        actions.into_iter().map(describe_action).collect()
    }

    #[test]
    fn only_a_listed_coordinator_reaches_the_store_witness() {
        let mut router = WitnessRouter::new(Witness::new([1; 32]));
        let store_witness = StoreWitness::new(WitnessState::new([2; 16]));
        router.set_coordinators(&["top".parse().unwrap()], Some(store_witness));
        send_request(&mut router, LinkId(1), "top");
        assert_eq!(describe_actions(&mut router), ["save"]);
        send_request(&mut router, LinkId(2), "alice");
        assert_eq!(describe_actions(&mut router), ["close 2"], "a pending save delays no signer");
        assert!(!router.is_ready());
        router.finish_save(Instant::now(), true);
        assert_eq!(describe_actions(&mut router), ["send 1"]);
        assert!(router.is_ready());
        router.set_coordinators(&[], None);
        assert_eq!(describe_actions(&mut router), ["close 1"]);
    }
}
