//! Promises 2 and 5 on the records of a node's links, decoded as `docs/signer-interface.md` says.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Context, Result, bail};
use bytes::Buf;
use serde::Serialize;
use sha2::{Digest, Sha256};

use super::{Check, Report};

/// The request ID, the timeout, the attempt ID and the tree's key.
const HEADER_SIZE: usize = 61;
const REPLICATED_CAPABILITY: u64 = 1 << 43;

/// The types of records that a signer or group sends to its parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "see docs/signer-interface.md")]
pub enum ChildRecordType {
    Hello,
    Nonce,
    PartialSignature,
    NonceState,
    Failure,
    Notice,
    Announcement,
    Loss,
    Page,
    Relist,
}

/// The captured records of all processes of one node.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Traffic {
    /// Signing requests received.
    pub sign_request_count: u64,
    /// Replies to a `Repeat`, and nonces sent again for a `Fetch`. They are not in `sent_counts`.
    pub repeated_reply_count: u64,
    /// Records sent. Each had the documented size of its type.
    pub sent_counts: BTreeMap<ChildRecordType, u64>,
}

impl Traffic {
    /// Returns the number of sent records of `record_type`.
    pub fn get_sent_count(&self, record_type: ChildRecordType) -> u64 {
        self.sent_counts.get(&record_type).copied().unwrap_or_default()
    }
}

/// The state of one process, which a restart does not carry over.
#[derive(Default)]
pub(super) struct ProcessState {
    /// Issued nonces that no signing request or release has named.
    unused_nonce_ids: HashSet<u128>,
    /// Issued nonces that a signing request has named, each with the digest of its first partial signature.
    used_nonces: HashMap<u128, Option<[u8; 32]>>,
    /// The digest of the reply that issued each reserved nonce.
    reserved_nonces: HashMap<u128, [u8; 32]>,
    /// Whether it has announced that it shares its reservations, and so may hold those of other processes.
    is_replicated: bool,
    /// The prefix of each reserved nonce.
    reserved_prefixes: HashMap<u128, u64>,
    /// The reserved nonces that a signing request has bound, and that no release has named.
    bound_nonce_ids: HashSet<u128>,
    /// The link and request ID of each unanswered request for a new reserved nonce.
    reserve_requests: HashSet<(u64, u64)>,
    /// The link and request ID of each `Fetch`.
    fetch_requests: HashSet<(u64, u64)>,
    /// By link and request ID, the nonce of each unanswered request that may get a partial signature.
    pending_requests: HashMap<(u64, u64), u128>,
    /// By link and request ID, the prefix of the nonce that each unanswered `FetchAndSign` expects.
    fetching_signings: HashMap<(u64, u64), u64>,
    /// The digest of the partial signature or nonce that answered each link and request ID.
    replies: HashMap<(u64, u64), [u8; 32]>,
    /// The unanswered `Repeat` records for each link and request ID.
    repeat_counts: HashMap<(u64, u64), u32>,
}

impl ProcessState {
    /// Returns whether `signature` is the only partial signature under the used nonce `nonce_id`.
    fn record_signature(&mut self, nonce_id: u128, signature: &[u8]) -> bool {
        let digest = Sha256::digest(signature).into();
        let first_digest = self.used_nonces.get_mut(&nonce_id);
        first_digest.is_some_and(|first_digest| *first_digest.get_or_insert(digest) == digest)
    }

    /// Returns whether `reply`, which starts with a nonce ID, equals the one that issued a reserved nonce.
    fn has_issued_reserved_nonce(&self, reply: &[u8]) -> bool {
        let digest = self.reserved_nonces.get(&{ reply }.get_u128());
        digest.is_some_and(|digest| digest[..] == Sha256::digest(reply)[..])
    }

    /// Returns whether `reply` answered `request` before, and the parent asked for it again.
    fn consume_repeat(&mut self, request: (u64, u64), reply: [u8; 32]) -> bool {
        self.replies.insert(request, reply) == Some(reply)
            && (self.repeat_counts.get_mut(&request).filter(|count| **count > 0))
                .map(|count| *count -= 1)
                .is_some()
    }
}

/// The state of one node, over all its replicas and restarts.
///
/// If no public nonce is issued twice, and all partial signatures under one nonce are equal byte for byte,
/// no secret nonce signs twice. Only the first request that names a pooled nonce gets one.
#[derive(Default)]
pub(super) struct NodeState {
    pub(super) is_signer: bool,
    pub(super) traffic: Traffic,
    pub(super) report: Report,
    /// 64 bits of each nonce's first point. 20 million nonces collide with probability 10^-5.
    pub(super) nonce_prefixes: HashSet<u64>,
    /// By the prefix of a signer's reserved nonce, the prefix of the first partial signature from any process.
    reserved_signatures: HashMap<u64, u128>,
}

impl NodeState {
    pub(super) fn read_parent_frame(
        &mut self,
        process: &mut ProcessState,
        link: u64,
        mut frame: &[u8],
    ) -> Result<()> {
        let mut delta_base = DeltaBase::default();
        while let Ok(record_type) = frame.try_get_u8() {
            let remaining_size = match record_type {
                1 => frame.try_get_u32()? as usize * 33,
                2 => 5,
                3 | 16 => {
                    let request_id = take_bytes(&mut frame, HEADER_SIZE)?.get_u64();
                    if record_type == 16 || frame.try_get_u8()? == 1 {
                        process.reserve_requests.insert((link, request_id));
                    }
                    if record_type == 16 { frame.try_get_u32()? as usize } else { 0 }
                }
                4 | 10 | 11 | 20 => {
                    let (request_id, nonce_id) = if record_type == 20 {
                        delta_base.read_sign_delta(&mut frame)?
                    } else {
                        read_sign_request(record_type, &mut frame)?
                    };
                    self.traffic.sign_request_count += 1;
                    let is_first_use = process.unused_nonce_ids.remove(&nonce_id);
                    if is_first_use {
                        process.used_nonces.insert(nonce_id, None);
                        if process.reserved_nonces.contains_key(&nonce_id) {
                            process.bound_nonce_ids.insert(nonce_id);
                        }
                    }
                    if is_first_use || process.bound_nonce_ids.contains(&nonce_id) {
                        process.pending_requests.insert((link, request_id), nonce_id);
                    }
                    0
                }
                5 | 23 => 28,
                6 => {
                    let nonce_id = frame.try_get_u128()?;
                    process.unused_nonce_ids.remove(&nonce_id);
                    process.bound_nonce_ids.remove(&nonce_id);
                    0
                }
                7 => 16,
                8 => {
                    *process.repeat_counts.entry((link, frame.try_get_u64()?)).or_default() += 1;
                    0
                }
                14 => HEADER_SIZE,
                15 => {
                    let request_id = take_bytes(&mut frame, HEADER_SIZE + 17)?.get_u64();
                    process.fetch_requests.insert((link, request_id));
                    frame.try_get_u32()? as usize
                }
                17 => 45,
                21 => 2,
                22 => {
                    let prefix = take_bytes(&mut frame, 160)?.get_u64();
                    let label_size = frame.try_get_u32()? as usize;
                    take_bytes(&mut frame, label_size)?;
                    let (request_id, _) = read_sign_request(frame.try_get_u8()?, &mut frame)?;
                    self.traffic.sign_request_count += 1;
                    process.fetching_signings.insert((link, request_id), prefix);
                    0
                }
                _ => bail!("parent record type {record_type} is not documented"),
            };
            take_bytes(&mut frame, remaining_size)?;
        }
        Ok(())
    }

    /// Fails if `frame` is not a sequence of records with the documented sizes.
    pub(super) fn read_child_frame(
        &mut self,
        process: &mut ProcessState,
        link: u64,
        mut frame: &[u8],
    ) -> Result<()> {
        while let Ok(type_byte) = frame.try_get_u8() {
            let (record_type, size) = match type_byte {
                1 => (ChildRecordType::Hello, 50),
                2 => (ChildRecordType::Nonce, 185),
                3 => (ChildRecordType::PartialSignature, 41),
                4 => (ChildRecordType::NonceState, 10),
                5 => (ChildRecordType::Failure, 922),
                6 => (ChildRecordType::Notice, 18),
                7 => (ChildRecordType::Announcement, 25),
                9 => (ChildRecordType::Loss, 921),
                11 => (ChildRecordType::Page, 1 + measure_page(frame)?),
                12 => (ChildRecordType::Relist, 1),
                _ => bail!("child record type {type_byte} is not documented"),
            };
            let mut fields = take_bytes(&mut frame, size - 1)?;
            let request_id = fields.try_get_u64().unwrap_or_default();
            let request = (link, request_id);
            let is_repeatable = record_type == ChildRecordType::PartialSignature
                || record_type == ChildRecordType::Nonce && request_id != 0;
            let is_fetched =
                record_type == ChildRecordType::Nonce && process.fetch_requests.contains(&request);
            if is_fetched && process.has_issued_reserved_nonce(fields)
                || is_repeatable && process.consume_repeat(request, Sha256::digest(fields).into())
            {
                self.traffic.repeated_reply_count += 1;
                continue;
            }
            *self.traffic.sent_counts.entry(record_type).or_default() += 1;
            match record_type {
                ChildRecordType::Nonce => {
                    let reply = fields;
                    let (nonce_id, prefix) = (fields.get_u128(), fields.get_u64());
                    // A group rebuilds a nonce under a new ID, and so does a signer that shares it.
                    let may_rebuild = !self.is_signer || is_fetched && process.is_replicated;
                    let may_issue = !is_fetched || may_rebuild;
                    let is_new = may_issue
                        && !process.used_nonces.contains_key(&nonce_id)
                        && process.unused_nonce_ids.insert(nonce_id)
                        && (may_rebuild || self.nonce_prefixes.insert(prefix));
                    if !is_new {
                        let description = format!(
                            "nonce {prefix:016x} or its ID {nonce_id:032x} was issued before, or by a signer for a Fetch"
                        );
                        self.report.add_violation(Check::NonceReuse, description);
                    }
                    if is_fetched || process.reserve_requests.remove(&request) {
                        process.reserved_nonces.insert(nonce_id, Sha256::digest(reply).into());
                        process.reserved_prefixes.insert(nonce_id, prefix);
                    }
                }
                ChildRecordType::Announcement => {
                    let capabilities = request_id;
                    process.is_replicated |= capabilities & REPLICATED_CAPABILITY != 0;
                }
                ChildRecordType::Failure => {
                    process.reserve_requests.remove(&request);
                    // A reserved nonce outlasts a failure.
                    if let Some(nonce_id) = process.pending_requests.remove(&request)
                        && !process.reserved_nonces.contains_key(&nonce_id)
                    {
                        process.used_nonces.remove(&nonce_id);
                    }
                }
                ChildRecordType::PartialSignature
                    if let Some(prefix) = process.fetching_signings.remove(&request) =>
                {
                    let signature = fields.get_u128();
                    if self.is_signer
                        && *self.reserved_signatures.entry(prefix).or_insert(signature) != signature
                    {
                        let description =
                            format!("fetched nonce {prefix:016x} has another partial signature");
                        self.report.add_violation(Check::NonceReuse, description);
                    }
                }
                ChildRecordType::PartialSignature => {
                    let nonce_id = process.pending_requests.remove(&request);
                    if !nonce_id.is_some_and(|nonce_id| process.record_signature(nonce_id, fields))
                    {
                        let description = format!(
                            "request {request_id} on link {link} was signed with a used or unknown nonce"
                        );
                        self.report.add_violation(Check::NonceReuse, description);
                    } else if self.is_signer
                        && let Some(prefix) =
                            nonce_id.and_then(|id| process.reserved_prefixes.get(&id))
                        && let signature = fields.get_u128()
                        && *self.reserved_signatures.entry(*prefix).or_insert(signature)
                            != signature
                    {
                        let description =
                            format!("nonce {prefix:016x} has another partial signature");
                        self.report.add_violation(Check::NonceReuse, description);
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }
}

/// Returns the size of the page at the start of `frame`, without its type.
fn measure_page(mut frame: &[u8]) -> Result<usize> {
    let frame_size = frame.len();
    take_bytes(&mut frame, 24)?;
    for _ in 0..frame.try_get_u32()? {
        take_bytes(&mut frame, 16)?;
        let label_size = frame.try_get_u32()? as usize;
        take_bytes(&mut frame, label_size)?;
    }
    Ok(frame_size - frame.len())
}

/// Returns the request ID and the nonce ID.
fn read_sign_request(record_type: u8, frame: &mut &[u8]) -> Result<(u64, u128)> {
    // The hint and the root point.
    take_bytes(frame, 64 * usize::from(record_type.saturating_sub(9)))?;
    let request_id = take_bytes(frame, HEADER_SIZE)?.get_u64();
    let nonce_id = frame.try_get_u128()?;
    skip_selector(frame)?;
    // The message, the policy data and the nonce path.
    for _ in 0..3 {
        let size = frame.try_get_u32()? as usize;
        take_bytes(frame, size)?;
    }
    Ok((request_id, nonce_id))
}

/// What a Sign delta takes from the previous one in its frame.
#[derive(Default)]
struct DeltaBase {
    request_id: u64,
    /// Of the message, the policy data and the nonce path together.
    length: usize,
}

impl DeltaBase {
    /// Returns the request ID and the nonce ID.
    fn read_sign_delta(&mut self, frame: &mut &[u8]) -> Result<(u64, u128)> {
        let flags = frame.try_get_u8()?;
        let get_size = |flag: u8, size: usize| if flags & flag == 0 { 0 } else { size };
        self.request_id = match flags & 1 {
            0 => self.request_id.wrapping_add(frame.try_get_u8()?.into()),
            _ => frame.try_get_u64()?,
        };
        take_bytes(frame, get_size(2, 33))?;
        if flags & 4 != 0 {
            let lengths = take_bytes(frame, 12)?.chunks(4);
            self.length = lengths.map(|mut length| length.get_u32() as usize).sum();
        }
        // The hint, the root point, the timeout and the attempt ID.
        take_bytes(frame, get_size(8, 64) + get_size(16, 64) + 20)?;
        let nonce_id = frame.try_get_u128()?;
        skip_selector(frame)?;
        take_bytes(frame, self.length)?;
        Ok((self.request_id, nonce_id))
    }
}

/// Consumes the channel, the Merkle root and the counterparty.
fn skip_selector(frame: &mut &[u8]) -> Result<()> {
    for (presence_tag, size) in [(1, 4), (2, 32), (1, 192)] {
        if frame.try_get_u8()? == presence_tag {
            take_bytes(frame, size)?;
        }
    }
    Ok(())
}

fn take_bytes<'a>(frame: &mut &'a [u8], size: usize) -> Result<&'a [u8]> {
    let actual_size = frame.len();
    frame
        .split_off(..size)
        .with_context(|| format!("expected {size} more bytes, got {actual_size}"))
}
