//! Opens the files in `fixtures`, which the Python package of each release has written.
//!
//! They hold a signed splice, a signed close, an unanswered commitment and an unrevoked one.

use std::path::Path;

use serde_json::Value;

use crate::force_close::StoredSignatures;
use crate::record::Record;
use crate::{FundingId, SqliteStorage, Storage};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/fixtures/ceed05a4");

fn copy_fixture(name: &str, directory: &Path) {
    std::fs::copy(Path::new(FIXTURES).join(name), directory.join(name)).unwrap();
}

/// Checks every signature, and stores each record again without the loss of a field.
async fn verify_and_rewrite(path: &Path) {
    let (storage, signatures) = (SqliteStorage::open(path).unwrap(), StoredSignatures::default());
    let records = storage.load_records().await.unwrap();
    assert_eq!(records.len(), 4);
    for (channel, bytes) in records {
        let record: Record = serde_json::from_slice(&bytes).unwrap();
        signatures.update_channel(channel, &record);
        let rewritten = serde_json::to_value(&record).unwrap();
        for (name, value) in serde_json::from_slice::<Value>(&bytes).unwrap().as_object().unwrap() {
            assert_eq!(rewritten[name], *value);
        }
        storage.write_record(channel, Some(rewritten.to_string().into())).await.unwrap();
    }
    let expected = std::fs::read_to_string(Path::new(FIXTURES).join("signatures.txt")).unwrap();
    for line in expected.lines() {
        let [channel, sequence, sighash, signature] = Vec::from_iter(line.split(' '))[..] else {
            panic!("expected 4 fields, got {line:?}");
        };
        let id =
            FundingId { channel: channel.parse().unwrap(), sequence: sequence.parse().unwrap() };
        let actual = signatures.get_signature(id, hex::FromHex::from_hex(sighash).unwrap());
        assert_eq!(hex::encode(actual.unwrap()), signature);
    }
    assert!(storage.increment_counter(0).await.unwrap() >= 5);
}

#[tokio::test]
async fn databases_of_ceed05a4_open_whole() {
    let directory = tempfile::tempdir().unwrap();
    copy_fixture("closed.sqlite", directory.path());
    copy_fixture("crashed.sqlite", directory.path());
    let error = SqliteStorage::open(directory.path().join("crashed.sqlite")).err().unwrap();
    assert!(error.to_string().contains("crashed.sqlite-wal"), "{error}");
    copy_fixture("crashed.sqlite-wal", directory.path());
    for name in ["closed.sqlite", "crashed.sqlite"].repeat(2) {
        verify_and_rewrite(&directory.path().join(name)).await;
    }
}
