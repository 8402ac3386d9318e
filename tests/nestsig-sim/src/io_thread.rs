//! The time that a node's steps take on a virtual machine whose host has other tenants.
//!
//! Unlike a [`Capacity`](crate::Capacity), this also delays heartbeats, and charges for each frame.

use std::time::Duration;

use nestsig_wire::{ChildRecord, decode_frame};
use rand::RngExt;

use crate::Simulation;
use crate::cluster::format_address;
use crate::driver::{Output, Socket};
use crate::process::ProcessId;

/// The one thread that runs all steps of a signer or a group.
#[derive(Clone, Copy, Debug)]
pub struct IoThread {
    /// The CPU time for each frame that it sends.
    pub frame_cost: Duration,
    /// The CPU time for each nonce or partial signature that it sends.
    pub record_cost: Duration,
    /// The share of the time in which the host runs other tenants. It must be below 1.
    pub steal_share: f64,
    /// The mean length of one such period.
    pub mean_steal_duration: Duration,
}

impl Simulation {
    /// Runs the steps of one replica of `name` on `thread`.
    pub fn set_io_thread(&mut self, name: &str, replica: usize, thread: IoThread) {
        self.io_threads.insert(format_address(name, replica), thread);
        self.checkers.capacity_limits.set_active(self.now, true);
    }

    /// Executes the `outputs` of a step of the process `id` when its thread has finished that step.
    pub(crate) fn finish_step(&mut self, id: ProcessId, outputs: Vec<Output>) {
        let Some(&thread) = self.io_threads.get(&self.processes[id].address) else {
            return outputs.into_iter().for_each(|output| self.execute_output(id, output));
        };
        let cost = outputs.iter().map(|output| compute_cost(&thread, output)).sum();
        let duration = cost + self.draw_steal_time(&thread, cost);
        self.processes[id].busy_until = self.now + duration;
        self.schedule_task(duration, move |simulation| {
            if simulation.processes[id].driver.is_some() {
                outputs.into_iter().for_each(|output| simulation.execute_output(id, output));
            }
        });
    }

    /// Draws how long `thread` waits for its core while it works for `cost`.
    fn draw_steal_time(&mut self, thread: &IoThread, cost: Duration) -> Duration {
        let mut draw_exponential = || -(1.0 - self.rng.random::<f64>()).ln();
        let mut remaining = cost.div_duration_f64(thread.mean_steal_duration) * thread.steal_share
            / (1.0 - thread.steal_share)
            - draw_exponential();
        let mut steal_time = Duration::ZERO;
        while remaining > 0.0 {
            steal_time += thread.mean_steal_duration.mul_f64(draw_exponential());
            remaining -= draw_exponential();
        }
        steal_time
    }
}

fn compute_cost(thread: &IoThread, output: &Output) -> Duration {
    let Output::Send(socket, frame) = output else { return Duration::ZERO };
    let is_charged = |record: &ChildRecord| {
        matches!(record, ChildRecord::Nonce { .. } | ChildRecord::PartialSignature { .. })
    };
    let record_count = match socket {
        Socket::Inbound(_) => decode_frame(frame.clone()).flatten().filter(is_charged).count(),
        Socket::Outbound(_) => 0,
    };
    thread.frame_cost + thread.record_cost * record_count as u32
}
