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

#[test]
fn batch_of_complete_signatures_rejects_exactly_the_invalid_ones() {
    let rng = &mut create_rng(24);
    let tree = Group::generate(rng, 1);
    let transcripts: Vec<_> = (0..20)
        .map(|index| {
            let selector = generate_selector(rng);
            tree.run_session(rng, selector, &vec![7; index])
        })
        .collect();
    let mut items: Vec<_> =
        transcripts.iter().map(|item| (&item.top, item.sum, item.message.as_slice())).collect();
    let signatures: Vec<_> = complete_signatures(&items).into_iter().flatten().collect();
    let expected: Vec<_> = (0..20).map(|index| index != 3 && index != 4).collect();
    (items[3].1, items[4].1) = (items[4].1, items[3].1);
    assert!(complete_signatures(&items).iter().map(Result::is_ok).eq(expected.iter().copied()));

    let verify_all = |signatures: &[[u8; 64]]| {
        let items = std::iter::zip(&transcripts, signatures).map(|(item, signature)| {
            (tree.key.derive_key(&item.selector).unwrap(), item.message.as_slice(), signature)
        });
        verify_signatures(&items.collect::<Vec<_>>())
    };
    assert_eq!(verify_all(&signatures), [true; 20]);
    // Exchanged halves cancel in an unweighted sum; the others are zero or out of range.
    for range in [0..32, 32..64] {
        for fill_byte in [None, Some(0), Some(0xFF)] {
            let mut altered = signatures.clone();
            for (index, other_index) in [(3, 4), (4, 3)] {
                let half = &mut altered[index][range.clone()];
                half.copy_from_slice(&signatures[other_index][range.clone()]);
                fill_byte.inspect(|byte| half.fill(*byte));
            }
            assert_eq!(verify_all(&altered), expected);
        }
    }
}

#[test]
fn top_node_rejects_one_wrong_item_at_every_index() {
    let rng = &mut create_rng(25);
    let tree = Group::generate(rng, 1);
    let transcripts: Vec<_> = (0..33)
        .map(|_| {
            let selector = generate_selector(rng);
            tree.run_session(rng, selector, b"message")
        })
        .collect();
    for size in [1, 3, 4, 5, 12, 33] {
        for (wrong_index, changes_message) in (0..size).flat_map(|i| [(i, false), (i, true)]) {
            let mut items: Vec<_> = transcripts[..size]
                .iter()
                .map(|item| (&item.top, item.sum, &b"message"[..]))
                .collect();
            match changes_message {
                true => items[wrong_index].2 = b"other message",
                false => items[wrong_index].1 += transcripts[0].sum,
            }
            let actual: Vec<_> = complete_signatures(&items).iter().map(Result::is_ok).collect();
            assert_eq!(actual, Vec::from_iter((0..size).map(|index| index != wrong_index)));
        }
    }
}
