//! Keeps a key that is withheld, or in a damaged block, from failing the other calls of its batch.

use bytes::Bytes;
use nestsig_coordinator::{StoreOperation, UNREADABLE_VALUE};
use nestsig_store::StoreError;

// A restored backup may hold the store's placeholder, which the coordinator must recognize.
const _: () =
    assert!(matches!((UNREADABLE_VALUE, nestsig_store::UNREADABLE_VALUE), ([a], [b]) if *a == *b));

/// The indexes at which keys were removed from an operation, in the order of their removal.
pub(crate) struct UnreadableKeys {
    indexes: Vec<usize>,
    withheld_key_policy: WithheldKeyPolicy,
}

/// What an operation does with a key that no bookmark covers yet.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WithheldKeyPolicy {
    /// It returns a placeholder, as for a damaged key.
    Skip,
    /// It fails, because its caller would never read a skipped key again.
    Fail,
}

impl UnreadableKeys {
    pub(crate) fn new(withheld_key_policy: WithheldKeyPolicy) -> Self {
        Self { indexes: Vec::new(), withheld_key_policy }
    }

    /// Removes the key that `error` reports as unreadable. Fails with any other error.
    pub(crate) fn remove_key(
        &mut self,
        operation: &mut StoreOperation,
        error: StoreError,
    ) -> Result<(), StoreError> {
        let key = match (&error, self.withheld_key_policy) {
            (StoreError::UnreadableKey { key, .. }, _)
            | (StoreError::WithheldKey { key, .. }, WithheldKeyPolicy::Skip) => key,
            _ => return Err(error),
        };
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
        self.indexes.push(index.ok_or(error)?);
        Ok(())
    }

    /// Extends the `values` of the remaining keys to a result of the original operation.
    pub(crate) fn insert_placeholders(self, mut values: Vec<Option<Bytes>>) -> Vec<Option<Bytes>> {
        for index in self.indexes.into_iter().rev() {
            values.insert(index, Some(Bytes::from_static(UNREADABLE_VALUE)));
        }
        values
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn policy_decides_whether_a_withheld_key_fails_the_operation() {
        for policy in [WithheldKeyPolicy::Skip, WithheldKeyPolicy::Fail] {
            let mut operation =
                StoreOperation::Get { keys: vec!["a".into()], is_linearizable: true };
            let error = StoreError::WithheldKey { key: "a".into(), cause: String::new() };
            let result = UnreadableKeys::new(policy).remove_key(&mut operation, error);
            assert_eq!(result.is_ok(), policy == WithheldKeyPolicy::Skip);
        }
    }

    #[test]
    fn remaining_values_keep_their_indexes() {
        let keys = ["a", "b", "c", "b", "d"].map(Bytes::from).into();
        let mut operation = StoreOperation::Get { keys, is_linearizable: false };
        let mut unreadable_keys = UnreadableKeys::new(WithheldKeyPolicy::Fail);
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
