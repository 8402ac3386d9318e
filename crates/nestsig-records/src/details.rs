//! What a session's record says beside its outcome, for `session list` and `session explain`.

use std::sync::Arc;

use bytes::{BufMut, Bytes, BytesMut};
use nestsig_wire::{DecodeError, Reader, Record};

use crate::records::DETAILED_FORMAT_VERSION;

/// No channel has this index.
const NO_CHANNEL: u32 = u32::MAX;
const MAX_PATH_BYTES: usize = u8::MAX as usize;
/// The time, the channel and the batch tag end the record.
const TAIL_BYTES: usize = 6 + 4 + 4;
/// The format version and the request's digest precede the length of the tree's name.
const TREE_OFFSET: usize = 1 + 32;

/// The call that recorded a session. Durations are in milliseconds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SessionDetails {
    /// The first bytes of the message's SHA-256 hash.
    pub message_id: [u8; 16],
    /// From the call's arrival to its outcome, which then had yet to be recorded.
    pub duration_ms: u16,
    /// The part of that before the first attempt.
    pub queue_ms: u16,
    /// With hedges and retries.
    pub attempt_count: u8,
    /// Those that had failed by the outcome.
    pub failed_attempt_count: u8,
    /// The node that it waited for longest. The names are joined by slashes, and there may be none.
    pub slowest_path: Arc<str>,
    /// The duration of that wait.
    pub slowest_wait_ms: u16,
    /// The Unix time of the outcome. It has 48 bits.
    pub unix_time_ms: u64,
    /// The index of its key.
    pub channel: Option<u32>,
    /// Tells the history's batch that recorded it from others that have tried.
    pub batch_tag: u32,
}

impl Record for SessionDetails {
    fn encode(&self, buffer: &mut BytesMut) {
        let mut path = &*self.slowest_path;
        while path.len() > MAX_PATH_BYTES {
            path = path.rsplit_once('/').unwrap_or_default().0;
        }
        buffer.put_slice(&self.message_id);
        for duration_ms in [self.duration_ms, self.queue_ms, self.slowest_wait_ms] {
            buffer.put_u16(duration_ms);
        }
        buffer.put_slice(&[self.attempt_count, self.failed_attempt_count, path.len() as u8]);
        buffer.put_slice(path.as_bytes());
        buffer.put_uint(self.unix_time_ms, 6);
        buffer.put_u32(self.channel.unwrap_or(NO_CHANNEL));
        buffer.put_u32(self.batch_tag);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let message_id = reader.read_array()?;
        let mut read_duration = || reader.read_array().map(u16::from_be_bytes);
        let (duration_ms, queue_ms, slowest_wait_ms) =
            (read_duration()?, read_duration()?, read_duration()?);
        let [attempt_count, failed_attempt_count, path_length] = reader.read_array()?;
        let path = reader.read_slice("slowest_path", MAX_PATH_BYTES, path_length.into())?;
        let path = str::from_utf8(&path)
            .map_err(|_| DecodeError::InvalidValue { field: "slowest_path" })?;
        let (unix_time_ms, channel, batch_tag) = parse_tail(&reader.read_array()?);
        Ok(Self {
            message_id,
            duration_ms,
            queue_ms,
            attempt_count,
            failed_attempt_count,
            slowest_path: path.into(),
            slowest_wait_ms,
            unix_time_ms,
            channel,
            batch_tag,
        })
    }
}

fn parse_tail(tail: &[u8; TAIL_BYTES]) -> (u64, Option<u32>, u32) {
    let value = tail.iter().fold(0, |value, byte| value << 8 | u128::from(*byte));
    let channel = Some((value >> 32) as u32).filter(|channel| *channel != NO_CHANNEL);
    ((value >> 64) as u64, channel, value as u32)
}

/// The fields of a session's stored value that the history needs. Reading them allocates nothing.
pub(crate) struct EncodedSession<'a> {
    pub(crate) tree: &'a [u8],
    pub(crate) unix_time_ms: u64,
    pub(crate) channel: Option<u32>,
}

impl<'a> EncodedSession<'a> {
    /// Returns `None` if the record has no details.
    pub(crate) fn parse(value: &'a [u8]) -> Option<Self> {
        let fields = value.get(TREE_OFFSET..).filter(|_| value[0] == DETAILED_FORMAT_VERSION)?;
        let (length, fields) = fields.split_first_chunk()?;
        let (unix_time_ms, channel, _) = parse_tail(fields.last_chunk()?);
        Some(Self {
            tree: fields.get(..u32::from_be_bytes(*length) as usize)?,
            unix_time_ms,
            channel,
        })
    }
}

/// Sets `batch_tag` in a `value` that [`EncodedSession::parse`] accepts. It copies only a shared one.
pub(crate) fn set_batch_tag(value: &mut Bytes, batch_tag: u32) {
    let mut bytes = BytesMut::from(std::mem::take(value));
    if let Some(field) = bytes.last_chunk_mut() {
        *field = batch_tag.to_be_bytes();
    }
    *value = bytes.freeze();
}
