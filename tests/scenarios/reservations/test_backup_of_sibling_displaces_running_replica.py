"""Expected: every reservation stays live, since only one replica has restarted.

Trigger: one of three sharing replicas is down. Its owner restores the signer's backup, which was
made at another replica, and starts it. That copy does not join, so the owner stops it, and starts
the first. With `--control` the backup is that of the replica that is down.
"""

import time

from support.assertions import IS_CONTROL
from support.cluster import create_two_signer_cluster
from support.commands import BINARY
from support.processes import restart_with_log
from support.signer_replicas import restore_copy
from support.tables import TABLE_OPTIONS, Reservations, wait_for_members


def test_backup_of_sibling_displaces_running_replica() -> None:
    with create_two_signer_cluster(*TABLE_OPTIONS) as cluster:
        replicas = cluster.find_processes("signer", "a")
        reservations = Reservations(cluster, 50)
        config_path = restore_copy(cluster, replicas[1 if IS_CONTROL else 0])
        cluster.kill_process(replicas[1])
        copy = cluster.spawn([BINARY, "signer", "--config", config_path])
        time.sleep(4)
        copy.kill()
        copy.wait()
        restart_with_log(cluster, replicas[1])
        wait_for_members(replicas)
        reservations.check_states("live", "after the return of the one replica that was down")
        reservations.check_signing(10, "after the return of the one replica that was down")
