//! Batch verification of partial signatures.

use nestsig_musig::*;
use rand::RngExt;

use crate::tree::*;

/// Returns valid checks in which keys repeat, as they do at a group.
fn create_checks(seed: u64, count: usize) -> Vec<PartialCheck> {
    let rng = &mut create_rng(seed);
    let tree = Group::generate(rng, 2);
    let exchanges =
        std::iter::repeat_with(|| tree.run_session(rng, KeySelector::default(), b"").exchanges);
    exchanges.flatten().map(|exchange| exchange.check).take(count).collect()
}

#[test]
fn exactly_the_invalid_items_are_reported() {
    let rng = &mut create_rng(20);
    let (valid_checks, other) = (create_checks(21, 130), create_checks(22, 1)[0]);
    for batch_size in [1, 2, 7, 8, 9, 64, 130] {
        for invalid_count in 0..8 {
            let mut checks = valid_checks[..batch_size].to_vec();
            let mut expected = vec![true; batch_size];
            for _ in 0..invalid_count {
                let index = rng.random_range(0..batch_size);
                (checks[index], expected[index]) = (valid_checks[index], false);
                match rng.random_range(0..4) {
                    0 => checks[index].values = other.values,
                    1 => checks[index].key = other.key,
                    2 => checks[index].nonce = other.nonce,
                    _ => checks[index].signature = other.signature,
                }
            }
            assert_eq!(verify_partial_signatures(&checks), expected);
        }
    }
}

#[test]
fn errors_that_cancel_in_an_unweighted_sum_are_reported() {
    let valid_checks = create_checks(23, 8);
    for first in 0..8 {
        for second in 0..first {
            let mut checks = valid_checks.clone();
            checks[first].signature = valid_checks[second].signature;
            checks[second].signature = valid_checks[first].signature;
            let expected: Vec<_> = (0..8).map(|index| index != first && index != second).collect();
            assert_eq!(verify_partial_signatures(&checks), expected);
        }
    }
}
