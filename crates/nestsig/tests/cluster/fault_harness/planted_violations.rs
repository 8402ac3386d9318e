//! A planted violation for each check of `nestsig-faults`.

use std::fs;
use std::path::Path;

use bytes::BytesMut;
use nestsig_client::{ClusterFile, Culprit, Role};
use nestsig_faults::check::{
    CallChecker, Check, CheckOptions, Retention, Timeline, Topology, check_files,
};
use nestsig_faults::history::{Call, CallKind, Fault, FaultKind, Hex, read_records};
use nestsig_runtime::fault::{CaptureEntry, CaptureKind, CaptureReader};
use nestsig_wire::{ChildRecord, Record, decode_frame, encode_frame};
use tempfile::TempDir;
use tokio_util::sync::CancellationToken;

use super::{DEFAULT_TIMEOUT_MS, WITHOUT_FAULTS, get_violated_checks, run_harness};
use crate::support::SMALL_TOPOLOGY;

const RETENTION: Retention = Retention { period_ms: 1000.0, start_unix_ms: 4096.0 };

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_check_catches_a_planted_violation() {
    let directory = TempDir::new().unwrap();
    let arguments = format!("{WITHOUT_FAULTS} --rate 150 --duration-s 2 --keep-captures");
    let report = run_harness(directory.path(), &arguments, CancellationToken::new()).await;
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
    let options = CheckOptions {
        cluster: directory.path().join("run/cluster.json"),
        topology: directory.path().join("topology.toml"),
        history: vec![directory.path().join("run/history.jsonl")],
        capture_dir: vec![directory.path().join("run/captures")],
        faults: Some(directory.path().join("run/faults.jsonl")),
        stalls: Some(directory.path().join("run/stalls.jsonl")),
        require_signed: true,
        timeout_ms: DEFAULT_TIMEOUT_MS,
    };
    assert_eq!(get_violated_checks(check_files(&options).unwrap()), []);
    let history = History {
        topology: Topology::new(SMALL_TOPOLOGY, &ClusterFile::load(&options.cluster).unwrap())
            .unwrap(),
        calls: read_records(&options.history[0]).unwrap().map(Result::unwrap).collect(),
    };
    plant_invalid_results(&history);
    plant_inconsistent_answers(&history);
    plant_unexplained_failures(&history);
    plant_unrecorded_outage(&history);
    plant_lost_reservation(&history);
    plant_retention_violations(&history);
    plant_capture_violations(&options);
}

struct History {
    topology: Topology,
    calls: Vec<Call>,
}

impl History {
    /// Returns two successful signing calls of different sessions.
    fn find_signed_calls(&self, has_counterparty: bool) -> [Call; 2] {
        let mut calls = self.calls.iter().filter(|call| {
            let has_one_result = call.signature.is_some() != call.partial_signature.is_some();
            call.kind == CallKind::Sign
                && has_one_result
                && call.nonce_id.is_none()
                && call.counterparty_key.is_some() == has_counterparty
        });
        let first = calls.next().unwrap();
        let second = calls.find(|call| call.session_id != first.session_id).unwrap();
        [first, second].map(|call| Call { coordinator: None, latency_ms: 1.0, ..call.clone() })
    }

    /// Checks `calls` as a history in which each call starts after the previous one has ended.
    fn check_sequence(&self, calls: &[&Call], is_redundant: bool, faults: &[Fault]) -> Vec<Check> {
        let mut checker = CallChecker::new(&self.topology, DEFAULT_TIMEOUT_MS, is_redundant)
            .with_retention(Some(RETENTION));
        for (index, &call) in calls.iter().enumerate() {
            checker.check_calls(
                &[Call { start_ms: 2.0 * index as f64, ..call.clone() }],
                Some(Timeline { faults, stalls: &[] }),
            );
        }
        get_violated_checks(checker.finish_checks())
    }
}

fn flip_bit(field: &Option<Hex>) -> Option<Hex> {
    let mut bytes = field.clone().unwrap();
    *bytes.0.last_mut().unwrap() ^= 1;
    Some(bytes)
}

fn replace_answer(call: &Call, error_code: &str) -> Call {
    Call { signature: None, public_key: None, error_code: Some(error_code.into()), ..call.clone() }
}

fn build_failure(call: &Call, path: &str) -> Call {
    let culprit = Culprit {
        path: path.split('/').map(String::from).collect(),
        reason: "timeout".into(),
        sealed_report: None,
    };
    Call { culprits: vec![culprit], ..replace_answer(call, "failed") }
}

fn build_bob_fault() -> [Fault; 1] {
    let (description, name) = ("Kill".into(), "bob".into());
    [Fault {
        kind: FaultKind::Kill,
        description,
        role: Role::Signer,
        name,
        replica: 0,
        start_ms: 0.0,
        end_ms: 10.0,
        down_ms: None,
        may_lead: false,
        witnessed_signers: Vec::new(),
    }]
}

fn plant_invalid_results(history: &History) {
    let ([signed, other], [partial, _]) =
        (history.find_signed_calls(false), history.find_signed_calls(true));
    for call in [
        Call { signature: flip_bit(&signed.signature), ..signed.clone() },
        Call { signature: None, ..signed.clone() },
        Call { public_key: flip_bit(&signed.public_key), ..signed.clone() },
        Call { message: other.message, ..signed.clone() },
        Call { channel: Some(1 << 30), public_key: None, ..signed },
        Call { partial_signature: flip_bit(&partial.partial_signature), ..partial.clone() },
        Call { signature: other.signature, ..partial.clone() },
    ] {
        assert_eq!(history.check_sequence(&[&call], true, &[]), [Check::Signature], "{call:?}");
    }
    let partial_signature = flip_bit(&partial.partial_signature);
    let second_use = Call { session_id: "second".into(), partial_signature, ..partial.clone() };
    assert!(
        history.check_sequence(&[&partial, &second_use], true, &[]).contains(&Check::NonceReuse)
    );
}

fn plant_inconsistent_answers(history: &History) {
    let [signed, other] = history.find_signed_calls(false);
    let other = Call { session_id: signed.session_id.clone(), ..other };
    let [other_lookup, not_found] = [other.clone(), replace_answer(&signed, "not_found")]
        .map(|call| Call { kind: CallKind::Lookup, ..call });
    let [conflict, erased] = ["conflict", "erased"].map(|code| replace_answer(&signed, code));
    let erasure =
        Call { kind: CallKind::Erase, erased: Some(true), error_code: None, ..erased.clone() };
    let [failure, other_failure] = [&signed, &other].map(|call| build_failure(call, "pair/bob"));
    let [reservation, other_reservation] = history.find_signed_calls(true).map(|call| Call {
        kind: CallKind::Reserve,
        nonce_id: Some("nonce".into()),
        ..call
    });
    // These faults explain the failures and the rejection.
    let [bob_fault] = build_bob_fault();
    let faults = [
        Fault { role: Role::Coordinator, name: "coordinator".into(), ..bob_fault.clone() },
        bob_fault,
    ];
    let check_sequence = |calls: &[&Call]| history.check_sequence(calls, false, &faults);

    assert_eq!(check_sequence(&[&not_found, &signed, &signed, &erasure, &erased]), []);
    let sequences: [(&str, &[&Call]); 10] = [
        ("a lost record", &[&signed, &not_found]),
        ("two signatures", &[&signed, &other_lookup]),
        ("a signature after a failure", &[&failure, &signed]),
        ("a missing conflict", &[&failure, &other_failure]),
        ("a conflict for the recorded request", &[&signed, &conflict]),
        ("a conflict for the only request", &[&conflict]),
        ("a result after its erasure", &[&signed, &erasure, &signed]),
        ("an erasure without a call", &[&signed, &erased]),
        ("a record of a rejected call", &[&replace_answer(&other, "overloaded"), &other_lookup]),
        ("two nonces under one ID", &[&reservation, &other_reservation]),
    ];
    for (description, calls) in sequences {
        assert_eq!(check_sequence(calls), [Check::Durability], "{description}");
    }
}

fn plant_unexplained_failures(history: &History) {
    let [signed, _] = history.find_signed_calls(false);
    let (failure, latency_ms) =
        (build_failure(&signed, "pair/bob"), f64::from(DEFAULT_TIMEOUT_MS + 1));
    for (call, is_redundant, expected) in [
        (replace_answer(&signed, "failed"), false, Check::Blame),
        (build_failure(&signed, "pair/carol"), false, Check::Blame),
        (build_failure(&signed, "pair"), false, Check::Blame),
        (build_failure(&signed, "bob"), false, Check::Blame),
        (Call { latency_ms, ..failure.clone() }, false, Check::Deadline),
        (replace_answer(&signed, "outcome_unknown"), false, Check::Availability),
        (failure, true, Check::Availability),
        (Call { latency_ms, ..signed }, true, Check::Deadline),
    ] {
        assert_eq!(
            history.check_sequence(&[&call], is_redundant, &build_bob_fault()),
            [expected],
            "{call:?}"
        );
    }
}

fn plant_unrecorded_outage(history: &History) {
    let [signed, _] = history.find_signed_calls(false);
    let late = Call {
        error_code: Some("outcome_unknown".into()),
        latency_ms: f64::from(DEFAULT_TIMEOUT_MS),
        ..build_failure(&signed, "pair/bob")
    };
    for (end_ms, expected) in [(1500.0, &[][..]), (f64::INFINITY, &[Check::Availability])] {
        let faults =
            build_bob_fault().map(|fault| Fault { end_ms, down_ms: Some(0.0..end_ms), ..fault });
        assert_eq!(history.check_sequence(&[&late], false, &faults), expected);
    }
}

fn plant_lost_reservation(history: &History) {
    let [signed, _] = history.find_signed_calls(false);
    let [bob_fault] = build_bob_fault();
    for (kind, reason, expected) in [
        (FaultKind::Kill, "nonce_lost", &[][..]),
        (FaultKind::Pause, "late", &[]),
        (FaultKind::Kill, "interrupted", &[Check::Reservation, Check::Blame]),
        (FaultKind::Pause, "nonce_lost", &[Check::Reservation, Check::Blame]),
    ] {
        let mut failure =
            Call { nonce_id: Some("nonce".into()), ..build_failure(&signed, "pair/bob") };
        failure.culprits[0].reason = reason.into();
        failure.error_code =
            Some(if reason == "late" { "outcome_unknown" } else { "nonce_lost" }.into());
        let fault = Fault {
            kind,
            role: Role::Witness,
            name: "witness".into(),
            witnessed_signers: vec!["bob".into()],
            ..bob_fault.clone()
        };
        assert_eq!(history.check_sequence(&[&failure], false, &[fault]), expected);
    }
}

fn plant_retention_violations(history: &History) {
    let [signed, other] = history.find_signed_calls(false);
    let is_complete = |call: &&Call| call.counterparty_key.is_some() && call.signature.is_some();
    let complete = history.calls.iter().find(is_complete).unwrap().clone();
    let untimed = replace_answer(&signed, "expired");
    // These IDs are 4,096 ms and 256 ms old.
    let [old_id, recent_id] =
        ["0000", "0f00"].map(|time| format!("00000000-{time}-7000-8000-000000000000"));
    let [signed, other, complete] =
        [signed, other, complete].map(|call| Call { session_id: old_id.clone(), ..call });
    let [expired, not_found] = ["expired", "not_found"]
        .map(|code| Call { kind: CallKind::Lookup, ..replace_answer(&signed, code) });
    let check_sequence = |calls: &[&Call]| history.check_sequence(calls, true, &[]);

    assert_eq!(check_sequence(&[&signed, &expired]), []);
    assert_eq!(check_sequence(&[&signed, &expired, &other]), [Check::Durability]);
    let unreserved =
        Call { nonce_id: Some(old_id.clone()), ..replace_answer(&complete, "not_found") };
    let sequences: [(&str, &[&Call]); 6] = [
        ("a deleted live reservation", &[&unreserved]),
        ("an ID without a time", &[&untimed]),
        ("an early expiry", &[&Call { session_id: recent_id, ..expired.clone() }]),
        ("a horizon that moves back", &[&expired, &not_found]),
        ("a signature after the expiry", &[&expired, &signed]),
        ("an expired commitment", &[&complete, &expired]),
    ];
    for (description, calls) in sequences {
        assert_eq!(check_sequence(calls), [Check::Retention], "{description}");
    }
}

fn plant_capture_violations(options: &CheckOptions) {
    let mut files = options.capture_dir[0].read_dir().unwrap().map(Result::unwrap);
    let path =
        files.find(|file| file.file_name().to_str().unwrap().starts_with("alice.")).unwrap().path();
    let entries: Vec<_> = CaptureReader::open(&path).unwrap().map(Result::unwrap).collect();
    let check_entries = |path: &Path, entries: &[CaptureEntry]| {
        let mut bytes = b"nestsig-capture-1\n".to_vec();
        for CaptureEntry { kind, link, payload, .. } in entries {
            let size = (payload.len() as u32).to_be_bytes();
            bytes.extend(
                [&[*kind as u8][..], &[0; 8], &link.0.to_be_bytes(), &size, payload].concat(),
            );
        }
        fs::write(path, bytes).unwrap();
        get_violated_checks(check_files(options).unwrap())
    };
    let append_release = |frame: &[u8]| {
        let entry = CaptureEntry {
            kind: CaptureKind::Released,
            payload: frame.to_vec().into(),
            ..entries[0].clone()
        };
        [&entries[..], &[entry]].concat()
    };

    // Every request is repeated and signed again, but no nonce is issued again.
    let replay = entries.iter().cloned().map(|mut entry| {
        if entry.kind == CaptureKind::Released {
            let mut frame = BytesMut::new();
            let records = decode_frame::<ChildRecord>(entry.payload).map(Result::unwrap);
            records
                .filter(|record| !matches!(record, ChildRecord::Nonce { .. }))
                .for_each(|record| record.encode(&mut frame));
            entry.payload = frame.freeze();
        }
        entry
    });
    assert_eq!(
        check_entries(&path, &[entries.clone(), replay.collect()].concat()),
        [Check::NonceReuse]
    );
    // A `Repeat` allows the same bytes again, but no others.
    let (link, reply) = (entries.iter().filter(|entry| entry.kind == CaptureKind::Released))
        .flat_map(|entry| {
            decode_frame(entry.payload.clone()).map(|record| (entry.link, record.unwrap()))
        })
        .find(|(_, record)| matches!(record, ChildRecord::PartialSignature { .. }))
        .unwrap();
    let reply = encode_frame([reply]);
    for (signature, expected) in [(&reply[9..], &[][..]), (&[1; 32], &[Check::NonceReuse])] {
        let exchange = [
            (CaptureKind::Received, [&[8], &reply[1..9]].concat()),
            (CaptureKind::Released, [&reply[..9], signature].concat()),
        ]
        .map(|(kind, frame)| CaptureEntry {
            kind,
            link,
            payload: frame.into(),
            unix_time_us: 0,
        });
        assert_eq!(check_entries(&path, &[&entries[..], &exchange].concat()), expected);
    }
    let check_exchange = |exchange: &[(CaptureKind, Vec<u8>)]| {
        let exchange = exchange.iter().cloned().map(|(kind, frame)| CaptureEntry {
            kind,
            link,
            payload: frame.into(),
            unix_time_us: 0,
        });
        check_entries(&path, &Vec::from_iter(entries.iter().cloned().chain(exchange)))
    };
    let encode_request = |record_type: u8, id_byte: u8, fields: &[u8]| {
        (CaptureKind::Received, [&[record_type][..], &[id_byte; 61], fields].concat())
    };
    let encode_reply = |record_type: u8, id_byte: u8, fields: &[u8]| {
        (CaptureKind::Released, [&[record_type][..], &[id_byte; 8], fields].concat())
    };
    let encode_sign = |id_byte| encode_request(4, id_byte, &[&[7; 16][..], &[0; 15]].concat());
    let issue_nonce = |is_reserved: bool| {
        vec![encode_request(3, 1, &[is_reserved.into()]), encode_reply(2, 1, &[7; 176])]
    };
    // So does a further request with a reserved nonce, until its release.
    let (signature, failure) = (encode_reply(3, 2, &[1; 32]), encode_reply(5, 2, &[1; 913]));
    let release = (CaptureKind::Received, [&[6][..], &[7; 16]].concat());
    for (is_reserved, first_records, signature_byte, expected) in [
        (true, vec![signature.clone()], 1, &[][..]),
        (true, vec![failure.clone()], 1, &[]),
        (true, vec![signature.clone()], 2, &[Check::NonceReuse]),
        (true, vec![signature.clone(), release], 1, &[Check::NonceReuse]),
        (false, vec![signature], 1, &[Check::NonceReuse]),
        (false, vec![failure], 1, &[Check::NonceReuse]),
    ] {
        let repeat = vec![encode_sign(3), encode_reply(3, 3, &[signature_byte; 32])];
        let exchange = [issue_nonce(is_reserved), vec![encode_sign(2)], first_records, repeat];
        assert_eq!(check_exchange(&exchange.concat()), expected);
    }
    // A FetchAndSign names its nonce by value.
    let fetch_and_sign = [&[22][..], &[7; 160], &[0; 4], &encode_sign(3).1].concat();
    for (signature_byte, expected) in [(1, &[][..]), (2, &[Check::NonceReuse])] {
        let requests = vec![
            encode_sign(2),
            encode_reply(3, 2, &[1; 32]),
            (CaptureKind::Received, fetch_and_sign.clone()),
            encode_reply(3, 3, &[signature_byte; 32]),
        ];
        assert_eq!(check_exchange(&[issue_nonce(true), requests].concat()), expected);
    }
    // A signer answers only a Fetch with an earlier nonce, and only with a reserved one under its first ID.
    let (fetch, commit) = (encode_request(15, 2, &[0; 21]), encode_request(3, 2, &[1]));
    for (is_reserved, request, id_byte, nonce_byte, expected) in [
        (true, &fetch, 7, 7, &[][..]),
        (true, &fetch, 8, 7, &[Check::NonceReuse]),
        (true, &fetch, 8, 8, &[Check::NonceReuse]),
        (true, &commit, 7, 7, &[Check::NonceReuse]),
        (false, &fetch, 7, 7, &[Check::NonceReuse]),
    ] {
        let reply = encode_reply(2, 2, &[&[id_byte; 16][..], &[nonce_byte; 160]].concat());
        let exchange = [issue_nonce(is_reserved), vec![request.clone(), reply]];
        assert_eq!(check_exchange(&exchange.concat()), expected);
    }
    // A signer that shares its reservations may rebuild one, but not sign anything else with it.
    for (signature_byte, expected) in [(1, &[][..]), (2, &[Check::NonceReuse])] {
        let announcement = [&[7][..], &(1u64 << 43).to_be_bytes(), &[0; 16]].concat();
        let exchange = vec![
            encode_sign(2),
            encode_reply(3, 2, &[1; 32]),
            (CaptureKind::Released, announcement),
            encode_request(15, 3, &[0; 21]),
            encode_reply(2, 3, &[&[8; 16][..], &[7; 160]].concat()),
            encode_request(4, 4, &[&[8; 16][..], &[0; 15]].concat()),
            encode_reply(3, 4, &[signature_byte; 32]),
        ];
        assert_eq!(check_exchange(&[issue_nonce(true), exchange].concat()), expected);
    }
    assert_eq!(check_entries(&path, &append_release(&[5; 921])), [Check::Uniformity]);
    assert_eq!(check_entries(&path, &append_release(&[5; 923])), [Check::Uniformity]);
    assert_eq!(check_entries(&path, &entries[..1]), [Check::Coverage]);
    assert_eq!(check_entries(&path, &append_release(&[5; 922])), []);
    // A restarted process issues the same nonces.
    assert_eq!(
        check_entries(&path.with_file_name("alice.0.0.capture"), &entries),
        [Check::NonceReuse]
    );
}
