//! Keeps a key in a damaged block from failing the other calls of its batch.

use bytes::Bytes;
use nestsig_store::{
    Change, Read, RecordStore, Request, Response, Snapshot, StoreError, UNREADABLE_VALUE, Write,
};

/// Runs `request`. Each key that the store cannot read gets [`UNREADABLE_VALUE`].
pub(crate) async fn run_request(
    store: &dyn RecordStore,
    mut request: Request,
) -> Result<Response, StoreError> {
    let mut removed_indexes = Vec::new();
    loop {
        match store.run_request(request.clone()).await {
            Ok(response) => return Ok(insert_placeholders(response, removed_indexes)),
            Err(error) => removed_indexes.push(remove_key(&mut request, error)?),
        }
    }
}

/// Removes the key that `error` reports as unreadable, and returns its index. Fails with any other error.
fn remove_key(request: &mut Request, error: StoreError) -> Result<usize, StoreError> {
    let StoreError::UnreadableKey { key, .. } = &error else { return Err(error) };
    let index = match request {
        Request::Get(keys) | Request::Read(Read { keys, .. }) => {
            keys.iter().position(|other| other == key).inspect(|index| drop(keys.remove(*index)))
        }
        Request::Write(Write {
            change: Change::Insert(entries) | Change::Erase(entries), ..
        }) => {
            let index = entries.iter().position(|entry| entry.key == key);
            index.inspect(|index| drop(entries.remove(*index)))
        }
        Request::Scan(_)
        | Request::Write(Write { change: Change::Expire { .. } | Change::Configure(_), .. }) => {
            None
        }
    };
    index.inspect(|_| tracing::error!(%error, "a record is unreadable")).ok_or(error)
}

/// Extends the `response` for the remaining keys to one for the original request.
fn insert_placeholders(mut response: Response, removed_indexes: Vec<usize>) -> Response {
    let (Response::Values(values) | Response::Snapshot(Snapshot { values, .. })) = &mut response;
    for index in removed_indexes.into_iter().rev() {
        values.insert(index, Some(Bytes::from_static(UNREADABLE_VALUE)));
    }
    response
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remaining_values_keep_their_indexes() {
        let mut request = Request::Get(["a", "b", "c", "b", "d"].map(Bytes::from).into());
        let mut removed_indexes = Vec::new();
        for (key, is_present) in [("b", true), ("d", true), ("b", true), ("b", false)] {
            let error = StoreError::UnreadableKey { key: key.into(), cause: String::new() };
            let result = remove_key(&mut request, error);
            assert_eq!(result.is_ok(), is_present);
            removed_indexes.extend(result);
        }
        let Request::Get(keys) = request else { unreachable!() };
        let response = Response::Values(keys.into_iter().map(Some).collect());
        let Response::Values(values) = insert_placeholders(response, removed_indexes) else {
            unreachable!()
        };
        let expected = [b"a", UNREADABLE_VALUE, b"c", UNREADABLE_VALUE, UNREADABLE_VALUE];
        assert_eq!(values, expected.map(|value| Some(Bytes::from_static(value))));
    }
}
