"""Expected: every session is signed, since "a replica that is rolled back to older settings stops
only itself".

Trigger: the first of a signer's three replicas restarts on a disk from before a change of its
policy. Its witnesses make it stop. The other two replicas are healthy, and allow every session.
With `--control` the replica restarts on its current disk.
"""

import time

from support.assertions import check_promise, require
from support.cluster import create_two_signer_cluster
from support.processes import read_metric, set_rate_limit
from support.signer_replicas import restart_on_older_disk, sign_for
from support.tables import TABLE_OPTIONS


def test_outdated_replica_fails_sessions_of_siblings() -> None:
    with create_two_signer_cluster(*TABLE_OPTIONS) as cluster:
        cluster.wait_until_signing("t")
        replica, *siblings = cluster.find_processes("signer", "a")
        restart_on_older_disk(cluster, replica, lambda: set_rate_limit(cluster, "a", 8000))
        time.sleep(2)
        is_frozen = any(read_metric(sibling, "nestsig_signer_frozen") for sibling in siblings)
        require(not is_frozen, "a sibling is frozen too")
        answers = sign_for(cluster, 15)
        check_promise(set(answers) == {"signed"}, f"beside two healthy replicas: {answers}")
