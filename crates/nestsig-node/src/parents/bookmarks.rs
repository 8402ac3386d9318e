//! The bookmarks that a node keeps for its parents.

use std::collections::BTreeMap;
use std::sync::Arc;

use nestsig_wire::machine::LinkId;
use nestsig_wire::{Bookmark, MAX_BOOKMARKS};

type Listener = Box<dyn Fn(&Bookmarks) + Send>;

/// The latest bookmark of each issuer, by the name of the parent that sent it.
#[derive(Default)]
pub struct Bookmarks {
    /// Each with the link on which it arrived, least recently updated first.
    by_parent: BTreeMap<Arc<str>, Vec<(LinkId, Bookmark)>>,
    listener: Option<Listener>,
}

impl Bookmarks {
    /// Sets the function that is called after each change. It must not block.
    pub fn set_listener(&mut self, listener: impl Fn(&Self) + Send + 'static) {
        self.listener = Some(Box::new(listener));
    }

    /// Inserts an element of an earlier process's [`Self::list_bookmarks`].
    pub fn restore_bookmark(&mut self, parent_name: &Arc<str>, bookmark: Bookmark) {
        self.insert(parent_name, LinkId(0), bookmark);
    }

    /// Returns each bookmark with its parent's name, least recently updated first.
    pub fn list_bookmarks(&self) -> impl Iterator<Item = (Arc<str>, Bookmark)> {
        let names = self.by_parent.keys();
        names.flat_map(|name| self.iter(name).map(|bookmark| (name.clone(), bookmark)))
    }

    pub(super) fn insert(&mut self, parent_name: &Arc<str>, link: LinkId, bookmark: Bookmark) {
        let entries = self.by_parent.entry(parent_name.clone()).or_default();
        match entries.iter().position(|(_, kept)| kept.issuer == bookmark.issuer) {
            // It was in transit on a link that the issuer has since replaced.
            Some(index) if entries[index].0 > link => return,
            Some(index) => _ = entries.remove(index),
            None if entries.len() == MAX_BOOKMARKS => _ = entries.remove(0),
            None => {}
        }
        entries.push((link, bookmark));
        self.listener.iter().for_each(|listener| listener(self));
    }

    pub(super) fn iter(&self, parent_name: &str) -> impl Iterator<Item = Bookmark> + use<'_> {
        self.by_parent.get(parent_name).into_iter().flatten().map(|(_, bookmark)| *bookmark)
    }
}
