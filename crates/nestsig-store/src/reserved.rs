//! The records in which a store describes itself. Every store replicates them like other records.

use std::collections::BTreeMap;
use std::fmt;
use std::time::SystemTime;

use bytes::Bytes;

use crate::{Entry, StoreError};

/// Holds the store's identity and branch.
pub const IDENTITY_KEY: &[u8] = b"\0identity";
/// Holds the [`VoidedPositions`], once a loss has been accepted.
pub const VOIDED_KEY: &[u8] = b"\0voided";
/// Holds the [`EventTime`] of the latest bookmark that was collected when a loss was accepted.
pub(crate) const VOIDED_BEFORE_KEY: &[u8] = b"\0voided-before";
/// Holds the [`Horizon`](crate::Horizon), once retention has started.
pub const HORIZON_KEY: &[u8] = b"\0horizon";
/// Is above every reserved key.
pub const FIRST_CLIENT_KEY: &[u8] = &[1];

/// Returns whether `key` belongs to the store itself.
pub fn is_reserved_key(key: &[u8]) -> bool {
    key.first() == Some(&0)
}

/// Returns the key of an empty record that marks change `index` of whether any child keeps bookmarks.
pub(crate) fn encode_holder_key(index: u64) -> Bytes {
    [b"\0holders", &index.to_be_bytes()[..]].concat().into()
}

/// Tells one store from another, and a store from what it was before an accepted loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    /// Drawn at random by the first process that needs it.
    pub(crate) store_id: u64,
    /// Grows with each accepted loss.
    pub(crate) branch: u64,
}

impl Identity {
    const FORMAT_VERSION: u8 = 1;

    /// Returns an identity for a store that has none.
    pub(crate) fn generate() -> Self {
        Self { store_id: rand::random(), branch: 0 }
    }

    /// Returns the key at which release 972cbe9 named the deployment that started on this branch.
    pub(crate) fn to_owner_key(self) -> Bytes {
        [b"\0owner", &self.branch.to_be_bytes()[..]].concat().into()
    }

    /// Returns the key of the record that holds this branch's bookmark key number `index`.
    pub(crate) fn to_keyring_key(self, index: u64) -> Bytes {
        [b"\0key", [self.branch, index].map(u64::to_be_bytes).as_flattened()].concat().into()
    }

    pub(crate) fn encode(self) -> Bytes {
        let fields = [self.store_id, self.branch].map(u64::to_be_bytes);
        [&[Self::FORMAT_VERSION], fields.as_flattened()].concat().into()
    }

    pub(crate) fn decode(value: &[u8]) -> Result<Self, StoreError> {
        match value.strip_prefix(&[Self::FORMAT_VERSION]).map(<[u8]>::as_chunks) {
            Some((&[store_id, branch], [])) => Ok(Self {
                store_id: u64::from_be_bytes(store_id),
                branch: u64::from_be_bytes(branch),
            }),
            _ => Err(StoreError::Unavailable(format!(
                "its identity record is {value:02x?}, expected format version {}",
                Self::FORMAT_VERSION
            ))),
        }
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "store {:016x}, branch {}", self.store_id, self.branch)
    }
}

/// When a bookmark was issued. The stored value has both fields, big-endian.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct EventTime {
    /// A Lamport time: it exceeds that of every other issuer's bookmark that its issuer had seen.
    pub(crate) logical_time: u64,
    pub(crate) time_ms: u64,
}

impl EventTime {
    /// Returns whether both clocks agree on the order. An issuer may not have seen the other
    /// bookmark, or its system time may be wrong.
    pub(crate) fn precedes(self, other: Self) -> bool {
        self.logical_time < other.logical_time && self.time_ms < other.time_ms
    }

    pub(crate) fn decode(value: &[u8]) -> Option<Self> {
        let [logical_time, time_ms] = value.as_chunks().0.first_chunk()?.map(u64::from_be_bytes);
        Some(Self { logical_time, time_ms })
    }

    fn encode(self) -> Vec<u8> {
        [self.logical_time, self.time_ms].map(u64::to_be_bytes).concat()
    }
}

/// The last position of each issuer whose bookmarks an operator has voided.
///
/// The stored value is the format version, followed by big-endian pairs of issuer and time.
#[derive(Clone, Debug, Default)]
pub struct VoidedPositions {
    last_time_by_issuer: BTreeMap<u64, u64>,
    /// The new value of [`VOIDED_BEFORE_KEY`].
    latest_time: Option<EventTime>,
}

impl VoidedPositions {
    const FORMAT_VERSION: u8 = 1;

    /// Voids `position` and the earlier ones of its issuer.
    pub(crate) fn insert(&mut self, Position { time_ms, issuer }: Position) {
        let last_time_ms = self.last_time_by_issuer.entry(issuer).or_default();
        *last_time_ms = time_ms.max(*last_time_ms);
    }

    /// Also voids the bookmarks that precede `time`.
    pub(crate) fn insert_time(&mut self, time: EventTime) {
        self.latest_time = self.latest_time.max(Some(time));
    }

    pub(crate) fn contains(&self, position: Position) -> bool {
        let last_time_ms = self.last_time_by_issuer.get(&position.issuer);
        last_time_ms.is_some_and(|time_ms| position.time_ms <= *time_ms)
    }

    pub(crate) fn decode(value: Option<&[u8]>) -> Result<Self, StoreError> {
        let Some(value) = value else { return Ok(Self::default()) };
        let fields = value.strip_prefix(&[Self::FORMAT_VERSION]).ok_or_else(|| {
            StoreError::Unavailable(format!(
                "its record of voided positions has format version {:?}, expected {}",
                value.first(),
                Self::FORMAT_VERSION
            ))
        })?;
        let pairs = fields.as_chunks().0.as_chunks::<2>().0.iter();
        let last_time_by_issuer = pairs.map(|pair| pair.map(u64::from_be_bytes).into()).collect();
        Ok(Self { last_time_by_issuer, latest_time: None })
    }

    /// Returns the records that start a branch without these positions, given the stored values of
    /// [`IDENTITY_KEY`] and [`VOIDED_KEY`].
    pub fn build_branch_entries(
        &self,
        identity_value: Option<&[u8]>,
        voided_value: Option<&[u8]>,
    ) -> Result<Vec<Entry>, StoreError> {
        let mut identity = identity_value.map_or(Ok(Identity::generate()), Identity::decode)?;
        identity.branch += 1;
        let mut voided = Self::decode(voided_value)?;
        for (&issuer, &time_ms) in &self.last_time_by_issuer {
            voided.insert(Position { time_ms, issuer });
        }
        let pairs = voided.last_time_by_issuer.into_iter();
        let fields = pairs.flat_map(<[u64; 2]>::from).flat_map(u64::to_be_bytes);
        let voided_value = Vec::from_iter([Self::FORMAT_VERSION].into_iter().chain(fields));
        let mut entries =
            vec![Entry::new(IDENTITY_KEY, identity.encode()), Entry::new(VOIDED_KEY, voided_value)];
        entries.extend(self.latest_time.map(|time| Entry::new(VOIDED_BEFORE_KEY, time.encode())));
        Ok(entries)
    }
}

/// A point in a store's history, marked by a record whose value only that store reads.
///
/// A store that has the record has every write that was acknowledged before it. Unlike a counter, an
/// older copy cannot reach it again by other writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    /// The Unix time in milliseconds. It increases with each position of one issuer.
    pub(crate) time_ms: u64,
    /// Drawn at random when a coordinator starts.
    pub(crate) issuer: u64,
}

/// A position's time and issuer, big-endian.
pub type PositionBytes = [u8; 16];

impl Position {
    pub(crate) const KEY_PREFIX: &[u8] = b"\0p";

    pub(crate) fn encode(self) -> PositionBytes {
        (u128::from(self.time_ms) << u64::BITS | u128::from(self.issuer)).to_be_bytes()
    }

    pub(crate) fn decode(bytes: PositionBytes) -> Self {
        let fields = u128::from_be_bytes(bytes);
        Self { time_ms: (fields >> u64::BITS) as u64, issuer: fields as u64 }
    }

    pub(crate) fn to_key(self) -> Bytes {
        [Self::KEY_PREFIX, &self.encode()].concat().into()
    }

    /// Parses the key of a position's record.
    pub fn from_key(key: &[u8]) -> Option<Self> {
        key.strip_prefix(Self::KEY_PREFIX)?.try_into().ok().map(Self::decode)
    }
}

/// Returns the system time.
pub fn get_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
