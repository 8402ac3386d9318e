"""Expected: every reservation stays live, since no replica or witness restarts.

Trigger: an owner tests the backups of three sharing replicas, as docs/checklist.md asks: it
restores each into a new directory with another `--listen` address, and starts the copies. No parent
or peer has their addresses, and the three original replicas keep running. With `--control` only one
copy starts.
"""

import time

from support.assertions import IS_CONTROL
from support.cluster import create_two_signer_cluster
from support.commands import BINARY
from support.signer_replicas import restore_copy
from support.tables import TABLE_OPTIONS, Reservations, wait_for_members


def test_restored_backups_displace_running_replicas() -> None:
    with create_two_signer_cluster(*TABLE_OPTIONS) as cluster:
        replicas = cluster.find_processes("signer", "a")
        reservations = Reservations(cluster, 50)
        # A small table is sometimes copied back before the next copy has started.
        for _ in range(80):
            Reservations(cluster, 250)
        paths = [restore_copy(cluster, replica) for replica in replicas]
        for path in paths[:1] if IS_CONTROL else paths:
            cluster.spawn([BINARY, "signer", "--config", path])
        time.sleep(5)
        wait_for_members(replicas)
        reservations.check_states("live", "after the start of the copies")
        reservations.check_signing(10, "after the start of the copies")
