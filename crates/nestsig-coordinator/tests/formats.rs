//! Byte-exact snapshots of the link records and of stored record format 1.
//!
//! Other signer implementations depend on the former, and stored records are kept forever. A change
//! to a stored layout needs a new format version, never a new snapshot.
//!
//! A new optional field or kind of record needs no new version. The changelog then says which releases cannot read it.

use std::fmt::Debug;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use nestsig_musig::{Contribution, Counterparty, KeySelector, PublicKey, PublicNonce, Taproot};
use nestsig_node::witness::{
    RecordRequest, RecordStatus, SettingsState, SettingsVersion, WitnessReply, WitnessRequest,
};
use nestsig_records::call::{Culprit, Reservation};
use nestsig_records::details::SessionDetails;
use nestsig_records::records::*;
use nestsig_wire::listing::{ListRequest, Page, PageEntry};
use nestsig_wire::*;

/// The uncompressed generator.
const G: &str = "79be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798\
                 483ada7726a3c4655da4fbfc0e1108a8fd17b448a68554199c47d08ffb10d4b8";

/// Parses hex fields separated by spaces. `ab*3` stands for `ababab`.
fn parse_snapshot(snapshot: &str) -> Bytes {
    let fields = snapshot.split_whitespace().flat_map(|field| {
        let (digits, count) = field.split_once('*').unwrap_or((field, "1"));
        hex::decode(digits).expect("hex digits").repeat(count.parse().expect("a decimal count"))
    });
    fields.collect()
}

fn parse_array<const N: usize>(snapshot: &str) -> [u8; N] {
    *parse_snapshot(snapshot).as_array().expect("N bytes")
}

fn create_nonce() -> PublicNonce {
    PublicNonce::from_uncompressed(&parse_array(&G.repeat(2))).expect("two valid points")
}

#[track_caller]
fn assert_link_record<R: Record + Debug + PartialEq>(record: R, snapshot: &str) {
    let (expected, mut actual) = (parse_snapshot(snapshot), BytesMut::new());
    record.encode(&mut actual);
    assert_eq!(hex::encode(actual), hex::encode(&expected));
    assert_eq!(Vec::from_iter(decode_frame(expected.clone())), [Ok(record)]);
    assert!(
        (0..expected.len())
            .all(|length| R::decode(&mut Reader::new(expected.slice(..length))).is_err())
    );
}

#[track_caller]
fn assert_stored_record<R: StoredRecord + Debug + PartialEq>(record: R, key: &str, snapshot: &str) {
    let expected = parse_snapshot(snapshot);
    assert_eq!(encode_key::<R>("ID"), key);
    assert_eq!(hex::encode(encode_record(&record)), hex::encode(&expected));
    assert_eq!(decode_record(expected.clone()), Ok(record));
    let (other_version, overlong) =
        ([&[expected[0] + 1], &expected[1..]].concat(), [&expected[..], &[0]].concat());
    let truncations = (0..expected.len()).map(|length| expected.slice(..length));
    assert!(
        truncations
            .chain([other_version.into(), overlong.into()])
            .all(|value| decode_record::<R>(value).is_err())
    );
}

#[test]
fn pages_match_their_snapshots() {
    let entries = vec![PageEntry { attempt_id: [0xaa; 16], label: [0xdd; 3].into() }];
    assert_link_record(
        ChildRecord::Page { request_id: 0x0102, page: Page { last_id: [0xbb; 16], entries } },
        "0b 0000000000000102 bb*16 00000001 aa*16 00000003 dd*3",
    );
    assert_link_record(ChildRecord::Relist, "0c");
}

#[test]
fn parent_records_match_their_snapshots() {
    use ParentRecord::*;

    let (request_id, timeout, attempt_id, nonce_id) =
        (0x0102, Duration::from_secs(2), [0xaa; 16], [0xbb; 16]);
    let header = RequestHeader { request_id, timeout, attempt_id, tree_key: [0xcc; 33] };
    let header_hex = "0000000000000102 001e8480 aa*16 cc*33";
    assert_link_record(
        Hello { parent_keys: vec![[0x11; 33], [0x22; 33]] },
        "01 00000002 11*33 22*33",
    );
    assert_link_record(Refill { count: 0x0304, is_urgent: true }, "02 00000304 01");
    assert_link_record(Commit { header, is_reserved: true }, &format!("03 {header_hex} 01"));
    assert_link_record(
        Query { request_id, timeout, nonce_id },
        "05 0000000000000102 001e8480 bb*16",
    );
    assert_link_record(Release { nonce_id }, "06 bb*16");
    assert_link_record(Cancel { attempt_id }, "07 aa*16");
    assert_link_record(
        Reserve { header, label: [0xdd; 3].into() },
        &format!("10 {header_hex} 00000003 dd*3"),
    );
    assert_link_record(
        List(ListRequest {
            request_id,
            timeout,
            range: attempt_id..=[0xbb; 16],
            omits_open_links: true,
        }),
        "11 0000000000000102 001e8480 aa*16 bb*16 01",
    );
    assert_link_record(Repeat { request_id }, "08 0000000000000102");

    let counterparty = Counterparty {
        key: PublicKey::from_uncompressed(&parse_array(G)).unwrap(),
        nonce: create_nonce(),
    };
    for (channel, taproot, counterparty, selector_hex) in [
        (None, None, None, "00 00 00"),
        (Some(7), Some(Taproot::Bip86), None, "01 00000007 01 00"),
        (
            Some(7),
            Some(Taproot::MerkleRoot([0xdd; 32])),
            Some(counterparty),
            &format!("01 00000007 02 dd*32 01 {G}*3"),
        ),
    ] {
        let [message, policy_data, nonce_path] = ["11", "2222", "333333"].map(parse_snapshot);
        let context = SigningContext {
            selector: KeySelector { channel, taproot, counterparty },
            message,
            policy_data,
            nonce_path,
            final_nonce_hint: None,
            root_point: None,
        };
        for (final_nonce_hint, root_point, type_hex) in [
            (None, None, "04"),
            (Some([0xee; 64]), None, "0a ee*64"),
            (Some([0xee; 64]), Some([0xef; 64]), "0b ee*64 ef*64"),
        ] {
            let context = SigningContext { final_nonce_hint, root_point, ..context.clone() };
            assert_link_record(
                Sign(SignRequest { header, nonce_id, context }),
                &format!(
                    "{type_hex} {header_hex} bb*16 {selector_hex} \
                     00000001 11 00000002 22*2 00000003 33*3"
                ),
            );
        }
    }
    assert_link_record(ParentRecord::Trace { header }, &format!("0e {header_hex}"));
    let fetch = nestsig_wire::FetchRequest {
        header,
        reservation_id: [0xbb; 16],
        awaits_holders: true,
        accepts_cached: false,
        label: Some([0x11, 0x11][..].into()),
    };
    assert_link_record(
        ParentRecord::Fetch(nestsig_wire::FetchRequest { accepts_cached: true, ..fetch.clone() }),
        &format!("0f {header_hex} bb*16 03 00000002 11*2"),
    );
    let context = SigningContext {
        selector: KeySelector::default(),
        message: vec![0x11].into(),
        policy_data: Default::default(),
        nonce_path: vec![0x33; 3].into(),
        final_nonce_hint: Some([0xee; 64]),
        root_point: None,
    };
    let fetching = nestsig_wire::FetchAndSignRequest {
        nonce: [0x44; 128],
        digest: [0x55; 32],
        label: fetch.label.clone(),
        request: SignRequest { header, nonce_id, context },
    };
    assert_link_record(
        ParentRecord::FetchAndSign(Box::new(fetching)),
        &format!(
            "16 44*128 55*32 00000002 11*2 0a ee*64 {header_hex} bb*16 00*3 \
             00000001 11 00000000 00000003 33*3"
        ),
    );
    assert_link_record(
        ParentRecord::Fetch(fetch),
        &format!("0f {header_hex} bb*16 01 00000002 11*2"),
    );
    assert_link_record(
        ParentRecord::Stripe(nestsig_wire::Stripe { index: 1, count: 3 }),
        "15 01 03",
    );
}

#[test]
fn child_records_match_their_snapshots() {
    let (request_id, epoch) = (0x0102, [0xee; 16]);
    assert_link_record(ChildRecord::Hello { key: [0x11; 33], epoch }, "01 11*33 ee*16");
    let announcement = Announcement { capabilities: Capabilities(0x0103), replica_id: [0xdd; 16] };
    assert_link_record(ChildRecord::Announcement(announcement), "07 0000000000000103 dd*16");
    assert_link_record(ChildRecord::Ignored, "08 00*112");
    assert_link_record(
        ChildRecord::Nonce {
            request_id,
            nonce_id: [0xbb; 16],
            nonce: [0x22; 128],
            digest: [0x33; 32],
        },
        "02 0000000000000102 bb*16 22*128 33*32",
    );
    assert_link_record(
        ChildRecord::PartialSignature { request_id, signature: [0x44; 32] },
        "03 0000000000000102 44*32",
    );
    for (state, code) in [
        (NonceState::Live, "00"),
        (NonceState::Unknown, "01"),
        (NonceState::Lost, "02"),
        (NonceState::AtRisk, "03"),
        (NonceState::Silent, "04"),
    ] {
        assert_link_record(
            ChildRecord::NonceState { request_id, state },
            &format!("04 0000000000000102 {code}"),
        );
    }
    let failure = Failure { is_retryable: true, report: Box::new([0x55; REPORT_BYTES]) };
    assert_link_record(
        ChildRecord::Failure { request_id, failure },
        "05 0000000000000102 01 55*912",
    );
    let report = Box::new([0x55; REPORT_BYTES]);
    assert_link_record(ChildRecord::Loss { request_id, report }, "09 0000000000000102 55*912");
    for (kind, code) in
        [(NoticeKind::Stale, "00"), (NoticeKind::Lost, "01"), (NoticeKind::Draining, "02")]
    {
        assert_link_record(ChildRecord::Notice { epoch, kind }, &format!("06 ee*16 {code}"));
    }
}

#[test]
fn witness_records_match_their_snapshots() {
    let (token, head) = ([0x11; 32], [0x22; 32]);
    assert_link_record(WitnessRequest::Register, "01");
    assert_link_record(
        WitnessRequest::Extend { token, previous_head: head, batch_digest: [0x33; 32] },
        "02 11*32 22*32 33*32",
    );
    assert_link_record(WitnessRequest::Resume { token }, "03 11*32");
    assert_link_record(WitnessRequest::GetHost, "08");
    assert_link_record(WitnessReply::Host { id: token }, "08 11*32");
    assert_link_record(WitnessReply::Registered { token }, "01 11*32");
    assert_link_record(WitnessReply::Extended { token, head }, "02 11*32 22*32");
    assert_link_record(WitnessReply::Resumed { token, head }, "03 11*32 22*32");
    assert_link_record(WitnessReply::Conflict { token }, "04 11*32");
    assert_link_record(WitnessReply::UnknownIncarnation { token }, "05 11*32");
    let settings = SettingsVersion { number: 5, digest: head };
    for (request, expected) in [
        (
            RecordRequest::SetSettings { replica: token, settings, legacy_freeze: [0x33; 12] },
            "09 11*32 22*32 00*7 05 33*12",
        ),
        (RecordRequest::Freeze { id: token }, "0a 11*32"),
        (RecordRequest::Unfreeze { id: token }, "0b 11*32"),
    ] {
        assert_link_record(WitnessRequest::Record(request), expected);
    }
    for (freeze_id, settings, expected) in [
        (Some(token), SettingsState::Current(5), "09 00000003 01 01 11*32 00 00*7 05"),
        (None, SettingsState::Outdated(5), "09 00000003 01 00 01 00*7 05"),
        (None, SettingsState::Unrecorded, "09 00000003 01 00 02"),
    ] {
        let status = RecordStatus { request_count: 3, freeze_id, settings, is_saved: true };
        assert_link_record(WitnessReply::Status(status), expected);
    }
}

#[test]
fn session_records_match_format_1() {
    let culprits = vec![Culprit {
        path: vec!["g".into(), "s".into()],
        reason: "timeout".into(),
        sealed_report: Some(vec![0x99; 2].into()),
    }];
    let culprits_hex =
        "00000001 00000002 00000001 67 00000001 73 00000007 74696d656f7574 00000002 99*2";
    let partial = PartialOutcome {
        public_nonce: [0x44; 66],
        partial_signature: [0x55; 32],
        signature: [0x33; 64],
        is_complete: true,
    };
    for (outcome, outcome_hex) in [
        (SessionOutcome::Signed([0x33; 64]), "01 33*64"),
        (SessionOutcome::PartiallySigned(partial), "02 44*66 55*32 33*64 01"),
        (SessionOutcome::Failed(culprits.clone()), &format!("03 {culprits_hex}")),
        (SessionOutcome::NonceLost(culprits), &format!("04 {culprits_hex}")),
        (SessionOutcome::Erased, "05"),
    ] {
        let record = SessionRecord {
            request_digest: [0x11; 32],
            tree: "t".into(),
            owner: "o".into(),
            public_key: [0x22; 32],
            outcome,
            details: None,
        };
        let is_erased = record.outcome == SessionOutcome::Erased;
        let erased = SessionRecord { outcome: SessionOutcome::Erased, ..record.clone() };
        assert!(may_replace(&record, &erased));
        assert!(may_replace(&record, &SessionRecord { public_key: [0; 32], ..erased.clone() }));
        assert_eq!(may_replace(&erased, &record), is_erased);
        assert!(!may_replace(&record, &SessionRecord { request_digest: [0; 32], ..erased }));
        let details = SessionDetails {
            message_id: [0x66; 16],
            duration_ms: 3,
            queue_ms: 1,
            attempt_count: 5,
            failed_attempt_count: 4,
            slowest_path: "a/b".into(),
            slowest_wait_ms: 2,
            unix_time_ms: 0x0102_0304_0506,
            channel: Some(7),
            batch_tag: 8,
        };
        let detailed = SessionRecord { details: Some(details), ..record.clone() };
        assert!(may_replace(&detailed, &detailed.create_tombstone()));
        assert!(!may_replace(&detailed, &record.create_tombstone()));
        let details_hex = "66*16 0003 0001 0002 05 04 03 612f62 010203040506 00000007 00000008";
        assert_stored_record(
            detailed,
            "sID",
            &format!("04 11*32 00000001 74 00000001 6f 22*32 {outcome_hex} {details_hex}"),
        );
        assert_stored_record(
            record,
            "sID",
            &format!("01 11*32 00000001 74 00000001 6f 22*32 {outcome_hex}"),
        );
    }
    let unused = SessionRecord::create_erased_unused("o".into());
    assert_stored_record(unused, "sID", "01 00*32 00000000 00000001 6f 00*32 06");
    assert_stored_record(CompletionRecord(Some([0x33; 64])), "fID", "01 01 33*64");
    assert_stored_record(CompletionRecord(None), "fID", "01 00");
}

#[test]
fn reservation_records_match_format_1() {
    let attempt_id = [0xaa; 16];
    let contribution = Contribution { nonce: create_nonce(), digest: [0x44; 32] };
    let record = ReservationRecord {
        tree: "t".into(),
        tree_key: [0x11; 33],
        owner: "o".into(),
        channel: 7,
        attempt_id,
        reservation: Reservation { funding_key: [0x22; 33], public_nonce: [0x33; 66] },
        parts: vec![ReservedPart { replica_index: 2, nonce_id: [0xbb; 16], contribution }],
    };
    let snapshot = format!(
        "01 00000001 74 11*33 00000001 6f 00000007 aa*16 22*33 33*66 \
         00000001 00000002 bb*16 {G}*2 44*32"
    );
    let finished = ReservationRecord { parts: Vec::new(), ..record.clone() };
    assert!(may_replace(&record, &finished) && !may_replace(&finished, &record));
    assert!(may_replace(&finished, &ReservationRecord { attempt_id: [0; 16], ..finished.clone() }));
    assert!(!may_replace(&record, &ReservationRecord { channel: 8, ..finished.clone() }));
    assert_stored_record(record, "rID", &snapshot);
    assert_stored_record(
        finished,
        "rID",
        "02 00000001 74 11*33 00000001 6f 00000007 aa*16 22*33 33*66 00000000",
    );
    for (consumption, snapshot) in [
        (Consumption::Released, "01 00 aa*16"),
        (Consumption::Session("s".into()), "01 01 00000001 73 aa*16"),
        (Consumption::Lost("s".into()), "01 02 00000001 73 aa*16"),
    ] {
        let record = ConsumptionRecord { consumption, attempt_id, unix_time_ms: None };
        assert_stored_record(record.clone(), "cID", snapshot);
        let snapshot = format!("03{} 0000000000000007", &snapshot[2..]);
        assert_stored_record(
            ConsumptionRecord { unix_time_ms: Some(7), ..record },
            "cID",
            &snapshot,
        );
    }
}

fn may_replace<R: StoredRecord>(record: &R, tombstone: &R) -> bool {
    is_tombstone_of(&encode_key::<R>("ID"), &encode_record(tombstone), &encode_record(record))
}
