"""Expected: with one old disk among three, no acknowledged record is lost, and a member that
returns and contradicts the store is the only one that stops (docs/replication.md).

While member 0 is down and the store is idle, members 1 and 2 restart a few times. Member 2 stops,
member 1 is rolled back to its disk from before those restarts, and member 0 returns. These two
rejoin and confirm a session. Then member 2 returns. With `--control`, member 1 keeps its current
disk.
"""

from support.assertions import require
from support.cluster import create_two_signer_cluster
from support.processes import stop_process
from support.raft_members import check_majority_survives_return, list_member_reports
from support.store_witnesses import start_processes

# A restart adds a random number of terms, of at most 2^24. One restart suffices in about half of
# the runs, and a lead of twice that range in all of them.
MIN_TERM_INCREASE = 2 << 24
MAX_RESTART_COUNT = 8


def test_returning_member_with_later_term_stops_majority():
    def read_term(member):
        return max(report["last_log_term"] or 0 for report in list_member_reports(member))

    def restart_running_members(members):
        first_term = read_term(members[1])
        for _ in range(MAX_RESTART_COUNT):
            for member in members[1:]:
                stop_process(member)
            start_processes(cluster, members[1:])
            if read_term(members[1]) >= first_term + MIN_TERM_INCREASE:
                break
        require(read_term(members[1]) > first_term, "the restarts have not raised the term")

    with create_two_signer_cluster("--coordinators", 3) as cluster:
        check_majority_survives_return(cluster, restart_running_members)
