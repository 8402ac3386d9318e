"""Fault: every signer is a device, and one of another tree is down. The coordinator restarts.

Expected: the healthy tree `t` signs, and returns its recorded sessions. With `--control`, the
signer of the other tree stays up.
"""

from support.api import can_sign, get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.devices import replace_with_device
from support.processes import restart_with_log, stop_process


def test_devices_and_dead_signer_block_store():
    with Cluster(
        write_topology(["a", "b", "c"], {}, {"t": ["a", "b"], "u": ["a", "c"]})
    ) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        for signer in cluster.find_processes("signer"):
            replace_with_device(cluster, signer)
        cluster.wait_until_signing("t")
        require("signature" in cluster.sign("recorded", "t", b"message"), "no signature")
        if not IS_CONTROL:
            cluster.kill_process(cluster.find_processes("signer", "c")[0])
        stop_process(coordinator)
        restart_with_log(cluster, coordinator)
        can_sign(cluster, 10)
        answers = [
            get_error_code(cluster.sign(session_id, "t", b"message")) or "signed"
            for session_id in ("recorded", "new")
        ]
    check_promise(
        answers == ["signed"] * 2,
        f"on the healthy tree, a recorded session answers {answers[0]}, and a new one {answers[1]}",
    )
