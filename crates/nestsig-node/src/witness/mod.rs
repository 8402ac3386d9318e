//! The witness, which fences a rolled-back or cloned signer.
//!
//! It keeps one hash-chain head per incarnation and extends it by compare-and-swap. Of two copies of
//! a signer that sign different batches, only one gets an acknowledgement.
//!
//! A signer that reconnects sends its pending extensions again, and the first copies may still arrive. An
//! extension that is already part of the chain is therefore acknowledged again. Like a replayed
//! acknowledgement, that releases only an identical batch.

mod records;
mod registers;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
pub use nestsig_signer_core::{Head, Token, compute_initial_head, compute_next_head};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

pub use self::records::{WitnessReply, WitnessRequest};
use self::registers::Registers;
pub(crate) use self::registers::{EMPTY_REGISTER, derive_register_token};
use crate::machine::{Action, Event, LinkId, Metric, StateMachine};
use crate::outbox::Outbox;
use crate::wire::decode_frame;

/// Incarnations kept per signer name, over all of its replicas. Evicting one is always safe: its
/// signer erases its nonces and registers again.
pub const MAX_INCARNATIONS_PER_SIGNER: usize = 256;
/// A registration is 33 times smaller than its reply. The largest frame of extensions has fewer.
pub const MAX_REQUESTS_PER_FRAME: usize = 65_536;
/// The extensions after a change of the link whose duplicates are recognized.
const MAX_DUPLICATE_COUNT: usize = 1024;

struct Incarnation {
    head: Head,
    /// The link that used it last.
    link: LinkId,
    used_at: Instant,
    /// The heads that followed the latest changes of the link.
    resumed_heads: VecDeque<Head>,
    /// The further heads to add to those.
    remaining_head_count: usize,
}

impl Incarnation {
    fn set_head(&mut self, head: Head) {
        self.head = head;
        if let Some(count) = self.remaining_head_count.checked_sub(1) {
            self.remaining_head_count = count;
            self.resumed_heads.truncate(MAX_DUPLICATE_COUNT - 1);
            self.resumed_heads.push_front(head);
        }
    }
}

struct SignerLink {
    signer_name: Arc<str>,
    outbox: Outbox,
    /// The incarnation that this link used last.
    token: Option<Token>,
}

/// The witness's state machine.
pub struct Witness {
    rng: ChaCha20Rng,
    links: BTreeMap<LinkId, SignerLink>,
    links_to_flush: Vec<LinkId>,
    links_to_close: Vec<(LinkId, String)>,
    incarnations: BTreeMap<Arc<str>, BTreeMap<Token, Incarnation>>,
    registers: Registers,
    registration_count: u64,
    extension_count: u64,
    conflict_count: u64,
}

impl Witness {
    /// Creates a witness without incarnations. `seed` must differ at every start.
    pub fn new(seed: [u8; 32]) -> Self {
        Self {
            rng: ChaCha20Rng::from_seed(seed),
            links: BTreeMap::new(),
            links_to_flush: Vec::new(),
            links_to_close: Vec::new(),
            incarnations: BTreeMap::new(),
            registers: Registers::default(),
            registration_count: 0,
            extension_count: 0,
            conflict_count: 0,
        }
    }

    fn handle_frame(&mut self, now: Instant, link_id: LinkId, frame: Bytes) {
        // While its requests run, the link is absent from `links`.
        let Some(mut link) = self.links.remove(&link_id) else { return };
        for (index, request) in decode_frame(frame).enumerate() {
            let request = match index {
                MAX_REQUESTS_PER_FRAME => {
                    Err(format!("expected at most {index} requests in a frame"))
                }
                _ => request.map_err(|error| error.to_string()),
            };
            let reply = match request {
                Ok(request) => self.handle_request(now, link_id, &mut link, request),
                Err(error) => {
                    let reason =
                        format!("the witness refuses signer `{}`: {error}", link.signer_name);
                    return self.links_to_close.push((link_id, reason));
                }
            };
            link.outbox.push(now, &reply);
        }
        self.links.insert(link_id, link);
        self.links_to_flush.push(link_id);
    }

    fn handle_request(
        &mut self,
        now: Instant,
        link_id: LinkId,
        link: &mut SignerLink,
        request: WitnessRequest,
    ) -> WitnessReply {
        if let Some(reply) = self.registers.handle_request(now, &link.signer_name, request) {
            return reply;
        }
        let token = match request {
            WitnessRequest::Register => self.create_incarnation(now, link_id, &link.signer_name),
            WitnessRequest::Extend { token, .. } | WitnessRequest::Resume { token } => token,
        };
        let incarnations = self.incarnations.get_mut(&link.signer_name);
        let Some(incarnation) = incarnations.and_then(|by_token| by_token.get_mut(&token)) else {
            return WitnessReply::UnknownIncarnation { token };
        };
        let reply = match request {
            WitnessRequest::Register => WitnessReply::Registered { token },
            WitnessRequest::Resume { .. } => {
                if incarnation.link != link_id {
                    incarnation.remaining_head_count = MAX_DUPLICATE_COUNT;
                }
                WitnessReply::Resumed { token, head: incarnation.head }
            }
            WitnessRequest::Extend { previous_head, batch_digest, .. } => {
                let head = compute_next_head(&previous_head, &batch_digest);
                if previous_head == incarnation.head {
                    self.extension_count += 1;
                    incarnation.set_head(head);
                } else if !incarnation.resumed_heads.contains(&head) {
                    self.conflict_count += 1;
                    return WitnessReply::Conflict { token };
                }
                WitnessReply::Extended { token, head }
            }
        };
        (incarnation.link, incarnation.used_at, link.token) = (link_id, now, Some(token));
        reply
    }

    fn create_incarnation(&mut self, now: Instant, link: LinkId, signer_name: &Arc<str>) -> Token {
        let incarnations = self.incarnations.entry(signer_name.clone()).or_default();
        if incarnations.len() >= MAX_INCARNATIONS_PER_SIGNER {
            // An idle replica keeps its incarnation however often another replica restarts.
            let evicted = incarnations.iter().min_by_key(|(token, incarnation)| {
                let last_link = self.links.get(&incarnation.link);
                (last_link.is_some_and(|link| link.token == Some(**token)), incarnation.used_at)
            });
            if let Some((&token, _)) = evicted {
                incarnations.remove(&token);
            }
        }
        let token = self.rng.random();
        incarnations.insert(
            token,
            Incarnation {
                head: compute_initial_head(&token),
                link,
                used_at: now,
                resumed_heads: VecDeque::new(),
                remaining_head_count: 0,
            },
        );
        self.registration_count += 1;
        token
    }
}

impl StateMachine for Witness {
    type Effect = std::convert::Infallible;

    fn handle_event(&mut self, now: Instant, event: Event) {
        match event {
            Event::InboundOpened { link, peer_name: signer_name } => {
                let outbox = Outbox::default();
                self.links.entry(link).or_insert(SignerLink { signer_name, outbox, token: None });
            }
            Event::InboundFrame { link, frame } => self.handle_frame(now, link, frame),
            Event::InboundClosed { link } => drop(self.links.remove(&link)),
            _ => {}
        }
    }

    fn advance(&mut self, now: Instant, actions: &mut Vec<Action<Self>>) {
        for link in self.links_to_flush.drain(..) {
            if let Some(SignerLink { outbox, .. }) = self.links.get_mut(&link) {
                outbox.flush(now, |frame| actions.push(Action::SendInbound { link, frame }));
            }
        }
        let links_to_close = self.links_to_close.drain(..);
        actions.extend(links_to_close.map(|(link, reason)| Action::CloseInbound { link, reason }));
    }

    fn get_next_timeout(&self) -> Option<Instant> {
        None
    }

    fn is_ready(&self) -> bool {
        true
    }

    fn begin_shutdown(&mut self, _now: Instant) {}

    fn is_idle(&self) -> bool {
        self.links_to_flush.is_empty()
    }

    fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        let samples = [
            ("witness_signer_links", "Open links from signers", self.links.len() as u64),
            ("witness_registrations_total", "Incarnations started", self.registration_count),
            ("witness_extensions_total", "Batches acknowledged", self.extension_count),
            ("witness_conflicts_total", "Extensions refused for a stale head", self.conflict_count),
        ];
        metrics.extend(samples.map(|(name, help, value)| Metric::new(name, help, value as f64)));
    }
}
