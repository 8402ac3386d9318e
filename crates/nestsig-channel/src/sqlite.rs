//! A [`Storage`] in one SQLite file.

use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use nestsig_client::delay_fork;
use nestsig_sqlite::{Access, Database, Error};
use rusqlite::Connection;
use tokio::sync::oneshot;

use crate::{ChannelId, Storage, StorageError};

const SCHEMA: &str = "
    CREATE TABLE nestsig_channels (channel INTEGER PRIMARY KEY, record BLOB NOT NULL);
    CREATE TABLE nestsig_counter (id INTEGER PRIMARY KEY, value INTEGER NOT NULL);
    INSERT INTO nestsig_counter VALUES (0, 0);";
/// For how long the log may keep the signature of a revoked commitment.
const LOG_LIFETIME: Duration = Duration::from_secs(60);

/// Runs a statement, and returns what delivers its result after the commit.
type Job = Box<dyn FnOnce(&Connection) -> rusqlite::Result<Reply> + Send>;
type Reply = Box<dyn FnOnce() + Send>;

struct QueuedJob {
    job: Job,
    is_write: bool,
    /// Receives the error of its batch.
    error_sender: oneshot::Sender<String>,
}

/// One thread commits all waiting writes together, so concurrent channels share an `fsync`.
///
/// Until the storage is dropped, no other SQLite connection can open the file, also in this process.
pub struct SqliteStorage {
    /// `None` only during the drop.
    writer: Option<(mpsc::Sender<QueuedJob>, JoinHandle<()>)>,
}

impl SqliteStorage {
    /// Opens the file `path`, or creates it with access for its owner only. It fails if the file
    /// lacks a confirmed write, or was not closed and lacks its `-wal` or `-watermark` file.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, StorageError> {
        Self::open_with_log_lifetime(path.as_ref(), LOG_LIFETIME)
    }

    fn open_with_log_lifetime(path: &Path, lifetime: Duration) -> Result<Self, StorageError> {
        let database = open_database(path).map_err(|error| match error {
            Error::InUse => format!("{path:?} is in use by another signer"),
            _ => format!("cannot open {path:?}: {error}"),
        })?;
        let (sender, receiver) = mpsc::channel();
        let thread = std::thread::Builder::new().name("nestsig-sqlite".into());
        let thread = thread.spawn(move || run_batches(database, &receiver, lifetime))?;
        Ok(Self { writer: Some((sender, thread)) })
    }

    async fn execute_job<T: Send + 'static>(
        &self,
        is_write: bool,
        run_statement: impl FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T, StorageError> {
        let ((sender, receiver), (error_sender, error)) = (oneshot::channel(), oneshot::channel());
        let job: Job = Box::new(move |connection| {
            let value = run_statement(connection)?;
            Ok(Box::new(move || drop(sender.send(value))))
        });
        if let Some((jobs, _)) = &self.writer {
            drop(jobs.send(QueuedJob { job, is_write, error_sender }));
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

fn open_database(path: &Path) -> Result<Database, Error> {
    nestsig_sqlite::create_if_absent(path)?;
    let _guard = delay_fork();
    let mut database = match Database::open(path, Access::Exclusive) {
        // A force close only reads.
        Err(error) if error.is_unwritable_volume() => Database::open_read_only(path)?,
        result => result?,
    };
    // It overwrites the signatures of revoked commitments.
    database.get_connection().pragma_update(None, "secure_delete", true)?;
    if !database.get_connection().table_exists(None, "nestsig_channels")? {
        let transaction = database.begin_transaction()?;
        transaction.execute_batch(SCHEMA)?;
        transaction.commit()?;
    }
    Ok(database)
}

fn run_batches(mut database: Database, receiver: &mpsc::Receiver<QueuedJob>, lifetime: Duration) {
    let mut truncated_at = Instant::now();
    loop {
        let first = receiver.recv_timeout(lifetime.saturating_sub(truncated_at.elapsed()));
        let _guard = delay_fork();
        match first {
            Ok(first) => run_batch(&mut database, [first].into_iter().chain(receiver.try_iter())),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return drop(database),
        }
        if truncated_at.elapsed() >= lifetime {
            // A failure loses nothing, and the next period repeats it.
            let _ = database.truncate_log();
            truncated_at = Instant::now();
        }
    }
}

fn run_batch(database: &mut Database, batch: impl Iterator<Item = QueuedJob>) {
    let mut has_write = false;
    let (jobs, error_senders): (Vec<_>, Vec<_>) = batch
        .inspect(|job| has_write |= job.is_write)
        .map(|job| (job.job, job.error_sender))
        .unzip();
    let run_jobs = |connection: &Connection| -> Result<Vec<Reply>, Error> {
        jobs.into_iter().map(|job| Ok(job(connection)?)).collect()
    };
    // A read needs no disk space.
    let result = if has_write {
        database.begin_transaction().and_then(|transaction| {
            let replies = run_jobs(&transaction)?;
            transaction.commit().map(|()| replies)
        })
    } else {
        run_jobs(database.get_connection())
    };
    match result {
        Ok(replies) => replies.into_iter().for_each(|reply| reply()),
        Err(error) => {
            error_senders.into_iter().for_each(|sender| drop(sender.send(error.to_string())));
        }
    }
}

#[async_trait]
impl Storage for SqliteStorage {
    async fn load_records(&self) -> Result<Vec<(ChannelId, Vec<u8>)>, StorageError> {
        self.execute_job(false, |connection| {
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
        let job = self.execute_job(true, move |connection| match record {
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
        let job = self.execute_job(true, move |connection| {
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
    use std::path::PathBuf;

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
        copy_file("channels.db-watermark", "copy.db-watermark");
        std::os::unix::fs::symlink(get_path("copy.db"), get_path("link.db")).unwrap();
        drop(storage);
        copy_file("channels.db", "closed.db");
        for name in ["link.db", "closed.db"] {
            let storage = SqliteStorage::open(get_path(name)).unwrap();
            assert_eq!(storage.load_records().await.unwrap(), [(7, vec![1])]);
        }
    }

    #[tokio::test]
    async fn replaced_record_leaves_the_files_of_an_idle_storage() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("channels.db");
        let storage = SqliteStorage::open_with_log_lifetime(&path, Duration::from_secs(1)).unwrap();
        storage.write_record(7, Some(b"revoked signature".into())).await.unwrap();
        storage.write_record(7, Some(vec![1])).await.unwrap();
        let has_revoked_bytes = |path: PathBuf| {
            std::fs::read(path).unwrap().windows(7).any(|window| window == b"revoked")
        };
        let started_at = Instant::now();
        while [path.with_extension("db-wal"), path.clone()].into_iter().any(has_revoked_bytes) {
            assert!(started_at.elapsed() < Duration::from_secs(60), "the bytes stay");
            tokio::time::sleep(Duration::from_millis(50)).await;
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
