//! Keeps a process that may have resumed from a memory snapshot off the network.
//!
//! Such a process has old settings, and would repeat the TLS record nonces of its original. Any sign of it
//! starts a new *generation*, in which no connection is written or opened until the process admits it.
//!
//! A connection with a standard cipher suite ends with its generation, unless only the system time has
//! stepped. One that [tolerates repeated nonces](crate::gcm_siv) ends only if the kernel runs another
//! process, or after a pause that no attempt outlasts, since that loses the reserved nonces of its attempts.
//!
//! A process that has another ID, or whose CPU time has restarted, has resumed from a snapshot. A signer then also
//! erases all nonces and reseeds, and so does a witness with its chains.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};
use std::sync::{LazyLock, Mutex, PoisonError};
use std::task::Poll;
use std::time::{Duration, UNIX_EPOCH};

use nix::time::ClockId;
use tokio::sync::watch;

/// A longer pause or forward step of the system time starts a generation.
const MAX_TIME_GAP_MS: u64 = 5_000;
/// A longer pause ends every connection. It is the longest timeout of an attempt with a reserved nonce.
const MAX_PAUSE_MS: u64 = 60_000;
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
    /// The connections of earlier generations have ended.
    min_open_generation: AtomicU64,
    /// The same for connections that must not repeat a nonce.
    min_unrepeated_generation: AtomicU64,
    restore_count: AtomicU64,
    last_observation: Mutex<Option<Observation>>,
    /// It also signals each change of `generation`.
    admitted_generation: watch::Sender<u64>,
}

#[derive(Clone, Copy, Debug)]
struct Observation {
    process_id: u32,
    unix_time_ms: u64,
    /// Includes suspensions, and no steps of the system time.
    boot_time_ms: u64,
    /// Restarts from 0 in a restored process, even if that keeps its ID and clocks.
    cpu_time_ms: u64,
}

impl Observation {
    fn read_current() -> Self {
        let read_clock_ms =
            |clock: ClockId| clock.now().map_or(0, |time| Duration::from(time).as_millis() as u64);
        Self {
            process_id: std::process::id(),
            unix_time_ms: read_unix_time_ms(),
            boot_time_ms: read_clock_ms(ClockId::CLOCK_BOOTTIME),
            cpu_time_ms: read_clock_ms(ClockId::CLOCK_PROCESS_CPUTIME_ID),
        }
    }
}

impl SnapshotGuard {
    /// Starts guarding all connections of this process. The caller must admit each later generation.
    /// Must be called inside a Tokio runtime.
    pub fn start() -> &'static Self {
        GUARD.record_observation(Observation::read_current);
        tokio::spawn(async {
            loop {
                tokio::time::sleep(Duration::from_millis(CHECK_INTERVAL_MS)).await;
                GUARD.check_generation();
            }
        });
        &GUARD
    }

    /// Returns the guard of this process.
    pub fn get_instance() -> &'static Self {
        &GUARD
    }

    /// Returns how often this memory has resumed in another process, which no pause or clock step causes.
    pub fn get_restore_count(&self) -> u64 {
        self.restore_count.load(SeqCst)
    }

    /// Waits for a generation that is not admitted, and returns it. Cancel safe.
    pub async fn wait_for_resumption(&self) -> u64 {
        let admitted = *self.admitted_generation.borrow();
        let mut receiver = self.subscribe_to_changes();
        let _ = receiver.wait_for(|_| self.generation.load(SeqCst) != admitted).await;
        self.generation.load(SeqCst)
    }

    /// Lets connections open and be written again, unless `generation` has ended too.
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

    /// Runs `future`, which owns a connection with a standard cipher suite that opened in `generation`. Returns
    /// `None`, and polls it no more, once such connections have ended.
    pub async fn guard_connection<F: Future>(
        &self,
        generation: u64,
        future: F,
    ) -> Option<F::Output> {
        let (mut future, mut changes) = (pin!(future), self.subscribe_to_changes());
        let has_ended = || self.has_ended(generation, false);
        let poll_connection = poll_fn(|context| {
            self.check_generation();
            if has_ended() { Poll::Ready(None) } else { future.as_mut().poll(context).map(Some) }
        });
        tokio::select! {
            output = poll_connection => output,
            _ = changes.wait_for(|_| has_ended()) => None,
        }
    }

    /// The receiver is notified of each new generation and each admission.
    pub(crate) fn subscribe_to_changes(&self) -> watch::Receiver<u64> {
        self.admitted_generation.subscribe()
    }

    /// Returns whether the connections that opened in `generation` have ended.
    pub(crate) fn has_ended(&self, generation: u64, tolerates_repeated_nonces: bool) -> bool {
        let limit = if tolerates_repeated_nonces {
            &self.min_open_generation
        } else {
            &self.min_unrepeated_generation
        };
        generation < limit.load(SeqCst)
    }

    pub(crate) fn is_admitted(&self, generation: u64) -> bool {
        generation == 0 || *self.admitted_generation.borrow() >= generation
    }

    /// Returns the current generation.
    pub fn check_generation(&self) -> u64 {
        let known_id = self.process_id.load(SeqCst);
        if known_id != 0
            && (known_id != std::process::id()
                || read_unix_time_ms().abs_diff(self.running_at_ms.load(SeqCst))
                    >= CHECK_INTERVAL_MS)
        {
            self.record_observation(Observation::read_current);
        }
        self.generation.load(SeqCst)
    }

    /// The generation changes first, so that a thread that finds the observation current sees it.
    fn record_observation(&self, read_observation: impl FnOnce() -> Observation) {
        let mut last = self.last_observation.lock().unwrap_or_else(PoisonError::into_inner);
        let current = read_observation();
        if let Some(last) = last.replace(current) {
            // The kernel's sum over threads is not exactly monotonic.
            let is_restored =
                current.process_id != last.process_id || current.cpu_time_ms < last.cpu_time_ms / 2;
            let pause_ms = current.boot_time_ms.saturating_sub(last.boot_time_ms);
            let gap_ms = current.unix_time_ms.saturating_sub(last.unix_time_ms).max(pause_ms);
            if is_restored || gap_ms > MAX_TIME_GAP_MS {
                let generation = self.generation.load(SeqCst) + 1;
                if is_restored || pause_ms > MAX_PAUSE_MS {
                    self.min_open_generation.store(generation, SeqCst);
                }
                if is_restored || pause_ms > MAX_TIME_GAP_MS {
                    self.min_unrepeated_generation.store(generation, SeqCst);
                }
                self.restore_count.fetch_add(is_restored.into(), SeqCst);
                self.generation.store(generation, SeqCst);
                self.admitted_generation.send_modify(|_| ());
            }
        }
        self.running_at_ms.store(current.unix_time_ms, SeqCst);
        self.process_id.store(current.process_id, SeqCst);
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
    fn only_another_process_or_a_pause_beyond_any_attempt_ends_connections() {
        let first =
            Observation { process_id: 1, unix_time_ms: 90_000, boot_time_ms: 0, cpu_time_ms: 900 };
        let pause = |ms| Observation { unix_time_ms: 90_000 + ms, boot_time_ms: ms, ..first };
        for (second, expected) in [
            (pause(5_000), (0, false, 0)),
            (pause(5_001), (1, false, 0)),
            (pause(60_000), (1, false, 0)),
            (pause(60_001), (1, true, 0)),
            (Observation { unix_time_ms: 10, ..first }, (0, false, 0)),
            (Observation { unix_time_ms: 9_000_000, ..first }, (1, false, 0)),
            (Observation { cpu_time_ms: 899, ..first }, (0, false, 0)),
            (Observation { cpu_time_ms: 20, ..first }, (1, true, 1)),
            (Observation { process_id: 2, ..first }, (1, true, 1)),
        ] {
            let guard = SnapshotGuard::default();
            for observation in [first, second, second] {
                guard.record_observation(|| observation);
            }
            let generation = guard.generation.load(SeqCst);
            let actual = (generation, guard.has_ended(0, true), guard.get_restore_count());
            assert_eq!(actual, expected, "{second:?}");
            assert_eq!(guard.is_admitted(generation), generation == 0);
            assert_eq!(guard.has_ended(0, false), expected.1 || second.boot_time_ms > 5_000);
            assert!(!guard.has_ended(generation, false));
        }
    }

    #[test]
    fn no_connection_opens_before_the_current_generation_is_admitted() {
        let guard = SnapshotGuard::default();
        assert_eq!(guard.wait_for_admission().now_or_never(), Some(0));
        guard.record_observation(|| Observation { unix_time_ms: 0, ..Observation::read_current() });
        assert_eq!(guard.wait_for_admission().now_or_never(), None);
        assert_eq!(guard.wait_for_resumption().now_or_never(), Some(1));
        guard.admit_generation(1);
        assert_eq!(guard.wait_for_admission().now_or_never(), Some(1));
        assert_eq!(guard.wait_for_resumption().now_or_never(), None);
    }
}
