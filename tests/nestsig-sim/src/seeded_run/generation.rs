//! Generates random clusters.

use std::time::Duration;

use nestsig_coordinator::HedgingPolicy;
use rand::seq::SliceRandom;
use rand::{Rng, RngExt};

use crate::{COORDINATOR, ClusterSpec, Timing, WITNESS};

/// Generates two trees over 3 to 6 signers and up to 4 groups. The second tree takes one node from
/// any depth of the first, so that node has two parents and the rest is in one tree only.
pub(super) fn generate_spec(rng: &mut impl Rng) -> ClusterSpec {
    let signers: Vec<_> = (0..rng.random_range(3..=6)).map(|index| format!("s{index}")).collect();
    let mut roots = signers[1..].to_vec();
    let (mut nodes, mut groups) = (signers.clone(), String::new());
    for name in (0..rng.random_range(0..=4)).map(|index| format!("g{index}")) {
        // Without a shuffle the latest group becomes a child, which makes the tree deep.
        if rng.random() {
            roots.shuffle(rng);
        }
        let children = roots.split_off(roots.len() - rng.random_range(1..roots.len().min(4)));
        groups += &format!("{name} = {children:?}\n");
        roots.push(name.clone());
        nodes.push(name);
    }
    let second = [&nodes[0], &nodes[rng.random_range(1..nodes.len())]];
    let text = format!(
        "signers = {signers:?}\n[groups]\n{groups}[trees]\nfirst = {roots:?}\nsecond = {second:?}"
    );

    let mut spec = ClusterSpec::new(&text)
        .with_replicas(COORDINATOR, if rng.random() { 1 } else { 3 })
        .with_replicas(WITNESS, rng.random_range(1..=3));
    spec.unannounced_nodes.extend(nodes.iter().filter(|_| rng.random_ratio(1, 6)).cloned());
    let replication_probability = [0.0, 0.3, 1.0][rng.random_range(0..3)];
    spec.replica_counts.extend(
        nodes
            .into_iter()
            .filter(|_| rng.random_bool(replication_probability))
            .map(|name| (name, 2)),
    );
    spec.approver_signers.extend(signers.into_iter().filter(|_| rng.random_ratio(1, 6)));
    spec.hedging = match rng.random_range(0..6) {
        0 => HedgingPolicy::Off,
        1 => HedgingPolicy::Doubling,
        2 => HedgingPolicy::Sequential,
        _ => HedgingPolicy::Adaptive,
    };
    spec
}

pub(super) fn generate_timing(rng: &mut impl Rng) -> Timing {
    let [network, wakeup, job, sync] = [3000, 1000, 3000, 20_000]
        .map(|maximum_us| Duration::from_micros(maximum_us >> rng.random_range(0..6)));
    Timing { network, wakeup, job, sync }
}
