//! Keeps a key in a damaged block from failing the other calls of its batch.

use bytes::Bytes;
use nestsig_node::coordinator::{StoreOperation, UNREADABLE_VALUE};
use nestsig_store::StoreError;

// A restored backup may hold the store's placeholder, which the coordinator must recognize.
const _: () =
    assert!(matches!((UNREADABLE_VALUE, nestsig_store::UNREADABLE_VALUE), ([a], [b]) if *a == *b));

/// The indexes at which keys were removed from an operation, in the order of their removal.
#[derive(Default)]
pub(super) struct UnreadableKeys(Vec<usize>);

impl UnreadableKeys {
    /// Removes the key that `error` reports as unreadable. Fails with any other error.
    pub(super) fn remove_key(
        &mut self,
        operation: &mut StoreOperation,
        error: StoreError,
    ) -> Result<(), StoreError> {
        let StoreError::UnreadableKey { key, .. } = &error else { return Err(error) };
        tracing::error!(%error, "a record is unreadable");
        let index = match operation {
            StoreOperation::Get { keys, .. } => keys
                .iter()
                .position(|other| other == key)
                .inspect(|index| drop(keys.remove(*index))),
            StoreOperation::InsertIfAbsent { entries } | StoreOperation::Erase { entries } => {
                let index = entries.iter().position(|(other, _)| other == key);
                index.inspect(|index| drop(entries.remove(*index)))
            }
        };
        self.0.push(index.ok_or(error)?);
        Ok(())
    }

    /// Extends the `values` of the remaining keys to a result of the original operation.
    pub(super) fn insert_placeholders(self, mut values: Vec<Option<Bytes>>) -> Vec<Option<Bytes>> {
        for index in self.0.into_iter().rev() {
            values.insert(index, Some(Bytes::from_static(UNREADABLE_VALUE)));
        }
        values
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remaining_values_keep_their_indexes() {
        let keys = ["a", "b", "c", "b", "d"].map(Bytes::from).into();
        let mut operation = StoreOperation::Get { keys, is_linearizable: false };
        let mut unreadable_keys = UnreadableKeys::default();
        for (key, is_present) in [("b", true), ("d", true), ("b", true), ("b", false)] {
            let error = StoreError::UnreadableKey { key: key.into(), cause: String::new() };
            assert_eq!(unreadable_keys.remove_key(&mut operation, error).is_ok(), is_present);
        }
        let StoreOperation::Get { keys, .. } = operation else { unreachable!() };
        let values = unreadable_keys.insert_placeholders(keys.into_iter().map(Some).collect());
        let expected = [b"a", UNREADABLE_VALUE, b"c", UNREADABLE_VALUE, UNREADABLE_VALUE];
        assert_eq!(values, expected.map(|value| Some(Bytes::from_static(value))));
    }
}
