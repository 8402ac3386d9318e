//! Backlogs of sessions with reserved nonces behind the rate limits of several signers.

use std::num::NonZeroU32;
use std::time::Duration;

use nestsig_node::signer::Policy;
use nestsig_records::call::{DEFAULT_TIMEOUT, ErrorCode};
use nestsig_sim::{COORDINATOR, ClusterSpec};

use crate::reservations::create_reserved_session;
use crate::support::*;

const CUSTODY_SIGNERS: [&str; 5] = ["ops-1", "ops-2", "desk-1", "team-1", "team-2"];
const DURATION_S: u32 = 12;
const SESSION_COUNT: u32 = 100;
const TICKS_PER_SECOND: u32 = 50;

/// Returns how many of [`SESSION_COUNT`] sessions are signed within [`DURATION_S`], if each is repeated until its
/// answer is final. One starts per tick, and none may fail.
fn count_signed_sessions(mut spec: ClusterSpec, rate_limits: [u32; 5]) -> u32 {
    spec.limits.max_reserved_nonces = 4096;
    for (name, rate_limit) in CUSTODY_SIGNERS.into_iter().zip(rate_limits) {
        let policy = spec.policies.entry(name.into()).or_default();
        policy.max_signatures_per_second = NonZeroU32::new(rate_limit);
    }
    let simulation = &mut start_simulation(spec);
    let mut unsent_calls = Vec::from_iter(
        (0..SESSION_COUNT).map(|index| create_reserved_session(simulation, &format!("n{index}"))),
    );
    let (mut pending_indexes, mut signed_count) = (Vec::new(), 0);
    for _ in 0..DURATION_S * TICKS_PER_SECOND {
        let mut calls = Vec::from_iter(unsent_calls.pop());
        pending_indexes.retain(|index| {
            let entry = simulation.get_call(*index);
            match &entry.result {
                None => return true,
                Some(Ok(_)) => signed_count += 1,
                Some(Err(error)) => {
                    let codes = [ErrorCode::OutcomeUnknown, ErrorCode::Overloaded];
                    assert!(codes.contains(&error.code), "{error}");
                    calls.push(entry.call.clone());
                }
            }
            false
        });
        for call in calls {
            pending_indexes.extend(simulation.submit_call(call, DEFAULT_TIMEOUT));
        }
        simulation.run_for(Duration::from_secs(1) / TICKS_PER_SECOND);
    }
    signed_count
}

#[test]
fn backlog_drains_at_the_lowest_rate_limit() {
    let cases = [
        (create_spec(), [5, 6, 7, 5, 6]),
        (create_spec().with_replicas(COORDINATOR, 3), [4, 3, 5, 7, 3]),
        (create_distant_spec(100, true), [5; 5]),
    ];
    for (spec, rate_limits) in cases {
        let allowed_count = rate_limits.into_iter().min().unwrap() * DURATION_S;
        let signed_count = count_signed_sessions(spec, rate_limits);
        assert!(
            signed_count >= allowed_count * 3 / 4,
            "signed {signed_count} of {allowed_count} sessions that the limits {rate_limits:?} allow"
        );
    }
}

#[test]
fn failing_approver_is_named_beside_a_rate_limit_above_the_load() {
    let mut spec = create_spec();
    spec.limits.max_reserved_nonces = 4096;
    let rate_limit = Policy { max_signatures_per_second: NonZeroU32::new(10), ..Policy::default() };
    let approver =
        Policy { approver_timeout: Some(Duration::from_millis(50)), ..Policy::default() };
    spec.policies.extend([("ops-1".into(), rate_limit), ("team-1".into(), approver)]);
    spec.approver_delays.insert("team-1".into(), Duration::from_secs(60));
    let simulation = &mut start_simulation(spec);
    let mut sessions = Vec::from_iter(
        (0..SESSION_COUNT).map(|index| create_reserved_session(simulation, &format!("n{index}"))),
    );
    let calls = simulation.run_load(8, Duration::from_secs(8), |simulation| {
        simulation.submit_call(sessions.pop().expect("a reservation is left"), 2 * DEFAULT_TIMEOUT);
    });
    let answers = count_answers(&simulation.wait_for_calls(calls));
    assert!(answers.keys().all(|answer| answer.contains(LEAF_PATH)), "{answers:?}");
}
