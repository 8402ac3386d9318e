//! Links from a node's owner, who authenticates under the node's own name.
//!
//! Such a link carries one request. The reply echoes it, or says why it failed.

use std::collections::BTreeSet;
use std::time::Instant;

use bytes::Bytes;
use nestsig_node::machine::{Event, LinkId, StateMachine};

use crate::driver::Driver;

type RequestHandler<M> = Box<dyn FnMut(&mut M, Instant, &[u8]) -> Result<(), String> + Send>;

pub(crate) struct OwnerLinks<M> {
    handle_request: RequestHandler<M>,
    links: BTreeSet<LinkId>,
}

impl<M> OwnerLinks<M> {
    pub(crate) fn new(handle_request: RequestHandler<M>) -> Self {
        Self { handle_request, links: BTreeSet::new() }
    }
}

impl<M: StateMachine> Driver<M> {
    /// Passes `event` to the machine, unless it belongs to an owner's link.
    pub(crate) fn deliver_event(&mut self, now: Instant, event: Event) {
        let Some(owner) = &mut self.owner_links else {
            return self.machine.handle_event(now, event);
        };
        match event {
            Event::InboundOpened { link, peer_name } if peer_name == self.handle.name => {
                owner.links.insert(link);
            }
            // No parent's link has this ID, so the machine drops later frames.
            Event::InboundFrame { link, frame } if owner.links.remove(&link) => {
                let result = (owner.handle_request)(&mut self.machine, now, &frame);
                self.network.send_frame(link.into(), result.map_or_else(Bytes::from, |()| frame));
            }
            Event::InboundClosed { link } if owner.links.remove(&link) => {}
            event => self.machine.handle_event(now, event),
        }
    }
}
