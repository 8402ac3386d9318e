//! What one slot says about a reserved nonce, and how two replicas' entries merge.

use std::cmp::Ordering;
use std::sync::Arc;

/// The issuer's salt, followed by its description of the reservation.
pub(super) type Name = Arc<[u8]>;
/// The hash of a public nonce and the only session values that it may sign.
pub(crate) type Binding = [u8; 32];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) enum State {
    Open(Name),
    Bound(Name, Binding),
    #[default]
    Closed,
}

/// Every slot starts closed, at version 0.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Entry {
    pub(super) version: u64,
    pub(super) state: State,
}

impl Entry {
    pub(super) fn get_name(&self) -> Option<&Name> {
        match &self.state {
            State::Open(name) | State::Bound(name, _) => Some(name),
            State::Closed => None,
        }
    }

    /// Returns the least entry that follows both. Within a version, an open entry precedes the bound ones of its
    /// name, and the closed one follows all. So neither the order nor a repetition of merges matters.
    pub(super) fn merge(&self, other: &Self) -> Self {
        match (self.version.cmp(&other.version), &self.state, &other.state) {
            (Ordering::Greater, ..) => self.clone(),
            (Ordering::Less, ..) => other.clone(),
            _ if self == other => self.clone(),
            (_, State::Open(left), State::Bound(right, _)) if left == right => other.clone(),
            (_, State::Bound(left, _), State::Open(right)) if left == right => self.clone(),
            _ => Self { version: self.version, state: State::Closed },
        }
    }
}
