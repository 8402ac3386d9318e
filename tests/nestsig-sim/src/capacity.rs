//! A limit on the work that a process can do per second.
//!
//! A job is an opaque closure, so its cost is taken from records. A signer's job takes the time of the
//! signing requests that precede it and have not expired. Any other cost follows the records that it leads
//! to, and later jobs queue behind it. Work that a node drops is therefore cheap, as it is in reality.
//!
//! A group runs several jobs per attempt, so its job delay, which is no CPU time, passes before a job queues for a core.

use std::collections::VecDeque;
use std::time::Duration;

use nestsig_wire::machine::Event;
use nestsig_wire::{ChildRecord, ParentRecord, decode_frame};

use crate::cluster::Role;
use crate::driver::{Input, Output, Socket};
use crate::process::ProcessId;
use crate::{Simulation, Timing};

/// The cores of one process and the cost of its work.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    /// The number of jobs that run at once.
    pub core_count: u32,
    /// The CPU time for each nonce that the process issues.
    pub nonce_cost: Duration,
    /// The CPU time for each partial signature or failure that it sends, or at a coordinator for
    /// each attempt.
    pub signing_cost: Duration,
    /// The CPU time for each check or query that it answers. Only its jobs wait for that time.
    pub check_cost: Duration,
}

impl Capacity {
    /// Returns the capacity at which `core_count` cores serve `rate_per_s` attempts per second.
    pub fn from_rate(rate_per_s: u32, core_count: u32) -> Self {
        let cost = Duration::from_secs(core_count.into()) / rate_per_s;
        Self {
            core_count,
            nonce_cost: cost / 2,
            signing_cost: cost / 2,
            check_cost: Duration::ZERO,
        }
    }
}

/// The jobs of one process that wait for a core.
#[derive(Default)]
pub(crate) struct JobQueue {
    /// Each job's serial number, and the deadlines of the signing requests that it pays for.
    jobs: VecDeque<(u64, Vec<Duration>)>,
    /// The deadlines of the signing requests since the latest job.
    request_deadlines: Vec<Duration>,
    /// The time until which the charged work occupies every core.
    busy_until: Duration,
    running_count: u32,
    is_dispatch_scheduled: bool,
    last_charged_request_id: u64,
}

impl Simulation {
    /// Limits every process of `name`, also after a restart.
    pub fn set_capacity(&mut self, name: &str, capacity: Capacity) {
        self.capacities.insert(name.into(), capacity);
        self.checkers.capacity_limits.set_active(self.now, true);
    }

    /// Gives each signer `capacity`, and each group and coordinator four times as much.
    pub fn set_cluster_capacity(&mut self, capacity: Capacity) {
        for (name, role) in self.cluster.roles.clone() {
            let core_count = capacity.core_count * if role == Role::Signer { 1 } else { 4 };
            self.set_capacity(&name, Capacity { core_count, ..capacity });
        }
    }

    /// Makes all further work free.
    pub fn clear_capacities(&mut self) {
        self.capacities.clear();
        self.checkers.capacity_limits.set_active(self.now, false);
    }

    pub(crate) fn start_job(&mut self, id: ProcessId, serial_number: u64) {
        let deadlines = std::mem::take(&mut self.processes[id].job_queue.request_deadlines);
        if !self.capacities.contains_key(&self.processes[id].name) {
            return self.deliver_after_job_delay(id, Input::FinishJob(serial_number));
        }
        let enqueue_job = move |simulation: &mut Self| {
            simulation.processes[id].job_queue.jobs.push_back((serial_number, deadlines));
            simulation.dispatch_jobs(id);
        };
        if self.processes[id].role != Role::Group {
            return enqueue_job(self);
        }
        let delay = self.draw_job_delay(id);
        self.schedule_task(delay, enqueue_job);
    }

    /// Notes the signing requests that `input` brings to a signer.
    pub(crate) fn record_signing_requests(&mut self, id: ProcessId, input: &Input) {
        let process = &mut self.processes[id];
        if let (Role::Signer, Input::Event(Event::InboundFrame { frame, .. })) =
            (process.role, input)
            && self.capacities.contains_key(&process.name)
        {
            for mut record in decode_frame::<ParentRecord>(frame.clone()).flatten() {
                if let Some(request) = record.get_sign_request_mut() {
                    process.job_queue.request_deadlines.push(self.now + request.header.timeout);
                }
            }
        }
    }

    /// Charges the process `id` for the work behind `output`.
    pub(crate) fn charge_output(&mut self, id: ProcessId, output: &Output) {
        let process = &mut self.processes[id];
        let (Some(capacity), Output::Send(socket, frame)) =
            (self.capacities.get(&process.name), output)
        else {
            return;
        };
        let (queue, mut cost) = (&mut process.job_queue, Duration::ZERO);
        if process.role == Role::Coordinator {
            for mut record in decode_frame::<ParentRecord>(frame.clone()).flatten() {
                if let Some(request) = record.get_sign_request_mut()
                    && request.header.request_id > queue.last_charged_request_id
                {
                    queue.last_charged_request_id = request.header.request_id;
                    cost += capacity.signing_cost;
                }
            }
        } else if process.role.is_child()
            && matches!(socket, Socket::Inbound(_))
            && !socket.is_replica_link()
        {
            for record in decode_frame(frame.clone()).flatten() {
                match record {
                    ChildRecord::Nonce { .. } => cost += capacity.nonce_cost,
                    ChildRecord::NonceState { .. } => cost += capacity.check_cost,
                    ChildRecord::Failure { .. } => cost += capacity.signing_cost,
                    _ => {}
                }
            }
            let signature_count = std::mem::take(&mut process.issued_nonces.new_signature_count);
            if process.role == Role::Group {
                cost += capacity.signing_cost * signature_count;
            }
        }
        queue.busy_until = queue.busy_until.max(self.now) + cost / capacity.core_count;
    }

    /// Starts the queued jobs for which a core is free.
    pub(crate) fn dispatch_jobs(&mut self, id: ProcessId) {
        loop {
            let process = &mut self.processes[id];
            let capacity = self.capacities.get(&process.name);
            let core_count = capacity.map_or(u32::MAX, |capacity| capacity.core_count);
            let queue = &mut process.job_queue;
            if process.faults.is_paused
                || queue.running_count >= core_count
                || queue.is_dispatch_scheduled
            {
                return;
            }
            let Some((serial_number, deadlines)) = queue.jobs.front() else { return };
            if queue.busy_until > self.now {
                queue.is_dispatch_scheduled = true;
                let delay = queue.busy_until - self.now;
                return self.schedule_task(delay, move |simulation| {
                    simulation.processes[id].job_queue.is_dispatch_scheduled = false;
                    simulation.dispatch_jobs(id);
                });
            }
            let request_count =
                deadlines.iter().filter(|deadline| **deadline > self.now).count() as u32;
            let cost = capacity.map_or(Duration::ZERO, |capacity| capacity.signing_cost)
                * request_count
                / core_count;
            let input = Input::FinishJob(*serial_number);
            queue.jobs.pop_front();
            queue.busy_until = self.now + cost;
            queue.running_count += 1;
            // A coordinator issues no nonce, so the two jobs of an attempt may take that part of its cost.
            let max_occupancy = (capacity.filter(|_| process.role == Role::Coordinator))
                .map_or(Duration::MAX, |capacity| capacity.nonce_cost / 2);
            let occupancy = if process.role != Role::Group {
                self.schedule_task(cost, move |simulation| {
                    simulation.deliver_after_job_delay(id, input)
                });
                // A signing job is paid for. After any other, the core stays taken until its records are charged.
                let Timing { job, network, wakeup, .. } = self.timing;
                let charge_delay = job + 2 * network + 3 * wakeup;
                if request_count > 0 { cost } else { charge_delay.min(max_occupancy) }
            } else {
                // The step that takes the result is charged for its records before the core is freed.
                self.deliver_input(id, input);
                self.request_step(id, self.now);
                Duration::ZERO
            };
            self.schedule_task(occupancy, move |simulation| {
                simulation.processes[id].job_queue.running_count -= 1;
                simulation.dispatch_jobs(id);
            });
        }
    }
}
