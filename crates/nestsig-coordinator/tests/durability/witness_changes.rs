//! Changes of the store's witness list.

use std::time::Duration;

use crate::cluster::{Cluster, create_key};

fn list_voters(cluster: &Cluster) -> Vec<u8> {
    let settings = cluster.coordinator.get_store_status().settings.unwrap();
    assert_eq!(settings.witnesses.next, None);
    settings.witnesses.current.iter().map(|id| id[0]).collect()
}

#[test]
fn reload_replaces_a_dead_witness_or_all_of_them() {
    let (cluster, key) = (&mut Cluster::start(1), &create_key(1));
    let copy = cluster.store.clone();
    cluster.insert_value(key, "first").unwrap();
    cluster.silent_indexes = [1].into();
    for indexes in [[2, 3, 4, 5], [5, 6, 7, 8]] {
        cluster.configure_witnesses(&indexes);
        cluster.run_for(Duration::from_millis(10));
        assert_eq!(list_voters(cluster), indexes);
    }
    cluster.silent_indexes = [1, 2, 3, 4, 5].into();
    cluster.restart_coordinator();
    assert_eq!(cluster.read_value(key), Ok(Some("first".into())));
    cluster.store = copy;
    cluster.restart_coordinator();
    assert!(cluster.read_value(key).is_err());
}

#[test]
fn witness_without_its_state_votes_only_after_a_quorum_has_admitted_it() {
    let (cluster, key) = (&mut Cluster::start(1), &create_key(1));
    cluster.replace_witness(1, [9; _]);
    cluster.run_for(Duration::from_millis(20));
    assert_eq!(list_voters(cluster), [2, 3, 4, 9]);
    cluster.replace_witness(2, [10; _]);
    cluster.replace_witness(3, [11; _]);
    assert!(cluster.read_value(key).is_err());
    assert_eq!(list_voters(cluster), [2, 3, 4, 9]);
}

#[test]
fn coordinator_with_the_previous_configuration_follows_a_change_of_two_witnesses() {
    let (cluster, key) = (&mut Cluster::start(1), &create_key(1));
    cluster.run_peer(|cluster| {
        cluster.configure_witnesses(&[3, 4, 5, 6]);
        cluster.run_for(Duration::from_millis(20));
    });
    assert_eq!(cluster.insert_value(key, "first"), Ok("first".into()));
    assert_eq!(list_voters(cluster), [3, 4, 5, 6]);
}

#[test]
fn copy_that_lacks_a_confirmed_commit_gets_no_new_list() {
    let cluster = &mut Cluster::start(1);
    let copy = cluster.store.clone();
    cluster.insert_value(&create_key(1), "value").unwrap();
    cluster.cloned_store = Some(copy);
    cluster.configure_witnesses(&[5, 6, 7, 8]);
    assert_eq!(list_voters(cluster), [5, 6, 7, 8]);

    cluster.store = cluster.cloned_store.take().unwrap();
    cluster.restart_coordinator();
    assert_eq!(list_voters(cluster), [1, 2, 3, 4]);
}

#[test]
fn witness_is_replaced_while_another_one_is_silent() {
    let (cluster, key) = (&mut Cluster::start(1), &create_key(1));
    cluster.silent_indexes = [1].into();
    cluster.restart_coordinator();
    cluster.configure_witnesses(&[1, 3, 4, 5]);
    cluster.run_for(Duration::from_millis(20));
    assert_eq!(list_voters(cluster), [1, 3, 4, 5]);
    cluster.silent_indexes = [1, 2].into();
    cluster.restart_coordinator();
    assert_eq!(cluster.insert_value(key, "first"), Ok("first".into()));
}

#[test]
fn restarted_coordinator_dials_a_witness_whose_replacement_is_pending() {
    let (cluster, key) = (&mut Cluster::start(1), &create_key(1));
    cluster.silent_indexes = [1, 5].into();
    cluster.configure_witnesses(&[1, 3, 4, 5]);
    cluster.restart_coordinator();
    assert_eq!(cluster.insert_value(key, "first"), Ok("first".into()));
    assert_eq!(list_voters(cluster), [1, 2, 3, 4]);
}
