//! Promises 2 and 5 on the records of a node's links, decoded as `docs/signer-interface.md` says.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Context, Result, bail};
use bytes::Buf;
use serde::Serialize;
use sha2::{Digest, Sha256};

use super::{Check, Report};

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
}

/// The captured records of all processes of one node.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Traffic {
    /// Signing requests received.
    pub sign_request_count: u64,
    /// Partial signatures and nonces sent again on request. They are not in `sent_counts`.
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
    /// The nonces that a takeover's check has named, so that their kept reply may be sent again.
    taken_over_nonce_ids: HashSet<u128>,
    /// By link and request ID, the nonce of each unanswered request that may get a partial signature, and
    /// whether that request was the first to name it.
    pending_requests: HashMap<(u64, u64), (u128, bool)>,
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
/// no secret nonce signs twice. Only the first request that names a nonce gets one, or a takeover's.
#[derive(Default)]
pub(super) struct NodeState {
    pub(super) is_signer: bool,
    pub(super) traffic: Traffic,
    pub(super) report: Report,
    /// 64 bits of each nonce's first point. 20 million nonces collide with probability 10^-5.
    pub(super) nonce_prefixes: HashSet<u64>,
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
                3 => 62,
                4 | 10 | 11 | 20 => {
                    let (request_id, nonce_id) = if record_type == 20 {
                        delta_base.read_sign_delta(&mut frame)?
                    } else {
                        let hint_size = 64 * usize::from(record_type.saturating_sub(9));
                        frame = frame.get(hint_size..).context("the hint is truncated")?;
                        let (mut header, nonce_id) = read_sign_request(&mut frame)?;
                        (header.get_u64(), nonce_id)
                    };
                    self.traffic.sign_request_count += 1;
                    let is_first_use = process.unused_nonce_ids.remove(&nonce_id);
                    if is_first_use {
                        process.used_nonces.insert(nonce_id, None);
                    }
                    if is_first_use || process.taken_over_nonce_ids.contains(&nonce_id) {
                        process
                            .pending_requests
                            .insert((link, request_id), (nonce_id, is_first_use));
                    }
                    0
                }
                5 => 28,
                6 => {
                    process.unused_nonce_ids.remove(&frame.try_get_u128()?);
                    0
                }
                7 => 16,
                8 => {
                    *process.repeat_counts.entry((link, frame.try_get_u64()?)).or_default() += 1;
                    0
                }
                9 | 15 => 112,
                12 => 77,
                13 => {
                    let (header, nonce_id) = read_sign_request(&mut frame)?;
                    // The attempt ID follows the request ID and the timeout.
                    if header[12..].starts_with(b"take") {
                        process.taken_over_nonce_ids.insert(nonce_id);
                    }
                    0
                }
                14 => 61,
                _ => bail!("parent record type: expected 1 to 15 or 20, got {record_type}"),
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
                _ => bail!("child record type: expected 1 to 7 or 9, got {type_byte}"),
            };
            let mut fields = take_bytes(&mut frame, size - 1)?;
            let request_id = fields.get_u64();
            let is_repeatable = record_type == ChildRecordType::PartialSignature
                || record_type == ChildRecordType::Nonce && request_id != 0;
            if is_repeatable
                && process.consume_repeat((link, request_id), Sha256::digest(fields).into())
            {
                self.traffic.repeated_reply_count += 1;
                continue;
            }
            *self.traffic.sent_counts.entry(record_type).or_default() += 1;
            match record_type {
                ChildRecordType::Nonce => {
                    let (nonce_id, prefix) = (fields.get_u128(), fields.get_u64());
                    if !process.unused_nonce_ids.insert(nonce_id)
                        || self.is_signer && !self.nonce_prefixes.insert(prefix)
                    {
                        let description = format!(
                            "nonce {prefix:016x} or its ID {nonce_id:032x} was issued before"
                        );
                        self.report.add_violation(Check::NonceReuse, description);
                    }
                }
                ChildRecordType::Failure => {
                    if let Some((nonce_id, true)) =
                        process.pending_requests.remove(&(link, request_id))
                    {
                        process.used_nonces.remove(&nonce_id);
                    }
                }
                ChildRecordType::PartialSignature => {
                    let request = process.pending_requests.remove(&(link, request_id));
                    if !request
                        .is_some_and(|(nonce_id, _)| process.record_signature(nonce_id, fields))
                    {
                        let description = format!(
                            "request {request_id} on link {link} was signed with a used or unknown nonce"
                        );
                        self.report.add_violation(Check::NonceReuse, description);
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }
}

/// Returns the header and the nonce ID.
fn read_sign_request<'a>(frame: &mut &'a [u8]) -> Result<(&'a [u8], u128)> {
    let header = take_bytes(frame, 61)?;
    let nonce_id = frame.try_get_u128()?;
    skip_selector(frame)?;
    // The message, the policy data and the nonce path.
    for _ in 0..3 {
        let size = frame.try_get_u32()? as usize;
        take_bytes(frame, size)?;
    }
    Ok((header, nonce_id))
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
