//! Promise 5: a parent sees the same record types, sizes and flags from a group as from a signer.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use bytes::Bytes;
use nestsig_node::parents::POOLED_NONCE_LIFETIME;
use nestsig_wire::machine::{Event, LinkId};
use nestsig_wire::report::is_blank_report;
use nestsig_wire::{ChildRecord, Epoch, NonceState, NoticeKind, ParentRecord, decode_frame};

use crate::Simulation;
use crate::cluster::Role;
use crate::driver::Input;
use crate::process::ProcessId;

/// The encoded size of the child record types 1 to 9, stated independently of the encoder.
const RECORD_SIZES: [usize; 9] = [50, 185, 41, 10, 922, 18, 25, 113, 921];
const FAILURE_TYPE: u8 = 5;
/// It is a failure without the flag.
const LOSS_TYPE: u8 = 9;
/// A failure's header and first slot. The later slots may be a child's.
const OWN_FAILURE_BYTES: usize = 10 + 114;
/// A failure's type and request ID.
const FAILURE_HEADER_BYTES: usize = 9;
/// No field but a request ID has a structure, so a longer run of one byte is visible padding.
const MAX_EQUAL_BYTES: usize = 16;

const PAGE_TYPE: u8 = 11;
const RELIST_TYPE: u8 = 12;

/// Returns what follows the page at the start of `frame`. Its size may depend only on the labels that it repeats.
fn skip_page(frame: &[u8]) -> Option<&[u8]> {
    let (entry_count, entries) = frame.get(1 + 8 + 16..)?.split_first_chunk()?;
    (0..u32::from_be_bytes(*entry_count)).try_fold(entries, |entries, _| {
        let (label_length, remainder) = entries.get(16..)?.split_first_chunk()?;
        remainder.get(u32::from_be_bytes(*label_length) as usize..)
    })
}

/// With `may_forward_padding`, the sender may pass on a report that a dishonest child wrote.
pub(super) fn check_record_sizes(address: &str, mut frame: &[u8], may_forward_padding: bool) {
    while let Some(&record_type) = frame.first() {
        if let PAGE_TYPE | RELIST_TYPE = record_type {
            frame = if record_type == PAGE_TYPE { skip_page(frame) } else { Some(&frame[1..]) }
                .unwrap_or_else(|| panic!("promise 5: {address} sent a truncated page"));
            continue;
        }
        let Some(&size) = RECORD_SIZES.get(usize::from(record_type).wrapping_sub(1)) else {
            panic!("promise 5: {address} sent the unknown record type {record_type}");
        };
        let Some((record, remainder)) = frame.split_at_checked(size) else {
            panic!(
                "promise 5: {address} sent {} bytes of record type {record_type}, expected {size}",
                frame.len()
            );
        };
        let is_forwarded = may_forward_padding && [FAILURE_TYPE, LOSS_TYPE].contains(&record_type);
        let own_bytes = if is_forwarded { &record[..OWN_FAILURE_BYTES] } else { record };
        // A blank report is one constant, so it cannot depend on its sender. Its flag must be set.
        let is_blank = record_type == FAILURE_TYPE
            && matches!(&record[FAILURE_HEADER_BYTES..], [1, report @ ..] if report.iter().all(|byte| *byte == 0));
        assert!(
            is_blank || own_bytes.chunk_by(u8::eq).all(|run| run.len() <= MAX_EQUAL_BYTES),
            "promise 5: {address} sent visible padding in record type {record_type}"
        );
        frame = remainder;
    }
}

/// What a parent can read from one record besides random bytes: the request that it answers, and its type and flags.
pub type RecordShape = (&'static str, &'static str);

/// What the parents have seen on their links.
#[derive(Default)]
pub(crate) struct ParentViews {
    /// The time of each link's hello, and its latest epoch.
    links: HashMap<LinkId, (Duration, Epoch)>,
    request_types: HashMap<(LinkId, u64), &'static str>,
    pub signer_shapes: BTreeSet<RecordShape>,
    pub group_shapes: BTreeSet<RecordShape>,
}

impl ParentViews {
    pub(super) fn record_requests(&mut self, input: &Input) {
        let Input::Event(Event::InboundFrame { link, frame }) = input else { return };
        for record in decode_frame(frame.clone()).flatten() {
            let (request_id, request_type) = match record {
                ParentRecord::Commit { header, is_reserved: false } => {
                    (header.request_id, "commit")
                }
                ParentRecord::Commit { header, .. } | ParentRecord::Reserve { header, .. } => {
                    (header.request_id, "reservation")
                }
                ParentRecord::Sign(request) => (request.header.request_id, "sign"),
                ParentRecord::Fetch(request) => (request.header.request_id, "fetch"),
                ParentRecord::FetchAndSign(fetching) => {
                    (fetching.request.header.request_id, "fetch and sign")
                }
                ParentRecord::Trace { header } => (header.request_id, "trace"),
                ParentRecord::Query { request_id, .. }
                | ParentRecord::Assess { request_id, .. } => (request_id, "query"),
                _ => continue,
            };
            self.request_types.insert((*link, request_id), request_type);
        }
    }
}

impl Simulation {
    /// Collects the shapes of the records in `frame`, and checks its notices against the link's history.
    pub(super) fn check_record_shapes(&mut self, id: ProcessId, link: LinkId, frame: &Bytes) {
        let (process, views) = (&self.processes[id], &mut self.checkers.parent_views);
        for record in decode_frame(frame.clone()).flatten() {
            let (request_id, record_type) = match record {
                ChildRecord::Hello { epoch, .. } => {
                    views.links.insert(link, (self.now, epoch));
                    (None, "hello")
                }
                ChildRecord::Notice { epoch, kind } => {
                    let (opened_at, known) = views.links.entry(link).or_insert((self.now, epoch));
                    let has_new_epoch = std::mem::replace(known, epoch) != epoch;
                    assert!(
                        kind != NoticeKind::Stale
                            || !has_new_epoch && *opened_at + POOLED_NONCE_LIFETIME <= self.now,
                        "promise 5: {} sent a stale notice that no expiry explains",
                        process.address
                    );
                    (None, describe_notice(kind, has_new_epoch))
                }
                ChildRecord::Nonce { request_id, .. } => (Some(request_id), "nonce"),
                ChildRecord::PartialSignature { request_id, .. } => (Some(request_id), "signature"),
                ChildRecord::NonceState { request_id, state } => (
                    Some(request_id),
                    match state {
                        NonceState::Live => "live",
                        NonceState::AtRisk => "at risk",
                        NonceState::Unknown => "unknown",
                        NonceState::Silent => "silent",
                        NonceState::Lost => "lost",
                    },
                ),
                ChildRecord::Failure { request_id, failure } => (
                    Some(request_id),
                    match (is_blank_report(&failure.report), failure.is_retryable) {
                        (true, _) => "blank failure",
                        (false, true) => "retryable failure",
                        (false, false) => "final failure",
                    },
                ),
                ChildRecord::Loss { request_id, .. } => (Some(request_id), "loss"),
                ChildRecord::Announcement(_) => (None, "announcement"),
                ChildRecord::Page { page, .. } if page.entries.is_empty() => (None, "empty page"),
                ChildRecord::Page { .. } => (None, "page"),
                ChildRecord::Relist => (None, "relist"),
                ChildRecord::Ignored => (None, "ignored"),
            };
            let request_type = request_id.and_then(|id| views.request_types.get(&(link, id)));
            let shapes = match process.role {
                Role::Group => &mut views.group_shapes,
                _ => &mut views.signer_shapes,
            };
            shapes.insert((request_type.copied().unwrap_or("none"), record_type));
        }
    }
}

fn describe_notice(kind: NoticeKind, has_new_epoch: bool) -> &'static str {
    match (kind, has_new_epoch) {
        (NoticeKind::Stale, _) => "stale notice",
        (NoticeKind::Lost, false) => "lost notice",
        (NoticeKind::Lost, true) => "lost notice with a new epoch",
        (NoticeKind::Draining, false) => "draining notice",
        (NoticeKind::Draining, true) => "draining notice with a new epoch",
    }
}
