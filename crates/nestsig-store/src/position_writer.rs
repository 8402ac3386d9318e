//! Inserts the positions of one issuer.

use tokio::time::Instant;

use crate::bookmark::Bookmark;
use crate::reserved::{IDENTITY_KEY, Identity, Position, get_unix_time_ms};
use crate::retention::clock::RetentionClock;
use crate::{BookmarkKey, Entry, RecordStore, StoreError};

pub(crate) struct PositionWriter<'a> {
    store: &'a dyn RecordStore,
    key: &'a BookmarkKey,
    issuer: u64,
    /// Retention starts at the time of the last position, so that must not follow a jump either.
    clock: RetentionClock,
    last_time_ms: u64,
    /// The last generation of the store that received `key`, with its identity.
    registration: Option<(u64, Identity)>,
}

impl<'a> PositionWriter<'a> {
    pub(crate) fn new(store: &'a dyn RecordStore, key: &'a BookmarkKey, issuer: u64) -> Self {
        let clock = RetentionClock::new(None);
        Self { store, key, issuer, clock, last_time_ms: 0, registration: None }
    }

    /// Inserts a new position into `generation` of the store, and returns its bookmark.
    pub(crate) async fn write_position(&mut self, generation: u64) -> Result<Bookmark, StoreError> {
        let identity = match self.registration {
            Some((registered, identity)) if registered == generation => identity,
            _ => self.register_key().await?,
        };
        self.registration = Some((generation, identity));
        let time_ms = self.clock.read_time_ms(Instant::now(), get_unix_time_ms(), 0);
        // A failed insert may have reached another copy of the store, so no time is used twice.
        self.last_time_ms = time_ms.max(self.last_time_ms + 1);
        let position = Position { time_ms: self.last_time_ms, issuer: self.issuer };
        self.store.insert_if_absent(vec![Entry::new(position.to_key(), "")]).await?;
        Ok(Bookmark { identity, position, is_legacy: false, later_position: None })
    }

    /// Stores the key, and returns the store's identity, which it generates if there is none.
    async fn register_key(&self) -> Result<Identity, StoreError> {
        let entry = Entry::new(IDENTITY_KEY, Identity::generate().encode());
        let value = self.store.insert_if_absent(vec![entry]).await?.pop().flatten();
        let identity = Identity::decode(&value.unwrap_or_default())?;
        self.key.store_key(self.store, identity).await?;
        Ok(identity)
    }
}
