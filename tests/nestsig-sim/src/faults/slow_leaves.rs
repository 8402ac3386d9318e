//! Faults of single signing requests, and of single replies.

use std::time::Duration;

use bytes::Bytes;
use nestsig_wire::machine::{Event, LinkId};
use nestsig_wire::progress::PROGRESS_QUERY_FLAG;
use nestsig_wire::{ChildRecord, ParentRecord, Record, decode_frame, encode_frame};
use rand::RngExt;

use super::rewrite_frame;
use crate::Simulation;
use crate::driver::{Input, Socket};
use crate::process::ProcessId;

/// A delay that applies to each record independently.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordDelay {
    /// The probability of the delay, in percent.
    pub percent: u32,
    /// Its length.
    pub delay: Duration,
}

fn is_well_formed<R: Record>(frame: &Bytes) -> bool {
    decode_frame::<R>(frame.clone()).all(|record| record.is_ok())
}

impl Simulation {
    /// Returns the part of `frame` that the process `id` sends now, and schedules the rest.
    pub(crate) fn delay_replies(&mut self, id: ProcessId, socket: Socket, frame: Bytes) -> Bytes {
        let (Some(RecordDelay { percent, delay }), Socket::Inbound(_)) =
            (self.processes[id].faults.reply_delay, socket)
        else {
            return frame;
        };
        if !is_well_formed::<ChildRecord>(&frame) {
            return frame;
        }
        rewrite_frame(&frame, |record| match record {
            ChildRecord::PartialSignature { request_id, .. }
            | ChildRecord::NonceState { request_id, .. }
                if request_id & PROGRESS_QUERY_FLAG == 0 && self.rng.random_ratio(percent, 100) =>
            {
                let frame = encode_frame([record]);
                self.schedule_task(delay, move |simulation| {
                    simulation.transmit_frame(id, socket, frame)
                });
                Vec::new()
            }
            _ => vec![record],
        })
    }

    /// Returns the part of `frame` that the process `id` receives now, and schedules the rest.
    pub(crate) fn intercept_requests(
        &mut self,
        id: ProcessId,
        link: LinkId,
        frame: Bytes,
    ) -> Bytes {
        let faults = &self.processes[id].faults;
        let (request_delay, has_zero_timeouts) = (faults.request_delay, faults.has_zero_timeouts);
        let is_affected =
            request_delay.is_some() || has_zero_timeouts || faults.serial_signing.is_some();
        if !is_affected || !is_well_formed::<ParentRecord>(&frame) {
            return frame;
        }
        rewrite_frame(&frame, |mut record: ParentRecord| {
            let Some(request) = record.get_sign_request_mut() else { return vec![record] };
            if has_zero_timeouts {
                request.header.timeout = Duration::ZERO;
            }
            let delay = match (&mut self.processes[id].faults.serial_signing, request_delay) {
                (Some((duration, done_at)), _) => {
                    *done_at = self.now.max(*done_at) + *duration;
                    *done_at - self.now
                }
                (_, Some(held)) if self.rng.random_ratio(held.percent, 100) => held.delay,
                _ => return vec![record],
            };
            request.header.timeout = request.header.timeout.saturating_sub(delay);
            let event = Event::InboundFrame {
                link,
                frame: self.consume_reserved_nonces(id, encode_frame([record])),
            };
            self.schedule_task(delay, move |simulation| {
                if simulation.processes[id].connections.contains_key(&Socket::Inbound(link)) {
                    simulation.deliver_input(id, Input::Event(event));
                }
            });
            Vec::new()
        })
    }
}
