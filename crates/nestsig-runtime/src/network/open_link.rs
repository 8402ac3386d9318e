//! A link in a node's table, which the I/O thread can lend to a worker for one write.
//!
//! A parent encrypts and writes nearly the same bytes once per child. With dozens of children, that is
//! more than one core can do.

use std::sync::Arc;

use bytes::Bytes;

use super::schedule::LinkWaker;
use crate::link::{Link, LinkError};

enum State {
    /// With the bytes that were queued since the link was last polled.
    Present(Link, usize),
    /// With the frames that were sent meanwhile.
    Lent(Vec<Bytes>),
}

pub(super) struct OpenLink {
    state: State,
    pub(super) peer_name: Arc<str>,
    waker: Arc<LinkWaker>,
}

/// A link on its way to a worker or back.
pub(super) struct LentLink {
    link: Link,
    pub(super) waker: Arc<LinkWaker>,
    result: Result<(), LinkError>,
}

impl LentLink {
    pub(super) fn write_frames(&mut self) {
        self.result = self.link.write_frames(&self.waker.clone().into());
    }
}

impl OpenLink {
    pub(super) fn new(link: Link, peer_name: Arc<str>, waker: Arc<LinkWaker>) -> Self {
        waker.schedule_link();
        Self { state: State::Present(link, 0), peer_name, waker }
    }

    /// Returns the link, unless it is lent.
    pub(super) fn into_link(self) -> Option<Link> {
        match self.state {
            State::Present(link, _) => Some(link),
            State::Lent(_) => None,
        }
    }

    pub(super) fn count_new_bytes(&self) -> usize {
        match self.state {
            State::Present(_, byte_count) => byte_count,
            State::Lent(_) => 0,
        }
    }

    pub(super) fn queue_frame(&mut self, frame: Bytes) -> Result<(), LinkError> {
        // Scheduling first keeps `h2` from waking the driver, which is already running.
        self.waker.schedule_link();
        match &mut self.state {
            State::Present(link, byte_count) => {
                *byte_count += frame.len();
                link.queue_frame(frame)?;
            }
            State::Lent(frames) => frames.push(frame),
        }
        Ok(())
    }

    pub(super) fn transfer_frames(
        &mut self,
        receive_frame: impl FnMut(Bytes),
    ) -> Result<(), LinkError> {
        let State::Present(link, byte_count) = &mut self.state else { return Ok(()) };
        *byte_count = 0;
        link.transfer_frames(&self.waker.begin_poll(), receive_frame)
    }

    pub(super) fn check_liveness(&mut self) -> Result<(), LinkError> {
        if let State::Present(link, _) = &mut self.state
            && link.check_liveness()?
        {
            self.waker.schedule_link();
        }
        Ok(())
    }

    /// The link must be scheduled. It then stays so, and wakes nobody until it is returned.
    pub(super) fn lend_link(&mut self) -> Option<LentLink> {
        match std::mem::replace(&mut self.state, State::Lent(Vec::new())) {
            State::Present(link, _) => {
                Some(LentLink { link, waker: self.waker.clone(), result: Ok(()) })
            }
            state => {
                self.state = state;
                None
            }
        }
    }

    /// Drops `lent` if it is an earlier link to the same peer.
    pub(super) fn return_link(&mut self, lent: LentLink) -> Result<(), LinkError> {
        let (State::Lent(frames), true) = (&mut self.state, Arc::ptr_eq(&self.waker, &lent.waker))
        else {
            return Ok(());
        };
        let frames = std::mem::take(frames);
        self.state = State::Present(lent.link, 0);
        self.waker.begin_poll();
        self.waker.schedule_link();
        lent.result.and_then(|()| frames.into_iter().try_for_each(|frame| self.queue_frame(frame)))
    }
}
