//! Decides which announced nonces a channel replaces.
//!
//! Invariant: a nonce is released only once it has ended, or its holder is cordoned and its successor
//! is reserved elsewhere. One whose state is unknown can still sign after its replacement.

use futures::future::join_all;
use nestsig_client::{Error as ServiceError, ErrorCode};

use crate::channel::Channel;
use crate::record::{Garbage, Nonce, Purpose};
use crate::service::NonceHealth;
use crate::{FundingId, Result};

/// The consecutive queries after which a nonce gets a successor. An overloaded tree gives the same
/// answers now and then, but a holder may also never return.
const MAX_SILENT_COUNT: u8 = 3;
const MAX_UNKNOWN_COUNT: u8 = 10;

/// A nonce that the peer may have received.
struct Announcement {
    funding: FundingId,
    purpose: Purpose,
    nonce_id: String,
}

impl Channel {
    /// Queries the announced nonces of `fundings` whose purpose `is_included`. One that has ended is
    /// no longer announced afterwards, and any other is live.
    pub(crate) async fn refresh_nonces(
        &mut self,
        fundings: &[FundingId],
        is_included: impl Fn(Purpose) -> bool,
    ) -> Result<()> {
        let context = self.context.clone();
        let mut announcements = Vec::new();
        for &funding in fundings {
            for Nonce { purpose, id, value, is_replaced, .. } in
                &self.record.get_funding(funding)?.nonces
            {
                if is_included(*purpose) && value.is_some() && !is_replaced {
                    let (purpose, nonce_id) = (*purpose, id.clone());
                    announcements.push(Announcement { funding, purpose, nonce_id });
                }
            }
        }
        let mut retries = context.service.start_retries();
        while !announcements.is_empty() {
            let queries =
                announcements.iter().map(|entry| context.service.query_nonce(&entry.nonce_id));
            let results = join_all(queries).await;
            let mut last_error = None;
            for (entry, result) in std::mem::take(&mut announcements).into_iter().zip(results) {
                let error = match result {
                    Ok(health) if self.apply_health(&entry, health).await? => {
                        continue;
                    }
                    Ok(_) => {
                        let message = format!("the state of nonce {:?} is unknown", entry.nonce_id);
                        ServiceError::new(ErrorCode::OutcomeUnknown, message)
                    }
                    Err(error) => error,
                };
                last_error = Some(error);
                announcements.push(entry);
            }
            if let Some(error) = last_error {
                retries.wait_after(error.into()).await?;
            }
        }
        Ok(())
    }

    /// Returns whether `entry` needs no further query.
    async fn apply_health(&mut self, entry: &Announcement, health: NonceHealth) -> Result<bool> {
        let Some(nonce) = self.record.get_funding(entry.funding)?.find_nonce(entry.purpose) else {
            return Ok(true);
        };
        let is_known = !matches!(health, NonceHealth::Silent | NonceHealth::Unknown);
        nonce.unknown_count = if is_known { 0 } else { nonce.unknown_count.saturating_add(1) };
        let unknown_count = nonce.unknown_count;
        match health {
            NonceHealth::Live => {}
            NonceHealth::Ended => self.record.replace_nonce(entry.funding, entry.purpose, true)?,
            // A splice's input cannot announce another nonce.
            NonceHealth::Cordoned if entry.purpose == Purpose::Spend => {}
            NonceHealth::Cordoned => drop(self.move_nonce(entry).await?),
            NonceHealth::Silent if unknown_count < MAX_SILENT_COUNT => return Ok(false),
            NonceHealth::Unknown if unknown_count < MAX_UNKNOWN_COUNT => return Ok(false),
            NonceHealth::Silent | NonceHealth::Unknown => return self.move_nonce(entry).await,
        }
        Ok(true)
    }

    /// Reserves a successor, and announces it if it is healthier. Returns whether either is live.
    async fn move_nonce(&mut self, entry: &Announcement) -> Result<bool> {
        let (context, Announcement { funding, purpose, nonce_id }) = (self.context.clone(), entry);
        let (service, successor_id) = (&context.service, context.service.generate_id());
        let key_index = self.record.get_funding(*funding)?.key_index;
        // It is garbage unless it is adopted, so a crash leaks nothing.
        self.record.garbage.push(Garbage::Nonce(successor_id.clone()));
        self.store_record().await?;
        let Ok(value) = service.reserve_nonce(&successor_id, key_index).await else {
            return Ok(false);
        };
        let successor_health = service.query_nonce(&successor_id).await;
        let is_released = match (service.query_nonce(nonce_id).await, successor_health) {
            (Ok(NonceHealth::Cordoned), Ok(NonceHealth::Live)) => true,
            (Ok(NonceHealth::Live | NonceHealth::Cordoned), _) => return Ok(true),
            (Ok(health), Ok(NonceHealth::Live | NonceHealth::Cordoned)) => {
                matches!(health, NonceHealth::Ended)
            }
            _ => return Ok(false),
        };
        self.record.garbage.pop();
        self.record.replace_nonce(*funding, *purpose, is_released)?;
        let successor = Nonce::new(*purpose, successor_id, Some(value));
        self.record.get_funding(*funding)?.nonces.push(successor);
        Ok(true)
    }
}
