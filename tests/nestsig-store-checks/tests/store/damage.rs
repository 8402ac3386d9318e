//! Every damage to a file of a small store either stops start-up or loses nothing.
//!
//! `cargo test -p nestsig-store-checks --test store damage -- --include-ignored` tries every truncation and bit flip.

use std::fs;
use std::path::Path;

use bytes::Bytes;
use nestsig_store::testing::{copy_directory, generate_entry};
use nestsig_store_rocksdb::{Database, RocksConfig};
use tempfile::tempdir;

use crate::support::{erase_record, insert_records, open_store, read_files};

const RECORD_COUNT: u64 = 6;

/// Leaves records in a compacted table file, in a flushed one and in the log.
async fn create_store(directory: &Path) {
    insert_records(&open_store(directory), 0..2).await;
    erase_record(&open_store(directory), 0).await;
    Database::open(&RocksConfig::new(directory), &[]).unwrap().purge().unwrap();
    insert_records(&open_store(directory), 2..4).await;
    insert_records(&open_store(directory), 4..RECORD_COUNT).await;
}

/// Returns each damaged version of `content` with a description. `None` is a missing file.
fn list_damages(content: &[u8], offset_step: usize) -> Vec<(String, Option<Vec<u8>>)> {
    let mut damages = vec![("missing".to_owned(), None)];
    // It starts at the end, so that every step includes the last byte.
    for offset in (0..content.len()).rev().step_by(offset_step) {
        damages.push((format!("truncated to {offset} bytes"), Some(content[..offset].to_vec())));
        let mut flipped = content.to_vec();
        flipped[offset] ^= 1 << (offset % 8);
        damages.push((format!("bit flipped at offset {offset}"), Some(flipped)));
    }
    for block_bytes in [64, 512, 4096] {
        for offset in (0..content.len()).step_by(block_bytes) {
            let mut zeroed = content.to_vec();
            zeroed[offset..content.len().min(offset + block_bytes)].fill(0);
            damages.push((format!("{block_bytes} bytes zeroed at offset {offset}"), Some(zeroed)));
        }
    }
    damages
}

/// Damages the manifest and the watermark at every offset, and other files at every `offset_step`.
async fn sweep_damage(offset_step: usize) {
    let directory = tempdir().unwrap();
    create_store(directory.path()).await;
    std::thread::scope(|scope| {
        for path in read_files(directory.path()).into_keys() {
            scope.spawn(move || sweep_file(&path, offset_step));
        }
    });
    Database::open(&RocksConfig::new(directory.path()), &[]).unwrap();
}

fn sweep_file(path: &Path, offset_step: usize) {
    let (keys, mut expected): (Vec<_>, Vec<_>) =
        (0..RECORD_COUNT).map(generate_entry).map(|entry| (entry.key, Some(entry.value))).unzip();
    expected[0] = Some(Bytes::from("tombstone"));
    let (name, content) = (path.file_name().unwrap().to_str().unwrap(), fs::read(path).unwrap());
    let damages = match name.split(['-', '.']).next() {
        Some("MANIFEST" | "CURRENT" | "NESTSIG_WATERMARK") => list_damages(&content, 1),
        // RocksDB only writes these large text files.
        Some("LOG" | "OPTIONS") => list_damages(&content[..1], 1),
        _ => list_damages(&content, offset_step),
    };
    let (copy, mut refusal_count) = (tempdir().unwrap(), 0);
    for (description, damaged_content) in &damages {
        copy_directory(path.parent().unwrap(), copy.path());
        match damaged_content {
            Some(damaged_content) => fs::write(copy.path().join(name), damaged_content).unwrap(),
            None => fs::remove_file(copy.path().join(name)).unwrap(),
        }
        let files = read_files(copy.path());
        if let Ok(database) = Database::open(&RocksConfig::new(copy.path()), &[]) {
            assert_eq!(database.get_records(&keys), Ok(expected.clone()), "{name}: {description}");
        } else {
            assert!(read_files(copy.path()) == files, "{name}: {description}: a file changed");
            refusal_count += 1;
        }
    }
    println!("{name}: {refusal_count} of {} cases refused", damages.len());
}

#[tokio::test]
async fn damaged_store_is_refused_or_complete() {
    sweep_damage(37).await;
}

#[tokio::test]
#[ignore = "takes minutes"]
async fn store_damaged_at_any_offset_is_refused_or_complete() {
    sweep_damage(1).await;
}

#[test]
fn missing_or_empty_directory_is_refused_and_left_alone() {
    let parent = tempdir().unwrap();
    for directory in [parent.path().to_owned(), parent.path().join("missing")] {
        let error = Database::open(&RocksConfig::new(directory), &[]).err().unwrap();
        assert!(error.to_string().contains("is missing or empty"), "{error}");
        assert_eq!(parent.path().read_dir().unwrap().count(), 0);
    }
}
