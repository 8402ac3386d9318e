//! Turns a missing, failed or invalid reply into a fault, and decides whether that is a verdict.
//!
//! A timeout is a verdict only if the child was silent, apart from its corrupt replicas, or said that it had
//! answered. Nothing here judges a child by its latency.
//!
//! 1. Each quiet replica that owes a reply gets heartbeats. A closed link misses them too, and gets a new SYN at every
//!    tick while a request needs it.
//! 2. At half of a request's time, the parent asks whether the child has answered. If so, and the reply is missing, the
//!    child has *dropped* it.
//! 3. At the deadline, the timeout is a verdict if the child dropped the reply or is silent, and each other replica is
//!    silent or has just sent invalid data. A group's verdict does not count if another replica of that group has
//!    signed a later request.

use std::ops::Range;
use std::time::{Duration, Instant};

use nestsig_wire::machine::PeerId;
use nestsig_wire::report::{Finding, Reason};
use nestsig_wire::{Capabilities, Failure};

use super::replica::Health;
use super::replica_set::ReplicaSet;
use super::round::{Fault, Reply};
use crate::control::corruption::Corruption;
use crate::control::margins::MIN_BLAME_TIMEOUT;

/// How long a replica is not asked for refills after an invalid nonce.
const REFILL_PAUSE: Duration = Duration::from_millis(250);

/// Returns the fault of a round that still lacks some of its `replies` at the end of `period`, of which it
/// has observed `duration`.
pub(super) fn explain_expiry(
    replicas: &ReplicaSet,
    replies: &[(PeerId, Reply)],
    period: Range<Instant>,
    duration: Duration,
) -> Fault {
    let missing = replies.iter().filter(|(_, reply)| reply.is_missing());
    let has_no_working_replica = |peer: PeerId| {
        let has_failed = |other: &PeerId| {
            replicas.is_silent(*other) || replicas[*other].is_corrupt_during(period.clone())
        };
        let peers = &replicas.get_child(peer).peers;
        peers.contains(&peer) && replicas.is_silent(peer) && peers.iter().all(has_failed)
    };
    let is_faulty = |(peer, reply): &&(PeerId, Reply)| {
        matches!(reply, Reply::Dropped)
            || replicas.is_child_silent(*peer)
            || has_no_working_replica(*peer)
    };
    if let Some((peer, _)) = missing.clone().find(is_faulty) {
        return Fault::new(Some(replicas.get_peer_name(*peer)), Reason::Timeout, false);
    }
    let latest = missing
        .max_by_key(|(peer, _)| replicas[*peer].liveness.get_missed_tick_count())
        .filter(|_| duration >= MIN_BLAME_TIMEOUT);
    Fault::new(
        latest.map(|(peer, _)| replicas.get_peer_name(*peer)),
        Reason::DeadlineTooShort,
        true,
    )
}

/// Returns the fault for a request that `peer` cannot answer, because its link has closed.
pub(super) fn explain_closed_link(replicas: &ReplicaSet, peer: PeerId) -> Fault {
    Fault::new(Some(replicas.get_peer_name(peer)), Reason::NonceLost, true)
}

/// Returns the verdict on the silent `peer`, which no sibling can replace as the holder of a reserved nonce.
pub(super) fn blame_silent_holder(replicas: &ReplicaSet, peer: PeerId) -> Fault {
    Fault::new(Some(replicas.get_peer_name(peer)), Reason::Timeout, false)
}

/// Returns the fault of a request for the silent holder `peer`. Only a fetch shows whether a sibling can replace it.
pub(super) fn explain_silent_holder(replicas: &ReplicaSet, peer: PeerId) -> Fault {
    let is_substitute = |other: &PeerId| {
        replicas[*other].supports(Capabilities::FETCH) && !replicas.is_silent(*other)
    };
    if replicas.get_child(peer).peers.iter().any(is_substitute) {
        Fault::new(Some(replicas.get_peer_name(peer)), Reason::DeadlineTooShort, true)
    } else {
        blame_silent_holder(replicas, peer)
    }
}

/// Returns the fault for the `failure` of `request_id` that `peer` sent. If it `has_timed_out`, it may be a
/// group that lacks a link, so its verdict does not count once a sibling has signed a later request.
pub(super) fn explain_failure(
    replicas: &ReplicaSet,
    peer: PeerId,
    request_id: u64,
    failure: Failure,
    has_timed_out: bool,
) -> Fault {
    let is_contradicted = has_timed_out
        && (replicas.list_siblings(peer))
            .any(|sibling| sibling.link.last_signature.is_some_and(|(_, id)| id > request_id));
    Fault {
        finding: Finding { child: Some(replicas.get_peer_name(peer).clone()), reason: None },
        report: Some(failure.report),
        is_retryable: failure.is_retryable || is_contradicted,
    }
}

/// Quarantines `peer` for an invalid reply. The fault is a verdict if every sibling is silent or corrupt too.
pub(super) fn quarantine_replica(
    now: Instant,
    replicas: &mut ReplicaSet,
    peer: PeerId,
    reason: Reason,
) -> Fault {
    let was_last_replica = replicas[peer].get_health(now) < Health::Quarantined
        && replicas
            .list_siblings(peer)
            .all(|sibling| sibling.get_health(now) >= Health::Quarantined);
    if replicas[peer].get_health(now) != Health::Quarantined {
        replicas[peer].quarantine_count += 1;
        let (child, address) = (replicas.get_peer_name(peer), &replicas[peer].address);
        tracing::warn!(%child, %address, reason = reason.as_str(), "quarantined a replica");
    }
    if reason == Reason::InvalidNonce {
        replicas[peer].link.refills_resume_at = Some(now + REFILL_PAUSE);
    }
    replicas.impose_penalty(now, peer, Health::Quarantined);
    let corruption = Corruption::extend(replicas[peer].link.corruption, now, was_last_replica);
    replicas[peer].link.corruption = Some(corruption);
    let (child_id, has_peers) = (replicas[peer].child, replicas.has_peers);
    let lacks_replica = replicas.get_child_health(now, child_id) >= Health::Quarantined;
    let mut has_usable_sibling = false;
    replicas.visit_replicas(child_id, |replica| {
        if !replica.link.corruption.is_some_and(|series| corruption.overlaps(&series)) {
            if lacks_replica {
                replica.end_quarantine();
            }
            has_usable_sibling |= !replica.liveness.is_silent(replica.tick_limit, has_peers);
        }
    });
    let is_retryable =
        has_usable_sibling && !(was_last_replica && corruption.has_exhausted_siblings());
    Fault::new(Some(replicas.get_peer_name(peer)), reason, is_retryable)
}
