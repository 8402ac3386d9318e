//! A seeded simulator that runs the production state machines under faults in virtual time.
//!
//! [`Simulation`] replaces the runtime, the network and the record store, and checks every input and
//! output of every process. A checker reports a violation by panicking. [`run_seed`] derives a
//! cluster, a workload and a fault schedule from one number; scenario tests script their own.

mod calls;
mod capabilities;
mod capacity;
mod checkers;
mod cluster;
mod driver;
mod faults;
mod io_thread;
mod members;
mod network;
mod peer_statuses;
mod planted_bugs;
mod process;
mod reference;
mod retention;
mod seeded_run;
mod simulation;
mod store;
mod store_history;
mod store_witnesses;
mod trace;
mod workload;

pub use calls::{CallEntry, CallIndex};
pub use capacity::Capacity;
pub use checkers::RecordShape;
pub use cluster::{COORDINATOR, ClusterSpec, WITNESS};
pub use faults::{Fault, FrameEdit, Misbehavior, RecordDelay};
pub use io_thread::IoThread;
pub use members::{MemberFault, StartMembers, StoreMembers};
pub use planted_bugs::PlantedBug;
pub use seeded_run::{RunSummary, run_seed, run_seeds};
pub use simulation::{Options, Simulation, Timing};
pub use store::StoreFault;
pub use store_history::{RemovedSafeguard, run_store_seed};
