//! Rollbacks, forks and clones of the store, its coordinators and its witnesses.
//!
//! `NESTSIG_STORE_SEEDS=COUNT` runs more seeds.

use std::collections::BTreeMap;
use std::panic::catch_unwind;

use nestsig_sim::{RemovedSafeguard, run_store_seed};

const SEED_COUNT: u64 = 300;
/// A removed safeguard must show within this many seeds.
const MAX_SEARCHED_SEED_COUNT: u64 = 3000;

fn find_violation(
    seed: u64,
    safeguard: Option<RemovedSafeguard>,
) -> Result<BTreeMap<String, u64>, String> {
    catch_unwind(|| run_store_seed(seed, safeguard))
        .map_err(|payload| payload.downcast_ref::<String>().cloned().unwrap_or_default())
}

#[test]
fn seeds_pass_and_reach_every_kind_of_answer() {
    let seed_count =
        std::env::var("NESTSIG_STORE_SEEDS").map_or(SEED_COUNT, |text| text.parse().unwrap());
    let (mut counts, mut violations) = (BTreeMap::<_, u64>::new(), Vec::new());
    for seed in 0..seed_count {
        match find_violation(seed, None) {
            Ok(run_counts) => run_counts
                .into_iter()
                .for_each(|(name, count)| *counts.entry(name).or_default() += count),
            Err(message) => violations.push(format!("seed {seed}: {message}")),
        }
    }
    println!("{counts:#?}");
    assert!(violations.is_empty(), "{violations:#?}");
    for name in ["NotFound", "Signed", "Stored", "Erased", "Expired"] {
        assert!(counts[&format!("answer {name}")] >= seed_count / 2, "too few answers are {name}");
    }
    assert!(counts["refusal"] >= seed_count && counts["recovery"] >= seed_count / 2);
}

#[test]
fn each_removed_safeguard_gives_a_wrong_answer() {
    use RemovedSafeguard::*;
    for safeguard in [
        Freshness,
        Confirmation,
        ChallengeBinding,
        ContentInHash,
        AtomicSnapshot,
        SyncBeforeReply,
        OneStaleWitness,
        NewWitnessId,
        AdoptionOfConfirmedOnly,
        Cutoff,
        WithheldResults,
    ] {
        let find_wrong_answer = |seed| {
            let message = find_violation(seed, Some(safeguard)).err()?;
            message.starts_with("promise 3").then_some((seed, message))
        };
        let violation = (0..MAX_SEARCHED_SEED_COUNT).find_map(find_wrong_answer);
        println!("{safeguard:?}: {violation:?}");
        assert!(violation.is_some(), "no seed shows the removal of {safeguard:?}");
    }
}
