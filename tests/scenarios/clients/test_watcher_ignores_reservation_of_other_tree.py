"""`nonce watch` must report the loss of a reservation that it has accepted, or reject that
reservation.

It runs with `--tree u` on a reservation of the tree `t`. The signer `b`, which only `t` has,
restarts. The command must exit: with the lost ID, or with an error. With `--control`, it runs with
`--tree t`.
"""

import subprocess
import time

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.commands import BINARY
from support.concurrency import wait_until
from support.processes import restart_and_wait


def test_watcher_ignores_reservation_of_other_tree():
    with Cluster(
        write_topology(["a", "b", "c"], {}, {"t": ["a", "b"], "u": ["a", "c"]}),
        "--allow-counterparty",
    ) as cluster:
        cluster.wait_until_signing("t")
        require(
            "public_nonce"
            in cluster.send_request("PUT", "/v1/nonces/n0", {"tree": "t", "channel": 1}),
            "no reservation",
        )
        command = [
            BINARY,
            "nonce",
            "watch",
            "--cluster",
            cluster.cluster_file,
            "--tree",
            "t" if IS_CONTROL else "u",
            "n0",
        ]
        watcher = cluster.spawn(command, subprocess.PIPE)
        time.sleep(2)
        restart_and_wait(cluster, cluster.find_processes("signer", "b")[0])
        cluster.wait_until_signing("t")
        require(
            cluster.send_request("GET", "/v1/nonces/n0").get("state") == "lost",
            "the reservation is not lost",
        )
        check_promise(
            wait_until(lambda: watcher.poll() is not None, 10),
            "n0 is lost, and `nonce watch` has reported neither that nor an error after 10 s",
        )
        output = " ".join(watcher.stdout.read().decode().split())
        check_promise(
            watcher.returncode != 0 or "n0" in output,
            f"`nonce watch` exits with {watcher.returncode}: {output}",
        )
