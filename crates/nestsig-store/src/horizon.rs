//! The retention horizon, and the keys to which it applies.
//!
//! The horizon (`nestsig_store_horizon_seconds`) only advances, every insertion checks it atomically, and
//! snapshots and backups carry it. It follows a stored clock that runs only while a coordinator does. That clock
//! starts at the first time that both a client's UUIDv7 and the system time have reached, and catches up to such
//! times for half of `retention_s`. Nothing expires until it has run for `retention_s`, and until then the metric
//! counts those seconds.
//!
//! Apart from its deletions, sweeps use about 5% of one thread, but pause for at most a tenth of `retention_s`.
//! In a replicated store the leader sweeps, and the other members delete what it has left after 60 s.
//! RocksDB frees the space at the next purge, and PostgreSQL at its next vacuum.

use bytes::Bytes;
use uuid::fmt::Hyphenated;
use uuid::{Uuid, Variant, Version};

use crate::system_keys::parse_position_time_ms;

/// The first byte of the keys that may be inserted at any age. Such a record ends one that never
/// expires, as a consumption ends a reservation.
pub const HORIZON_EXEMPT_KEY_PREFIX: u8 = b'c';

/// The retention state of a store. Both fields are Unix times in milliseconds, and only advance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Horizon {
    /// A key that ends in a UUIDv7 with an earlier time is never inserted.
    pub time_ms: u64,
    /// The reading of the retention clock from which `time_ms` was derived.
    pub clock_ms: u64,
}

impl Horizon {
    const FORMAT_VERSION: u8 = 1;

    /// Parses the value of [`HORIZON_KEY`](crate::HORIZON_KEY). A later format version may only
    /// append fields.
    pub fn decode(value: Option<&[u8]>) -> Self {
        match value.and_then(|value| value.get(1..)).unwrap_or_default().as_chunks().0 {
            &[time_ms, clock_ms, ..] => Self {
                time_ms: u64::from_be_bytes(time_ms),
                clock_ms: u64::from_be_bytes(clock_ms),
            },
            _ => Self::default(),
        }
    }

    /// Returns the value of [`HORIZON_KEY`](crate::HORIZON_KEY).
    pub fn encode(self) -> Bytes {
        let fields = [self.time_ms, self.clock_ms].map(u64::to_be_bytes);
        [&[Self::FORMAT_VERSION], fields.as_flattened()].concat().into()
    }

    /// Returns the later value of each field.
    #[must_use]
    pub fn merge(self, other: Self) -> Self {
        Self {
            time_ms: self.time_ms.max(other.time_ms),
            clock_ms: self.clock_ms.max(other.clock_ms),
        }
    }

    /// Returns whether retention may delete a record under `key`.
    pub fn covers_key(self, key: &[u8]) -> bool {
        let time_ms = split_timed_key(key).map(|(_, time_ms)| time_ms);
        (time_ms.or(parse_position_time_ms(key))).is_some_and(|time_ms| time_ms < self.time_ms)
    }

    /// Returns whether `key` is too old to be inserted.
    pub fn refuses_key(self, key: &[u8]) -> bool {
        self.time_ms > 0 && get_expiry_time_ms(key).is_some_and(|time_ms| time_ms < self.time_ms)
    }
}

/// Returns the latest horizon at which `key` can be inserted, if there is a limit.
pub fn get_expiry_time_ms(key: &[u8]) -> Option<u64> {
    let (_, time_ms) = split_timed_key(key)?;
    (key.first() != Some(&HORIZON_EXEMPT_KEY_PREFIX)).then_some(time_ms)
}

/// Returns the prefix and the time of a key that ends in a hyphenated UUIDv7.
pub fn split_timed_key(key: &[u8]) -> Option<(&[u8], u64)> {
    let (prefix, text) = key.split_last_chunk::<{ Hyphenated::LENGTH }>()?;
    let uuid = Uuid::try_parse_ascii(text).ok()?;
    let is_version_7 =
        uuid.get_version() == Some(Version::SortRand) && uuid.get_variant() == Variant::RFC4122;
    is_version_7.then(|| (prefix, uuid.as_u64_pair().0 >> 16))
}
