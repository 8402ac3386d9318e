//! Keeps a process that may have resumed from a memory snapshot off the network.
//!
//! Such a process would repeat the TLS record nonces of its original, and has old settings. It has another
//! process ID, or the system time has advanced while it did not run. Either starts a new *generation*: no
//! connection of an earlier one is read or written again, and none opens until the process admits the new one.
//! A long pause and a step of the clock look the same, and cost a reconnection.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};
use std::sync::{LazyLock, Mutex, PoisonError};
use std::time::{Duration, UNIX_EPOCH};

use tokio::sync::watch;

/// After a longer pause, the peers have closed their links anyway.
const MAX_PAUSE_MS: u64 = 5_000;
const CHECK_INTERVAL_MS: u64 = 250;

static GUARD: LazyLock<SnapshotGuard> = LazyLock::new(SnapshotGuard::default);

/// Does nothing until it is started.
#[derive(Debug, Default)]
pub struct SnapshotGuard {
    /// 0 before the start.
    process_id: AtomicU32,
    /// A recent Unix time at which this process ran.
    running_at_ms: AtomicU64,
    generation: AtomicU64,
    update_lock: Mutex<()>,
    /// It also signals each change of `generation`.
    admitted_generation: watch::Sender<u64>,
}

impl SnapshotGuard {
    /// Starts guarding all connections of this process. The caller must admit each later generation.
    /// Must be called inside a Tokio runtime.
    pub fn start() -> &'static Self {
        GUARD.record_observation(std::process::id(), read_unix_time_ms());
        tokio::spawn(async {
            loop {
                tokio::time::sleep(Duration::from_millis(CHECK_INTERVAL_MS)).await;
                GUARD.check_generation();
            }
        });
        &GUARD
    }

    pub(crate) fn get_instance() -> &'static Self {
        &GUARD
    }

    /// Waits for a generation that is not admitted, and returns it. Cancel safe.
    pub async fn wait_for_resumption(&self) -> u64 {
        let admitted = *self.admitted_generation.borrow();
        self.wait_for_end(admitted).await;
        self.generation.load(SeqCst)
    }

    /// Lets connections open again, unless `generation` has ended too.
    pub fn admit_generation(&self, generation: u64) {
        self.admitted_generation.send_replace(generation);
    }

    /// Waits until connections may open, and returns their generation.
    pub(crate) async fn wait_for_admission(&self) -> u64 {
        let mut receiver = self.admitted_generation.subscribe();
        loop {
            let generation = self.check_generation();
            if *receiver.borrow_and_update() == generation {
                return generation;
            }
            let _ = receiver.changed().await;
        }
    }

    pub(crate) async fn wait_for_end(&self, generation: u64) {
        let mut receiver = self.admitted_generation.subscribe();
        let _ = receiver.wait_for(|_| self.generation.load(SeqCst) != generation).await;
    }

    /// Returns the current generation.
    pub(crate) fn check_generation(&self) -> u64 {
        let known_id = self.process_id.load(SeqCst);
        if known_id != 0
            && (known_id != std::process::id()
                || read_unix_time_ms().abs_diff(self.running_at_ms.load(SeqCst))
                    >= CHECK_INTERVAL_MS)
        {
            let _lock = self.update_lock.lock().unwrap_or_else(PoisonError::into_inner);
            self.record_observation(std::process::id(), read_unix_time_ms());
        }
        self.generation.load(SeqCst)
    }

    /// The generation changes first, so that a thread that finds the observation current sees it.
    fn record_observation(&self, process_id: u32, now_ms: u64) {
        let known_id = self.process_id.load(SeqCst);
        let pause_ms = now_ms.saturating_sub(self.running_at_ms.load(SeqCst));
        if known_id != 0 && (process_id != known_id || pause_ms > MAX_PAUSE_MS) {
            self.generation.fetch_add(1, SeqCst);
            self.admitted_generation.send_modify(|_| ());
        }
        self.running_at_ms.store(now_ms, SeqCst);
        self.process_id.store(process_id, SeqCst);
    }
}

fn read_unix_time_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn only_another_process_id_or_a_long_pause_starts_a_generation() {
        let guard = SnapshotGuard::default();
        for (process_id, now_ms, expected) in [
            (1, 90_000, 0),
            (1, 95_000, 0),
            (1, 10, 0),
            (1, 5_011, 1),
            (1, 5_012, 1),
            (2, 5_012, 2),
        ] {
            guard.record_observation(process_id, now_ms);
            assert_eq!(guard.generation.load(SeqCst), expected, "at {now_ms} ms");
        }
    }

    #[test]
    fn no_connection_opens_before_the_current_generation_is_admitted() {
        let guard = SnapshotGuard::default();
        assert_eq!(guard.wait_for_admission().now_or_never(), Some(0));
        guard.record_observation(std::process::id(), 0);
        assert_eq!(guard.wait_for_admission().now_or_never(), None);
        assert_eq!(guard.wait_for_resumption().now_or_never(), Some(1));
        guard.admit_generation(1);
        assert_eq!(guard.wait_for_admission().now_or_never(), Some(1));
        assert_eq!(guard.wait_for_resumption().now_or_never(), None);
    }
}
