//! Synthetic histories. Each test has a permitted answer, and similar ones that violate one check.

use std::collections::BTreeMap;

use nestsig_client::{Culprit, Role};

use super::Check::{Availability, Blame, Deadline, Durability, Reservation, Retention, Signature};
use super::keys::KeyList;
use super::topology::Tree;
use super::{CallChecker, Check, Report, Timeline, Topology};
use crate::history::FaultKind::{Corrupt, Hold, Kill, Pause, Restart, Slow};
use crate::history::{Call, CallKind, Fault, FaultKind, Hex, Resource, Stall};

const TIMEOUT_MS: u32 = 2000;
/// When a call starts, unless a test says otherwise. Its nonce is reserved at 5,000 ms.
const START_MS: f64 = 10_000.0;
/// The nonce ID, whose time is 0.
const NONCE_ID: &str = "00000000-0000-7000-8000-000000000000";

/// A run on the tree `a, outer(b, c)`.
#[derive(Default)]
struct Run {
    is_redundant: bool,
    faults: Vec<Fault>,
    stalls: Vec<Stall>,
}

impl Run {
    fn with_replicas(self) -> Self {
        Self { is_redundant: true, ..self }
    }

    /// Adds a fault of replica 0 of `name`. The witness serves only `b`.
    fn with_fault(mut self, name: &str, kind: FaultKind, start_ms: u32, end_ms: u32) -> Self {
        let (start_ms, end_ms) = (start_ms.into(), end_ms.into());
        let role = match name {
            "coordinator" => Role::Coordinator,
            "witness" => Role::Witness,
            "outer" => Role::Group,
            _ => Role::Signer,
        };
        self.faults.push(Fault {
            kind,
            description: String::new(),
            role,
            name: name.into(),
            replica: 0,
            start_ms,
            end_ms,
            down_ms: matches!(kind, Kill | Pause).then_some(start_ms..end_ms),
            may_lead: false,
            witnessed_signers: Vec::from_iter((role == Role::Witness).then(|| "b".into())),
        });
        self
    }

    fn with_stall(mut self, start_ms: u32, end_ms: u32) -> Self {
        let (start_ms, end_ms) = (start_ms.into(), end_ms.into());
        self.stalls.push(Stall { resource: Resource::Processor, start_ms, end_ms });
        self
    }

    fn build_report(&self, calls: &[&Call]) -> Report {
        let paths = ["a", "outer", "outer/b", "outer/c"].map(|path| {
            let path: Vec<_> = path.split('/').map(String::from).collect();
            (path[path.len() - 1].clone(), path)
        });
        let tree = Tree { key: [0; 33], child_keys: KeyList::new(Vec::new()), paths: paths.into() };
        let topology = Topology {
            signers: ["a", "b", "c"].map(String::from).into(),
            groups: ["outer".into()].into(),
            trees: BTreeMap::from([("main".into(), tree)]),
        };
        let retention = super::Retention { period_ms: 1000.0, start_unix_ms: 0.0 };
        let mut checker = CallChecker::new(&topology, TIMEOUT_MS, self.is_redundant)
            .with_retention(Some(retention));
        let reservation =
            Call { kind: CallKind::Reserve, start_ms: 5000.0, ..build_reserved_call() };
        let calls: Vec<_> = [&reservation].iter().chain(calls).copied().cloned().collect();
        checker.check_calls(&calls, Some(Timeline { faults: &self.faults, stalls: &self.stalls }));
        let mut report = checker.finish_checks();
        // The results are placeholders.
        report.violations.remove(&Signature);
        report
    }

    #[track_caller]
    fn assert_violations(&self, calls: &[&Call], expected: &[Check]) {
        let violations = self.build_report(calls).violations;
        assert!(violations.keys().eq(expected), "expected {expected:?}, got {violations:#?}");
    }
}

fn build_run(name: &str, kind: FaultKind, start_ms: u32, end_ms: u32) -> Run {
    Run::default().with_fault(name, kind, start_ms, end_ms)
}

fn build_call() -> Call {
    let (session_id, tree) = ("session".into(), "main".into());
    Call { session_id, tree, start_ms: START_MS, latency_ms: 10.0, ..Call::default() }
}

fn build_reserved_call() -> Call {
    Call { nonce_id: Some(NONCE_ID.into()), ..build_call() }
}

impl Call {
    /// Sets an `error` of the form `code` or `code path reason`, at the tree's deadline.
    fn with_error(self, error: &str) -> Self {
        let fields: Vec<_> = error.split(' ').collect();
        let culprit = fields.get(2).map(|reason| Culprit {
            path: fields[1].split_terminator('/').map(String::from).collect(),
            reason: (*reason).into(),
            sealed_report: None,
        });
        let (error_code, culprits) = (Some(fields[0].into()), Vec::from_iter(culprit));
        Self { error_code, culprits, latency_ms: 1800.0, ..self }
    }

    fn with_start(self, start_ms: u32) -> Self {
        Self { start_ms: start_ms.into(), ..self }
    }

    fn with_latency(self, latency_ms: u32) -> Self {
        Self { latency_ms: latency_ms.into(), ..self }
    }

    fn with_id(self, session_id: &str) -> Self {
        Self { session_id: session_id.into(), ..self }
    }
}

#[test]
fn call_with_nonce_id_needs_a_cause_for_an_indefinite_answer() {
    for run in [Run::default(), Run::default().with_replicas()] {
        run.assert_violations(&[&build_reserved_call()], &[]);
        run.assert_violations(&[&build_reserved_call().with_latency(2100)], &[Deadline]);
        for code in ["outcome_unknown", "overloaded"] {
            run.assert_violations(&[&build_reserved_call().with_error(code)], &[Availability]);
        }
    }
    let late = build_reserved_call().with_error("outcome_unknown outer/b late");
    build_run("b", Pause, 10_005, 12_500).with_replicas().assert_violations(&[&late], &[]);
    build_run("c", Pause, 10_005, 12_500).with_replicas().assert_violations(&[&late], &[Blame]);
}

#[test]
fn path_ends_above_the_faulty_node_only_before_its_report_is_due() {
    let late = build_reserved_call().with_error("outcome_unknown outer late");
    let build_outage = || build_run("b", Pause, 10_005, 12_500);
    build_outage().assert_violations(&[&late], &[Blame]);
    build_outage().with_fault("c", Pause, 11_000, 12_500).assert_violations(&[&late], &[]);
    build_run("a", Pause, 11_000, 12_500).assert_violations(&[&late], &[Blame]);
}

#[test]
fn repeat_waits_for_no_interrupted_attempt() {
    let run = build_run("coordinator", Kill, 10_005, 10_300).with_replicas();
    let unknown = build_reserved_call().with_error("outcome_unknown").with_start(14_000);
    let late = build_reserved_call().with_error("outcome_unknown outer late").with_start(16_000);
    let first = Call { coordinator: Some(0), ..build_reserved_call() }
        .with_error("outcome_unknown")
        .with_latency(100);
    run.assert_violations(&[&first, &build_reserved_call().with_start(14_000)], &[]);
    run.assert_violations(&[&first, &unknown], &[Availability]);
    run.assert_violations(&[&first, &late], &[Blame, Availability]);
}

#[test]
fn reservations_lookups_and_erasures_must_be_answered() {
    for kind in [CallKind::Reserve, CallKind::Lookup, CallKind::Erase] {
        let calls = [&Call { kind, ..build_call() }.with_error("outcome_unknown")];
        build_run("coordinator", Kill, 9000, 12_000).assert_violations(&calls, &[]);
        Run::default().assert_violations(&calls, &[Availability]);
    }
    let failure = Call { kind: CallKind::Reserve, ..build_call() }.with_error("failed a timeout");
    build_run("a", Kill, 9000, 12_000).assert_violations(&[&failure], &[]);
    Run::default().assert_violations(&[&failure], &[Blame]);
}

#[test]
fn failover_hides_only_errors_without_a_record() {
    let erasure = Call { kind: CallKind::Erase, ..build_call() }.with_error("outcome_unknown");
    let run = build_run("coordinator", Kill, 10_005, 10_500).with_replicas();
    run.assert_violations(&[&erasure], &[]);
    run.assert_violations(&[&build_call().with_start(9000), &erasure], &[Availability]);
    let reservation = Call { kind: CallKind::Reserve, ..erasure };
    run.assert_violations(&[&reservation], &[Availability]);
    run.with_fault("a", Kill, 9000, 12_000).assert_violations(&[&reservation], &[]);
}

#[test]
fn only_a_lasting_outage_of_its_coordinator_explains_an_indefinite_answer() {
    let unknown = Call { coordinator: Some(0), ..build_call().with_error("outcome_unknown") };
    build_run("coordinator", Pause, 10_005, 11_500).assert_violations(&[&unknown], &[]);
    build_run("coordinator", Pause, 10_005, 10_500).assert_violations(&[&unknown], &[Availability]);
    build_run("coordinator", Slow, 9000, 13_000).assert_violations(&[&unknown], &[Availability]);

    let other = Call { coordinator: Some(1), ..unknown.clone() };
    let mut run = build_run("coordinator", Pause, 9900, 15_000).with_replicas();
    run.assert_violations(&[&unknown], &[]);
    run.assert_violations(&[&other], &[Availability]);
    run.faults[0].may_lead = true;
    run.assert_violations(&[&other], &[]);
    run.assert_violations(&[&other.with_start(12_000)], &[Availability]);
}

#[test]
fn healthy_node_is_late_only_for_a_call_that_an_outage_has_delayed() {
    let late = build_call().with_error("outcome_unknown a late");
    build_run("coordinator", Kill, 9000, 11_700).assert_violations(&[&late], &[]);
    build_run("coordinator", Kill, 9000, 10_500)
        .assert_violations(&[&late], &[Blame, Availability]);
}

#[test]
fn coordinator_outage_explains_only_the_grace_period_of_the_client() {
    let run = build_run("coordinator", Pause, 9000, 14_000);
    let unknown = build_call().with_error("outcome_unknown");
    run.assert_violations(&[&unknown.clone().with_latency(2510)], &[]);
    run.assert_violations(&[&unknown.with_latency(2700)], &[Deadline]);
}

#[test]
fn pause_rejects_no_call_that_reached_the_coordinator() {
    let rejection = build_call().with_error("overloaded").with_latency(1000);
    build_run("coordinator", Restart, 9900, 10_800).assert_violations(&[&rejection], &[]);
    let run = build_run("coordinator", Pause, 9900, 10_800);
    run.assert_violations(&[&rejection], &[Availability]);
}

#[test]
fn reason_must_match_the_kind_and_time_of_the_fault() {
    for (error, kind, end_ms, expected) in [
        ("failed a timeout", Pause, 12_000, &[][..]),
        ("failed a timeout", Pause, 9000, &[Blame]),
        ("failed a timeout", Hold, 12_000, &[Blame]),
        ("failed a timeout", Corrupt, 12_000, &[Blame]),
        ("failed a late", Pause, 12_000, &[Blame]),
        ("failed a refused", Kill, 12_000, &[Blame]),
        ("failed a invalid_partial_signature", Corrupt, 9000, &[]),
        ("failed a invalid_partial_signature", Kill, 12_000, &[Blame]),
        ("outcome_unknown a late", Hold, 12_000, &[]),
        ("outcome_unknown a late", Corrupt, 12_000, &[Blame]),
        ("outcome_unknown a late", Pause, 10_200, &[Availability]),
    ] {
        let calls = [&build_call().with_error(error)];
        build_run("a", kind, 8000, end_ms).assert_violations(&calls, expected);
    }
}

#[test]
fn outage_during_the_last_second_must_be_recorded() {
    let [late, reserved] =
        [build_call(), build_reserved_call()].map(|call| call.with_error("outcome_unknown a late"));
    build_run("a", Pause, 9000, 11_700).assert_violations(&[&late], &[]);
    build_run("a", Pause, 10_500, 11_900).assert_violations(&[&late], &[Availability]);
    let build_stalled_run = |end_ms| build_run("a", Pause, 9000, 11_900).with_stall(11_600, end_ms);
    build_stalled_run(11_699).assert_violations(&[&late], &[Availability]);
    build_stalled_run(11_700).assert_violations(&[&late], &[]);
    build_run("a", Pause, 10_900, 11_900).assert_violations(&[&reserved], &[]);
    build_run("a", Pause, 10_005, 11_900).assert_violations(&[&reserved], &[Availability]);
}

#[test]
fn reservation_is_lost_only_for_a_listed_cause() {
    let calls = [&build_reserved_call().with_error("nonce_lost outer/b nonce_lost")];
    for (name, kind, start_ms, end_ms, is_listed) in [
        ("b", Restart, 6000, 6100, true),
        ("witness", Kill, 6000, 6100, true),
        ("b", Pause, 10_005, 14_000, false),
        ("b", Restart, 4000, 4900, false),
        ("b", Pause, 5500, 9500, false),
        ("b", Pause, 10_005, 11_000, false),
        ("b", Slow, 6000, 12_000, false),
        ("c", Kill, 6000, 6100, false),
        ("witness", Pause, 10_005, 14_000, false),
        ("coordinator", Kill, 6000, 6100, false),
    ] {
        let expected = if is_listed { &[][..] } else { &[Reservation, Blame] };
        build_run(name, kind, start_ms, end_ms).assert_violations(&calls, expected);
    }
    let lookup = Call { kind: CallKind::Lookup, nonce_id: None, ..calls[0].clone() };
    let unknown = build_reserved_call().with_error("outcome_unknown");
    let outage = || build_run("coordinator", Pause, 11_000, 12_000);
    outage().assert_violations(&[&unknown, &lookup], &[Reservation, Blame]);
    outage().with_fault("b", Kill, 6000, 6100).assert_violations(&[&unknown, &lookup], &[]);
    let other_signer = build_reserved_call().with_error("nonce_lost outer/c nonce_lost");
    build_run("witness", Kill, 6000, 6100)
        .assert_violations(&[&other_signer], &[Reservation, Blame]);
    let group = build_reserved_call().with_error("nonce_lost outer nonce_lost");
    build_run("outer", Kill, 6000, 6100).assert_violations(&[&group], &[Reservation, Blame]);
    let invalid = build_reserved_call().with_error("nonce_lost outer/b invalid_partial_signature");
    build_run("b", Corrupt, 9000, 11_000).assert_violations(&[&invalid], &[Reservation]);
    // The pause explains the reason, but not the loss.
    let late = build_reserved_call().with_error("nonce_lost outer/b late");
    build_run("b", Pause, 10_005, 11_000).assert_violations(&[&late], &[Reservation]);
}

#[test]
fn interruption_needs_a_signer_restart_and_a_stop_or_long_pause_of_a_coordinator() {
    let [named, unnamed] = ["nonce_lost a interrupted", "nonce_lost  interrupted"]
        .map(|error| build_reserved_call().with_error(error));
    build_run("coordinator", Kill, 10_005, 10_500).assert_violations(&[&named], &[Reservation]);
    let build_restart_run = |kind, start_ms, end_ms| {
        build_run("coordinator", kind, start_ms, end_ms).with_fault("a", Kill, 10_100, 10_200)
    };
    let run = build_restart_run(Kill, 10_005, 10_500);
    run.assert_violations(&[&named], &[]);
    run.assert_violations(&[&unnamed], &[Reservation, Blame]);
    for (kind, start_ms, end_ms) in [(Kill, 9000, 9900), (Pause, 10_005, 11_000), (Slow, 0, 20_000)]
    {
        build_restart_run(kind, start_ms, end_ms)
            .assert_violations(&[&named], &[Reservation, Blame]);
    }
    let unknown = build_reserved_call().with_error("outcome_unknown");
    build_restart_run(Pause, 10_005, 19_000)
        .assert_violations(&[&unknown, &named.with_start(18_000)], &[]);
}

#[test]
fn complete_signature_is_recorded_once() {
    let partial = Call { partial_signature: Some(Hex(vec![1])), ..build_call() };
    let [complete, other] = [2, 3].map(|byte| {
        Call { signature: Some(Hex(vec![byte])), ..partial.clone() }.with_start(11_000)
    });
    let lookup = Call { kind: CallKind::Lookup, ..partial.clone() };
    let run = Run::default();
    run.assert_violations(&[&partial, &complete, &lookup.clone().with_start(11_005)], &[]);
    run.assert_violations(&[&partial, &complete, &lookup.with_start(12_000)], &[Durability]);
    run.assert_violations(&[&partial, &complete, &other], &[Durability]);
}

#[test]
fn conflict_needs_another_request_or_a_session_that_claimed_the_nonce() {
    let signed = build_reserved_call();
    let conflict = signed.clone().with_id("second").with_error("conflict").with_start(12_000);
    let run = build_run("a", Pause, 9000, 11_900);
    run.assert_violations(&[&signed, &conflict], &[]);
    run.assert_violations(&[&conflict], &[Durability]);
    let erasure = Call { kind: CallKind::Erase, session_id: "second".into(), ..Call::default() };
    let erasure = erasure.with_error("not_found").with_start(11_950);
    run.assert_violations(&[&erasure, &conflict], &[]);
    run.assert_violations(&[&erasure.with_id("third"), &conflict], &[Durability]);
    run.assert_violations(&[&signed, &conflict, &signed.clone().with_id("second")], &[Durability]);
    run.assert_violations(
        &[&signed, &signed.clone().with_id("third").with_start(12_000)],
        &[Durability],
    );
    run.assert_violations(&[&signed, &signed.clone().with_id("third")], &[Durability]);
    // A failure leaves the nonce to the same request.
    let failure = signed.clone().with_error("failed a timeout");
    let retry = signed.with_id("retry").with_start(15_000);
    let other_conflict = Call { message: Some(Hex(vec![1])), ..conflict.clone() };
    run.assert_violations(&[&failure, &other_conflict, &retry], &[]);
    run.assert_violations(&[&failure, &conflict], &[Durability]);
    run.assert_violations(&[&failure, &conflict, &retry], &[Durability]);
}

#[test]
fn different_requests_explain_the_loss_of_their_nonce() {
    let loss = build_reserved_call().with_error("nonce_lost a interrupted");
    let same = loss.clone().with_id("second");
    let different = Call { message: Some(Hex(vec![1])), ..same.clone() };
    Run::default().assert_violations(&[&loss, &different], &[]);
    Run::default().assert_violations(&[&loss, &same], &[Reservation, Blame]);
    let rejected = different.with_error("unauthorized");
    Run::default().assert_violations(&[&loss, &rejected], &[Reservation, Blame, Availability]);
}

#[test]
fn not_found_needs_an_ended_reservation_and_an_unrecorded_session() {
    let signed = build_reserved_call();
    let not_found = signed.clone().with_error("not_found").with_start(12_000);
    let other = not_found.clone().with_id("second");
    let run = build_run("coordinator", Kill, 9000, 11_900);
    run.assert_violations(&[&signed, &other], &[]);
    run.assert_violations(&[&signed, &not_found], &[Durability]);
    run.assert_violations(&[&signed.with_error("overloaded"), &other], &[Retention]);
}

#[test]
fn stall_explains_only_as_much_as_was_measured() {
    let (slow, unknown) =
        (build_call().with_latency(2100), build_call().with_error("outcome_unknown"));
    let [healthy, ancestor] =
        ["failed a timeout", "failed outer timeout"].map(|error| build_call().with_error(error));
    for (call, check, sufficient_ms) in [
        (&slow, Deadline, 100),
        (&unknown, Availability, 500),
        (&healthy, Blame, 500),
        (&ancestor, Blame, 40),
    ] {
        let build_report = |start_ms, end_ms| {
            let run = match check {
                Blame => build_run("b", Kill, 9000, 10_500),
                _ => Run::default(),
            };
            // Stalls that overlap count once.
            run.with_stall(start_ms, end_ms).with_stall(start_ms + 1, end_ms).build_report(&[call])
        };
        let report = build_report(11_500 - sufficient_ms, 11_500);
        assert!(report.violations.is_empty() && report.starved.contains_key(&check), "{report:#?}");
        assert!(build_report(11_501 - sufficient_ms, 11_500).violations.contains_key(&check));
        assert!(build_report(1000, 8000).violations.contains_key(&check));
    }
    let build_busy_run = |stall_ms| {
        (90..130)
            .fold(Run::default(), |run, index| run.with_stall(index * 100, index * 100 + stall_ms))
    };
    build_busy_run(50).assert_violations(&[&unknown], &[Availability]);
    build_busy_run(90).assert_violations(&[&unknown], &[]);
    build_busy_run(90).assert_violations(&[&healthy], &[Blame]);
    let loss = build_reserved_call().with_error("nonce_lost a nonce_lost");
    Run::default().with_stall(0, 20_000).assert_violations(&[&loss], &[Reservation, Blame]);
    let refusal = build_call().with_error("failed a refused");
    Run::default().with_stall(0, 20_000).assert_violations(&[&refusal], &[Blame]);
}
