//! What a replica tells its owner about its table, so that `cordon` can tell whether it may stop.

use nestsig_config::HexBytes;
use serde::{Deserialize, Serialize};

/// Asks a signer for its [`TableReport`]. Any other node answers with an error that is no such report.
pub(crate) const TABLE_QUERY: &str = "describe-table";

/// The state of one replica with `[replication]`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TableReport {
    pub(crate) index: u8,
    pub(crate) peer_addresses: [String; 2],
    /// The pin of its table's witness.
    pub(crate) witness_pin: HexBytes<32>,
    pub(crate) is_joined: bool,
    pub(crate) has_witness: bool,
    pub(crate) responsive_peer_count: usize,
    pub(crate) local_reservation_count: usize,
    pub(crate) is_cordoned: bool,
}

impl TableReport {
    /// Returns why the table would not survive a stop of this replica or its witness. `peers` has the reports from
    /// `peer_addresses`.
    pub(crate) fn list_obstacles(&self, peers: &[Result<Self, String>; 2]) -> Vec<String> {
        if !self.is_joined {
            return Vec::new();
        }
        let obstacles = self.peer_addresses.iter().zip(peers).filter_map(|(address, peer)| {
            let text = match peer {
                Ok(peer) => self.find_obstacle(peer)?,
                Err(error) => error,
            };
            Some(format!("{address} {text}"))
        });
        let mut obstacles = Vec::from_iter(obstacles);
        if let [Ok(first), Ok(second)] = peers
            && obstacles.is_empty()
            && !self.are_peers_connected(first, second)
        {
            obstacles
                .push(format!("{} do not reach each other", self.peer_addresses.join(" and ")));
        }
        obstacles
    }

    fn find_obstacle(&self, peer: &Self) -> Option<&'static str> {
        let obstacles = [
            (peer.index == self.index, "has the same replication.index"),
            (peer.witness_pin == self.witness_pin, "has the same first witness"),
            (peer.is_cordoned, "is cordoned, and may stop at any time"),
            (!peer.has_witness, "does not reach its first witness"),
            (!peer.is_joined, "has not joined the table"),
        ];
        obstacles.into_iter().find_map(|(is_present, text)| is_present.then_some(text))
    }

    /// Both ends count a link, so the peers' counts exceed this replica's by 2 if they reach each other.
    fn are_peers_connected(&self, first: &Self, second: &Self) -> bool {
        let own_count = if self.has_witness { self.responsive_peer_count } else { 0 };
        let counts = [first, second].map(|peer| peer.responsive_peer_count);
        !counts.contains(&0) && counts[0] + counts[1] >= own_count + 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Reports = [TableReport; 3];

    fn create_reports() -> Reports {
        [0, 1, 2].map(|index| TableReport {
            index,
            peer_addresses: ["b:1".into(), "c:1".into()],
            witness_pin: HexBytes([index; 32]),
            is_joined: true,
            has_witness: true,
            responsive_peer_count: 2,
            local_reservation_count: 0,
            is_cordoned: index == 0,
        })
    }

    fn describe_obstacles(change: impl FnOnce(&mut Reports)) -> String {
        let mut reports = create_reports();
        change(&mut reports);
        let [own, first, second] = reports;
        own.list_obstacles(&[Ok(first), Ok(second)]).join("; ")
    }

    #[test]
    fn replica_may_stop_only_if_both_peers_stay_members() {
        assert_eq!(describe_obstacles(|_| {}), "");
        let cases: [(fn(&mut Reports), _); _] = [
            (|all| all[1].index = 0, "b:1 has the same replication.index"),
            (|all| all[2].witness_pin = all[0].witness_pin, "c:1 has the same first witness"),
            (|all| all[2].is_cordoned = true, "c:1 is cordoned, and may stop at any time"),
            (|all| all[1].has_witness = false, "b:1 does not reach its first witness"),
            (|all| all[1].is_joined = false, "b:1 has not joined the table"),
        ];
        for (change, expected) in cases {
            assert_eq!(describe_obstacles(change), expected);
        }
        let [own, first, _] = create_reports();
        assert_eq!(own.list_obstacles(&[Ok(first), Err("is silent".into())]), ["c:1 is silent"]);
    }

    #[test]
    fn replica_without_a_table_may_always_stop() {
        assert_eq!(
            describe_obstacles(|all| all.iter_mut().for_each(|one| one.is_joined = false)),
            ""
        );
    }

    #[test]
    fn only_the_link_between_the_peers_matters() {
        let describe_counts = |counts: [usize; 3]| {
            describe_obstacles(|all| {
                all.iter_mut()
                    .zip(counts)
                    .for_each(|(one, count)| one.responsive_peer_count = count)
            })
        };
        assert_eq!(describe_counts([0, 1, 1]), "");
        assert_eq!(describe_counts([1, 1, 2]), "");
        assert_eq!(describe_counts([2, 1, 1]), "b:1 and c:1 do not reach each other");
        assert_eq!(describe_counts([2, 2, 1]), "b:1 and c:1 do not reach each other");
        assert_eq!(describe_counts([1, 1, 0]), "b:1 and c:1 do not reach each other");
    }
}
