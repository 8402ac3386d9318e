//! The keys of the records in which a store describes itself. They start with a zero byte.

/// Holds the [`Horizon`](crate::Horizon), once retention has started.
pub const HORIZON_KEY: &[u8] = b"\0horizon";
/// Starts the key of a *write intent*, which lists the records of an insertion until that is known to be confirmed.
pub const INTENT_KEY_PREFIX: &[u8] = b"\0intent";
/// Is above every system key.
pub const FIRST_CLIENT_KEY: &[u8] = &[1];
/// The first byte of the records that list sessions by time. They are too many to be system keys.
pub const HISTORY_KEY_PREFIX: u8 = b'h';
/// Releases up to 21bc6881 marked each commit with a *position*: a record whose key is this prefix, a
/// big-endian Unix time in milliseconds, and 8 random bytes. Retention deletes them.
const POSITION_KEY_PREFIX: &[u8] = b"\0p";

/// Returns whether `key` belongs to the store itself.
pub fn is_system_key(key: &[u8]) -> bool {
    key.first() == Some(&0)
}

/// Returns whether `key` is that of a client's ID, rather than of the store or of its history.
pub fn is_client_key(key: &[u8]) -> bool {
    !is_system_key(key) && key.first() != Some(&HISTORY_KEY_PREFIX)
}

/// Returns the time in `key`, if that is a position's.
pub(crate) fn parse_position_time_ms(key: &[u8]) -> Option<u64> {
    let position = key.strip_prefix(POSITION_KEY_PREFIX)?.try_into().ok()?;
    Some((u128::from_be_bytes(position) >> u64::BITS) as u64)
}
