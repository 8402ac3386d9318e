//! What a replica says about itself when its link opens.

use nestsig_wire::{Announcement, Bookmark, Capabilities, ChildRecord, MAX_BOOKMARKS};

/// The records that precede a child's hello on one link. An older child sends none.
#[derive(Debug, Default)]
pub(super) struct Handshake {
    announcement: Option<Announcement>,
    bookmarks: Vec<Bookmark>,
    are_bookmarks_taken: bool,
}

impl Handshake {
    /// Consumes a record that arrived before the hello.
    pub(super) fn receive_record(&mut self, record: ChildRecord) -> Result<(), String> {
        match record {
            ChildRecord::Announcement(announcement) if self.announcement.is_none() => {
                self.announcement = Some(announcement);
            }
            ChildRecord::Bookmark(_) if self.bookmarks.len() == MAX_BOOKMARKS => {
                return Err(format!("expected at most {MAX_BOOKMARKS} bookmarks"));
            }
            ChildRecord::Bookmark(bookmark) if self.supports(Capabilities::BOOKMARKS) => {
                self.bookmarks.push(bookmark);
            }
            _ => return Err("expected a hello, after at most an announcement and bookmarks".into()),
        }
        Ok(())
    }

    /// Consumes an announcement that arrived after the hello.
    pub(super) fn update_announcement(&mut self, announcement: Announcement) -> Result<(), String> {
        let current = self
            .announcement
            .as_mut()
            .filter(|current| current.replica_id == announcement.replica_id);
        *current.ok_or("expected the replica ID that it announced before its hello")? =
            announcement;
        Ok(())
    }

    /// Returns the replica's capabilities and identity, if it announced them.
    pub(super) fn announcement(&self) -> Option<Announcement> {
        self.announcement
    }

    pub(super) fn supports(&self, capabilities: Capabilities) -> bool {
        self.announcement().is_some_and(|announced| announced.capabilities.contains(capabilities))
    }

    /// Returns the bookmarks once, even if there are none.
    pub(super) fn take_bookmarks(&mut self) -> Option<Vec<Bookmark>> {
        let is_first_call = !std::mem::replace(&mut self.are_bookmarks_taken, true);
        is_first_call.then(|| std::mem::take(&mut self.bookmarks))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unknown_capabilities_are_accepted_and_bookmarks_are_bounded() {
        let mut handshake = Handshake::default();
        let bookmark = ChildRecord::Bookmark(Bookmark { issuer: [1; 16], payload: [2; 96] });
        assert!(handshake.receive_record(bookmark.clone()).is_err());
        let announcement = Announcement { capabilities: Capabilities(!1), replica_id: [3; 16] };
        handshake.receive_record(ChildRecord::Announcement(announcement)).unwrap();
        assert!(!handshake.supports(Capabilities::REPEAT));
        let accepted = (0..100).take_while(|_| handshake.receive_record(bookmark.clone()).is_ok());
        assert_eq!(accepted.count(), MAX_BOOKMARKS);
    }
}
