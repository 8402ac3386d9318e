//! Runs the sans-IO state machines of `nestsig-node` on real sockets, timers and threads.
//!
//! An [`IoThread`] drives one or more machines. Each machine's links are polled by the same task
//! that advances it, so a frame passes through no queue or thread switch between the socket and
//! the machine. Everything else reaches the machine through its [`Handle`].

mod background;
mod driver;
mod error;
#[cfg(feature = "fault-injection")]
pub mod fault;
mod handle;
mod huge_pages;
mod io_thread;
mod jobs;
mod link;
pub mod logging;
mod metrics;
mod monitoring;
mod network;
pub mod process;
mod timeline;
mod timer;
mod workers;

pub use driver::{MAX_DRAIN_DURATION, NodeOptions};
pub use error::{Error, Result};
pub use handle::Handle;
pub use io_thread::IoThread;
pub use link::MAX_QUEUED_BYTES;
pub use monitoring::{Dependency, Monitor};
pub use network::{AccessPolicy, OwnerIdentity};
pub use workers::WorkerPool;
