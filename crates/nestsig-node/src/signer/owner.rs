//! Links from the signer's owner, who authenticates under the signer's own name and can only freeze it.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::{Signer, SignerEffect};
use crate::machine::{Action, Event, LinkId};

/// The owner's only frame. The reply echoes it, or says why the freeze will not survive a restart.
pub const FREEZE_REQUEST: &[u8] = b"freeze";

#[derive(Default)]
pub(super) struct OwnerLinks {
    links: BTreeSet<LinkId>,
    actions: Vec<Action<Signer>>,
}

impl OwnerLinks {
    /// Returns `event` unless it belongs to an owner's link.
    pub(super) fn filter_event(&mut self, signer_name: &str, event: Event) -> Option<Event> {
        match event {
            Event::InboundOpened { link, peer_name } if *peer_name == *signer_name => {
                self.links.insert(link);
            }
            // A link carries one request. No parent's link has its ID, so later frames are dropped.
            Event::InboundFrame { link, frame } if self.links.remove(&link) => {
                self.actions.push(if frame == FREEZE_REQUEST {
                    Action::Effect(SignerEffect::Freeze(link))
                } else {
                    let reason = format!("expected a freeze request from `{signer_name}`");
                    Action::CloseInbound { link, reason }
                });
            }
            Event::InboundClosed { link } if self.links.remove(&link) => {}
            event => return Some(event),
        }
        None
    }

    pub(super) fn send_reply(&mut self, link: LinkId, frame: Bytes) {
        self.actions.push(Action::SendInbound { link, frame });
    }

    pub(super) fn advance(&mut self, actions: &mut Vec<Action<Signer>>) {
        actions.append(&mut self.actions);
    }
}
