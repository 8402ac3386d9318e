//! Older copies and forks of the store.

use std::time::Duration;

use nestsig_chain::Heads;
use nestsig_coordinator::StoreState;
use nestsig_store::testing::MemoryStore;
use nestsig_store::{Change, Entry};

use crate::cluster::{Cluster, create_key};

const STREAM_COUNTS: [usize; 2] = [1, 3];

#[test]
fn older_copy_is_refused_until_the_current_store_returns() {
    for (stream_count, is_restart) in [(1, false), (1, true), (3, false), (3, true)] {
        let (cluster, key) = (&mut Cluster::start(stream_count), &create_key(1));
        let copy = cluster.store.clone();
        cluster.insert_value(key, "first").unwrap();
        let current = std::mem::replace(&mut cluster.store, copy);
        if is_restart {
            cluster.restart_coordinator();
        }
        assert!(cluster.read_value(key).is_err() && cluster.is_refused());
        assert!(cluster.insert_value(key, "second").is_err());
        cluster.store = current;
        cluster.run_for(Duration::from_millis(1100));
        assert_eq!(cluster.read_value(key), Ok(Some("first".into())));
    }
}

#[test]
fn fork_with_as_many_commits_is_refused() {
    for stream_count in STREAM_COUNTS {
        let (cluster, key) = (&mut Cluster::start(stream_count), &create_key(1));
        let mut fork = cluster.store.clone();
        cluster.insert_value(key, "first").unwrap();
        fork.apply_change(&Change::Insert(vec![Entry::new(key.clone(), "second")]));
        cluster.store = fork;
        assert!(cluster.read_value(key).is_err() && cluster.is_refused());
    }
}

#[test]
fn one_emptied_and_one_silent_witness_admit_no_older_copy() {
    let (cluster, key) = (&mut Cluster::start(1), &create_key(1));
    let copy = cluster.store.clone();
    cluster.silent_indexes.insert(4);
    cluster.insert_value(key, "first").unwrap();
    cluster.replace_witness(1, [1; _]);
    (cluster.store, cluster.silent_indexes) = (copy, [2].into());
    cluster.restart_coordinator();
    assert!(cluster.read_value(key).is_err());
}

#[test]
fn new_store_and_renamed_store_are_refused() {
    let cluster = &mut Cluster::start(1);
    let original = std::mem::replace(&mut cluster.store, MemoryStore::new(1));
    cluster.restart_coordinator();
    assert!(cluster.is_refused() && cluster.store.get_records().is_empty());
    (cluster.store, cluster.config.store.store_name) = (original, "other".into());
    cluster.restart_coordinator();
    assert!(cluster.is_refused());
}

#[test]
fn answers_need_three_of_four_witnesses() {
    let (cluster, key) = (&mut Cluster::start(1), &create_key(1));
    cluster.silent_indexes = [1].into();
    cluster.insert_value(key, "first").unwrap();
    cluster.silent_indexes = [1, 2].into();
    assert!(cluster.read_value(&create_key(2)).is_err());
    assert!(matches!(cluster.get_state(), StoreState::Unwitnessed(_)));
    cluster.heal_links();
    assert_eq!(cluster.read_value(key), Ok(Some("first".into())));
}

#[test]
fn lost_commit_that_one_witness_holds_is_outvoted() {
    for stream_count in STREAM_COUNTS {
        let cluster = &mut Cluster::start(stream_count);
        let copy = cluster.store.clone();
        cluster.silent_indexes = [2, 3, 4].into();
        assert!(cluster.insert_value(&create_key(1), "lost").is_err());
        cluster.store = copy;
        cluster.restart_coordinator();
        cluster.heal_links();
        (1..=4).for_each(|time_ms| {
            assert_eq!(cluster.insert_value(&create_key(time_ms), "new"), Ok("new".into()))
        });
        cluster.silent_indexes = [2].into();
        assert!(cluster.insert_value(&create_key(5), "new").is_ok());
    }
}

#[test]
fn witness_that_missed_pruned_links_adopts_the_base_after_a_restart() {
    for stream_count in STREAM_COUNTS {
        let cluster = &mut Cluster::start(stream_count);
        cluster.silent_indexes = [1].into();
        (0..13_000)
            .for_each(|time_ms| drop(cluster.insert_value(&create_key(time_ms), "value").unwrap()));
        let chain = cluster.store.read_snapshot(&[], &Heads::default()).chain;
        assert!(chain.iterate_links().count() < 8300);
        cluster.silent_indexes = [2].into();
        cluster.restart_coordinator();
        assert!(cluster.insert_value(&create_key(20_000), "value").is_ok());
    }
}

#[test]
fn write_costs_one_request_before_and_one_after_its_commit() {
    let cluster = &mut Cluster::start(1);
    cluster.witness_request_count = 0;
    cluster.insert_value(&create_key(1), "value").unwrap();
    assert_eq!(cluster.witness_request_count, 2 * 4);
}
