//! Keeps an empty storage from repeating the funding keys of a missing one.
//!
//! A storage claims the first of its `key_indexes` in the record store, by a released reservation
//! whose ID never expires. An empty storage that finds this claim opens no channel.

use nestsig_client::{Error as ServiceError, ErrorCode};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use crate::service::{Service, is_nonce_id_unusable, wait_for_turn};
use crate::{ChannelId, Error, Result, Storage};

/// The storage's record of its claim. No channel has this ID, since it is no key index.
pub(crate) const CLAIM_RECORD_ID: ChannelId = ChannelId::MAX;

/// A claim's nonce ID is the `id_prefix`, this tag, and `CLAIM_KEY_BYTES` of a funding key in hex.
const CLAIM_ID_TAG: &str = "keys-";
const CLAIM_KEY_BYTES: usize = 15;

/// Returns whether the reservation `nonce_id` claims a range of key indexes. Such a reservation
/// does not belong to the channel with its key index.
pub fn is_key_range_claim(nonce_id: &[u8]) -> bool {
    nonce_id.split_last_chunk::<{ 2 * CLAIM_KEY_BYTES }>().is_some_and(|(start, digits)| {
        start.ends_with(CLAIM_ID_TAG.as_bytes()) && digits.iter().all(u8::is_ascii_hexdigit)
    })
}

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Claim {
    /// `None` until nestsig has confirmed it.
    key_index: Option<u32>,
}

/// Holds `None` for an empty storage.
pub(crate) struct KeyRange(Mutex<Option<Claim>>);

impl KeyRange {
    pub(crate) fn new(claim: Option<Claim>) -> Self {
        Self(Mutex::new(claim))
    }

    /// Returns once this storage has claimed the range.
    pub(crate) async fn claim_range(&self, service: &Service, storage: &dyn Storage) -> Result<()> {
        let mut retries = service.start_retries();
        loop {
            let result =
                update_claim(&mut *wait_for_turn(self.0.lock()).await?, service, storage).await;
            let Err(error) = result else { return Ok(()) };
            retries.wait_after(error).await?;
        }
    }

    /// Makes one attempt, for a storage whose channels are older than its range or than claims.
    pub(crate) async fn try_claim_range(&self, service: &Service, storage: &dyn Storage) {
        if let Ok(mut claim) = self.0.try_lock() {
            // The next reconnection repeats it.
            let _ = update_claim(&mut claim, service, storage).await;
        }
    }
}

async fn update_claim(
    claim: &mut Option<Claim>,
    service: &Service,
    storage: &dyn Storage,
) -> Result<()> {
    let (Service { client, options, .. }, key_index) = (service, service.options.key_indexes.start);
    if claim.as_ref().is_some_and(|claim| claim.key_index == Some(key_index)) {
        return Ok(());
    }
    let key = service.derive_funding_key(key_index)?;
    let digits = hex::encode(&key.0[1..=CLAIM_KEY_BYTES]);
    let nonce_id = format!("{}{CLAIM_ID_TAG}{digits}", options.id_prefix);
    if claim.is_none() {
        match client.get_nonce(&nonce_id).await.map_err(|error| (error.code(), error)) {
            Ok(_) => {
                return Err(Error::Storage(
                    format!(
                        "it is empty, but another storage has used the key indexes from \
                         {key_index}. Use that one, or give this one an unused range"
                    )
                    .into(),
                ));
            }
            Err((ErrorCode::NotFound | ErrorCode::Expired, _)) => {}
            Err((_, error)) => return Err(error.into()),
        }
        *claim = Some(store_claim(storage, None).await?);
    }
    let ignore_ended_id =
        |error: ServiceError| if is_nonce_id_unusable(&error) { Ok(()) } else { Err(error) };
    let reservation = client.reserve_nonce(&nonce_id, &options.tree, key_index).await;
    reservation.map(drop).or_else(ignore_ended_id)?;
    service.release_nonce(&nonce_id).await?;
    *claim = Some(store_claim(storage, Some(key_index)).await?);
    Ok(())
}

async fn store_claim(storage: &dyn Storage, key_index: Option<u32>) -> Result<Claim> {
    let claim = Claim { key_index };
    let bytes = serde_json::to_vec(&claim).map_err(|error| Error::Storage(error.into()))?;
    storage.write_record(CLAIM_RECORD_ID, Some(bytes)).await.map_err(Error::Storage)?;
    Ok(claim)
}
