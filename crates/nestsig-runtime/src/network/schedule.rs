//! Tracks which links need polling, so that a step costs nothing for idle links.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::task::{Wake, Waker};

use futures::task::AtomicWaker;

use super::LinkKey;

/// The links that have frames to write or were woken by their socket.
#[derive(Default)]
pub(super) struct Schedule {
    keys: Mutex<Vec<LinkKey>>,
    driver: AtomicWaker,
}

impl Schedule {
    pub(super) fn register_driver(&self, waker: &Waker) {
        self.driver.register(waker);
    }

    /// Moves the scheduled keys to `keys`.
    pub(super) fn take_keys(&self, keys: &mut VecDeque<LinkKey>) {
        keys.extend(self.keys.lock().unwrap_or_else(PoisonError::into_inner).drain(..));
    }
}

/// The waker of one link.
pub(super) struct LinkWaker {
    pub(super) key: LinkKey,
    is_scheduled: AtomicBool,
    schedule: Arc<Schedule>,
}

impl LinkWaker {
    pub(super) fn new(key: LinkKey, schedule: Arc<Schedule>) -> Arc<Self> {
        Arc::new(Self { key, is_scheduled: AtomicBool::new(false), schedule })
    }

    /// Schedules the link without waking the driver. Returns false if it was already scheduled.
    pub(super) fn schedule_link(&self) -> bool {
        let is_new = !self.is_scheduled.swap(true, Ordering::AcqRel);
        if is_new {
            self.schedule.keys.lock().unwrap_or_else(PoisonError::into_inner).push(self.key);
        }
        is_new
    }

    /// Returns the waker with which to poll the link. A wake-up from now on schedules it again.
    pub(super) fn begin_poll(self: &Arc<Self>) -> Waker {
        self.is_scheduled.swap(false, Ordering::AcqRel);
        self.clone().into()
    }
}

impl Wake for LinkWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.schedule_link() {
            self.schedule.driver.wake();
        }
    }
}
