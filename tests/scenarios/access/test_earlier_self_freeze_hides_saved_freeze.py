"""Fault: a restored signer freezes itself while one witness is down, and its owner resumes it. A
snapshot is taken before that witness returns. Later, both witnesses save a freeze. The snapshot
is restored while the other witness is down.

Expected (docs/policy.md, Stop a signer): no snapshot lifts a freeze that every witness has saved.
With `--control`, the witness returns before the snapshot.
"""

import os
import signal

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.processes import read_metric
from support.snapshots import WRITE_COUNT, Snapshot


def test_earlier_self_freeze_hides_saved_freeze():
    with create_two_signer_cluster() as cluster:
        snapshot = Snapshot(cluster, "machine_snapshot")
        signer, (first, second) = snapshot.signer, cluster.find_processes("witness")
        marker_path = snapshot.config_path.with_name("frozen")

        def restore_signer():
            marker_path.unlink()
            signer["pid"] = snapshot.copy_pids.pop()
            os.kill(signer["pid"], signal.SIGRTMIN + 2)

        def restart_second_witness():
            write_count = read_metric(signer, WRITE_COUNT)
            cluster.restart_process(second)
            require(
                wait_until(lambda: read_metric(signer, WRITE_COUNT) > write_count, 15),
                "the witness has not recorded the settings",
            )

        snapshot.freeze_signer()
        cluster.kill_process(signer)
        cluster.kill_process(second)
        restore_signer()
        require(wait_until(snapshot.is_frozen, 20), "the first copy does not freeze itself")
        snapshot.run_unfreeze()
        require(can_sign(cluster, 20), "the signer does not resume")

        if IS_CONTROL:
            restart_second_witness()
        snapshot.copy_memory()
        if not IS_CONTROL:
            restart_second_witness()
        snapshot.freeze_signer()
        cluster.kill_process(signer)
        cluster.kill_process(first)
        restore_signer()
        require(
            wait_until(lambda: snapshot.is_frozen() or can_sign(cluster, 0.5), 30),
            "the second copy neither signs nor freezes itself",
        )
        check_promise(snapshot.is_frozen(), "the frozen signer signs again")
