//! A [`Storage`] in one SQLite file.

use std::fs::OpenOptions;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::mpsc;
use std::thread::JoinHandle;
use std::time::Duration;

use async_trait::async_trait;
use nestsig_client::delay_fork;
use nestsig_sqlite::Database;
use rusqlite::{Connection, ErrorCode};
use tokio::sync::oneshot;

use crate::{ChannelId, Storage, StorageError};

/// The transaction takes the lock, and the connection keeps it. `secure_delete` overwrites the
/// signatures of revoked commitments.
const SCHEMA: &str = "
    PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA secure_delete = ON;
    BEGIN IMMEDIATE;
    CREATE TABLE IF NOT EXISTS nestsig_channels (channel INTEGER PRIMARY KEY, record BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS nestsig_counter (id INTEGER PRIMARY KEY, value INTEGER NOT NULL);
    INSERT OR IGNORE INTO nestsig_counter VALUES (0, 0);
    COMMIT;";

/// Runs a statement, and returns what delivers its result after the commit.
type Job = Box<dyn FnOnce(&Connection) -> rusqlite::Result<Reply> + Send>;
type Reply = Box<dyn FnOnce() + Send>;
/// A job, and where the error of its batch goes.
type QueuedJob = (Job, oneshot::Sender<String>);

/// One thread commits all waiting writes together, so concurrent channels share an `fsync`.
///
/// The file is locked until the storage is dropped.
pub struct SqliteStorage {
    /// `None` only during the drop.
    writer: Option<(mpsc::Sender<QueuedJob>, JoinHandle<()>)>,
}

impl SqliteStorage {
    /// Opens the file `path`, or creates it with access for its owner only. It fails for a copy of
    /// an open or crashed file that lacks its `-wal` file.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, StorageError> {
        let path = path.as_ref();
        let database = open_database(path).map_err(|error| {
            match error.downcast_ref().and_then(rusqlite::Error::sqlite_error_code) {
                Some(ErrorCode::DatabaseBusy) => format!("{path:?} is in use by another signer"),
                _ => format!("cannot open {path:?}: {error}"),
            }
        })?;
        let (sender, receiver) = mpsc::channel();
        let thread = std::thread::Builder::new().name("nestsig-sqlite".into());
        let thread = thread.spawn(move || commit_batches(database, &receiver))?;
        Ok(Self { writer: Some((sender, thread)) })
    }

    async fn execute_job<T: Send + 'static>(
        &self,
        run_statement: impl FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T, StorageError> {
        let ((sender, receiver), (error_sender, error)) = (oneshot::channel(), oneshot::channel());
        let job: Job = Box::new(move |connection| {
            let value = run_statement(connection)?;
            Ok(Box::new(move || drop(sender.send(value))))
        });
        if let Some((jobs, _)) = &self.writer {
            drop(jobs.send((job, error_sender)));
        }
        match receiver.await {
            Ok(value) => Ok(value),
            Err(_) => Err(error.await.as_deref().unwrap_or("SQLite's thread has ended").into()),
        }
    }
}

impl Drop for SqliteStorage {
    fn drop(&mut self) {
        if let Some((jobs, thread)) = self.writer.take() {
            drop(jobs);
            let _ = thread.join();
        }
    }
}

fn open_database(path: &Path) -> Result<Database, StorageError> {
    // An existing file is not opened here: closing any descriptor would drop the process's lock on it.
    match OpenOptions::new().write(true).create_new(true).mode(0o600).open(path) {
        Err(error) if error.kind() != std::io::ErrorKind::AlreadyExists => return Err(error.into()),
        _ => {}
    }
    let _guard = delay_fork();
    Database::open(path, |connection| {
        connection.busy_timeout(Duration::ZERO)?;
        Ok(connection.execute_batch(SCHEMA)?)
    })
}

fn commit_batches(mut database: Database, receiver: &mpsc::Receiver<QueuedJob>) {
    while let Ok(first) = receiver.recv() {
        let (jobs, error_senders): (Vec<_>, Vec<_>) =
            std::iter::once(first).chain(receiver.try_iter()).unzip();
        let _guard = delay_fork();
        match commit_batch(&mut database.connection, jobs) {
            Ok(replies) => replies.into_iter().for_each(|reply| reply()),
            Err(error) => {
                error_senders.into_iter().for_each(|sender| drop(sender.send(error.to_string())));
            }
        }
    }
    let _guard = delay_fork();
    drop(database);
}

fn commit_batch(connection: &mut Connection, jobs: Vec<Job>) -> rusqlite::Result<Vec<Reply>> {
    let transaction = connection.transaction()?;
    let replies = jobs.into_iter().map(|job| job(&transaction)).collect::<Result<_, _>>()?;
    transaction.commit()?;
    Ok(replies)
}

#[async_trait]
impl Storage for SqliteStorage {
    async fn load_records(&self) -> Result<Vec<(ChannelId, Vec<u8>)>, StorageError> {
        self.execute_job(|connection| {
            let mut statement =
                connection.prepare("SELECT channel, record FROM nestsig_channels")?;
            statement.query_map([], |row| row.try_into())?.collect()
        })
        .await
    }

    async fn write_record(
        &self,
        channel: ChannelId,
        record: Option<Vec<u8>>,
    ) -> Result<(), StorageError> {
        let job = self.execute_job(move |connection| match record {
            Some(record) => connection
                .prepare_cached(
                    "INSERT INTO nestsig_channels VALUES (?1, ?2) \
                     ON CONFLICT (channel) DO UPDATE SET record = ?2",
                )?
                .execute((channel, record)),
            None => connection.execute("DELETE FROM nestsig_channels WHERE channel = ?", [channel]),
        });
        job.await.map(drop)
    }

    async fn increment_counter(&self, min_value: u32) -> Result<u64, StorageError> {
        let job = self.execute_job(move |connection| {
            connection
                .prepare_cached(
                    "UPDATE nestsig_counter SET value = max(value, ?) + 1 RETURNING value - 1",
                )?
                .query_one([min_value], |row| row.get::<_, i64>(0))
        });
        Ok(job.await?.try_into()?)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use futures::future::try_join_all;

    use super::*;

    #[tokio::test]
    async fn concurrent_writes_and_the_counter_outlast_the_storage() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("channels.db");
        let storage = SqliteStorage::open(&path).unwrap();
        let writes = (0..200).map(async |_| {
            let channel = storage.increment_counter(0).await? as u32;
            storage.write_record(channel, Some(b"revoked signature".into())).await?;
            storage
                .write_record(channel, channel.is_multiple_of(2).then(|| vec![channel as u8]))
                .await
        });
        try_join_all(writes).await.unwrap();
        drop(storage);

        let bytes = std::fs::read(&path).unwrap();
        assert!(!bytes.windows(7).any(|window| window == b"revoked"));
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        let storage = SqliteStorage::open(&path).unwrap();
        let expected: Vec<_> = (0..200).step_by(2).map(|id| (id, vec![id as u8])).collect();
        assert_eq!(storage.load_records().await.unwrap(), expected);
        assert_eq!(storage.increment_counter(0).await.unwrap(), 200);
    }

    #[tokio::test]
    async fn copy_of_an_open_file_is_refused_without_its_log() {
        let directory = tempfile::tempdir().unwrap();
        let get_path = |name| directory.path().join(name);
        let copy_file = |source, target| std::fs::copy(get_path(source), get_path(target)).unwrap();
        let storage = SqliteStorage::open(get_path("channels.db")).unwrap();
        storage.write_record(7, Some(vec![1])).await.unwrap();
        copy_file("channels.db", "copy.db");
        for _ in 0..2 {
            let error = SqliteStorage::open(get_path("copy.db")).err().unwrap();
            assert!(error.to_string().contains("copy.db-wal"), "{error}");
        }
        copy_file("channels.db-wal", "copy.db-wal");
        std::os::unix::fs::symlink(get_path("copy.db"), get_path("link.db")).unwrap();
        drop(storage);
        copy_file("channels.db", "closed.db");
        for name in ["link.db", "closed.db"] {
            let storage = SqliteStorage::open(get_path(name)).unwrap();
            assert_eq!(storage.load_records().await.unwrap(), [(7, vec![1])]);
        }
    }

    #[test]
    fn file_in_use_and_other_file_are_refused() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("channels.db");
        let _storage = SqliteStorage::open(&path).unwrap();
        let error = SqliteStorage::open(&path).err().unwrap();
        assert!(error.to_string().ends_with("is in use by another signer"), "{error}");

        let path = directory.path().join("notes.txt");
        std::fs::write(&path, [b'x'; 4_096]).unwrap();
        let error = SqliteStorage::open(&path).err().unwrap();
        assert!(error.to_string().ends_with("file is not a database"), "{error}");
        assert_eq!(std::fs::read(&path).unwrap(), [b'x'; 4_096]);
    }
}
