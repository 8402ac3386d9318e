//! The fixed set of randomized runs.

use nestsig_sim::{Options, RecordShape, run_seed, run_seeds};

/// A signer sends these only in states that the seeds rarely reach. Its own tests show each, such as
/// `signer_can_fail_commits_in_every_way_that_a_group_does`.
const RARE_SIGNER_SHAPES: [RecordShape; 20] = [
    // `cordoned_signer_answers_an_assessment_with_at_risk`
    ("query", "at risk"),
    // `long_pause_of_the_only_witness_drops_requests_and_keeps_reserved_nonces`
    ("fetch", "silent"),
    // `fetch_and_sign_is_answered_in_every_way_that_a_group_does`
    ("fetch and sign", "final failure"),
    ("fetch and sign", "retryable failure"),
    ("fetch and sign", "signature"),
    ("fetch and sign", "unknown"),
    ("fetch", "final failure"),
    ("fetch", "loss"),
    ("fetch", "retryable failure"),
    ("fetch", "unknown"),
    ("commit", "blank failure"),
    ("commit", "final failure"),
    ("commit", "retryable failure"),
    // `failover_of_a_draining_signer_changes_its_epoch`
    ("none", "draining notice with a new epoch"),
    ("query", "unknown"),
    ("reservation", "final failure"),
    ("reservation", "retryable failure"),
    // `lost_nonces_beyond_the_report_rate_get_blank_reports_unless_they_may_be_reserved`
    ("sign", "blank failure"),
    // `check_fetch` of the conformance suite
    ("trace", "live"),
    ("trace", "retryable failure"),
];

#[test]
fn fixed_seeds_pass_and_reach_every_kind_of_answer() {
    let (summary, failures) = run_seeds(0..48, 2, Options::default());
    assert_eq!(failures, Vec::<String>::new());
    let codes = [
        "ok",
        "failed",
        "nonce_lost",
        "erased",
        "conflict",
        "outcome_unknown",
        "not_found",
        "expired",
    ];
    for name in codes
        .map(|code| format!("answer {code}"))
        .into_iter()
        .chain(["witness conflict", "store recovery", "sweep completed: true"].map(String::from))
    {
        assert!(summary.counts.get(&name) > Some(&0), "no {name} in {summary:?}");
    }
    let only_groups = Vec::from_iter(summary.group_shapes.difference(&summary.signer_shapes));
    assert!(
        only_groups.iter().all(|shape| RARE_SIGNER_SHAPES.contains(shape)),
        "promise 5: only groups sent {only_groups:?}"
    );
}

#[test]
fn seed_replays_identically() {
    let [first, replay, other] = [7, 7, 8].map(|seed| run_seed(seed, Options::default()).unwrap());
    assert_eq!(first, replay);
    assert_ne!(first.traffic_hash, other.traffic_hash);
}

#[test]
fn slow_signer_with_an_approver_loses_no_reservation() {
    assert_eq!(run_seeds(1504..1505, 1, Options::default()).1, Vec::<String>::new());
}

#[test]
fn restarted_coordinator_records_no_live_reservation_as_lost() {
    assert_eq!(run_seeds(1555..1556, 1, Options::default()).1, Vec::<String>::new());
}

#[test]
fn group_with_one_core_rejects_no_call_below_its_capacity() {
    assert_eq!(run_seeds(1731..1732, 1, Options::default()).1, Vec::<String>::new());
}

#[test]
fn ended_fault_of_a_holder_spends_no_reservation() {
    assert_eq!(run_seeds(2495..2496, 1, Options::default()).1, Vec::<String>::new());
}

#[test]
fn group_that_gets_only_queries_finds_the_loss_of_an_untagged_child() {
    assert_eq!(run_seeds(186..187, 1, Options::default()).1, Vec::<String>::new());
}
