//! The operations whose results the store's witnesses can check.

use bytes::Bytes;
use nestsig_chain::{Chain, Checkpoint, Digest, Heads, Settings};
use sha2::{Digest as _, Sha256};

use crate::{Entry, Horizon, StoreError, validate_entries, validate_keys};

/// The value of each key of an operation, in input order.
pub type Values = Vec<Option<Bytes>>;

/// One atomic read of a store's durable state.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Snapshot {
    /// One element for each key or entry of the request. None for [`Change::Expire`] and [`Change::Configure`].
    pub values: Values,
    /// The retention horizon.
    pub horizon: Horizon,
    /// The value of [`SETTINGS_KEY`](nestsig_chain::SETTINGS_KEY).
    pub settings: Option<Bytes>,
    /// At least the links that [`Chain::copy_suffix`] selects for the request's `since`.
    pub chain: Chain,
}

impl Snapshot {
    /// Returns the state that it shows.
    pub fn get_checkpoint(&self) -> Checkpoint {
        let branch = Settings::read_branch(self.settings.as_deref());
        Checkpoint { branch, heads: self.chain.get_heads() }
    }

    /// Fails unless its store accepts a [`Write`] with `branch` and `required`. Its `since` must not exceed `required`.
    pub fn check_preconditions(&self, branch: u64, required: &Heads) -> Result<(), StoreError> {
        match Settings::read_branch(self.settings.as_deref()) {
            actual if actual != branch => Err(StoreError::WrongBranch { expected: branch, actual }),
            _ if !self.chain.contains(required) => Err(StoreError::MissingLinks),
            _ => Ok(()),
        }
    }
}

/// Omits the values, like that of [`Entry`].
impl std::fmt::Debug for Snapshot {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} values at {}", self.values.len(), self.get_checkpoint())
    }
}

/// A linearizable read: its snapshot has every write that completed, on any member, before it started.
#[derive(Clone, Debug, Default)]
pub struct Read {
    /// The keys whose values the snapshot has.
    pub keys: Vec<Bytes>,
    /// The snapshot may omit the links below these.
    pub since: Heads,
    /// The latest heads of the store's witnesses. Each of their links was committed, so a member that
    /// cannot apply its log may extend the snapshot's chain to one of them. It must then fail with
    /// [`StoreError::UnreadableKey`] for a key that an unapplied entry up to that link may change.
    pub witnessed: Vec<Heads>,
}

/// A write, and then a snapshot that has it and every write that completed before it started.
#[derive(Clone, Debug)]
pub struct Write {
    /// What to write.
    pub change: Change,
    /// Unless the store is on this branch, the write fails and changes nothing. A store whose branch can
    /// change only while it is closed may check that at any time before the commit.
    pub branch: u64,
    /// Unless the store has these links, the write changes nothing, and fails if it would have. Those of
    /// concurrent writes on a branch must be of one history, so that a merged write needs only the latest.
    pub required: Heads,
    /// The snapshot may omit the links below these.
    pub since: Heads,
}

impl Write {
    /// Returns a write on branch 0 that requires no link, and whose snapshot has all links.
    pub fn new(change: Change) -> Self {
        Self { change, branch: 0, required: Heads::default(), since: Heads::default() }
    }
}

/// A modification of a store.
///
/// A commit that changes anything atomically appends a link to a stream, whose digest determines what has
/// changed. One link may cover several merged writes. Only [`Self::Configure`] appends a store's first link.
/// If a key repeats within the entries, its first entry takes effect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// Stores each entry whose key has no value. An absent key that the [`Horizon`] refuses stays absent.
    Insert(Vec<Entry>),
    /// Replaces the value of each existing key with the entry's value, the tombstone. An absent key stays absent.
    Erase(Vec<Entry>),
    /// Advances the horizon, and atomically deletes records.
    Expire {
        /// The store's horizon becomes at least this.
        horizon: Horizon,
        /// The keys to delete.
        keys: Vec<Bytes>,
    },
    /// Replaces the chain's settings.
    Configure(Box<Configuration>),
}

/// A conditional replacement of a store's [`Settings`]. It changes nothing unless [it applies](Self::applies_to).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Configuration {
    /// The value that the settings must have.
    pub expected_settings: Option<Bytes>,
    /// The links that the store must have.
    pub required: Heads,
    /// The new value of the settings.
    pub settings: Bytes,
    /// The commit deletes the links that [`Chain::prune_links`] would.
    pub first_kept: Heads,
}

impl Configuration {
    /// Returns whether it changes a store that has `settings` and `chain`.
    pub fn applies_to(&self, settings: Option<&Bytes>, chain: &Chain) -> bool {
        self.expected_settings.as_ref() == settings && chain.contains(&self.required)
    }
}

impl Change {
    /// Checks it against the shared limits.
    pub fn validate(&self) -> Result<(), StoreError> {
        match self {
            Self::Insert(entries) | Self::Erase(entries) => validate_entries(entries),
            Self::Expire { keys, .. } => validate_keys(keys),
            Self::Configure(_) => Ok(()),
        }
    }

    /// Adds it to a commit's `digest`.
    pub fn update_digest(&self, digest: &mut CommitDigest) {
        match self {
            Self::Insert(entries) => digest.add_insertions(entries),
            Self::Erase(entries) => digest.add_erasures(entries),
            Self::Expire { horizon, keys } => digest.add_expiry(*horizon, keys),
            Self::Configure(configuration) => digest.add_settings(&configuration.settings),
        }
    }
}

/// Hashes the changes of one commit, in their order. Members of a replicated store must agree on the
/// result, so it is a stored format.
#[derive(Clone, Default)]
pub struct CommitDigest(Sha256);

impl CommitDigest {
    /// Adds [`Change::Insert`].
    pub fn add_insertions<'a>(&mut self, entries: impl IntoIterator<Item = &'a Entry>) {
        entries.into_iter().for_each(|entry| self.add_item(b'i', &entry.key, &entry.value));
    }

    /// Adds [`Change::Erase`].
    pub fn add_erasures<'a>(&mut self, entries: impl IntoIterator<Item = &'a Entry>) {
        entries.into_iter().for_each(|entry| self.add_item(b'e', &entry.key, &entry.value));
    }

    /// Adds [`Change::Expire`].
    pub fn add_expiry<'a>(&mut self, horizon: Horizon, keys: impl IntoIterator<Item = &'a Bytes>) {
        self.add_item(b'h', &[], &horizon.encode());
        keys.into_iter().for_each(|key| self.add_item(b'd', key, &[]));
    }

    /// Adds [`Change::Configure`].
    pub fn add_settings(&mut self, settings: &[u8]) {
        self.add_item(b's', &[], settings);
    }

    /// Returns the digest for [`Chain::append_commit`].
    pub fn finish(self) -> Digest {
        self.0.finalize().into()
    }

    fn add_item(&mut self, tag: u8, key: &[u8], value: &[u8]) {
        let lengths = [key.len(), value.len()].map(|length| (length as u32).to_be_bytes());
        [&[tag], lengths.as_flattened(), key, value].iter().for_each(|part| self.0.update(part));
    }
}

/// What a coordinator asks of its store.
#[derive(Clone, Debug)]
pub enum Request {
    /// [`RecordStore::get`](crate::RecordStore::get) with [`Consistency::Local`](crate::Consistency::Local).
    Get(Vec<Bytes>),
    /// [`RecordStore::scan_readable_keys`](crate::RecordStore::scan_readable_keys).
    Scan(Bytes),
    /// [`RecordStore::read_snapshot`](crate::RecordStore::read_snapshot).
    Read(Read),
    /// [`RecordStore::write_change`](crate::RecordStore::write_change).
    Write(Write),
}

/// The result of a [`Request`].
#[derive(Clone)]
pub enum Response {
    /// That of [`Request::Get`], or the keys of [`Request::Scan`].
    Values(Values),
    /// That of the others.
    Snapshot(Snapshot),
}

/// Omits the values, like that of [`Entry`].
impl std::fmt::Debug for Response {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Values(values) => write!(formatter, "{} values", values.len()),
            Self::Snapshot(snapshot) => snapshot.fmt(formatter),
        }
    }
}
