//! The bookmarks that a node keeps for its parents.

use std::collections::BTreeMap;

use crate::machine::LinkId;
use crate::wire::{Bookmark, MAX_BOOKMARKS};

/// The latest bookmark of each issuer, by the index of the parent identity that sent it.
#[derive(Default)]
pub(super) struct Bookmarks {
    /// Each with the link on which it arrived, least recently updated first.
    by_parent: BTreeMap<usize, Vec<(LinkId, Bookmark)>>,
}

impl Bookmarks {
    pub(super) fn insert(&mut self, parent_index: usize, link: LinkId, bookmark: Bookmark) {
        let entries = self.by_parent.entry(parent_index).or_default();
        match entries.iter().position(|(_, kept)| kept.issuer == bookmark.issuer) {
            // It was in transit on a link that the issuer has since replaced.
            Some(index) if entries[index].0 > link => return,
            Some(index) => _ = entries.remove(index),
            None if entries.len() == MAX_BOOKMARKS => _ = entries.remove(0),
            None => {}
        }
        entries.push((link, bookmark));
    }

    pub(super) fn iter(&self, parent_index: usize) -> impl Iterator<Item = Bookmark> {
        self.by_parent.get(&parent_index).into_iter().flatten().map(|(_, bookmark)| *bookmark)
    }
}
