//! A store that a later release has upgraded.

use std::time::Duration;

use bytes::Bytes;
use nestsig_chain::{ClusterVersion, Heads, SETTINGS_KEY};
use nestsig_coordinator::{RecoveryOptions, StoreState};
use nestsig_store::{Change, Configuration};

use crate::cluster::{Cluster, create_key};

fn set_version(cluster: &mut Cluster, version: ClusterVersion) {
    let previous = cluster.store.get_records()[SETTINGS_KEY].clone();
    cluster.store.apply_change(&Change::Configure(Box::new(Configuration {
        settings: Bytes::from([&[version.0], &previous[1..]].concat()),
        expected_settings: Some(previous),
        required: Heads::default(),
        first_kept: Heads::default(),
    })));
}

#[test]
fn later_cluster_version_asks_for_an_upgrade_and_no_recovery() {
    let (cluster, key) = (&mut Cluster::start(1), create_key(5));
    cluster.insert_value(&key, "first").unwrap();
    set_version(cluster, ClusterVersion(ClusterVersion::SUPPORTED.0 + 1));
    let records = cluster.store.get_records().clone();
    for _ in 0..2 {
        let message = cluster.read_value(&key).unwrap_err().to_string();
        assert!(
            message.contains("cluster version is 3") && !message.contains("recover"),
            "{message}"
        );
        assert!(!cluster.is_refused());
        cluster.restart_coordinator();
    }
    let error = cluster.coordinator.begin_store_recovery(RecoveryOptions::default()).unwrap_err();
    assert!(error.contains("upgrade this program"), "{error}");
    assert_eq!(*cluster.store.get_records(), records);

    set_version(cluster, ClusterVersion::SUPPORTED);
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(cluster.get_state(), StoreState::Trusted);
    assert_eq!(cluster.read_value(&key).unwrap().unwrap(), "first");
}
