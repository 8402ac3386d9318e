//! How many witnesses the signers of a test cluster share, and which two each replica gets.

use anyhow::{Result, ensure};
use nestsig_config::{Name, ReplicationConfig};

use super::ClusterOptions;
use super::plan::{Node, Plan};

const SIGNERS_PER_WITNESS: usize = 10;
/// The replicas that share a table, and the sites that they need to survive the loss of one.
const SITE_COUNT: usize = ReplicationConfig::REPLICA_COUNT;

pub(super) fn count_witnesses(signer_count: usize, options: &ClusterOptions) -> Result<usize> {
    let count = (signer_count * options.signer_replicas).div_ceil(SIGNERS_PER_WITNESS);
    if !options.can_share_reservations() {
        let min_count = if options.signer_replicas > 1 { 4 } else { 2 };
        return Ok(options.witnesses.unwrap_or(count.clamp(min_count, 8)));
    }
    let count = options.witnesses.unwrap_or(count.clamp(6, 9).next_multiple_of(SITE_COUNT));
    ensure!(
        count >= SITE_COUNT,
        "--witnesses: expected at least {SITE_COUNT}, one for each replica that shares reservations, got {count}"
    );
    Ok(count)
}

/// Returns two indexes in [`Plan::iter_signer_witnesses`] for each replica of the signer `name`.
pub(super) fn assign_witnesses(
    plan: &Plan,
    name: &Name,
    options: &ClusterOptions,
) -> Vec<[usize; 2]> {
    let witnesses = Vec::from_iter(plan.iter_signer_witnesses());
    let replicas = Vec::from_iter(plan.get_replicas(name));
    // Consecutive processes, and so the replicas of one signer, get disjoint pairs of witnesses.
    // The failure of a shared one would stall all replicas until their failover.
    let mut assignments = Vec::from_iter(replicas.iter().map(|replica| {
        [0, 1].map(|offset| (2 * replica.process_index + offset) % witnesses.len())
    }));
    if options.can_share_reservations() {
        assign_table_witnesses(plan, &replicas[..SITE_COUNT], &witnesses, &mut assignments);
    }
    assignments
}

/// The table survives the loss of one replica's process and first witness, but not of two replicas'. So a host
/// serves at most one of the `replicas`, and so does a site if the hosts alternate between three.
fn assign_table_witnesses(
    plan: &Plan,
    replicas: &[&Node],
    witnesses: &[&Node],
    assignments: &mut [[usize; 2]],
) {
    let get_host = |node: &Node| &plan.processes[node.process_index].host;
    for (replica_index, replica) in replicas.iter().enumerate() {
        let taken = Vec::from_iter(assignments[..replica_index].iter().map(|[first, _]| *first));
        let siblings = replicas.iter().filter(|other| other.replica != replica.replica);
        let other_nodes = siblings.chain(taken.iter().map(|index| &witnesses[*index]));
        let other_hosts = Vec::from_iter(other_nodes.map(|node| get_host(node)));
        let mut candidates = Vec::from_iter(0..witnesses.len());
        // Successive signers start at different witnesses.
        let offset = replica.process_index / replicas.len() * SITE_COUNT;
        candidates.rotate_left(offset % witnesses.len());
        candidates.sort_by_key(|index| {
            let witness = witnesses[*index];
            let is_other_site =
                witness.process_index % SITE_COUNT != replica.process_index % SITE_COUNT;
            (taken.contains(index), other_hosts.contains(&get_host(witness)), is_other_site)
        });
        assignments[replica_index] = [candidates[0], candidates[1]];
    }
}
