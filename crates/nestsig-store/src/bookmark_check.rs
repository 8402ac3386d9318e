//! Decides whether a store holds everything that a bookmark attests.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;

use crate::bookmark::Bookmark;
use crate::reserved::{
    EventTime, IDENTITY_KEY, Identity, Position, VOIDED_BEFORE_KEY, VOIDED_KEY, VoidedPositions,
};
use crate::{BookmarkKey, Consistency, HORIZON_KEY, Horizon, RecordStore, StoreError};

/// The reads that a check needs. A running store and the view of a backup both provide them.
#[async_trait]
pub trait RecordReader: Sync {
    /// Returns the current value of `key`.
    async fn read_value(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError>;

    /// Performs [`RecordStore::scan_keys`].
    async fn read_keys(&self, start_key: Bytes) -> Result<Vec<Bytes>, StoreError>;

    /// Performs [`RecordStore::has_position`].
    async fn contains_position(&self, position: Position) -> Result<bool, StoreError> {
        Ok(self.read_value(&position.to_key()).await?.is_some())
    }

    async fn read_identity(&self) -> Result<Option<Identity>, StoreError> {
        self.read_value(IDENTITY_KEY).await?.as_deref().map(Identity::decode).transpose()
    }
}

#[async_trait]
impl RecordReader for Arc<dyn RecordStore> {
    async fn read_value(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        let keys = vec![Bytes::copy_from_slice(key)];
        Ok(self.get(keys, Consistency::Linearizable).await?.pop().flatten())
    }

    async fn read_keys(&self, start_key: Bytes) -> Result<Vec<Bytes>, StoreError> {
        self.scan_keys(start_key).await
    }

    async fn contains_position(&self, position: Position) -> Result<bool, StoreError> {
        self.has_position(position.to_key()).await
    }
}

/// Fails with [`StoreError::Refused`] if `store` lacks records that `bookmark` attests, and no
/// operator has accepted that loss.
pub(crate) async fn check_bookmark(
    store: &dyn RecordReader,
    key: &BookmarkKey,
    bookmark: Bookmark,
) -> Result<(), StoreError> {
    let Bookmark { identity: expected, position, is_legacy, .. } = bookmark;
    // The operator can also accept a position whose block is damaged.
    let has_position = store.contains_position(position).await;
    if has_position == Ok(true) || is_voided(store, bookmark).await? {
        return Ok(());
    }
    has_position?;
    let cause = match store.read_identity().await? {
        Some(actual) if actual == expected => {
            if is_expired(store, position).await?
                && (is_legacy || was_swept(store, actual, position).await?)
            {
                return Ok(());
            }
            "it is an older copy".to_owned()
        }
        Some(actual) => {
            // Release 972cbe9 voided all lower branches when it started on this one.
            let owner = store.read_value(&actual.to_owner_key()).await?;
            if is_legacy
                && actual.branch > expected.branch
                && owner.is_some_and(|owner| *owner == key.compute_fingerprint())
            {
                return Ok(());
            }
            format!("it is {actual}")
        }
        None => "it has no identity, so it is new, restored or an older copy".to_owned(),
    };
    Err(StoreError::Refused(format!(
        "a bookmark shows that {expected} acknowledged records up to Unix time {} ms, which \
         this store lacks: {cause}",
        position.time_ms
    )))
}

/// Returns whether `bookmark` precedes an accepted loss.
async fn is_voided(store: &dyn RecordReader, bookmark: Bookmark) -> Result<bool, StoreError> {
    let voided = VoidedPositions::decode(store.read_value(VOIDED_KEY).await?.as_deref())?;
    let Bookmark { position, later_position, .. } = bookmark;
    if voided.contains(position) || later_position.is_some_and(|later| voided.contains(later)) {
        return Ok(true);
    }
    // The replicas that the command reached may have forgotten this issuer, or missed its last bookmarks.
    let latest_time = store.read_value(VOIDED_BEFORE_KEY).await?;
    let latest_time = latest_time.as_deref().and_then(EventTime::decode);
    Ok(latest_time.is_some_and(|latest_time| bookmark.get_time().precedes(latest_time)))
}

async fn is_expired(store: &dyn RecordReader, position: Position) -> Result<bool, StoreError> {
    let horizon = Horizon::decode(store.read_value(HORIZON_KEY).await?.as_deref());
    Ok(horizon.covers_key(&position.to_key()))
}

/// Returns whether the remaining positions show that retention deleted the expired `position`.
async fn was_swept(
    store: &dyn RecordReader,
    identity: Identity,
    position: Position,
) -> Result<bool, StoreError> {
    // A sweep keeps the last expired position of each issuer.
    let has_same_issuer = |later: &Position| later.issuer == position.issuer;
    if let Some(successor) = find_position(store, position.to_key(), has_same_issuer).await?
        && is_expired(store, successor).await?
    {
        return Ok(true);
    }
    // A sweep of release 972cbe9, which wrote the owner record, keeps no earlier position at all.
    if store.read_value(&identity.to_owner_key()).await?.is_none() {
        return Ok(false);
    }
    let earliest = find_position(store, Position::KEY_PREFIX.into(), |_| true).await?;
    Ok(earliest.is_none_or(|earliest| earliest.time_ms > position.time_ms))
}

/// Returns the first position from `start_key` on that satisfies `is_match`.
async fn find_position(
    store: &dyn RecordReader,
    mut start_key: Bytes,
    is_match: impl Fn(&Position) -> bool,
) -> Result<Option<Position>, StoreError> {
    loop {
        let keys = store.read_keys(start_key).await?;
        let position = keys.iter().filter_map(|key| Position::from_key(key)).find(&is_match);
        match keys.last() {
            Some(last_key) if position.is_none() && last_key.starts_with(Position::KEY_PREFIX) => {
                start_key = [&last_key[..], &[0]].concat().into();
            }
            _ => return Ok(position),
        }
    }
}
