"""Expected: every session is signed through the other replica, since "a replica that is rolled back
to older settings stops only itself".

Trigger: a signer below a group has two replicas without shared reservations. Its owner adds a
parent to the configuration of the first, which then restarts on a disk from before that change.
With `--control` the replica restarts on its current disk.
"""

import time

from support.assertions import check_promise, require
from support.cluster import Cluster, write_topology
from support.config import get_config_path, replace_text
from support.processes import read_metric, reload_process
from support.signer_replicas import restart_on_older_disk, sign_for


def add_parent(replica):
    replace_text(get_config_path(replica), 'parents = ["g"]', 'parents = ["g", "other"]')
    require(reload_process(replica), "the reload with another parent failed")


def test_outdated_replica_below_group_fails_sessions() -> None:
    topology = write_topology(list("abc"), {"g": ["b", "c"]}, {"t": ["a", "g"]})
    with Cluster(topology, "--signer-replicas", 2) as cluster:
        cluster.wait_until_signing("t")
        replica, sibling = cluster.find_processes("signer", "b")
        restart_on_older_disk(cluster, replica, lambda: add_parent(replica))
        time.sleep(2)
        require(not read_metric(sibling, "nestsig_signer_frozen"), "the sibling is frozen too")
        answers = sign_for(cluster, 15)
        check_promise(set(answers) == {"signed"}, f"beside a healthy replica: {answers}")
