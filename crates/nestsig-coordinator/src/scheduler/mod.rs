//! Decides when each task gets its round on the tree.

pub(crate) mod dispatcher;
pub(crate) mod pacing;
pub(crate) mod rounds;
pub(crate) mod slots;
mod waits;
