//! The form in which 21bc6881 stored a loss below a top-level child.
//!
//! The consumption has only the child's name, and a second record has the whole path.

use bytes::Bytes;

use crate::records::{
    Consumption, ConsumptionRecord, StoredRecord, decode_record, encode_key, encode_record,
};

/// If `value` under `key` is a loss, returns the key of its path, its text and its record.
fn decode_loss(key: &[u8], value: &Bytes) -> Option<(Bytes, String, ConsumptionRecord)> {
    let id = str::from_utf8(key.strip_prefix(&[ConsumptionRecord::KEY_PREFIX])?).ok()?;
    let record: ConsumptionRecord = decode_record(value.clone()).ok()?;
    let Consumption::Lost(path) = &record.consumption else { return None };
    let path_id = format!("path/{}", ConsumptionRecord::parse_nonce_id(id));
    Some((encode_key::<ConsumptionRecord>(&path_id), path.to_string(), record))
}

/// Shortens `value` under `key` if it is a loss with a path, and returns the key and the value of that path.
fn split_loss(key: &[u8], value: &mut Bytes) -> Option<(Bytes, Bytes)> {
    let (path_key, path, record) = decode_loss(key, value)?;
    let consumption = Consumption::Lost(path.split_once('/')?.0.into());
    let shortened = encode_record(&ConsumptionRecord { consumption, ..record });
    Some((path_key, std::mem::replace(value, shortened)))
}

/// Returns the key at which the stored `value` under `key` may have a path, if it is a loss.
pub fn find_path_key(key: &[u8], value: &Bytes) -> Option<Bytes> {
    decode_loss(key, value).map(|(path_key, ..)| path_key)
}

/// Reverses [`split_loss`], unless `path` is that of another loss, which has lost the race for `key`.
pub fn join_loss(key: &[u8], value: Bytes, path: Option<Bytes>) -> Bytes {
    let is_match = |path: &Bytes| {
        let mut shortened = path.clone();
        split_loss(key, &mut shortened).is_some() && shortened == value
    };
    path.filter(is_match).unwrap_or(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_loss(path: &str) -> Bytes {
        let consumption = Consumption::Lost(path.into());
        encode_record(&ConsumptionRecord { consumption, attempt_id: [1; _], unix_time_ms: None })
    }

    #[test]
    fn loss_is_stored_with_one_name_and_joined_only_with_its_own_path() {
        let (key, mut value) = (encode_key::<ConsumptionRecord>("id"), encode_loss("a/b/c"));
        let (path_key, path) = split_loss(&key, &mut value).unwrap();
        assert_eq!((find_path_key(&key, &value), &value), (Some(path_key), &encode_loss("a")));
        assert_eq!(join_loss(&key, value, Some(path.clone())), encode_loss("a/b/c"));
        assert_eq!(join_loss(&key, encode_loss("d"), Some(path)), encode_loss("d"));
    }
}
