//! Packs the records for one link into frames.

use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};

use crate::machine::{Action, PeerId, StateMachine};
use crate::{DeltaBase, FRAME_SPLIT_BYTES, Record};

/// The longest time that a deferred record waits for a frame to share.
pub const MAX_DEFERRAL: Duration = Duration::from_millis(10);
/// A record's tail of this size is not copied. The nonce path of a group with 22 children exceeds it.
const MIN_SPLICE_BYTES: usize = 1024;

/// A frame that shares parts with other frames. Whichever thread writes it makes the copy, so that a
/// node with many children does not make them all on one.
#[derive(Debug)]
pub struct SplicedFrame {
    own_bytes: Bytes,
    /// Each is inserted at its offset in `own_bytes`.
    splices: Vec<(usize, Bytes)>,
    byte_count: usize,
}

impl SplicedFrame {
    /// Returns the frame's length.
    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns the frame.
    pub fn into_bytes(self) -> Bytes {
        if self.splices.is_empty() {
            return self.own_bytes;
        }
        let (mut frame, mut start) = (Vec::with_capacity(self.byte_count), 0);
        for (offset, splice) in &self.splices {
            frame.extend_from_slice(&self.own_bytes[start..*offset]);
            frame.extend_from_slice(splice);
            start = *offset;
        }
        frame.extend_from_slice(&self.own_bytes[start..]);
        frame.into()
    }
}

impl From<Bytes> for SplicedFrame {
    fn from(own_bytes: Bytes) -> Self {
        Self { byte_count: own_bytes.len(), own_bytes, splices: Vec::new() }
    }
}

/// Records waiting to be sent on one link.
#[derive(Debug, Default)]
pub struct Outbox {
    full_frames: Vec<SplicedFrame>,
    buffer: BytesMut,
    splices: Vec<(usize, Bytes)>,
    spliced_byte_count: usize,
    /// A maximum of the recent lengths of `buffer`, which decays with each frame.
    peak_length: usize,
    flush_at: Option<Instant>,
    uses_deltas: bool,
    delta_base: DeltaBase,
}

impl Outbox {
    /// Sets whether the peer has [`Capabilities::SIGN_DELTAS`](crate::Capabilities::SIGN_DELTAS).
    pub fn set_delta_support(&mut self, uses_deltas: bool) {
        self.uses_deltas = uses_deltas;
    }

    /// Queues `record` for the next flush.
    pub fn push(&mut self, now: Instant, record: &impl Record) {
        self.append_record(now, record);
    }

    /// Queues `record` to share a frame with a later one, since a frame costs a system call and a
    /// wake-up on each side. It waits at most [`MAX_DEFERRAL`].
    pub fn push_deferred(&mut self, now: Instant, record: &impl Record) {
        self.append_record(now + MAX_DEFERRAL, record);
    }

    /// Like [`Self::push_deferred`], for a record that may wait until `due_at`.
    pub fn push_until(&mut self, due_at: Instant, record: &impl Record) {
        self.append_record(due_at, record);
    }

    /// Returns when the queued records are due.
    pub fn get_next_timeout(&self) -> Option<Instant> {
        self.flush_at
    }

    /// Passes all queued records to `send_frame`, in order, if any of them is due.
    pub fn flush(&mut self, now: Instant, mut send_frame: impl FnMut(Bytes)) {
        self.take_due_frames(now, |frame| send_frame(frame.into_bytes()));
    }

    /// Like [`flush`](Self::flush), for the link to `peer`.
    pub fn flush_to_peer<M: StateMachine>(
        &mut self,
        now: Instant,
        peer: PeerId,
        actions: &mut Vec<Action<M>>,
    ) {
        self.take_due_frames(now, |frame| {
            actions.push(match frame.splices.is_empty() {
                true => Action::SendOutbound { peer, frame: frame.own_bytes },
                false => Action::SendSpliced { peer, frame },
            })
        });
    }

    fn take_due_frames(&mut self, now: Instant, mut send_frame: impl FnMut(SplicedFrame)) {
        if self.flush_at.take_if(|flush_at| *flush_at <= now).is_some() {
            self.full_frames.drain(..).for_each(&mut send_frame);
            send_frame(self.finish_frame());
        }
    }

    fn finish_frame(&mut self) -> SplicedFrame {
        self.delta_base = DeltaBase::default();
        self.peak_length = self.buffer.len().max(self.peak_length - self.peak_length / 16);
        SplicedFrame {
            byte_count: self.buffer.len() + std::mem::take(&mut self.spliced_byte_count),
            own_bytes: self.buffer.split().freeze(),
            splices: std::mem::take(&mut self.splices),
        }
    }

    fn append_record(&mut self, flush_at: Instant, record: &impl Record) {
        if self.buffer.len() + self.spliced_byte_count >= FRAME_SPLIT_BYTES {
            let frame = self.finish_frame();
            self.full_frames.push(frame);
        }
        if self.buffer.is_empty() {
            // This reuses the memory of the previous frame, if that is sent. Growing would copy.
            self.buffer.reserve(self.peak_length + self.peak_length / 4);
        }
        match record.encode_head(&mut self.buffer, self.uses_deltas.then_some(&mut self.delta_base))
        {
            Some(tail) if tail.len() >= MIN_SPLICE_BYTES => {
                self.spliced_byte_count += tail.len();
                self.splices.push((self.buffer.len(), tail.clone()));
            }
            Some(tail) => self.buffer.extend_from_slice(tail),
            None => {}
        }
        self.flush_at = Some(self.flush_at.map_or(flush_at, |earlier| earlier.min(flush_at)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ParentRecord, RequestHeader, SignRequest, SigningContext, decode_frame};

    #[test]
    fn records_with_short_and_long_tails_arrive_unchanged_in_bounded_frames() {
        let create_request = |index: usize| {
            let (request_id, timeout) = (index as u64, MAX_DEFERRAL);
            let header =
                RequestHeader { request_id, timeout, attempt_id: [1; 16], tree_key: [2; 33] };
            let context = SigningContext {
                selector: Default::default(),
                message: "message".into(),
                policy_data: Bytes::new(),
                nonce_path: vec![index as u8; index % 3 * MIN_SPLICE_BYTES].into(),
                final_nonce_hint: Some([4; 64]),
                root_point: None,
            };
            ParentRecord::Sign(SignRequest { header, nonce_id: [3; 16], context })
        };
        let expected: Vec<_> = (0..601).map(create_request).collect();
        let (now, mut outbox, mut actual) = (Instant::now(), Outbox::default(), Vec::new());
        expected.iter().for_each(|record| outbox.push(now, record));
        outbox.take_due_frames(now, |frame| {
            let (byte_count, frame) = (frame.byte_count(), frame.into_bytes());
            assert!(
                byte_count == frame.len() && byte_count < FRAME_SPLIT_BYTES + 3 * MIN_SPLICE_BYTES
            );
            actual.extend(decode_frame::<ParentRecord>(frame).map(Result::unwrap));
        });
        assert_eq!(actual, expected);
    }
}
