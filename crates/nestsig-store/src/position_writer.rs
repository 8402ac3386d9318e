//! Inserts the positions of one issuer.

use std::sync::Arc;

use tokio::time::Instant;

use crate::bookmark::Bookmark;
use crate::bookmark_check::RecordReader;
use crate::reserved::{IDENTITY_KEY, Identity, Position, get_unix_time_ms};
use crate::retention::clock::RetentionClock;
use crate::{BookmarkKey, Entry, HORIZON_KEY, Horizon, RecordStore, StoreError};

pub(crate) struct PositionWriter<'a> {
    store: &'a Arc<dyn RecordStore>,
    key: &'a BookmarkKey,
    issuer: u64,
    clock: RetentionClock,
    last_time_ms: u64,
    /// The last generation of the store that received `key`, with its identity.
    registration: Option<(u64, Identity)>,
}

impl<'a> PositionWriter<'a> {
    pub(crate) fn new(store: &'a Arc<dyn RecordStore>, key: &'a BookmarkKey, issuer: u64) -> Self {
        let clock = RetentionClock::default();
        Self { store, key, issuer, clock, last_time_ms: 0, registration: None }
    }

    /// Inserts a new position into `generation` of the store, and returns its bookmark.
    pub(crate) async fn write_position(&mut self, generation: u64) -> Result<Bookmark, StoreError> {
        let identity = match self.registration {
            Some((registered, identity)) if registered == generation => identity,
            _ => {
                let identity = self.register_key().await?;
                self.advance_clock().await?;
                identity
            }
        };
        self.registration = Some((generation, identity));
        let time_ms = self.clock.read_time_ms(Instant::now(), 0);
        // A failed insert may have reached another copy of the store, so no time is used twice.
        self.last_time_ms = time_ms.max(self.last_time_ms + 1);
        let position = Position { time_ms: self.last_time_ms, issuer: self.issuer };
        self.store.insert_if_absent(vec![Entry::new(position.to_key(), "")]).await?;
        Ok(Bookmark { identity, position, is_legacy: false, later_position: None })
    }

    /// Advances the clock to the store's retention clock, whatever the system time is. The horizon of an
    /// older copy then covers no new position, so that none can pass as deleted.
    async fn advance_clock(&mut self) -> Result<(), StoreError> {
        let horizon = Horizon::decode(self.store.read_value(HORIZON_KEY).await?.as_deref());
        let start_time_ms = if self.last_time_ms == 0 { get_unix_time_ms() } else { 0 };
        let min_time_ms = start_time_ms.max(horizon.clock_ms).max(horizon.time_ms);
        self.clock.read_time_ms(Instant::now(), min_time_ms);
        Ok(())
    }

    /// Stores the key, and returns the store's identity, which it generates if there is none.
    async fn register_key(&self) -> Result<Identity, StoreError> {
        let entry = Entry::new(IDENTITY_KEY, Identity::generate().encode());
        let value = self.store.insert_if_absent(vec![entry]).await?.pop().flatten();
        let identity = Identity::decode(&value.unwrap_or_default())?;
        self.key.store_key(&**self.store, identity).await?;
        Ok(identity)
    }
}
