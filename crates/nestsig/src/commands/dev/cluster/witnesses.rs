//! How many witnesses the signers of a test cluster share, and which ones each replica gets.

use std::iter::zip;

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

/// Returns up to two indexes in [`Plan::iter_signer_witnesses`] for each replica of the signer `name`.
pub(super) fn assign_witnesses(
    plan: &Plan,
    name: &Name,
    options: &ClusterOptions,
) -> Vec<Vec<usize>> {
    let witnesses = Vec::from_iter(plan.iter_signer_witnesses());
    let replicas = Vec::from_iter(plan.get_replicas(name));
    // Consecutive processes, and so the replicas of one signer, get disjoint pairs of witnesses.
    // The failure of a shared one would stall all replicas until their failover.
    let mut assignments = Vec::from_iter(replicas.iter().map(|replica| {
        [0, 1].map(|offset| (2 * replica.process_index + offset) % witnesses.len()).to_vec()
    }));
    if options.can_share_reservations() {
        assign_table_witnesses(plan, &replicas[..SITE_COUNT], &witnesses, &mut assignments);
    }
    assignments
}

/// The table survives the loss of one replica's process and witnesses, but not of two replicas'. So a witness or host
/// serves at most one of the `replicas`, and so does a site if the hosts alternate between three.
fn assign_table_witnesses(
    plan: &Plan,
    replicas: &[&Node],
    witnesses: &[&Node],
    assignments: &mut [Vec<usize>],
) {
    let get_host = |node: &Node| &plan.processes[node.process_index].host;
    let mut owners = vec![None; witnesses.len()];
    assignments[..replicas.len()].fill(Vec::new());
    for replica in [replicas; 2].concat() {
        let siblings = replicas.iter().filter(|other| other.replica != replica.replica);
        let their_witnesses = zip(witnesses, &owners)
            .filter(|(_, owner)| owner.is_some_and(|owner| owner != replica.replica))
            .map(|(witness, _)| witness);
        let other_hosts =
            Vec::from_iter(siblings.chain(their_witnesses).map(|node| get_host(node)));
        // Successive signers start at different witnesses.
        let offset = replica.process_index / replicas.len() * SITE_COUNT;
        let candidates = (offset..offset + witnesses.len()).map(|index| index % witnesses.len());
        let best_index = candidates.filter(|index| owners[*index].is_none()).min_by_key(|index| {
            let witness = witnesses[*index];
            let is_other_site =
                witness.process_index % SITE_COUNT != replica.process_index % SITE_COUNT;
            (other_hosts.contains(&get_host(witness)), is_other_site)
        });
        if let Some(index) = best_index {
            owners[index] = Some(replica.replica);
            assignments[replica.replica].push(index);
        }
    }
}
