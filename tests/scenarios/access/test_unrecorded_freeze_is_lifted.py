"""Fault: a frozen signer's machine is restored from an earlier snapshot, and no witness has a
record of the freeze for that replica.

Expected: the copy signs nothing. With `--control`, the signer restarts on its current files.
"""

import sys

import pytest

from support.assertions import known_issue, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import is_ready, restart_with_log
from support.snapshots import Snapshot

SET_HOST_NAME = (
    "import os, socket, sys; socket.sethostname('b'); os.execv(sys.argv[1], sys.argv[1:])"
)


@known_issue
@pytest.mark.parametrize("cause", ["witnesses_down", "witness_files_lost", "other_host_name"])
def test_unrecorded_freeze_is_lifted(cause):
    with create_two_signer_cluster() as cluster:
        snapshot = Snapshot(cluster, "machine_snapshot")
        witnesses = cluster.find_processes("witness")
        if cause == "other_host_name":
            cluster.kill_process(snapshot.signer)
            prefix = ["unshare", "--uts", sys.executable, "-c", SET_HOST_NAME]
            restart_with_log(cluster, snapshot.signer, prefix)
            require(wait_until(lambda: is_ready(snapshot.signer), 15), "the signer is not ready")
        if cause != "witnesses_down":
            snapshot.freeze_signer()
        for witness in witnesses:
            cluster.kill_process(witness)
        if cause == "witnesses_down":
            snapshot.run_freeze()
        cluster.kill_process(snapshot.signer)
        for witness in witnesses:
            if cause == "witness_files_lost":
                get_config_path(witness).with_suffix(".registers").unlink()
            cluster.restart_process(witness)
        snapshot.check_copy_freezes()
