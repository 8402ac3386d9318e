//! The signatures of the stored records, readable while a call holds its channel's lock.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::record::Record;
use crate::{ChannelId, Error, FundingId, Result};

struct Entry {
    sequence: u32,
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
        let channels = self.lock_entries();
        let mut entries = channels.get(&funding.channel).into_iter().flatten();
        let entry =
            entries.find(|entry| (entry.sequence, entry.sighash) == (funding.sequence, sighash));
        entry.map(|entry| entry.signature).ok_or_else(|| {
            let sighash = hex::encode(sighash);
            Error::InvalidCall(format!("sighash: {funding} has no unrevoked commitment {sighash}"))
        })
    }

    fn lock_entries(&self) -> MutexGuard<'_, HashMap<ChannelId, Box<[Entry]>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
