//! What a replica sends on the links that it has accepted: `is_pong (1) || optional status || view`.
//!
//! It has no HMAC, since it decides only where requests and frames go. A replica of ceed05a4 sends no view, and ignores
//! one of up to 23 bytes.

use bytes::Bytes;
use nestsig_signer_core::table::{Members, REPLICA_COUNT, TableId};

/// Differs at each start of a replica's process.
pub(super) type ProcessId = [u8; 6];

/// What a replica that has the table and its witness tells its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Status {
    pub(super) index: u8,
    pub(super) table_id: TableId,
    pub(super) members: Members,
}

/// What every replica tells its peers about its own links and plans.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct View {
    pub(super) index: u8,
    /// Its own, and those that have last answered at the addresses of the other indexes.
    pub(super) process_ids: [ProcessId; REPLICA_COUNT],
    /// By index, whether that process answers now.
    pub(super) reached_flags: [bool; REPLICA_COUNT],
    /// Whether it intends to drop its table, in order to rejoin through another witness.
    pub(super) is_changing_witness: bool,
    /// Whether it is cordoned or shutting down.
    pub(super) may_stop: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct StatusFrame {
    pub(super) is_pong: bool,
    pub(super) status: Option<Status>,
    pub(super) view: Option<View>,
}

impl StatusFrame {
    pub(super) fn encode(&self) -> Bytes {
        let mut bytes = vec![self.is_pong.into()];
        if let Some(Status { index, table_id, members }) = self.status {
            bytes.extend([&[index][..], &table_id, members.as_flattened()].concat());
        }
        if let Some(view) = self.view {
            let [first, second, third] = view.reached_flags;
            let flags = [first, second, third, view.is_changing_witness, view.may_stop];
            let flag_bits = flags.into_iter().rfold(0, |bits, flag| bits << 1 | u8::from(flag));
            bytes.extend([view.index, flag_bits]);
            bytes.extend(view.process_ids.as_flattened());
        }
        bytes.into()
    }

    pub(super) fn decode(frame: &[u8]) -> Self {
        let body = frame.get(1..).unwrap_or_default();
        let (status, remainder) = decode_status(body).unzip();
        let view = decode_view(remainder.unwrap_or(body));
        Self { is_pong: frame.first() == Some(&1), status, view }
    }
}

fn decode_status(bytes: &[u8]) -> Option<(Status, &[u8])> {
    let (&index, bytes) = bytes.split_first()?;
    let (&table_id, bytes) = bytes.split_first_chunk()?;
    let (members, remainder) = bytes.split_at_checked(size_of::<Members>())?;
    Some((Status { index, table_id, members: members.as_chunks().0.try_into().ok()? }, remainder))
}

fn decode_view(bytes: &[u8]) -> Option<View> {
    let (&[index, flag_bits], bytes) = bytes.split_first_chunk()?;
    let get_flag = |bit: usize| flag_bits >> bit & 1 == 1;
    Some(View {
        index,
        process_ids: *bytes.as_chunks().0.first_chunk()?,
        reached_flags: std::array::from_fn(get_flag),
        is_changing_witness: get_flag(REPLICA_COUNT),
        may_stop: get_flag(REPLICA_COUNT + 1),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn status_and_view_are_independently_optional() {
        let status = Status { index: 1, table_id: [2; _], members: [[3; _], [4; _], [5; _]] };
        let view = View {
            index: 1,
            process_ids: [[6; _], [7; _], [8; _]],
            reached_flags: [true, false, false],
            is_changing_witness: true,
            may_stop: false,
        };
        for (status, view, expected_size) in [
            (None, None, 1),
            (Some(status), None, 106),
            (None, Some(view), 21),
            (Some(status), Some(view), 126),
        ] {
            let frame = StatusFrame { is_pong: true, status, view };
            assert_eq!(frame.encode().len(), expected_size);
            assert_eq!(StatusFrame::decode(&frame.encode()), frame);
        }
    }
}
