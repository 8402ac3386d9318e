use std::fs;

use super::*;

const ALL_SUFFIXES: [&str; 3] = ["", LOG_SUFFIX, WATERMARK_SUFFIX];

/// An open database with 100 rows that span many pages.
struct Fixture {
    database: Database,
    path: PathBuf,
    copy_path: PathBuf,
    _directory: tempfile::TempDir,
}

impl Fixture {
    fn new(access: Access) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let [path, copy_path] = ["a.db", "b.db"].map(|name| directory.path().join(name));
        create_if_absent(&path).unwrap();
        let database = Database::open(&path, access).unwrap();
        let mut fixture = Self { database, path, copy_path, _directory: directory };
        let schema = "CREATE TABLE items (id INTEGER PRIMARY KEY, version INTEGER, padding BLOB);
            INSERT INTO items WITH RECURSIVE ids(id) AS (SELECT 1 UNION SELECT id + 1 FROM ids LIMIT 100)
            SELECT id, 0, zeroblob(1000) FROM ids";
        fixture.commit_statements(schema).unwrap();
        fixture
    }

    fn commit_statements(&mut self, statements: &str) -> Result<()> {
        let transaction = self.database.begin_transaction()?;
        transaction.execute_batch(statements)?;
        transaction.commit()
    }

    fn update_item(&mut self, id: u32) -> Result<()> {
        self.commit_statements(&format!("UPDATE items SET version = version + 1 WHERE id = {id}"))
    }

    fn copy_files(&self, suffixes: &[&str]) {
        for suffix in suffixes {
            let [source, target] =
                [&self.path, &self.copy_path].map(|path| append_suffix(path, suffix));
            fs::copy(source, target).unwrap();
        }
    }

    /// Returns the sum of the copy's versions.
    fn read_copy(&self) -> Result<i64> {
        let database = Database::open(&self.copy_path, Access::Exclusive)?;
        let query = "SELECT sum(version) FROM items";
        Ok(database.get_connection().query_one(query, [], |row| row.get(0))?)
    }

    #[track_caller]
    fn assert_copy_is_refused(&self, expected: &str) {
        // The first refusal must not change the files.
        for _ in 0..2 {
            let message = self.read_copy().unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}

#[test]
fn crashed_database_opens_after_every_kind_of_write() {
    for access in [Access::Exclusive, Access::WithReaders] {
        let mut fixture = Fixture::new(access);
        for statements in [
            "REPLACE INTO items VALUES (1, 5, NULL)",
            "INSERT INTO items VALUES (2, 0, 'text') ON CONFLICT DO UPDATE SET version = '2'",
            "SAVEPOINT a; DELETE FROM items; ROLLBACK TO a; DELETE FROM items WHERE id > 50",
            "ALTER TABLE items ADD COLUMN added REAL DEFAULT 1; CREATE TABLE others (value)",
            "UPDATE items SET added = 2 WHERE id = 3; INSERT INTO others VALUES (1), (1)",
            "DELETE FROM others; INSERT INTO items (version) VALUES (1)",
        ] {
            fixture.commit_statements(statements).unwrap();
        }
        fixture.commit_statements("DELETE FROM items; SELECT * FROM absent").unwrap_err();
        fixture.update_item(4).unwrap();
        fixture.copy_files(&ALL_SUFFIXES);
        assert_eq!(fixture.read_copy().unwrap(), 9);
    }
}

#[test]
fn open_database_is_refused_without_its_log_or_its_watermark() {
    let mut fixture = Fixture::new(Access::Exclusive);
    fixture.update_item(1).unwrap();
    fixture.copy_files(&[""]);
    fixture.assert_copy_is_refused("it was not closed");
    fixture.copy_files(&[WATERMARK_SUFFIX]);
    fixture.assert_copy_is_refused("it has 0 commits, expected 2");
    fixture.copy_files(&[LOG_SUFFIX]);
    assert_eq!(fixture.read_copy().unwrap(), 1);
}

#[test]
fn damaged_log_is_refused_until_the_state_is_accepted() {
    let mut fixture = Fixture::new(Access::Exclusive);
    fixture.update_item(1).unwrap();
    let offset = fs::read(append_suffix(&fixture.path, LOG_SUFFIX)).unwrap().len() + 100;
    fixture.update_item(1).unwrap();
    fixture.copy_files(&ALL_SUFFIXES);
    let log_path = append_suffix(&fixture.copy_path, LOG_SUFFIX);
    let mut log = fs::read(&log_path).unwrap();
    log[offset] ^= 1;
    fs::write(log_path, log).unwrap();
    fixture.assert_copy_is_refused("it has 2 commits, expected 3");

    let message = fixture.read_copy().unwrap_err().to_string();
    let statement = message.split('`').nth(1).unwrap();
    Connection::open(&fixture.copy_path).unwrap().execute_batch(statement).unwrap();
    fs::remove_file(append_suffix(&fixture.copy_path, WATERMARK_SUFFIX)).unwrap();
    assert_eq!(fixture.read_copy().unwrap(), 1);
}

#[test]
fn file_with_a_later_log_is_refused() {
    let mut fixture = Fixture::new(Access::Exclusive);
    fixture.database.truncate_log().unwrap();
    fixture.update_item(1).unwrap();
    fixture.copy_files(&[""]);
    fixture.database.truncate_log().unwrap();
    fixture.update_item(100).unwrap();
    fixture.copy_files(&[LOG_SUFFIX, WATERMARK_SUFFIX]);
    fixture.assert_copy_is_refused("stored digest");
}

#[test]
fn closed_file_is_valid_alone_but_does_not_replace_a_later_one() {
    let mut fixture = Fixture::new(Access::Exclusive);
    drop(fixture.database);
    fs::copy(&fixture.path, &fixture.copy_path).unwrap();
    fixture.database = Database::open(&fixture.path, Access::Exclusive).unwrap();
    assert_eq!(fixture.read_copy().unwrap(), 0);
    fixture.update_item(1).unwrap();
    drop(fixture.database);

    fs::rename(&fixture.copy_path, &fixture.path).unwrap();
    let result = Database::open(&fixture.path, Access::Exclusive);
    assert!(matches!(result, Err(Error::Outdated { .. })));
    fs::remove_file(&fixture.path).unwrap();
    assert!(matches!(create_if_absent(&fixture.path), Err(Error::MissingMainFile(_))));
}

#[test]
fn commit_fails_once_a_file_is_deleted() {
    for suffix in ALL_SUFFIXES {
        let mut fixture = Fixture::new(Access::Exclusive);
        fs::remove_file(append_suffix(&fixture.path, suffix)).unwrap();
        fixture.update_item(1).unwrap_err();
    }
}

#[test]
fn lock_outlasts_other_descriptors_and_excludes_this_process() {
    for access in [Access::Exclusive, Access::WithReaders] {
        let fixture = Fixture::new(access);
        fixture.copy_files(&ALL_SUFFIXES);
        assert!(matches!(Database::open(&fixture.path, access), Err(Error::InUse)));
        let reader = Connection::open(&fixture.path).unwrap();
        reader.busy_timeout(std::time::Duration::ZERO).unwrap();
        let result = reader.execute_batch("SELECT * FROM items LIMIT 0");
        assert_eq!(result.is_ok(), matches!(access, Access::WithReaders));
    }
}

#[test]
fn write_fails_until_the_marker_has_space() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut database = Database::open(file.path(), Access::Exclusive).unwrap();
    database.get_connection().pragma_update(None, "max_page_count", 1).unwrap();
    assert!(database.begin_transaction().is_err());
    database.get_connection().pragma_update(None, "max_page_count", 100).unwrap();
    database.begin_transaction().unwrap().commit().unwrap();
    assert!(database.get_connection().table_exists(None, MARKER_TABLE).unwrap());
    fs::remove_file(append_suffix(file.path(), WATERMARK_SUFFIX)).unwrap();
}

#[test]
fn crashed_and_closed_databases_can_be_read_without_a_write() {
    let mut fixture = Fixture::new(Access::Exclusive);
    fixture.update_item(1).unwrap();
    fixture.copy_files(&ALL_SUFFIXES);
    drop(fixture.database);
    for path in [&fixture.copy_path, &fixture.path] {
        let mut database = Database::open_read_only(path).unwrap();
        let query = "SELECT sum(version) FROM items";
        assert_eq!(database.get_connection().query_one(query, [], |row| row.get(0)), Ok(1));
        assert!(database.begin_transaction().is_err());
        assert!(matches!(Database::open(path, Access::Exclusive), Err(Error::InUse)));
    }
    assert!(!append_suffix(&fixture.path, LOG_SUFFIX).exists());
}
