//! Inserts the positions of one issuer.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout};

use crate::bookmark::Bookmark;
use crate::bookmark_check::RecordReader;
use crate::reserved::{IDENTITY_KEY, Identity, Position, encode_holder_key, get_unix_time_ms};
use crate::retention::clock::RetentionClock;
use crate::{BookmarkKey, BookmarkPayload, Entry, HORIZON_KEY, Horizon, RecordStore, StoreError};

/// Every answer waits for a position, so one that is overdue, as on a dead connection, gets a
/// concurrent successor. The delay doubles each time.
const HEDGE_DELAY: Duration = Duration::from_millis(250);

pub(crate) struct PositionWriter<'a> {
    store: &'a Arc<dyn RecordStore>,
    key: &'a BookmarkKey,
    issuer: u64,
    clock: RetentionClock,
    last_time_ms: u64,
    /// The last generation of the store that received `key`, with its identity.
    registration: Option<(u64, Identity)>,
    /// The first key of that identity's branch.
    branch_key: BookmarkKey,
    /// The arguments of the last successful [`Self::write_has_holders`].
    written_holders: Option<(u64, bool)>,
}

impl<'a> PositionWriter<'a> {
    pub(crate) fn new(store: &'a Arc<dyn RecordStore>, key: &'a BookmarkKey, issuer: u64) -> Self {
        let clock = RetentionClock::default();
        Self {
            store,
            key,
            issuer,
            clock,
            last_time_ms: 0,
            registration: None,
            branch_key: key.clone(),
            written_holders: None,
        }
    }

    /// Inserts a new position into `generation` of the store. Returns its bookmark, and whether the
    /// store still has `previous`.
    pub(crate) async fn write_position(
        &mut self,
        generation: u64,
        previous: Option<Position>,
    ) -> Result<(Bookmark, bool), StoreError> {
        let identity = match self.registration {
            Some((registered, identity)) if registered == generation => identity,
            _ => {
                let identity = self.register_key().await?;
                self.advance_clock().await?;
                identity
            }
        };
        self.registration = Some((generation, identity));
        let (store, mut writes, mut delay) = (self.store, FuturesUnordered::new(), HEDGE_DELAY);
        loop {
            let position = self.create_position();
            writes.push(async move {
                let find_previous = async {
                    let Some(previous) = previous else { return Ok(true) };
                    Ok(store.read_value(&previous.to_key()).await?.is_some())
                };
                let insertion = store.insert_if_absent(vec![Entry::new(position.to_key(), "")]);
                let (_, is_successor) = futures::try_join!(insertion, find_previous)?;
                Ok((Bookmark::new(identity, position), is_successor))
            });
            if let Ok(Some(result)) = timeout(delay, writes.next()).await {
                return result;
            }
            delay *= 2;
        }
    }

    /// Returns the payload of a `bookmark` from the last [`Self::write_position`].
    pub(crate) fn seal_bookmark(&self, bookmark: Bookmark) -> BookmarkPayload {
        self.key.seal_bookmark(bookmark, &self.branch_key)
    }

    /// Sets what [`read_has_holders`] returns.
    pub(crate) async fn write_has_holders(
        &mut self,
        generation: u64,
        has_holders: bool,
    ) -> Result<(), StoreError> {
        if self.written_holders != Some((generation, has_holders)) {
            let change_count = count_holder_changes(self.store).await?;
            if (change_count % 2 == 1) != has_holders {
                let entry = Entry::new(encode_holder_key(change_count), "");
                self.store.insert_if_absent(vec![entry]).await?;
            }
            self.written_holders = Some((generation, has_holders));
        }
        Ok(())
    }

    fn create_position(&mut self) -> Position {
        let time_ms = self.clock.read_time_ms(Instant::now(), 0);
        // A failed insert may have reached another copy of the store, so no time is used twice.
        self.last_time_ms = time_ms.max(self.last_time_ms + 1);
        Position { time_ms: self.last_time_ms, issuer: self.issuer }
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
    async fn register_key(&mut self) -> Result<Identity, StoreError> {
        let entry = Entry::new(IDENTITY_KEY, Identity::generate().encode());
        let value = self.store.insert_if_absent(vec![entry]).await?.pop().flatten();
        let identity = Identity::decode(&value.unwrap_or_default())?;
        self.branch_key = self.key.store_key(&**self.store, identity).await?;
        Ok(identity)
    }
}

/// Returns whether a child kept bookmarks when a coordinator last knew.
pub(crate) async fn read_has_holders(store: &dyn RecordReader) -> Result<bool, StoreError> {
    Ok(count_holder_changes(store).await? % 2 == 1)
}

async fn count_holder_changes(store: &dyn RecordReader) -> Result<u64, StoreError> {
    let mut change_count = 0;
    while store.read_value(&encode_holder_key(change_count)).await?.is_some() {
        change_count += 1;
    }
    Ok(change_count)
}
