//! One replica, whose peers are a test that has the key: malformed frames, ranges and exhausted counters.

use nestsig_signer_core::table::{EndCause, FrameError, MAX_DESCRIPTION_BYTES, TableId};

use crate::cluster::{A, Cluster, X};
use crate::encoding::{Header, SLOT_COUNT, authenticate_body, encode_entry};
use crate::process::{Input, SECRET_KEY};

pub(crate) const NAME: &[u8] = b"sixteen bytes...reservation";
const TABLE_ID: TableId = [7; 32];

/// Returns a cluster in which only [`A`] has a member, and the header of a whole transfer from the index 1.
fn start_member(named_table: TableId) -> (Cluster, Header) {
    let mut cluster = Cluster::new(0, [false; 3]);
    cluster.flush_process(A);
    let members = *cluster.processes[A].table.members();
    (cluster, Header { proposal_flag: 0, sender: 1, members, named_table, range: [0, SLOT_COUNT] })
}

/// Lets [`A`] join the table `table_id`, which has the encoded `entries`.
pub(crate) fn join_table(table_id: TableId, entries: &[u8]) -> (Cluster, Header) {
    let (mut cluster, header) = start_member(table_id);
    for sender in [1, 2] {
        send_frame(&mut cluster, Header { sender, ..header }, entries).unwrap();
    }
    assert_eq!(cluster.processes[A].table.get_table_id(), Some(table_id));
    (cluster, header)
}

fn send_body(cluster: &mut Cluster, body: &[u8]) -> Result<(), FrameError> {
    let result = cluster.processes[A].table.handle_frame(&authenticate_body(&SECRET_KEY, body));
    cluster.processes[A].take_outputs();
    result
}

pub(crate) fn send_frame(
    cluster: &mut Cluster,
    header: Header,
    entries: &[u8],
) -> Result<(), FrameError> {
    send_body(cluster, &header.encode_body(entries))
}

fn count_entries(cluster: &Cluster) -> usize {
    cluster.processes[A].table.get_counts().entry_count
}

#[test]
fn hmac_covers_every_bit_and_the_length() {
    let (mut cluster, header) = join_table(TABLE_ID, &[]);
    let body = header.encode_body(&encode_entry(0, 1, Some(NAME), Some([3; 32])));
    let (frame, table) = (authenticate_body(&SECRET_KEY, &body), &mut cluster.processes[A].table);
    for bit_index in 0..8 * frame.len() {
        let mut changed = frame.clone();
        changed[bit_index / 8] ^= 1 << (bit_index % 8);
        assert_eq!(table.handle_frame(&changed), Err(FrameError::Unauthenticated));
    }
    assert!((0..frame.len()).all(|length| table.handle_frame(&frame[..length]).is_err()));
    let foreign_frame = authenticate_body(&[2; 32], &body);
    assert_eq!(table.handle_frame(&foreign_frame), Err(FrameError::Unauthenticated));
    assert_eq!(table.get_counts().entry_count, 0);
    assert_eq!((table.handle_frame(&frame), table.get_counts().entry_count), (Ok(()), 1));
}

#[test]
fn malformed_frame_changes_nothing() {
    let (mut cluster, header) = join_table(TABLE_ID, &[]);
    let (own_members, entry) = (header.members, encode_entry(0, 1, Some(NAME), Some([3; 32])));
    let header = Header { members: [own_members[0], [1; 24], [1; 24]], ..header };
    let invalid_headers = [
        Header { proposal_flag: 2, ..header },
        Header { sender: 3, ..header },
        Header { range: [2, 1], ..header },
        Header { range: [0, SLOT_COUNT + 1], ..header },
        Header { range: [u32::MAX; 2], ..header },
    ];
    let mut invalid_entries = vec![
        encode_entry(SLOT_COUNT, 1, None, None),
        encode_entry(1, 1, Some(&[0; 15]), None),
        encode_entry(1, 1, Some(&[0; 17 + MAX_DESCRIPTION_BYTES]), None),
        [&entry[..12], &[3]].concat(),
    ];
    invalid_entries.extend((1..entry.len()).map(|length| entry[..length].to_vec()));
    let mut bodies = Vec::from(invalid_headers.map(|header| header.encode_body(&entry)));
    bodies.extend(
        invalid_entries.iter().map(|last| header.encode_body(&[&entry[..], last].concat())),
    );
    let empty_body = header.encode_body(&[]);
    bodies.extend((0..empty_body.len()).map(|length| empty_body[..length].to_vec()));
    for body in bodies {
        assert_eq!(send_body(&mut cluster, &body), Err(FrameError::Malformed));
    }
    let result = send_frame(&mut cluster, Header { sender: 0, ..header }, &entry);
    assert_eq!(result, Err(FrameError::OwnIndex(0)));
    assert_eq!((count_entries(&cluster), cluster.processes[A].table.members()), (0, &own_members));
    send_frame(&mut cluster, header, &entry).unwrap();
    assert_eq!(
        (count_entries(&cluster), cluster.processes[A].table.members()),
        (1, &header.members)
    );
}

#[test]
fn join_needs_ranges_without_a_gap() {
    const END: u32 = SLOT_COUNT;
    for (proposal_flag, ranges, is_joined) in [
        (0, &[[0, END]][..], true),
        (0, &[[0, 5], [5, 5], [3, 9], [0, 2], [9, END]], true),
        (0, &[[5, END], [0, 5], [5, END]], true),
        (0, &[[0, 5], [6, END]], false),
        (0, &[[1, END]], false),
        (0, &[[0, END - 1], [END, END]], false),
        (0, &[[0, 0], [END, END]], false),
        (1, &[[0, END]], false),
    ] {
        let (mut cluster, header) = start_member(TABLE_ID);
        send_frame(&mut cluster, Header { sender: 2, ..header }, &[]).unwrap();
        for &range in ranges {
            send_frame(&mut cluster, Header { proposal_flag, range, ..header }, &[]).unwrap();
        }
        assert_eq!(cluster.processes[A].table.get_table_id().is_some(), is_joined, "{ranges:?}");
    }
}

#[test]
fn partial_join_is_discarded_when_a_peer_names_another_table() {
    let (mut cluster, header) = start_member(TABLE_ID);
    let other_header = Header { named_table: [8; 32], ..header };
    send_frame(&mut cluster, other_header, &encode_entry(0, 1, Some(NAME), None)).unwrap();
    for sender in [1, 2] {
        send_frame(&mut cluster, Header { sender, ..header }, &[]).unwrap();
    }
    let table_id = cluster.processes[A].table.get_table_id();
    assert_eq!((table_id, count_entries(&cluster)), (Some(TABLE_ID), 0));
}

#[test]
fn frame_of_another_table_changes_no_entry() {
    let (mut cluster, header) = join_table(TABLE_ID, &encode_entry(0, 1, Some(NAME), None));
    let header = Header { named_table: [8; 32], ..header };
    send_frame(&mut cluster, header, &encode_entry(0, 1, None, None)).unwrap();
    assert_eq!(count_entries(&cluster), 1);
}

#[test]
fn proposal_only_binds_an_identical_open_entry() {
    let (mut cluster, header) = join_table(TABLE_ID, &encode_entry(0, 1, Some(NAME), None));
    let (own_members, binding) = (header.members, Some([3; 32]));
    let members = [[1; 24], own_members[1], [1; 24]];
    let header = Header { proposal_flag: 1, members, ..header };
    for entry in [
        encode_entry(0, 1, None, None),
        encode_entry(0, 1, Some(&[0; 16]), binding),
        encode_entry(0, 2, Some(NAME), binding),
        encode_entry(1, 1, Some(NAME), binding),
    ] {
        send_frame(&mut cluster, header, &entry).unwrap();
        assert!(cluster.is_confirmed(A, 0) && count_entries(&cluster) == 1);
    }
    for binding in [binding, Some([4; 32])] {
        send_frame(&mut cluster, header, &encode_entry(0, 1, Some(NAME), binding)).unwrap();
        assert!(!cluster.is_confirmed(A, 0) && count_entries(&cluster) == 1);
    }
    cluster.bind_message(A, 0, X);
    assert_eq!(cluster.processes[A].failures.len(), 1);
    assert_eq!(cluster.processes[A].table.members(), &own_members);
}

#[test]
fn slot_with_the_last_version_is_never_opened_again() {
    let (mut cluster, _) = join_table(TABLE_ID, &encode_entry(0, u64::MAX - 1, None, None));
    assert_eq!(cluster.open_entry(A), Some(0));
    cluster.close_entry(A, 0);
    assert_eq!(cluster.open_entry(A), Some(3));
}

#[test]
fn no_member_starts_after_the_last_counter() {
    for (counter, has_member) in [(u64::MAX - 1, true), (u64::MAX, false)] {
        let (mut cluster, mut header) = join_table(TABLE_ID, &[]);
        header.members[0][..8].copy_from_slice(&counter.to_be_bytes());
        send_frame(&mut cluster, header, &[]).unwrap();
        cluster.apply_input(A, Input::StartMember);
        let process = &cluster.processes[A];
        assert_eq!(process.end_causes, [EndCause::Outranked]);
        assert_eq!(process.table.get_incarnation_id().is_some(), has_member);
        assert_eq!(process.table.members()[0][..8], [0xFF; 8]);
    }
}

#[test]
fn description_has_a_limit() {
    let (mut cluster, _) = join_table(TABLE_ID, &[]);
    let table = &mut cluster.processes[A].table;
    assert!(table.open_entry(&[0; MAX_DESCRIPTION_BYTES + 1]).is_none());
    assert!(table.open_entry(&[0; MAX_DESCRIPTION_BYTES]).is_some());
}
