//! Adds the [history](nestsig_records::history) to the tasks' insertions, and hides it from their results.

use bytes::Bytes;
use nestsig_records::history::HistoryWriter;
use nestsig_store::{Change, UNREADABLE_VALUE};

use super::{EXPIRED_VALUE, StoreOperation, StoreResult};

pub(crate) struct HistoryWrites(HistoryWriter);

/// The keys that follow the tasks' own in one operation.
pub(crate) struct AddedKeys(Vec<Bytes>);

impl HistoryWrites {
    pub(crate) fn new(seed: [u8; 32]) -> Self {
        Self(HistoryWriter::new(u64::from_be_bytes(std::array::from_fn(|index| seed[index]))))
    }

    pub(crate) fn extend_operation(&mut self, operation: &mut StoreOperation) -> AddedKeys {
        let StoreOperation::Write(Change::Insert(entries)) = operation else {
            return AddedKeys(Vec::new());
        };
        let own_count = entries.len();
        self.0.extend_insertion(entries);
        AddedKeys(entries[own_count..].iter().map(|entry| entry.key.clone()).collect())
    }

    /// Removes the values of `added_keys` from `result`.
    pub(crate) fn strip_result(
        &mut self,
        AddedKeys(added_keys): AddedKeys,
        result: &mut StoreResult,
    ) {
        let Ok(values) = result else { return };
        let added_values = values.drain(values.len().saturating_sub(added_keys.len())..);
        for (key, value) in std::iter::zip(&added_keys, added_values) {
            if value.is_some_and(|value| value != EXPIRED_VALUE && value != UNREADABLE_VALUE) {
                self.0.confirm_key(key);
            }
        }
    }

    /// Returns the write of a finished index. Nothing depends on its success.
    pub(crate) fn pop_index_write(&mut self) -> Option<StoreOperation> {
        Some(StoreOperation::Write(Change::Insert(self.0.take_index()?)))
    }
}
