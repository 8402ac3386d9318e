//! Tells a running process that an operator has accepted a loss of records.

use bytes::Bytes;

use crate::reserved::VOIDED_KEY;
use crate::{Consistency, RecordStore, StoreError};

/// Returns bytes that change with each accepted loss, and are empty before the first. The branch's number
/// would not do: it is the same after each recovery from one backup.
pub async fn read_accepted_losses(store: &dyn RecordStore) -> Result<Bytes, StoreError> {
    let mut values = store.get(vec![VOIDED_KEY.into()], Consistency::Local).await?;
    Ok(values.pop().flatten().unwrap_or_default())
}
