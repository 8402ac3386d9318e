//! What a replica says about itself when its link opens.

use nestsig_wire::{Announcement, Capabilities, ChildRecord};

/// The records that precede a child's hello on one link. An older child sends none.
#[derive(Debug, Default)]
pub(super) struct Handshake {
    announcement: Option<Announcement>,
}

impl Handshake {
    /// Consumes a record that arrived before the hello.
    pub(super) fn receive_record(&mut self, record: ChildRecord) -> Result<(), String> {
        match record {
            ChildRecord::Announcement(announcement) if self.announcement.is_none() => {
                self.announcement = Some(announcement);
            }
            ChildRecord::Ignored if self.announcement.is_some() => {}
            _ => return Err("expected a hello, after at most an announcement".into()),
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
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unknown_capabilities_and_ignored_records_are_accepted() {
        let mut handshake = Handshake::default();
        assert!(handshake.receive_record(ChildRecord::Ignored).is_err());
        let announcement = Announcement { capabilities: Capabilities(!1), replica_id: [3; 16] };
        handshake.receive_record(ChildRecord::Announcement(announcement)).unwrap();
        assert!(!handshake.supports(Capabilities::REPEAT));
        handshake.receive_record(ChildRecord::Ignored).unwrap();
    }
}
