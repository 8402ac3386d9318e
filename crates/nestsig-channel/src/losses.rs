//! Finds the channels whose unused nonces are lost.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use nestsig_client::{Client, Error as ServiceError, NonceWatcher};

use crate::record::{Nonce, Record};
use crate::service::parse_field;
use crate::{ChannelId, PublicNonce, Result};

/// The watcher ends no wait for a reservation that retention has deleted.
const ENDED_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Losses {
    watcher: NonceWatcher,
    channels_by_nonce_id: Mutex<HashMap<String, ChannelId>>,
}

impl Losses {
    pub(crate) fn new(client: Client, tree: &str) -> Self {
        Self { watcher: NonceWatcher::new(client, tree), channels_by_nonce_id: Mutex::default() }
    }

    /// Watches the unused nonces of `record` in place of `watched_ids`, which it updates. A nonce
    /// must have passed this before [`Self::reserve_nonce`].
    pub(crate) fn watch_record(
        &self,
        channel: ChannelId,
        record: &Record,
        watched_ids: &mut Vec<String>,
    ) {
        let nonces = || {
            let nonces = record.fundings.values().flat_map(|funding| &funding.nonces);
            nonces.filter(|nonce| !nonce.is_replaced)
        };
        let mut channels = self.lock_channels();
        for id in watched_ids.extract_if(.., |id| !nonces().any(|nonce| nonce.id == *id)) {
            self.watcher.untrack_nonce(&id);
            channels.remove(&id);
        }
        for nonce in nonces() {
            if !watched_ids.contains(&nonce.id) {
                watched_ids.push(nonce.id.clone());
                channels.insert(nonce.id.clone(), channel);
                if nonce.value.is_some() {
                    self.watcher.track_nonce(&nonce.id);
                }
            }
        }
    }

    pub(crate) async fn reserve_nonce(
        &self,
        nonce: &Nonce,
        key_index: u32,
    ) -> Result<PublicNonce, ServiceError> {
        let reservation = if nonce.is_new {
            self.watcher.reserve_new_nonce(&nonce.id, key_index).await?
        } else {
            self.watcher.reserve_nonce(&nonce.id, key_index).await?
        };
        parse_field("public_nonce", &reservation.public_nonce).map(PublicNonce)
    }

    pub(crate) fn take_channels(&self) -> Result<Vec<ChannelId>> {
        let mut nonce_ids = self.watcher.take_result().transpose()?.unwrap_or_default();
        nonce_ids.extend(self.watcher.take_ended_ids());
        let channels = self.lock_channels();
        let channels = nonce_ids.iter().filter_map(|id| channels.get(id).copied());
        Ok(BTreeSet::from_iter(channels).into_iter().collect())
    }

    /// Cancel safe.
    pub(crate) async fn wait_for_channels(&self) -> Result<Vec<ChannelId>> {
        loop {
            let channels = self.take_channels()?;
            if !channels.is_empty() {
                return Ok(channels);
            }
            let _ =
                tokio::time::timeout(ENDED_CHECK_INTERVAL, self.watcher.wait_for_result()).await;
        }
    }

    fn lock_channels(&self) -> MutexGuard<'_, HashMap<String, ChannelId>> {
        self.channels_by_nonce_id.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
