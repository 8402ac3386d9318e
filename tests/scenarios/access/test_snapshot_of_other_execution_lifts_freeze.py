"""Fault: a signer has one snapshot from before a freeze and one from after its resumption. The
first is restored and then frozen. Then the second is restored. No witness fails.

Expected (docs/policy.md, Stop a signer): no snapshot lifts a freeze that every witness has saved.
With `--control`, there is no freeze between the snapshots.
"""

import os
import signal

import pytest

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.processes import read_metric
from support.snapshots import Snapshot

SAVED_GAUGE = "nestsig_signer_witness_settings_saved.*"


@pytest.mark.parametrize("library", ["memory_snapshot", "machine_snapshot"])
def test_snapshot_of_other_execution_lifts_freeze(library):
    with create_two_signer_cluster() as cluster:
        snapshot = Snapshot(cluster, library)
        signer, marker_path = snapshot.signer, snapshot.config_path.with_name("frozen")

        def restore_oldest_snapshot():
            cluster.kill_process(signer)
            marker_path.unlink(missing_ok=True)
            signer["pid"] = snapshot.copy_pids.pop(0)
            os.kill(signer["pid"], signal.SIGRTMIN + 2)

        if not IS_CONTROL:
            snapshot.freeze_signer()
            snapshot.run_unfreeze()
            require(can_sign(cluster, 20), "the signer does not resume")
            require(
                wait_until(lambda: read_metric(signer, SAVED_GAUGE) == 2, 20),
                "the witnesses do not save the resumption",
            )
        snapshot.copy_memory()
        restore_oldest_snapshot()
        require(can_sign(cluster, 20), "the first copy does not sign")
        snapshot.freeze_signer()

        restore_oldest_snapshot()
        require(
            wait_until(lambda: snapshot.is_frozen() or can_sign(cluster, 0.5), 30),
            "the second copy neither signs nor freezes itself",
        )
        check_promise(snapshot.is_frozen(), "the frozen signer signs again")
