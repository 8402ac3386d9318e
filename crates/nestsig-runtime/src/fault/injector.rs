//! Applies a node's faults to the records that it exchanges with its parents.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use nestsig_wire::machine::{Action, Event, LinkId, StateMachine};
use nestsig_wire::{ChildRecord, FRAME_SPLIT_BYTES, Record, decode_frame};
use rand::RngExt;
use rand::rngs::SmallRng;

use super::capture::CaptureWriter;
use super::hold::HeldRequests;
use super::{CAPTURE_DIRECTORY_VARIABLE, CaptureKind, Fault};
use crate::Result;
use crate::network::Network;

/// Further records are sent without a delay.
const MAX_DELAYED_RECORDS: usize = 1 << 18;

pub(crate) struct Injector {
    slow_probability: f64,
    delay: Duration,
    corrupt_probability: f64,
    /// Keyed by the time to send and a sequence number.
    delayed_records: BTreeMap<(Instant, u64), (LinkId, ChildRecord)>,
    sequence_number: u64,
    held_requests: HeldRequests,
    /// The links from the node's other replicas, which carry no records. A frame may follow a link's end.
    replica_links: BTreeSet<LinkId>,
    random: SmallRng,
    capture: Option<CaptureWriter>,
}

impl Injector {
    pub(crate) fn new(node_name: &str) -> Result<Self> {
        let capture = std::env::var_os(CAPTURE_DIRECTORY_VARIABLE)
            .map(|directory| CaptureWriter::create(Path::new(&directory), node_name));
        Ok(Self {
            slow_probability: 0.0,
            delay: Duration::ZERO,
            corrupt_probability: 0.0,
            delayed_records: BTreeMap::new(),
            sequence_number: 0,
            held_requests: HeldRequests::default(),
            replica_links: BTreeSet::new(),
            random: rand::make_rng(),
            capture: capture.transpose()?,
        })
    }

    pub(crate) fn set_fault(&mut self, now: Instant, fault: Fault) {
        tracing::warn!(?fault, "fault injection changed");
        match fault {
            Fault::Slow { probability, delay_ms } => {
                (self.slow_probability, self.delay) =
                    (probability, Duration::from_millis(delay_ms));
            }
            Fault::Hold { probability, delay_ms } => {
                self.held_requests.configure(probability, Duration::from_millis(delay_ms));
            }
            Fault::Corrupt { probability } => self.corrupt_probability = probability,
            Fault::Clear {} => {
                self.held_requests.configure(0.0, Duration::ZERO);
                (self.slow_probability, self.corrupt_probability) = (0.0, 0.0);
                let records = std::mem::take(&mut self.delayed_records).into_iter();
                self.delayed_records =
                    records.map(|((_, number), record)| ((now, number), record)).collect();
            }
        }
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Instant> {
        let reply_due_at = self.delayed_records.first_key_value().map(|((time, _), _)| *time);
        reply_due_at.into_iter().chain(self.held_requests.get_next_timeout()).min()
    }

    /// Returns the machine's next input: a held request that is due, or else what remains of the
    /// next event of `network`.
    pub(crate) fn pop_event(&mut self, now: Instant, network: &mut Network) -> Option<Event> {
        if let Some(event) = self.held_requests.pop_due_event(now) {
            self.capture_event(&event);
            return Some(event);
        }
        let mut event = network.pop_event()?;
        match &mut event {
            Event::InboundOpened { link, peer_name } if network.is_replica_name(peer_name) => {
                self.replica_links.insert(*link);
                return Some(event);
            }
            Event::InboundFrame { link, .. } | Event::InboundClosed { link }
                if self.replica_links.contains(link) =>
            {
                return Some(event);
            }
            Event::InboundFrame { link, frame } => {
                let received = std::mem::take(frame);
                *frame = self.held_requests.filter_frame(now, *link, received, &mut self.random);
            }
            Event::InboundClosed { link } => self.held_requests.remove_link(*link),
            _ => {}
        }
        self.capture_event(&event);
        Some(event)
    }

    fn capture_event(&mut self, event: &Event) {
        let Some(capture) = &mut self.capture else { return };
        match event {
            Event::InboundOpened { link, peer_name } => {
                capture.append_entry(CaptureKind::Opened, *link, peer_name.as_bytes());
            }
            Event::InboundFrame { link, frame } => {
                capture.append_entry(CaptureKind::Received, *link, frame)
            }
            Event::InboundClosed { link } => capture.append_entry(CaptureKind::Closed, *link, &[]),
            _ => {}
        }
    }

    /// Captures and alters the frames in `actions`, and adds the delayed records that are due.
    pub(crate) fn intercept_actions<M: StateMachine>(
        &mut self,
        now: Instant,
        actions: &mut Vec<Action<M>>,
    ) {
        let due_frames = self.take_due_frames(now);
        actions.retain_mut(|action| {
            let Action::SendInbound { link, frame } = action else { return true };
            if self.replica_links.contains(link) {
                return true;
            }
            if let Some(capture) = &mut self.capture {
                capture.append_entry(CaptureKind::Released, *link, frame);
            }
            if self.slow_probability > 0.0
                || self.corrupt_probability > 0.0
                || !self.delayed_records.is_empty()
            {
                *frame = self.alter_frame(now, *link, frame.clone());
            }
            !frame.is_empty()
        });
        let due_frames = due_frames.into_iter();
        actions.splice(..0, due_frames.map(|(link, frame)| Action::SendInbound { link, frame }));
    }

    fn take_due_frames(&mut self, now: Instant) -> Vec<(LinkId, Bytes)> {
        let (mut frames, mut buffers) = (Vec::new(), BTreeMap::<_, BytesMut>::new());
        for (_, (link, record)) in self.delayed_records.extract_if(..=(now, u64::MAX), |_, _| true)
        {
            let buffer = buffers.entry(link).or_default();
            if buffer.len() >= FRAME_SPLIT_BYTES {
                frames.push((link, buffer.split().freeze()));
            }
            record.encode(buffer);
        }
        frames.extend(buffers.into_iter().map(|(link, buffer)| (link, buffer.freeze())));
        frames
    }

    fn alter_frame(&mut self, now: Instant, link: LinkId, frame: Bytes) -> Bytes {
        let mut buffer = BytesMut::with_capacity(frame.len());
        for record in decode_frame(frame.clone()) {
            let Ok(mut record) = record else { return frame };
            if let ChildRecord::PartialSignature { signature, .. } = &mut record
                && self.random.random_bool(self.corrupt_probability)
            {
                // The change is random, so that errors of two nodes do not cancel in a sum.
                self.random.fill(&mut signature[16..]);
            }
            match record {
                ChildRecord::Announcement(_) | ChildRecord::Ignored | ChildRecord::Hello { .. } => {
                }
                ChildRecord::Notice { .. } => self.flush_delayed_nonces(link, &mut buffer),
                _ if self.delayed_records.len() < MAX_DELAYED_RECORDS
                    && self.random.random_bool(self.slow_probability) =>
                {
                    self.sequence_number += 1;
                    let key = (now + self.delay, self.sequence_number);
                    self.delayed_records.insert(key, (link, record));
                    continue;
                }
                _ => {}
            }
            record.encode(&mut buffer);
        }
        buffer.freeze()
    }

    /// A notice applies to the nonces sent before it, so it must not overtake one.
    fn flush_delayed_nonces(&mut self, link: LinkId, buffer: &mut BytesMut) {
        let nonces = self.delayed_records.extract_if(.., |_, (record_link, record)| {
            *record_link == link && matches!(record, ChildRecord::Nonce { .. })
        });
        nonces.for_each(|(_, (_, record))| record.encode(buffer));
    }
}

#[cfg(test)]
mod tests {
    use nestsig_wire::NoticeKind;
    use rand::SeedableRng;

    use super::*;

    const LINK: LinkId = LinkId(1);
    const SIGNATURE: ChildRecord =
        ChildRecord::PartialSignature { request_id: 1, signature: [7; 32] };

    fn create_injector(now: Instant, fault: Fault) -> Injector {
        let mut injector = Injector::new("node").unwrap();
        injector.random = SmallRng::seed_from_u64(1);
        injector.set_fault(now, fault);
        injector
    }

    fn pass_records(
        injector: &mut Injector,
        now: Instant,
        records: &[ChildRecord],
    ) -> Vec<ChildRecord> {
        let mut frame = BytesMut::new();
        records.iter().for_each(|record| record.encode(&mut frame));
        decode_frame(injector.alter_frame(now, LINK, frame.freeze())).flatten().collect()
    }

    fn count_due_records(injector: &mut Injector, now: Instant) -> usize {
        let frames = injector.take_due_frames(now).into_iter();
        frames.flat_map(|(_, frame)| decode_frame::<ChildRecord>(frame)).count()
    }

    #[test]
    fn slow_fault_delays_the_records_of_one_frame_independently() {
        let now = Instant::now();
        let mut injector = create_injector(now, Fault::Slow { probability: 0.1, delay_ms: 250 });
        let sent_count = pass_records(&mut injector, now, &vec![SIGNATURE; 1000]).len();
        assert!((850..950).contains(&sent_count), "{sent_count}");
        assert_eq!(count_due_records(&mut injector, now + Duration::from_millis(249)), 0);
        let due_count = count_due_records(&mut injector, now + Duration::from_millis(250));
        assert_eq!(sent_count + due_count, 1000);
    }

    #[test]
    fn notice_follows_delayed_nonces_and_clear_sends_the_rest() {
        let now = Instant::now();
        let mut injector = create_injector(now, Fault::Slow { probability: 1.0, delay_ms: 250 });
        let nonce = ChildRecord::Nonce {
            request_id: 0,
            nonce_id: [1; 16],
            nonce: [2; 128],
            digest: [3; 32],
        };
        let records =
            [SIGNATURE, nonce, ChildRecord::Notice { epoch: [4; 16], kind: NoticeKind::Lost }];
        assert_eq!(pass_records(&mut injector, now, &records), records[1..]);
        injector.set_fault(now, Fault::Clear {});
        assert_eq!(count_due_records(&mut injector, now), 1);
        assert_eq!(pass_records(&mut injector, now, &records), records);
    }

    #[test]
    fn corrupt_fault_alters_only_partial_signatures() {
        let now = Instant::now();
        let mut injector = create_injector(now, Fault::Corrupt { probability: 1.0 });
        let records = [ChildRecord::Hello { key: [2; 33], epoch: [4; 16] }, SIGNATURE];
        let actual = pass_records(&mut injector, now, &records);
        assert_eq!(actual[0], records[0]);
        assert_ne!(actual[1], records[1]);
    }
}
