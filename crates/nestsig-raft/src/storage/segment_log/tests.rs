use std::path::Path;

use nestsig_store::testing::{copy_directory, generate_entry, is_on_disk, read_files, wait_until};
use nestsig_store_rocksdb::{Database, Durability};
use openraft::EntryPayload;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::{TempDir, tempdir};

use super::writer::SEGMENT_BYTES;
use super::*;
use crate::types::{Command, LogId, Vote, encode};

const RELEASED_LOG: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../nestsig/tests/fixtures/21bc6881/replicated/store-0/raft-log"
);

fn create_log_id(term: u64, index: u64) -> LogId {
    LogId::new(*Vote::new(term, 0).leader_id(), index)
}

fn create_entry(term: u64, index: u64) -> LogEntry {
    create_insertion(create_log_id(term, index), generate_entry(term << 32 | index))
}

fn create_insertion(log_id: LogId, record: nestsig_store::Entry) -> LogEntry {
    LogEntry { log_id, payload: EntryPayload::Normal(Command::Insert(vec![record].into())) }
}

fn open_writable(directory: &Path) -> Arc<dyn LogDatabase> {
    open_log(&RocksConfig::new(directory), false).unwrap()
}

/// Writes one frame for each of `indexes`.
fn append_entries(log: &dyn LogDatabase, indexes: Range<u64>) {
    for index in indexes {
        log.write_mutations(&[Mutation::Append(create_entry(1, index))]).unwrap();
    }
}

/// Returns the summary and the encoding of each entry.
fn read_content(log: &dyn LogDatabase) -> Result<(LogSummary, Vec<bytes::Bytes>)> {
    let (mut entries, mut index) = (Vec::new(), 0);
    loop {
        let page = log.read_page(index..u64::MAX)?;
        let Some(last_entry) = page.last() else { return Ok((log.read_summary()?, entries)) };
        index = last_entry.log_id.index + 1;
        entries.extend(page.iter().map(|entry| encode(entry).unwrap()));
    }
}

fn read_directory(directory: &Path) -> Result<(LogSummary, Vec<bytes::Bytes>)> {
    let log = open_log(&RocksConfig::new(directory), true).map_err(ReplicationError::from_storage);
    read_content(&*log?)
}

/// Returns a closed log with three segments of two entries each, and the segments' paths.
fn create_three_segments() -> (TempDir, Vec<PathBuf>) {
    let directory = tempdir().unwrap();
    for index in [0, 2, 4] {
        append_entries(&*open_writable(directory.path()), index..index + 2);
    }
    let paths = list_paths(directory.path());
    (directory, paths)
}

fn list_paths(directory: &Path) -> Vec<PathBuf> {
    list_segments(directory).unwrap().iter().map(|segment| segment.build_path(directory)).collect()
}

#[test]
fn random_mutations_and_reopens_match_a_model() {
    for seed in 0..4 {
        let (directory, mut random) = (tempdir().unwrap(), ChaCha8Rng::seed_from_u64(seed));
        let mut log = open_writable(directory.path());
        let (mut summary, mut entries) = (LogSummary::default(), Vec::<LogEntry>::new());
        for term in 1..60 {
            let mut mutations = Vec::new();
            for _ in 0..random.random_range(0..6) {
                let end_index = summary.get_end_index();
                let index = random.random_range(summary.purged.next_index()..end_index + 2);
                mutations.push(match random.random_range(0..16) {
                    0 => Mutation::SaveVote(*summary.vote.insert(Vote::new(term, 1))),
                    1 => {
                        Mutation::SaveCommitted(*summary.committed.insert(create_log_id(1, index)))
                    }
                    2 | 3 => {
                        entries.retain(|entry| entry.log_id.index < index);
                        Mutation::TruncateFrom(index)
                    }
                    4 => {
                        entries.retain(|entry| entry.log_id.index > index);
                        Mutation::Purge(*summary.purged.insert(create_log_id(term, index)))
                    }
                    _ => {
                        entries.push(create_entry(term, end_index));
                        Mutation::Append(create_entry(term, end_index))
                    }
                });
                summary.last = entries.last().map(|entry| entry.log_id).or(summary.purged);
            }
            log.write_mutations(&mutations).unwrap();
            if random.random_bool(0.2) {
                drop(log);
                log = open_writable(directory.path());
            }
            let encodings = entries.iter().map(|entry| encode(entry).unwrap()).collect();
            assert_eq!(read_content(&*log).unwrap(), (summary, encodings), "seed {seed}");
        }
    }
}

#[test]
fn gap_is_rejected_unless_the_same_write_purges_it() {
    let directory = tempdir().unwrap();
    let log = open_writable(directory.path());
    append_entries(&*log, 0..2);
    let error = log.write_mutations(&[Mutation::Append(create_entry(1, 5))]).unwrap_err();
    assert!(error.to_string().contains("index 5, expected 2"), "{error}");
    let purge = Mutation::Purge(create_log_id(1, 4));
    log.write_mutations(&[Mutation::Append(create_entry(1, 5)), purge]).unwrap();
    assert_eq!(read_content(&*log).unwrap().1, [encode(&create_entry(1, 5)).unwrap()]);
}

#[test]
fn segments_and_pages_have_a_bounded_size() {
    const VALUE_BYTES: usize = 300 << 10;
    let directory = tempdir().unwrap();
    let log = open_writable(directory.path());
    for index in 0..32 {
        let record = nestsig_store::Entry::new("key", vec![0; VALUE_BYTES]);
        let entry = create_insertion(create_log_id(1, index), record);
        log.write_mutations(&[Mutation::Append(entry)]).unwrap();
    }
    for path in list_paths(directory.path()) {
        assert!(fs::metadata(path).unwrap().len() < SEGMENT_BYTES + 2 * VALUE_BYTES as u64);
    }
    assert_eq!(log.read_page(3..u64::MAX).unwrap().len(), 2);
    assert_eq!(log.read_page(3..4).unwrap().len(), 1);
    assert_eq!(read_content(&*log).unwrap().1.len(), 32);
}

#[test]
fn torn_write_is_discarded_as_a_whole() {
    // The second write starts a segment.
    for truncation_index in [2, 1] {
        let directory = tempdir().unwrap();
        let watermark_path = directory.path().join(WATERMARK_FILE_NAME);
        let log = open_writable(directory.path());
        append_entries(&*log, 0..2);
        let (expected, watermark) = (read_content(&*log), fs::read(&watermark_path).unwrap());
        let first_length = fs::read(&list_paths(directory.path())[0]).unwrap().len();
        let append = Mutation::Append(create_entry(2, truncation_index));
        log.write_mutations(&[Mutation::TruncateFrom(truncation_index), append]).unwrap();
        drop(log);
        fs::write(&watermark_path, watermark).unwrap();
        let paths = list_paths(directory.path());
        let (path, start) =
            (&paths[paths.len() - 1], if paths.len() == 1 { first_length } else { 0 });
        let content = fs::read(path).unwrap();
        for offset in start..content.len() {
            let mut damaged_content = content.clone();
            damaged_content[offset] ^= 1;
            for torn_content in [&content[..offset], &damaged_content] {
                fs::write(path, torn_content).unwrap();
                assert_eq!(read_directory(directory.path()), expected, "offset {offset}");
            }
        }
        append_entries(&*open_writable(directory.path()), 2..3);
        let entries = Vec::from_iter((0..3).map(|index| encode(&create_entry(1, index)).unwrap()));
        assert_eq!(read_directory(directory.path()).unwrap().1, entries);
    }
}

#[test]
fn damage_to_a_synced_write_never_changes_the_content() {
    let (directory, mut paths) = create_three_segments();
    let expected = read_directory(directory.path()).unwrap();
    paths.push(directory.path().join(WATERMARK_FILE_NAME));
    for path in paths {
        let content = fs::read(&path).unwrap();
        for offset in 0..content.len() {
            fs::write(&path, &content[..offset]).unwrap();
            assert!(read_directory(directory.path()).is_err(), "{path:?} ends at {offset}");
            let mut damaged_content = content.clone();
            damaged_content[offset] ^= 1;
            fs::write(&path, damaged_content).unwrap();
            // No read needs the summary in an older segment's first frame.
            let result = read_directory(directory.path());
            assert!(result.is_err() || result.as_ref() == Ok(&expected), "{path:?} at {offset}");
        }
        fs::write(path, content).unwrap();
    }
}

#[test]
fn later_frame_reveals_damage_that_an_old_watermark_does_not_cover() {
    let (directory, paths) = create_three_segments();
    Watermark::create_file(directory.path(), frame::Position::default()).unwrap();
    let mut content = fs::read(&paths[2]).unwrap();
    let offset = content.len() / 3;
    content[offset] ^= 1;
    fs::write(&paths[2], content).unwrap();
    let error = read_directory(directory.path()).unwrap_err();
    assert!(error.to_string().contains("has an invalid frame"), "{error}");
}

#[test]
fn missing_file_fails_the_open_and_modifies_nothing() {
    let (directory, mut paths) = create_three_segments();
    paths.push(directory.path().join(WATERMARK_FILE_NAME));
    for path in paths {
        let content = fs::read(&path).unwrap();
        fs::remove_file(&path).unwrap();
        let files = read_files(directory.path());
        assert!(open_log(&RocksConfig::new(directory.path()), false).is_err(), "{path:?}");
        assert_eq!(read_files(directory.path()), files);
        fs::write(path, content).unwrap();
    }
}

#[test]
fn write_to_a_replaced_segment_fails() {
    let directory = tempdir().unwrap();
    let log = open_writable(directory.path());
    let path = &list_paths(directory.path())[0];
    let content = fs::read(path).unwrap();
    fs::remove_file(path).unwrap();
    fs::write(path, content).unwrap();
    assert!(log.write_mutations(&[Mutation::Append(create_entry(1, 0))]).is_err());
    assert!(log.check_writable().is_err());
}

#[tokio::test]
async fn deletion_of_an_older_segment_stops_writes() {
    let (directory, paths) = create_three_segments();
    let log = open_writable(directory.path());
    fs::remove_file(&paths[1]).unwrap();
    wait_until("writes stop", async || log.check_writable().is_err()).await;
    assert!(log.write_mutations(&[]).is_err());
}

#[test]
fn second_open_is_refused() {
    let directory = tempdir().unwrap();
    let _log = open_writable(directory.path());
    let result = open_log(&RocksConfig::new(directory.path()), false);
    assert!(matches!(result, Err(OpenError::Locked { .. })));
}

#[tokio::test]
async fn purged_entries_leave_the_disk_although_their_segment_is_not_full() {
    let directory = tempdir().unwrap();
    let mut config = RocksConfig::new(directory.path());
    config.erasure_purge_delay = Duration::ZERO;
    let log = open_log(&config, false).unwrap();
    let is_stored =
        |index: u64| is_on_disk(directory.path(), &generate_entry(1 << 32 | index).value);
    append_entries(&*log, 0..1);
    tokio::time::sleep(MIN_SEGMENT_AGE).await;
    append_entries(&*log, 1..2);
    for index in 0..2 {
        assert!(is_stored(index));
        log.write_mutations(&[Mutation::Purge(create_log_id(1, index))]).unwrap();
        wait_until("the entry is deleted", async || !is_stored(index)).await;
    }
}

#[test]
fn released_log_is_converted_whole_also_after_an_interruption() {
    let parent = tempdir().unwrap();
    let directory = &parent.path().join("raft-log");
    copy_directory(Path::new(RELEASED_LOG), directory);
    let files = read_files(directory);
    let expected = read_directory(directory).unwrap();
    assert!(expected.0.vote.is_some() && !expected.1.is_empty());
    assert_eq!(read_files(directory), files);

    fs::write(Segment { number: 7, first_index: 0 }.build_path(directory), "incomplete").unwrap();
    for _ in 0..2 {
        assert_eq!(read_content(&*open_writable(directory)).unwrap(), expected);
        // Only the two watermark files remain besides the segments.
        assert_eq!(read_files(directory).len(), list_paths(directory).len() + 2);
    }
    // An earlier release opens the directory in this way.
    assert!(Database::open_or_create(&RocksConfig::new(directory), &[]).is_err());
    assert_eq!(read_content(&*open_writable(directory)).unwrap(), expected);
}

/// Returns a copy of the released log whose conversion stopped before it deleted any file.
fn create_interrupted_conversion() -> (TempDir, RocksConfig) {
    let parent = tempdir().unwrap();
    let config = RocksConfig::new(parent.path().join("raft-log"));
    copy_directory(Path::new(RELEASED_LOG), &config.directory);
    create_segments(&config.directory, Some(RocksLog::open(&config).unwrap())).unwrap();
    (parent, config)
}

#[test]
fn vote_that_the_earlier_release_saves_after_an_interrupted_conversion_is_kept() {
    let (_parent, config) = create_interrupted_conversion();
    let vote = Vote::new(1000, 2);
    {
        let database = Database::open_or_create(&config, &["raft", "log"]).unwrap();
        let (metadata, mut batch) =
            (database.get_column_family("raft").unwrap(), database.create_batch());
        batch.as_raw_mut().put_cf(metadata, "vote", encode(&vote).unwrap());
        batch.commit(Durability::Synced).unwrap();
    }
    assert_eq!(open_writable(&config.directory).read_summary().unwrap().vote, Some(vote));
}

#[test]
fn open_on_a_full_disk_frees_the_second_copy_of_an_interrupted_conversion() {
    for is_committed in [false, true] {
        let (_parent, RocksConfig { directory, .. }) = create_interrupted_conversion();
        let expected = read_content(&RocksLog::open(&RocksConfig::new(&directory)).unwrap());
        if is_committed {
            fs::remove_file(directory.join("CURRENT")).unwrap();
        }
        assert_eq!(read_directory(&directory), expected);
        assert_eq!(list_paths(&directory).is_empty(), !is_committed);
        assert_eq!(directory.join("000030.log").exists(), !is_committed);
        assert_eq!(read_content(&*open_writable(&directory)), expected);
    }
}

#[test]
fn conversion_deletes_leftover_log_copies() {
    let (_parent, RocksConfig { directory, .. }) = create_interrupted_conversion();
    let copy_path = directory.join("log-copy-a1b2c3");
    fs::create_dir(&copy_path).unwrap();
    fs::copy(directory.join("000030.log"), copy_path.join("000030.log")).unwrap();
    open_writable(&directory);
    assert!(!copy_path.exists());
}

#[test]
fn conversion_deletes_only_files_of_the_database() {
    let (_parent, RocksConfig { directory, .. }) = create_interrupted_conversion();
    let foreign_names = ["aquota.user", "000000000001-0.log.bak"];
    let database_names = ["9-0.block", "LOCK", "LOG.old.1", "OPTIONS-000007", ".tmpa1b2c3"];
    for name in foreign_names.iter().chain(&database_names) {
        fs::write(directory.join(name), "content").unwrap();
    }
    open_writable(&directory);
    assert_eq!(foreign_names.map(|name| directory.join(name).exists()), [true; 2]);
    assert_eq!(database_names.map(|name| directory.join(name).exists()), [false; 5]);
}
