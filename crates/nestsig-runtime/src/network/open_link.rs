//! A link in a node's table, which the I/O thread can lend to a worker for one write.
//!
//! A parent copies, encrypts and writes nearly the same bytes once per child. With dozens of children,
//! that is more than one core can do.

use std::sync::Arc;

use bytes::Bytes;
use nestsig_tls::Credentials;
use nestsig_wire::outbox::SplicedFrame;

use super::schedule::LinkWaker;
use crate::link::{Link, LinkError};

pub(super) struct OpenLink {
    /// `None` while it is lent.
    link: Option<Link>,
    /// The frames that `link` has not been given.
    new_frames: Vec<SplicedFrame>,
    /// The statements of revocations that `link` has not been given.
    new_statements: Vec<Bytes>,
    statement_version: u64,
    pub(super) peer_name: Arc<str>,
    /// Whether the link is from the node's owner. The machine gets no event for such a link.
    pub(super) is_owner: bool,
    pub(super) is_stream: bool,
    waker: Arc<LinkWaker>,
}

/// A link on its way to a worker or back.
pub(super) struct LentLink {
    link: Link,
    new_frames: Vec<SplicedFrame>,
    pub(super) waker: Arc<LinkWaker>,
    result: Result<(), LinkError>,
}

impl LentLink {
    pub(super) fn write_frames(&mut self) {
        self.result = queue_frames(&mut self.link, &mut self.new_frames)
            .and_then(|()| self.link.write_frames(&self.waker.clone().into()));
    }
}

impl OpenLink {
    pub(super) fn new(
        link: Link,
        peer_name: Arc<str>,
        is_owner: bool,
        waker: Arc<LinkWaker>,
    ) -> Self {
        waker.schedule_link();
        Self {
            is_stream: link.is_stream(),
            link: Some(link),
            new_frames: Vec::new(),
            new_statements: Vec::new(),
            statement_version: 0,
            peer_name,
            is_owner,
            waker,
        }
    }

    /// Returns the link with its frames queued, unless it is lent or they do not fit.
    pub(super) fn into_link(mut self) -> Option<Link> {
        let mut link = self.link?;
        queue_frames(&mut link, &mut self.new_frames).ok().map(|()| link)
    }

    /// Returns how many bytes a worker could write.
    pub(super) fn count_new_bytes(&self) -> usize {
        let is_lendable = self.link.is_some() && self.new_statements.is_empty();
        self.new_frames.iter().filter(|_| is_lendable).map(SplicedFrame::byte_count).sum()
    }

    pub(super) fn push_frame(&mut self, frame: SplicedFrame) {
        self.waker.schedule_link();
        self.new_frames.push(frame);
    }

    /// Queues the statements of revocations that the peer has not been sent on this link.
    pub(super) fn push_statements(&mut self, credentials: &Credentials) {
        self.waker.schedule_link();
        self.new_statements
            .extend(credentials.list_new_statements(&self.peer_name, &mut self.statement_version));
    }

    /// The peer's statements take effect before the machine sees a frame that followed them.
    pub(super) fn transfer_frames(
        &mut self,
        credentials: &Credentials,
        receive_frame: impl FnMut(Bytes),
    ) -> Result<(), LinkError> {
        let Some(link) = &mut self.link else { return Ok(()) };
        // The link is still scheduled, which keeps `h2` from waking the running driver.
        self.new_statements.drain(..).try_for_each(|statement| link.queue_statement(statement))?;
        queue_frames(link, &mut self.new_frames)?;
        let result = link.transfer_frames(&self.waker.begin_poll(), receive_frame);
        for statement in link.take_statements() {
            if let Err(error) = credentials.receive_statement(&self.peer_name, statement) {
                tracing::warn!(peer = &*self.peer_name, %error, "ignoring a statement of revocations");
            }
        }
        result
    }

    pub(super) fn check_liveness(&mut self) -> Result<(), LinkError> {
        if let Some(link) = &mut self.link
            && link.check_liveness()?
        {
            self.waker.schedule_link();
        }
        Ok(())
    }

    /// The link must be scheduled. It then stays so, and wakes nobody until it is returned.
    pub(super) fn lend_link(&mut self) -> Option<LentLink> {
        let (link, new_frames) = (self.link.take()?, std::mem::take(&mut self.new_frames));
        Some(LentLink { link, new_frames, waker: self.waker.clone(), result: Ok(()) })
    }

    /// Drops `lent` if it is an earlier link to the same peer.
    pub(super) fn return_link(&mut self, lent: LentLink) -> Result<(), LinkError> {
        if !Arc::ptr_eq(&self.waker, &lent.waker) {
            return Ok(());
        }
        self.link = Some(lent.link);
        self.waker.begin_poll();
        self.waker.schedule_link();
        lent.result
    }
}

fn queue_frames(link: &mut Link, frames: &mut Vec<SplicedFrame>) -> Result<(), LinkError> {
    frames.drain(..).try_for_each(|frame| link.queue_frame(frame.into_bytes()))
}
