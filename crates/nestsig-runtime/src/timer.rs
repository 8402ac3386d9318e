//! A timer with microsecond resolution. Tokio's own timers round up to whole milliseconds.

use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// An obsolete expiry this close is moved, because a system call costs less than a wake-up.
const POSTPONE_WINDOW: Duration = Duration::from_millis(4);

struct Descriptor(TimerFd);

impl AsRawFd for Descriptor {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_fd().as_raw_fd()
    }
}

/// Wakes a task at a deadline, and sometimes earlier: a deadline that keeps moving later, as a
/// request timeout does, causes no system call until the armed expiry is near.
pub(crate) struct Timer {
    descriptor: AsyncFd<Descriptor>,
    expiry: Option<Instant>,
}

impl Timer {
    #[allow(
        deprecated,
        reason = "sound here: `Descriptor` owns one open descriptor for its lifetime"
    )]
    pub(crate) fn new() -> std::io::Result<Self> {
        let flags = TimerFlags::TFD_NONBLOCK | TimerFlags::TFD_CLOEXEC;
        let descriptor = Descriptor(TimerFd::new(ClockId::CLOCK_MONOTONIC, flags)?);
        Ok(Self {
            descriptor: AsyncFd::with_interest(descriptor, Interest::READABLE)?,
            expiry: None,
        })
    }

    /// Returns `Ready` if `deadline` has passed, and otherwise arranges a wake-up by then.
    pub(crate) fn poll_deadline(
        &mut self,
        context: &mut Context<'_>,
        deadline: Instant,
    ) -> Poll<()> {
        // The registration is edge-triggered and arming resets the counter, so no read is needed.
        while let Poll::Ready(Ok(mut readiness)) = self.descriptor.poll_read_ready(context) {
            readiness.clear_ready();
            self.expiry = None;
        }
        let now = Instant::now();
        if deadline <= now {
            return Poll::Ready(());
        }
        let needs_arming = self.expiry.is_none_or(|expiry| {
            deadline < expiry || (expiry < now + POSTPONE_WINDOW && expiry < deadline)
        });
        if needs_arming {
            let expiration = Expiration::OneShot((deadline - now).into());
            let result = self.descriptor.get_ref().0.set(expiration, TimerSetTimeFlags::empty());
            result.expect("timerfd_settime fails only for an invalid descriptor or duration");
            self.expiry = Some(deadline);
        }
        Poll::Pending
    }
}
