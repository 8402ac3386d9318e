//! Rollbacks, forks and clones of the store, its coordinators and its witnesses.
//!
//! `NESTSIG_STORE_SEEDS=START..END` selects other seeds.

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::catch_unwind;

use nestsig_sim::{RemovedSafeguard, run_store_seed};

const SEEDS: Range<u64> = 0..200;
/// A removed safeguard must show within this many seeds.
const MAX_SEARCHED_SEED_COUNT: u64 = 1000;

fn run_seed(
    seed: u64,
    safeguard: Option<RemovedSafeguard>,
) -> Result<BTreeMap<String, u64>, String> {
    catch_unwind(|| run_store_seed(seed, safeguard))
        .map_err(|payload| payload.downcast_ref::<String>().cloned().unwrap_or_default())
}

fn get_seeds() -> Range<u64> {
    let Ok(text) = std::env::var("NESTSIG_STORE_SEEDS") else { return SEEDS };
    let (start, end) = text.split_once("..").expect("NESTSIG_STORE_SEEDS has the form START..END");
    start.parse().expect("START is a number")..end.parse().expect("END is a number")
}

#[test]
fn seeds_pass_and_reach_every_kind_of_answer() {
    let (mut counts, mut violations) = (BTreeMap::<_, u64>::new(), Vec::new());
    for seed in get_seeds() {
        match run_seed(seed, None) {
            Ok(run_counts) => run_counts
                .into_iter()
                .for_each(|(name, count)| *counts.entry(name).or_default() += count),
            Err(message) => violations.push(format!("seed {seed}: {message}")),
        }
    }
    println!("{counts:#?}");
    assert!(violations.is_empty(), "{violations:#?}");
    let seed_count = get_seeds().count() as u64;
    for name in ["NotFound", "Signed", "Stored", "Erased", "Expired"] {
        assert!(counts[&format!("answer {name}")] >= seed_count, "too few answers are {name}");
    }
    assert!(counts["refusal"] >= seed_count && counts["recovery"] >= seed_count / 2);
    assert!(counts["declaration of repeated erasures"] >= seed_count / 20);
}

#[test]
fn seed_replays_identically() {
    assert_eq!(run_seed(1, None), run_seed(1, None));
}

/// Asserts that a seed which passes with `safeguard` has a violation with `detail` without it. The search
/// starts at `first_seed`, where it last succeeded.
fn assert_detected(safeguard: RemovedSafeguard, detail: &str, first_seed: u64) {
    let find_violation = |seed| {
        let message = run_seed(seed, Some(safeguard)).err()?;
        (message.contains(detail) && run_seed(seed, None).is_ok()).then_some((seed, message))
    };
    let violation = (first_seed..first_seed + MAX_SEARCHED_SEED_COUNT).find_map(find_violation);
    println!("without {safeguard:?}: {violation:?}");
    assert!(violation.is_some(), "no seed shows the removal of {safeguard:?}");
}

macro_rules! define_removal_tests {
    ($($name:ident: $safeguard:ident => $detail:literal from $first_seed:literal,)*) => {
        mod removal_is_detected {
            $(#[test]
            fn $name() {
                super::assert_detected(super::RemovedSafeguard::$safeguard, $detail, $first_seed);
            })*
        }
    };
}

define_removal_tests! {
    freshness: Freshness => "not_found after" from 2,
    challenge: Challenge => "not_found after" from 6,
    challenge_binding: ChallengeBinding => "not_found after" from 2,
    confirmation: Confirmation => "a second signature" from 155,
    hash_comparison_at_coordinator: HashComparisonAtCoordinator => "promise 3" from 18,
    hash_comparison_at_witness: HashComparisonAtWitness => "promise 3" from 344,
    content_in_hash: ContentInHash => "promise 3" from 18,
    atomic_link: AtomicLink => "promise 3" from 35,
    atomic_snapshot: AtomicSnapshot => "promise 3" from 2,
    adoption_of_confirmed_only: AdoptionOfConfirmedOnly => "promise 3" from 36,
    forward_adoption: ForwardAdoption => "promise 3" from 6,
    sync_before_reply: SyncBeforeReply => "promise 3" from 122,
    fourth_witness: FourthWitness => "promise 3" from 61,
    one_stale_witness: OneStaleWitness => "promise 3" from 35,
    new_witness_id: NewWitnessId => "promise 3" from 92,
    branch_check: BranchCheck => "promise 3" from 8,
    joint_list: JointList => "promise 3" from 89,
    list_in_reply: ListInReply => "promise 3" from 12,
    cutoff: Cutoff => "promise 3" from 6,
    withheld_results: WithheldResults => "a signature after its erasure" from 62,
    write_intents: WriteIntents => "a second signature" from 86,
    latest_answer: LatestAnswer => "promise 3" from 6,
    horizon: Horizon => "promise 3" from 1,
    refusal_from_later_snapshot: RefusalFromLaterSnapshot => "the intact store is refused" from 1,
    adoption: Adoption => "records nothing" from 4,
    pruning_of_confirmed_only: PruningOfConfirmedOnly => "availability" from 29,
}
