//! Restores a signer's memory by replaying a prefix of its inputs from its seed.

use std::collections::BTreeSet;
use std::time::Duration;

use nestsig_wire::ParentRecord;
use nestsig_wire::machine::Event;
use rand::RngExt;

use super::rewrite_frame;
use crate::Simulation;
use crate::driver::{Input, Output, Socket};
use crate::process::ProcessId;

/// How long the links in a snapshot stay open after it is restored, at most.
const MAX_RESTORED_LINK_LIFETIME: Duration = Duration::from_secs(1);

impl Simulation {
    /// Starts a copy of the signer `original` as it was after a random earlier step.
    ///
    /// The copy's links are still open. Its parents repeat what they sent to the original since,
    /// with altered signing requests, and its witness links repeat the original's replies.
    pub(super) fn copy_signer(&mut self, original: ProcessId) {
        let process = &self.processes[original];
        let (name, ancestor, mut prefix) =
            (process.name.clone(), process.ancestor, process.input_log.clone());
        let id = self.create_process(
            &name,
            process.replica,
            process.initial_config.clone(),
            process.seed,
        );
        self.processes[id].ancestor = ancestor;
        self.checkers.copied_signers.insert(name.clone());

        let max_distance = [16, 128, usize::MAX][self.rng.random_range(0..3)].min(prefix.len());
        let max_length = prefix.len() - self.rng.random_range(0..=max_distance);
        let last_step =
            prefix[..max_length].iter().rposition(|(_, input)| matches!(input, Input::Advance));
        let suffix = prefix.split_off(last_step.map_or(0, |index| index + 1));
        for socket in self.replay_inputs(id, prefix) {
            self.restore_socket(id, socket);
        }
        self.record_copy(id);
        // The snapshot may predate a change of the policy or of the enrollments.
        let config = self.cluster.create_config(&name, self.processes[id].replica);
        self.deliver_input(id, Input::Reconfigure(Box::new(config)));
        self.repeat_frames(id, suffix);
    }

    /// Brings the new process `id` to the state after `inputs`, and returns its open sockets.
    fn replay_inputs(&mut self, id: ProcessId, inputs: Vec<(Duration, Input)>) -> BTreeSet<Socket> {
        let (mut sockets, mut jobs) = (BTreeSet::new(), BTreeSet::new());
        for (time, input) in inputs {
            match &input {
                Input::Event(Event::InboundOpened { link, .. }) => {
                    _ = sockets.insert(Socket::Inbound(*link))
                }
                Input::Event(Event::InboundClosed { link }) => {
                    _ = sockets.remove(&Socket::Inbound(*link))
                }
                Input::Event(Event::OutboundOpened { peer }) => {
                    _ = sockets.insert(Socket::Outbound(*peer))
                }
                Input::Event(Event::OutboundClosed { peer }) => {
                    _ = sockets.remove(&Socket::Outbound(*peer))
                }
                Input::FinishJob(serial_number) => _ = jobs.remove(serial_number),
                Input::BeginShutdown => self.processes[id].drain_started_at = Some(self.now),
                _ => {}
            }
            for output in self.apply_input(id, time, input) {
                match output {
                    Output::StartJob(serial_number) => _ = jobs.insert(serial_number),
                    Output::Connect(peer, address) => {
                        _ = self.processes[id].dialed_addresses.insert(peer, address)
                    }
                    _ => {}
                }
            }
        }
        jobs.into_iter()
            .for_each(|serial_number| self.execute_output(id, Output::StartJob(serial_number)));
        for peer in self.processes[id].dialed_addresses.clone().into_keys() {
            if !sockets.contains(&Socket::Outbound(peer)) {
                self.schedule_dial(id, peer);
            }
        }
        sockets
    }

    fn restore_socket(&mut self, id: ProcessId, socket: Socket) {
        let connection_id = self.open_socket(id, socket);
        self.mark_corrupted(id, socket);
        // Half of the restored witness links reach the live witness, as the socket of a fork does.
        if let Socket::Outbound(peer) = socket
            && self.rng.random()
            && let Some(witness) =
                self.choose_acceptor(&self.processes[id].dialed_addresses[&peer].clone())
        {
            self.accept_connection(connection_id, witness, &self.processes[id].name.clone());
        }
        let lifetime = self.draw_delay(MAX_RESTORED_LINK_LIFETIME);
        self.schedule_task(lifetime, move |simulation| simulation.close_socket(id, socket));
    }

    fn repeat_frames(&mut self, id: ProcessId, inputs: Vec<(Duration, Input)>) {
        let mut delay = Duration::ZERO;
        for (_, input) in inputs {
            let (socket, frame) = match input {
                Input::Event(Event::OutboundFrame { peer, frame }) => {
                    (Socket::Outbound(peer), frame)
                }
                Input::Event(Event::InboundFrame { link, frame }) => {
                    let frame = rewrite_frame(&frame, |mut record: ParentRecord| {
                        if let Some(request) = record.get_sign_request_mut()
                            && self.rng.random()
                        {
                            let original = request.context.clone();
                            self.alter_request(request);
                            if request.context != original {
                                let name = self.processes[id].name.clone();
                                self.checkers.altered_requests.insert((name, original.message));
                            }
                        }
                        vec![record]
                    });
                    (Socket::Inbound(link), frame)
                }
                Input::ReplicaFrame(socket, frame) => (socket, frame),
                _ => continue,
            };
            // TLS rejects a recorded frame on any link that was opened after the snapshot.
            let Some(&connection_id) = self.processes[id].connections.get(&socket) else {
                continue;
            };
            delay += self.draw_delay((self.timing.job + self.timing.wakeup) * 3);
            self.schedule_task(delay, move |simulation| {
                if simulation.processes[id].connections.get(&socket) == Some(&connection_id) {
                    simulation.inject_frame(id, socket, frame);
                }
            });
        }
    }
}
