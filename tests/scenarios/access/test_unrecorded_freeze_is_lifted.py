"""Fault: a frozen signer's machine is restored from an earlier snapshot, after its witnesses were
down, have lost their files, or have known the replica under another host name.

Expected: `freeze` fails, or the copy signs nothing. With `--control`, the signer restarts on its
current files.
"""

import sys

import pytest

from support.api import can_sign
from support.assertions import check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import is_ready, read_log_tail, restart_with_log
from support.snapshots import UNSAVED_WARNING, Snapshot

SET_HOST_NAME = (
    "import os, socket, sys; socket.sethostname('b'); os.execv(sys.argv[1], sys.argv[1:])"
)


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
            check_promise(UNSAVED_WARNING in snapshot.run_freeze(), "`freeze` has succeeded")
            # The owner's remedy. Without it, the freeze would exist only on the restored machine.
            for witness in witnesses:
                cluster.restart_process(witness)
            snapshot.freeze_signer()
            for witness in witnesses:
                cluster.kill_process(witness)
        cluster.kill_process(snapshot.signer)
        if cause == "witness_files_lost":
            for witness in witnesses:
                get_config_path(witness).with_suffix(".signers").unlink()
                status = restart_with_log(cluster, witness).wait(15)
                check_promise(status == 1, f"a witness without its file exited with {status}")
                check_promise("config.signers" in read_log_tail(witness), "the file is not named")
            snapshot.restore_signer()
            check_promise(not can_sign(cluster, 6), "the frozen signer signs again")
            return
        for witness in witnesses:
            cluster.restart_process(witness)
        snapshot.check_copy_freezes()
