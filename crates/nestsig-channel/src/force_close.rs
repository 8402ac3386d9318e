//! The signatures of the stored records, readable while a call holds its channel's lock.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::record::{Key, Record};
use crate::signature::is_valid_signature;
use crate::{ChannelId, Error, FundingId, Result};

#[derive(Clone, Copy)]
struct Entry {
    sequence: u32,
    key: Key,
    counterparty_key: Option<Key>,
    sighash: [u8; 32],
    signature: [u8; 64],
}

#[derive(Default)]
pub(crate) struct StoredSignatures(Mutex<HashMap<ChannelId, Box<[Entry]>>>);

impl StoredSignatures {
    /// `record` is the one in storage.
    pub(crate) fn update_channel(&self, channel: ChannelId, record: &Record) {
        let entries = record.fundings.iter().flat_map(|(&sequence, funding)| {
            funding.commitments.iter().map(move |commitment| Entry {
                sequence,
                key: funding.key,
                counterparty_key: funding.counterparty_key,
                sighash: commitment.sighash,
                signature: commitment.signature,
            })
        });
        match Box::from_iter(entries) {
            entries if entries.is_empty() => self.lock_entries().remove(&channel),
            entries => self.lock_entries().insert(channel, entries),
        };
    }

    pub(crate) fn get_signature(&self, funding: FundingId, sighash: [u8; 32]) -> Result<[u8; 64]> {
        let is_selected =
            |entry: &&Entry| (entry.sequence, entry.sighash) == (funding.sequence, sighash);
        let entry = (self.lock_entries().get(&funding.channel))
            .and_then(|entries| entries.iter().find(is_selected).copied());
        let Some(Entry { key, counterparty_key, signature, .. }) = entry else {
            let sighash = hex::encode(sighash);
            let message = format!("sighash: {funding} has no unrevoked commitment {sighash}");
            return Err(Error::InvalidCall(message));
        };
        if !counterparty_key.is_some_and(|other| is_valid_signature(key, other, sighash, signature))
        {
            return Err(Error::Storage(format!("the signature of {funding} is damaged").into()));
        }
        Ok(signature)
    }

    fn lock_entries(&self) -> MutexGuard<'_, HashMap<ChannelId, Box<[Entry]>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
