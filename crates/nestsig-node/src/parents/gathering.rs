//! Decides when a node starts the signing requests that it has received.
//!
//! A batch costs frames and arithmetic at every node below, nearly whatever its size. Under load, a few
//! stragglers therefore wait for the next batch, and one parent's batch waits briefly for those of the
//! other busy parents. See `journal/batch-gathering.md`.

use std::time::{Duration, Instant};

use nestsig_wire::machine::LinkId;

/// The longest wait for the batch of another parent.
const MAX_MERGE_DELAY: Duration = Duration::from_millis(2);
/// A stream of batches has no longer intervals.
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(25);
/// A parent is awaited only if this many requests are expected of it. A lone call predicts no other.
const MIN_EXPECTED_COUNT: f64 = 1.5;
/// If this many recently active parents have sent nothing yet, they are awaited together. A signer of many
/// trees gets one batch of the coordinator as single requests of as many groups.
const MIN_ABSENT_PARENT_COUNT: usize = 5;
/// Requests are stragglers if the mean batch is more than this many times as large.
const STRAGGLER_RATIO: f64 = 6.0;
/// This many requests gain nothing from waiting.
const FULL_SIZE: usize = 192;
/// A request waits for at most this part of its timeout.
const TIMEOUT_DIVISOR: u32 = 32;
/// The weight of the latest batch in the means.
const SMOOTHING_FACTOR: f64 = 0.125;

#[derive(Debug)]
struct Source {
    link: LinkId,
    /// Its requests in the current batch.
    request_count: usize,
    /// The mean of its requests in the recent batches. The latest has half of the weight.
    expected_count: f64,
    /// When its stream of batches counts as ended.
    ends_at: Instant,
}

#[derive(Debug, Default)]
pub(super) struct Gathering {
    /// The links with requests in the current batch or a recent one.
    sources: Vec<Source>,
    /// The time by which the timeouts require the batch to start. `None` without requests.
    latest_start: Option<Instant>,
    /// When the wait for other parents ends.
    merge_deadline: Option<Instant>,
    due_at: Option<Instant>,
    previous_start: Option<Instant>,
    mean_size: f64,
    mean_interval: Duration,
}

impl Gathering {
    pub(super) fn record_request(&mut self, now: Instant, link: LinkId, timeout: Duration) {
        match self.sources.iter_mut().rfind(|source| source.link == link) {
            Some(source) => source.request_count += 1,
            None => self.sources.push(Source {
                link,
                request_count: 1,
                expected_count: 0.0,
                ends_at: now,
            }),
        }
        let latest_start = now + timeout / TIMEOUT_DIVISOR;
        self.latest_start = Some(self.latest_start.unwrap_or(latest_start).min(latest_start));
    }

    /// Returns false while the recorded requests should wait for more, and otherwise ends their batch.
    pub(super) fn release_batch(&mut self, now: Instant) -> bool {
        let Some(latest_start) = self.latest_start else { return true };
        let size = self.sources.iter().map(|source| source.request_count).sum();
        let due_at = self.compute_due_time(now, size).map(|due_at| due_at.min(latest_start));
        self.due_at = due_at.filter(|due_at| now < *due_at);
        if self.due_at.is_none() {
            self.finish_batch(now, size);
        }
        self.due_at.is_none()
    }

    pub(super) fn get_next_timeout(&self) -> Option<Instant> {
        self.due_at
    }

    fn compute_due_time(&mut self, now: Instant, size: usize) -> Option<Instant> {
        if size >= FULL_SIZE {
            return None;
        }
        if size as f64 * STRAGGLER_RATIO < self.mean_size && self.mean_interval < MAX_BATCH_INTERVAL
        {
            return Some(self.previous_start? + self.mean_interval * 3 / 2);
        }
        let min_count = MIN_EXPECTED_COUNT.max(self.mean_size / STRAGGLER_RATIO);
        let mut absent_sources =
            self.sources.iter().filter(|source| source.request_count == 0 && now < source.ends_at);
        let needs_merge = absent_sources.clone().nth(MIN_ABSENT_PARENT_COUNT - 1).is_some()
            || absent_sources.any(|source| source.expected_count >= min_count);
        needs_merge.then(|| *self.merge_deadline.get_or_insert(now + MAX_MERGE_DELAY))
    }

    fn finish_batch(&mut self, now: Instant, size: usize) {
        self.sources.retain_mut(|source| {
            let request_count = std::mem::take(&mut source.request_count);
            source.expected_count = (source.expected_count + request_count as f64) / 2.0;
            if request_count > 0 {
                source.ends_at = now + MAX_BATCH_INTERVAL;
            }
            now < source.ends_at
        });
        let interval = self.previous_start.replace(now).map_or(Duration::MAX, |time| now - time);
        self.mean_interval = self.mean_interval.mul_f64(1.0 - SMOOTHING_FACTOR)
            + interval.min(2 * MAX_BATCH_INTERVAL).mul_f64(SMOOTHING_FACTOR);
        self.mean_size += SMOOTHING_FACTOR * (size as f64 - self.mean_size);
        (self.latest_start, self.merge_deadline) = (None, None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(2);
    const INTERVAL: Duration = Duration::from_millis(8);

    /// Returns whether the node starts its requests after `count` more from `link`.
    fn send_requests(gathering: &mut Gathering, now: Instant, link: u64, count: usize) -> bool {
        (0..count).for_each(|_| gathering.record_request(now, LinkId(link), TIMEOUT));
        gathering.release_batch(now)
    }

    /// Returns the state after batches of `size` from each of `link_count` links, and the next batch's time.
    fn run_streams(link_count: u64, size: usize) -> (Gathering, Instant) {
        let (mut gathering, mut now) = (Gathering::default(), Instant::now());
        for _ in 0..50 {
            (0..link_count).for_each(|link| _ = send_requests(&mut gathering, now, link, size));
            assert!(gathering.release_batch(now + MAX_MERGE_DELAY));
            now += INTERVAL;
        }
        (gathering, now)
    }

    #[test]
    fn batches_of_busy_parents_start_together_or_after_the_merge_delay() {
        let (mut gathering, now) = run_streams(3, 10);
        let is_started = [0, 1, 2].map(|link| send_requests(&mut gathering, now, link, 10));
        assert_eq!(is_started, [false, false, true]);
        assert!(!send_requests(&mut gathering, now + INTERVAL, 0, 10));
        assert_eq!(gathering.get_next_timeout(), Some(now + INTERVAL + MAX_MERGE_DELAY));
        assert!(gathering.release_batch(now + INTERVAL + MAX_MERGE_DELAY));
        assert!(send_requests(&mut gathering, now + MAX_BATCH_INTERVAL, 0, 10));
    }

    #[test]
    fn parent_with_occasional_requests_is_not_awaited() {
        let (mut gathering, now) = run_streams(1, 12);
        (0..2).for_each(|_| gathering.record_request(now, LinkId(1), TIMEOUT));
        assert!(send_requests(&mut gathering, now, 0, 12));
        assert!(send_requests(&mut gathering, now + INTERVAL, 0, 12));
    }

    #[test]
    fn single_requests_of_many_parents_start_together_until_those_are_idle() {
        let (mut gathering, now) = run_streams(12, 1);
        assert!((0..4).all(|link| !send_requests(&mut gathering, now, link, 1)));
        assert!(gathering.release_batch(now + MAX_MERGE_DELAY));
        assert!(send_requests(&mut gathering, now + MAX_BATCH_INTERVAL, 0, 1));
    }

    #[test]
    fn lone_calls_and_a_single_stream_never_wait() {
        for (link_count, size) in [(3, 1), (1, 40)] {
            let (mut gathering, now) = run_streams(link_count, size);
            assert!(send_requests(&mut gathering, now, 0, size));
        }
    }

    #[test]
    fn straggler_waits_for_the_next_batch_unless_the_stream_has_ended_or_its_timeout_is_short() {
        let (mut gathering, now) = run_streams(1, 40);
        assert!(!send_requests(&mut gathering, now - INTERVAL / 2, 0, 1));
        assert!(send_requests(&mut gathering, now, 0, 40));
        gathering.record_request(now, LinkId(0), Duration::from_millis(32));
        assert!(gathering.release_batch(now + Duration::from_millis(1)));
        assert!(send_requests(&mut gathering, now + 2 * INTERVAL, 0, 1));
    }
}
