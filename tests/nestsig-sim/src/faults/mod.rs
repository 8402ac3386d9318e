//! Faults of one process or of its links.

mod frame_edit;
mod freeze;
mod misbehavior;
mod rollback;
mod slow_leaves;

use std::time::Duration;

use nestsig_node::signer::{Policy, SignerSettings};
use nestsig_wire::{ParentRecord, encode_frame};
use rand::seq::IndexedRandom;

pub use self::frame_edit::FrameEdit;
pub use self::misbehavior::Misbehavior;
pub(crate) use self::misbehavior::rewrite_frame;
pub use self::slow_leaves::RecordDelay;
use crate::Simulation;
use crate::cluster::{Role, format_address};
use crate::driver::{Input, NodeConfig, Socket};
use crate::process::ProcessId;
use crate::trace::format_variant;

/// A fault of one process. It lasts until [`Simulation::clear_faults`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The process stops at once and loses its memory.
    Crash,
    /// The process drains, stops and starts again.
    GracefulRestart,
    /// The process does not run, and its links stay open until their keepalives time out.
    Pause,
    /// No frame reaches or leaves the process.
    Partition,
    /// No frame leaves the process.
    OneWayPartition,
    /// One of its links delivers nothing and does not close.
    SilentLink,
    /// One of its links closes.
    LinkReset,
    /// Its links drop, duplicate and reorder frames.
    UnreliableLinks,
    /// Every frame that it sends takes this much longer.
    SlowNetwork(Duration),
    /// Each of its jobs takes up to this much longer.
    SlowJobs(Duration),
    /// Some of its partial signatures leave late.
    DelayedReplies(RecordDelay),
    /// Some of its signing requests wait before it signs them.
    HeldRequests(RecordDelay),
    /// It signs one request at a time, each in this long, like a device. Only scenarios use it.
    SerialSigning(Duration),
    /// It claims that each signing request has no time left. Only scenarios use it.
    ZeroTimeouts,
    /// It deviates from the protocol.
    Dishonest(Misbehavior),
    /// A further parent requests all the nonces that it can get, and never uses them.
    AbandonedNonces,
    /// The signer's policy refuses every request.
    Freeze,
    /// The signer's memory returns to an earlier step, with its random state and its open links.
    MemoryRollback,
    /// As [`Self::MemoryRollback`], but the original runs on beside the copy.
    MemoryClone,
    /// The coordinator restarts with an old replica of the store, and is unready for a while.
    OldDisk,
}

impl Fault {
    /// Lists every fault, with `delay` for those that take one.
    pub(crate) fn list_all(delay: Duration) -> Vec<Self> {
        let mut faults = vec![
            Self::Crash,
            Self::GracefulRestart,
            Self::Pause,
            Self::Partition,
            Self::OneWayPartition,
            Self::SilentLink,
            Self::LinkReset,
            Self::UnreliableLinks,
            Self::SlowNetwork(delay),
            Self::SlowJobs(delay),
            Self::DelayedReplies(RecordDelay { percent: 30, delay }),
            Self::HeldRequests(RecordDelay { percent: 30, delay }),
            Self::AbandonedNonces,
            Self::Freeze,
            Self::MemoryRollback,
            Self::MemoryClone,
            Self::OldDisk,
        ];
        faults.extend(Misbehavior::ALL.map(Self::Dishonest));
        faults
    }

    pub(crate) fn applies_to(self, role: Role) -> bool {
        match self {
            Self::Freeze | Self::MemoryRollback | Self::MemoryClone => role == Role::Signer,
            Self::AbandonedNonces
            | Self::DelayedReplies(_)
            | Self::HeldRequests(_)
            | Self::ZeroTimeouts => role.is_child(),
            Self::OldDisk => role == Role::Coordinator,
            Self::Dishonest(misbehavior) => misbehavior.applies_to(role),
            _ => true,
        }
    }

    pub(crate) fn format_name(self) -> String {
        match self {
            Self::Dishonest(misbehavior) => format_variant(&misbehavior),
            _ => format_variant(&self),
        }
    }
}

/// The lasting effects of the faults of one process.
#[derive(Default)]
pub(crate) struct ActiveFaults {
    pub is_paused: bool,
    pub blocks_sending: bool,
    pub blocks_receiving: bool,
    pub has_unreliable_links: bool,
    pub send_delay: Duration,
    pub job_delay: Duration,
    pub replication_lag: Duration,
    reply_delay: Option<RecordDelay>,
    request_delay: Option<RecordDelay>,
    /// The time that one signing request takes, and when the last one that has arrived is done.
    serial_signing: Option<(Duration, Duration)>,
    has_zero_timeouts: bool,
    misbehavior: Option<Misbehavior>,
    frame_edit: Option<FrameEdit>,
    is_frozen: bool,
}

impl ActiveFaults {
    pub(crate) fn is_reachable(&self) -> bool {
        !(self.is_paused || self.blocks_sending || self.blocks_receiving)
    }
}

impl Simulation {
    /// Applies `fault` to one replica of `name`, if that is running.
    pub fn inject_fault(&mut self, name: &str, replica: usize, fault: Fault) {
        let Some(&id) = self.find_processes(&format_address(name, replica)).choose(&mut self.rng)
        else {
            return;
        };
        self.print_process_trace(id, || format!("fault {fault:?}"));
        self.increment_count(format!("fault {}", fault.format_name()));
        self.checkers.faults.record_start(self.now, name, replica, fault);
        let socket = Vec::from_iter(self.processes[id].connections.keys())
            .choose(&mut self.rng)
            .map(|socket| **socket);
        let faults = &mut self.processes[id].faults;
        match fault {
            Fault::Crash => self.kill_process(id),
            Fault::GracefulRestart => {
                self.processes[id].drain_started_at.get_or_insert(self.now);
                self.deliver_input(id, Input::BeginShutdown);
            }
            Fault::Pause => faults.is_paused = true,
            Fault::Partition => (faults.blocks_sending, faults.blocks_receiving) = (true, true),
            Fault::OneWayPartition => faults.blocks_sending = true,
            Fault::SilentLink => {
                if let Some(connection) = socket.and_then(|socket| self.get_connection(id, socket))
                {
                    connection.is_silent = true;
                }
            }
            Fault::LinkReset => socket.into_iter().for_each(|socket| self.close_socket(id, socket)),
            Fault::UnreliableLinks => faults.has_unreliable_links = true,
            Fault::SlowNetwork(delay) => faults.send_delay = delay,
            Fault::SlowJobs(delay) => faults.job_delay = delay,
            Fault::DelayedReplies(delay) => faults.reply_delay = Some(delay),
            Fault::HeldRequests(delay) => faults.request_delay = Some(delay),
            Fault::SerialSigning(duration) => faults.serial_signing = Some((duration, self.now)),
            Fault::ZeroTimeouts => faults.has_zero_timeouts = true,
            Fault::Dishonest(misbehavior) => {
                faults.misbehavior = Some(misbehavior);
                self.checkers.dishonest_nodes.insert(name.into());
            }
            Fault::AbandonedNonces => self.request_unlimited_nonces(id),
            Fault::Freeze => {
                faults.is_frozen = true;
                let policy = Policy { is_frozen: true, ..Policy::default() };
                let settings =
                    SignerSettings { policy, ..self.cluster.create_signer_settings(name, replica) };
                let config = NodeConfig::Signer(settings, self.cluster.derive_secret_key(name));
                self.deliver_input(id, Input::Reconfigure(Box::new(config)));
            }
            Fault::MemoryClone => self.copy_signer(id),
            Fault::MemoryRollback => {
                self.kill_process(id);
                self.copy_signer(id);
            }
            Fault::OldDisk => self.restart_with_old_disk(id),
        }
    }

    /// Ends every fault of one replica of `name`, and leaves exactly one process of it running.
    pub fn clear_faults(&mut self, name: &str, replica: usize) {
        self.checkers.faults.record_end(self.now, name, replica);
        let ids = self.find_processes(&format_address(name, replica));
        let Some(&id) = ids.choose(&mut self.rng) else {
            return self.start_process_if_absent(name, replica);
        };
        ids.into_iter().filter(|other| *other != id).for_each(|other| self.kill_process(other));
        self.print_process_trace(id, || "faults end".into());
        let faults = std::mem::take(&mut self.processes[id].faults);
        if faults.is_paused {
            self.processes[id].resumed_at = self.now;
            self.request_step(id, self.now);
            self.dispatch_jobs(id);
        }
        if faults.is_frozen {
            self.deliver_input(
                id,
                Input::Reconfigure(Box::new(self.cluster.create_config(name, replica))),
            );
        }
        for (socket, connection_id) in self.processes[id].connections.clone() {
            if self.network.connections[&connection_id].is_corrupted {
                self.close_socket(id, socket);
            }
        }
        self.retry_blocked_segments();
    }

    pub(crate) fn mark_corrupted(&mut self, id: ProcessId, socket: Socket) {
        if let Some(connection) = self.get_connection(id, socket) {
            connection.is_corrupted = true;
        }
    }

    fn request_unlimited_nonces(&mut self, id: ProcessId) {
        let enrollments = self.cluster.create_enrollments(&self.processes[id].name);
        let parent_keys =
            enrollments.iter().map(|entry| entry.key_path.parent_key().to_bytes()).collect();
        let records = [
            ParentRecord::Hello { parent_keys },
            ParentRecord::Refill { count: u32::MAX, is_urgent: true },
        ];
        let connection_id = self.allocate_connection_id();
        let socket = self.accept_connection(connection_id, id, "abandoning-parent");
        self.mark_corrupted(id, socket);
        self.inject_frame(id, socket, encode_frame(records));
    }

    /// Stops or resumes the reservations of one replica of the signer or group `name`.
    pub fn set_cordoned(&mut self, name: &str, replica: usize, is_cordoned: bool) {
        for id in self.find_processes(&format_address(name, replica)) {
            self.deliver_input(id, Input::SetCordoned(is_cordoned));
        }
    }

    /// Tells the coordinator `replica` whether its store is ready.
    pub fn set_store_ready(&mut self, replica: usize, is_ready: bool) {
        for id in self.find_processes(&format_address(crate::COORDINATOR, replica)) {
            self.deliver_input(id, Input::SetStoreReady(is_ready));
        }
    }

    /// Local reads stay stale after the coordinator is ready again, which is worse than the real
    /// rejoin guard allows.
    fn restart_with_old_disk(&mut self, id: ProcessId) {
        let (name, replica) = (self.processes[id].name.clone(), self.processes[id].replica);
        self.kill_process(id);
        self.start_process_if_absent(&name, replica);
        let id = self.processes.len() - 1;
        self.processes[id].faults.replication_lag = self.draw_delay(self.now);
        self.deliver_input(id, Input::SetStoreReady(false));
        let delay = self.draw_delay(Duration::from_millis(500));
        self.schedule_task(delay, move |simulation| {
            simulation.deliver_input(id, Input::SetStoreReady(true))
        });
    }
}
