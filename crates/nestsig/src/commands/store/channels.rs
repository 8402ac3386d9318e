//! `nestsig store channels`: the channels of a tree that may still be open.
//!
//! A channel node keeps one reservation per open channel, and releases it when it removes the channel.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Result, ensure};
use bytes::Bytes;
use nestsig_channel::is_key_range_claim;
use nestsig_coordinator::EXPIRED_VALUE;
use nestsig_records::records::{
    Consumption, ConsumptionRecord, ReservationRecord, StoredRecord, decode_record,
};
use nestsig_store::{Entry, UNREADABLE_VALUE};
use serde_json::json;

use crate::commands::print_line;

/// The end of a reservation. They are ordered by time, and a release counts as the earlier of two at once.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Ending {
    unix_time_ms: u64,
    kind: EndingKind,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum EndingKind {
    Release,
    Session,
    Loss,
}

#[derive(Default)]
struct Channel {
    has_reservation: bool,
    last_ending: Option<Ending>,
}

impl Channel {
    /// Returns `None` for a channel that its node has removed.
    fn get_state(&self) -> Option<&'static str> {
        match self.last_ending.map(|ending| ending.kind) {
            _ if self.has_reservation => Some("reserved"),
            Some(EndingKind::Loss) => Some("lost"),
            Some(EndingKind::Release) => None,
            Some(EndingKind::Session) | None => Some("unreserved"),
        }
    }
}

pub(super) struct ChannelList<'a> {
    tree: &'a str,
    /// By the key of their reservations, which follow all consumptions in key order.
    endings: HashMap<Bytes, Ending>,
    channels: BTreeMap<u32, Channel>,
    has_tree: bool,
}

impl<'a> ChannelList<'a> {
    pub(super) fn new(tree: &'a str, is_configured: bool) -> Self {
        Self { tree, endings: HashMap::new(), channels: BTreeMap::new(), has_tree: is_configured }
    }

    /// The records must arrive in key order.
    pub(super) fn add_record(&mut self, Entry { key, value }: Entry) -> Result<()> {
        let reservation_key = ConsumptionRecord::find_reservation_key(&key);
        if value == EXPIRED_VALUE
            || reservation_key.is_none() && !key.starts_with(&[ReservationRecord::KEY_PREFIX])
        {
            return Ok(());
        }
        ensure!(
            value != UNREADABLE_VALUE,
            "record {key:?} is unreadable, so the list would be incomplete"
        );
        if let Some(reservation_key) = reservation_key {
            let record: ConsumptionRecord = decode_record(value)?;
            let kind = match record.consumption {
                Consumption::Released => EndingKind::Release,
                Consumption::Session(_) => EndingKind::Session,
                Consumption::Lost(_) => EndingKind::Loss,
            };
            let ending = Ending { unix_time_ms: record.get_time_ms().unwrap_or(0), kind };
            // A release or a loss may follow a session's void claim.
            let stored = self.endings.entry(reservation_key).or_insert(ending);
            if kind != EndingKind::Session {
                *stored = ending;
            }
            return Ok(());
        }
        let (record, ending) =
            (decode_record::<ReservationRecord>(value)?, self.endings.remove(&key));
        if *record.tree != *self.tree || record.is_unreserved() {
            return Ok(());
        }
        self.has_tree = true;
        if !is_key_range_claim(&key) {
            let channel = self.channels.entry(record.channel).or_default();
            let may_be_live = ending.is_none_or(|ending| ending.kind == EndingKind::Session);
            channel.has_reservation |= may_be_live && !record.is_finished();
            channel.last_ending = channel.last_ending.max(ending);
        }
        Ok(())
    }

    pub(super) fn print_channels(self) -> Result<()> {
        // An empty list for a mistyped name would say that the tree can be retired.
        ensure!(self.has_tree, "--tree: {:?} is not configured, and has no reservation", self.tree);
        let mut states =
            self.channels.iter().filter_map(|(index, channel)| Some((index, channel.get_state()?)));
        states
            .try_for_each(|(index, state)| print_line(json!({ "channel": index, "state": state })))
    }
}
