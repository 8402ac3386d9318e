//! The witness, which fences a rolled-back or cloned signer.
//!
//! It keeps one hash-chain head per incarnation and extends it by compare-and-swap. Of two copies of
//! a signer that sign different batches, only one gets an acknowledgement.
//!
//! A signer that reconnects sends its pending extensions again, and the first copies may still arrive. An
//! extension that is already part of the chain is therefore acknowledged again. Like a replayed
//! acknowledgement, that releases only an identical batch.
//!
//! Incarnations exist only in memory. A link extends none once its replica's register has other settings than it
//! has read, so a restored machine that has kept the link must reconnect and compare them.

mod records;
mod register_value;
mod registers;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
pub use nestsig_signer_core::{Head, Token, compute_initial_head, compute_next_head};
use nestsig_wire::decode_frame;
use nestsig_wire::machine::{Action, Event, LinkId, Metric, StateMachine};
use nestsig_wire::outbox::Outbox;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

pub use self::records::{HostId, WitnessReply, WitnessRequest, derive_host_id};
pub(crate) use self::register_value::{EMPTY_REGISTER, RegisterValue};
use self::registers::Registers;
pub use self::registers::SavedRegister;
pub(crate) use self::registers::derive_register_token;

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
    /// The token and the value in the latest answer for a register.
    register: Option<(Token, Head)>,
    /// The registers' change count at that answer, until the signer has been told that it is saved.
    awaited_change_count: Option<u64>,
}

impl SignerLink {
    /// Sends nothing while the save is in progress. After a failure, the link awaits the retry.
    fn send_save_result(&mut self, now: Instant, storage: Option<&Storage>) {
        let Some(((token, _), count)) = self.register.zip(self.awaited_change_count) else {
            return;
        };
        let is_saved = storage.is_some_and(|storage| count <= storage.saved_change_count);
        if is_saved || storage.is_none_or(|storage| count <= storage.failed_change_count) {
            self.outbox.push(now, &WitnessReply::SaveResult { token, is_saved });
            self.awaited_change_count.take_if(|_| is_saved);
        }
    }
}

struct Storage {
    start_save: Box<dyn FnMut(u64, Vec<SavedRegister>) + Send>,
    submitted_change_count: u64,
    saved_change_count: u64,
    failed_change_count: u64,
}

/// The witness's state machine.
pub struct Witness {
    rng: ChaCha20Rng,
    host_id: HostId,
    links: BTreeMap<LinkId, SignerLink>,
    links_to_flush: Vec<LinkId>,
    links_to_close: Vec<(LinkId, String)>,
    incarnations: BTreeMap<Arc<str>, BTreeMap<Token, Incarnation>>,
    registers: Registers,
    storage: Option<Storage>,
    registration_count: u64,
    extension_count: u64,
    conflict_count: u64,
}

impl Witness {
    /// Creates a witness without incarnations. `seed` must differ at every start.
    pub fn new(seed: [u8; 32]) -> Self {
        Self {
            rng: ChaCha20Rng::from_seed(seed),
            host_id: HostId::default(),
            links: BTreeMap::new(),
            links_to_flush: Vec::new(),
            links_to_close: Vec::new(),
            incarnations: BTreeMap::new(),
            registers: Registers::default(),
            storage: None,
            registration_count: 0,
            extension_count: 0,
            conflict_count: 0,
        }
    }

    /// Sets the host that the witness reports. Call it before the first link opens.
    pub fn set_host_id(&mut self, host_id: HostId) {
        self.host_id = host_id;
    }

    /// Drops all incarnations, whose heads are old in a process that has resumed from a snapshot. `seed` must be new.
    pub fn handle_restore(&mut self, seed: [u8; 32]) {
        self.incarnations.clear();
        self.rng = ChaCha20Rng::from_seed(seed);
    }

    /// Loads `registers`, and passes all registers to `start_save` after each later change, with the change's
    /// number. The driver then calls [`finish_save`](Self::finish_save), and may skip all but the latest.
    pub fn enable_storage(
        &mut self,
        registers: impl IntoIterator<Item = SavedRegister>,
        start_save: impl FnMut(u64, Vec<SavedRegister>) + Send + 'static,
    ) {
        registers.into_iter().for_each(|register| self.registers.load_register(register));
        self.storage = Some(Storage {
            start_save: Box::new(start_save),
            submitted_change_count: 0,
            saved_change_count: 0,
            failed_change_count: 0,
        });
    }

    /// Tells the signers whether the registers are on disk as of `change_count`.
    pub fn finish_save(&mut self, now: Instant, change_count: u64, is_saved: bool) {
        let Some(storage) = &mut self.storage else { return };
        if is_saved {
            storage.saved_change_count = change_count;
        } else {
            storage.failed_change_count = change_count;
        }
        for (&link_id, link) in &mut self.links {
            link.send_save_result(now, self.storage.as_ref());
            self.links_to_flush.push(link_id);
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
            let result =
                request.and_then(|request| self.handle_request(now, link_id, &mut link, request));
            if let Err(error) = result {
                let reason = format!("the witness refuses signer `{}`: {error}", link.signer_name);
                return self.links_to_close.push((link_id, reason));
            }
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
    ) -> Result<(), String> {
        if let Some((token, head)) = self.registers.handle_request(&link.signer_name, request) {
            link.outbox.push(now, &WitnessReply::Resumed { token, head });
            link.register = Some((token, head));
            link.awaited_change_count = Some(self.registers.change_count());
            link.send_save_result(now, self.storage.as_ref());
        } else if let (WitnessRequest::Extend { .. }, Some((token, value))) =
            (request, link.register)
            && self.registers.has_changed(&link.signer_name, &token, &value)
        {
            return Err("another process of this replica has recorded other settings".into());
        } else {
            let reply = self.handle_incarnation_request(now, link_id, link, request);
            link.outbox.push(now, &reply);
        }
        Ok(())
    }

    fn handle_incarnation_request(
        &mut self,
        now: Instant,
        link_id: LinkId,
        link: &mut SignerLink,
        request: WitnessRequest,
    ) -> WitnessReply {
        let token = match request {
            WitnessRequest::GetHost => return WitnessReply::Host { id: self.host_id },
            WitnessRequest::Register => self.create_incarnation(now, link_id, &link.signer_name),
            WitnessRequest::Extend { token, .. } | WitnessRequest::Resume { token } => token,
        };
        let incarnations = self.incarnations.get_mut(&link.signer_name);
        let Some(incarnation) = incarnations.and_then(|by_token| by_token.get_mut(&token)) else {
            return WitnessReply::UnknownIncarnation { token };
        };
        let reply = match request {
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
            _ => WitnessReply::Registered { token },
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
                self.links.entry(link).or_insert(SignerLink {
                    signer_name,
                    outbox: Outbox::default(),
                    token: None,
                    register: None,
                    awaited_change_count: None,
                });
            }
            Event::InboundFrame { link, frame } => self.handle_frame(now, link, frame),
            Event::InboundClosed { link } => drop(self.links.remove(&link)),
            _ => {}
        }
    }

    fn advance(&mut self, now: Instant, actions: &mut Vec<Action<Self>>) {
        let change_count = self.registers.change_count();
        if let Some(storage) = &mut self.storage
            && std::mem::replace(&mut storage.submitted_change_count, change_count) != change_count
        {
            (storage.start_save)(change_count, self.registers.list_registers());
        }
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
