//! The witness, which fences a rolled-back or cloned signer.
//!
//! It keeps one hash-chain head per incarnation and extends it by compare-and-swap. Of two copies of
//! a signer that sign different batches, only one gets an acknowledgement.
//!
//! A signer that reconnects sends its pending extensions again, and the first copies may still arrive. An
//! extension that is already part of the chain is therefore acknowledged again. Like a replayed
//! acknowledgement, that releases only an identical batch.
//!
//! Incarnations exist only in memory. A [`SignerRecord`] is durable: while it has a freeze, or later settings than
//! a link has reported, an extension on that link closes it.

mod legacy_registers;
mod record_table;
mod records;
mod signer_record;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use nestsig_signer_core::Extension;
pub use nestsig_signer_core::{Head, Token, compute_initial_head, compute_next_head};
use nestsig_wire::decode_frame;
use nestsig_wire::machine::{Action, Event, LinkId, Metric, StateMachine};
use nestsig_wire::outbox::Outbox;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

pub use self::legacy_registers::{LegacyDigest, LegacyRegisters};
use self::record_table::RecordTable;
pub use self::record_table::SignerRecords;
pub use self::records::{
    HostId, RecordRequest, RecordStatus, WitnessReply, WitnessRequest, derive_host_id,
};
pub use self::signer_record::{
    FreezeId, MAX_REPLICAS_PER_SIGNER, ReplicaId, SettingsState, SettingsVersion, SignerRecord,
};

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
    /// The replica and the digest of the settings that it reported last. A signer of 21bc6881 reports none.
    settings: Option<(ReplicaId, [u8; 32])>,
    record_request_count: u32,
    sent_status: Option<RecordStatus>,
    has_read_legacy_register: bool,
}

impl SignerLink {
    fn new(signer_name: Arc<str>) -> Self {
        Self {
            signer_name,
            outbox: Outbox::default(),
            token: None,
            settings: None,
            record_request_count: 0,
            sent_status: None,
            has_read_legacy_register: false,
        }
    }

    fn get_status(&self, records: &RecordTable) -> Option<RecordStatus> {
        records.get_status(&self.signer_name, self.settings.as_ref()?, self.record_request_count)
    }

    /// Queues the status if it has changed, and returns whether it has.
    fn send_status(&mut self, now: Instant, records: &RecordTable) -> bool {
        let status = self.get_status(records).filter(|status| self.sent_status != Some(*status));
        let Some(status) = status else { return false };
        self.sent_status = Some(status);
        self.outbox.push(now, &WitnessReply::Status(status));
        true
    }

    fn may_extend(&self, records: &RecordTable) -> bool {
        match self.get_status(records) {
            Some(status) => !status.refuses_extensions(),
            None => records
                .get_record(&self.signer_name)
                .is_none_or(|record| record.freeze_id.is_none()),
        }
    }

    /// Answers the first request for a register. That signer takes an unknown token next for a witness without registers.
    fn read_legacy_register(
        &mut self,
        records: &RecordTable,
        request: WitnessRequest,
    ) -> Option<WitnessReply> {
        let (WitnessRequest::Extend { token, .. } | WitnessRequest::Resume { token }) = request
        else {
            return None;
        };
        let registers =
            records.get_record(&self.signer_name).map(|record| &record.legacy_registers);
        let head = registers.unwrap_or(&LegacyRegisters::default()).read_value(&token)?;
        Some(match std::mem::replace(&mut self.has_read_legacy_register, true) {
            false => WitnessReply::Resumed { token, head },
            true => WitnessReply::UnknownIncarnation { token },
        })
    }
}

/// The witness's state machine.
pub struct Witness {
    rng: ChaCha20Rng,
    host_id: HostId,
    links: BTreeMap<LinkId, SignerLink>,
    links_to_flush: Vec<LinkId>,
    links_to_close: Vec<(LinkId, String)>,
    incarnations: BTreeMap<Arc<str>, BTreeMap<Token, Incarnation>>,
    records: RecordTable,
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
            records: RecordTable::default(),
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

    /// Loads `records`, and passes all records to `start_save` after each change, with the change's number.
    /// The driver then calls [`finish_save`](Self::finish_save), and may skip all but the latest.
    pub fn enable_storage(
        &mut self,
        records: SignerRecords,
        start_save: impl FnMut(u64, SignerRecords) + Send + 'static,
    ) {
        self.records = RecordTable::load(records, Box::new(start_save));
    }

    /// Tells the signers that the records are on disk as of `change_count`.
    pub fn finish_save(&mut self, now: Instant, change_count: u64) {
        self.records.finish_save(change_count);
        self.send_statuses(now);
    }

    fn send_statuses(&mut self, now: Instant) {
        for (&link_id, link) in &mut self.links {
            self.links_to_flush.extend(link.send_status(now, &self.records).then_some(link_id));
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
        if let Some(reply) = link.read_legacy_register(&self.records, request) {
            link.outbox.push(now, &reply);
            return Ok(());
        }
        let reply = match request {
            WitnessRequest::GetHost => WitnessReply::Host { id: self.host_id },
            WitnessRequest::Record(request) => {
                self.handle_record_request(now, link, request);
                return Ok(());
            }
            WitnessRequest::Register => {
                let token = self.create_incarnation(now, link_id, &link.signer_name);
                link.token = Some(token);
                WitnessReply::Registered { token }
            }
            WitnessRequest::Resume { token } => {
                self.use_incarnation(now, link_id, link, token, None)
            }
            WitnessRequest::Extend { .. } if !link.may_extend(&self.records) => {
                return Err("it is frozen, or its settings are outdated".into());
            }
            WitnessRequest::Extend { token, previous_head, batch_digest } => {
                let extension = Extension { previous_head, batch_digest };
                self.use_incarnation(now, link_id, link, token, Some(extension))
            }
        };
        link.outbox.push(now, &reply);
        Ok(())
    }

    fn handle_record_request(
        &mut self,
        now: Instant,
        link: &mut SignerLink,
        request: RecordRequest,
    ) {
        if let RecordRequest::SetSettings { replica, settings, .. } = request {
            link.settings = Some((replica, settings.digest));
        }
        link.record_request_count = link.record_request_count.wrapping_add(1);
        if self.records.apply_request(&link.signer_name, request) {
            self.send_statuses(now);
        }
        link.send_status(now, &self.records);
    }

    /// Applies `extension` to the incarnation `token`, or resumes it without one.
    fn use_incarnation(
        &mut self,
        now: Instant,
        link_id: LinkId,
        link: &mut SignerLink,
        token: Token,
        extension: Option<Extension>,
    ) -> WitnessReply {
        let incarnations = self.incarnations.get_mut(&link.signer_name);
        let Some(incarnation) = incarnations.and_then(|by_token| by_token.get_mut(&token)) else {
            return WitnessReply::UnknownIncarnation { token };
        };
        let reply = match extension {
            None => {
                if incarnation.link != link_id {
                    incarnation.remaining_head_count = MAX_DUPLICATE_COUNT;
                }
                WitnessReply::Resumed { token, head: incarnation.head }
            }
            Some(Extension { previous_head, batch_digest }) => {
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
                self.links.entry(link).or_insert_with(|| SignerLink::new(signer_name));
            }
            Event::InboundFrame { link, frame } => self.handle_frame(now, link, frame),
            Event::InboundClosed { link } => drop(self.links.remove(&link)),
            _ => {}
        }
    }

    fn advance(&mut self, now: Instant, actions: &mut Vec<Action<Self>>) {
        self.records.submit_changes();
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
            (
                "witness_frozen_signers",
                "Signers whose record has a freeze",
                self.records.count_frozen_signers() as u64,
            ),
            ("witness_registrations_total", "Incarnations started", self.registration_count),
            ("witness_extensions_total", "Batches acknowledged", self.extension_count),
            ("witness_conflicts_total", "Extensions refused for a stale head", self.conflict_count),
        ];
        metrics.extend(samples.map(|(name, help, value)| Metric::new(name, help, value as f64)));
    }
}
