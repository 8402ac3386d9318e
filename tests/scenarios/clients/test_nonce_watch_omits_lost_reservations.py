"""Expected: `nestsig nonce watch` prints every one of its reservations that a signer's restart has
lost.

One restart loses all 3,000 watched reservations. With `--control`, 200 are watched.
"""

import json
import subprocess
import time

import nestsig
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import BINARY
from support.processes import restart_and_wait
from support.python_client import create_client


def test_nonce_watch_omits_lost_reservations():
    nonce_ids = [f"n{index}" for index in range(200 if IS_CONTROL else 3000)]
    with (
        create_two_signer_cluster("--allow-counterparty") as cluster,
        create_client(cluster) as client,
    ):
        results = client.reserve_nonces(dict.fromkeys(nonce_ids, 1), tree="t", timeout_ms=10000)
        require(
            all(isinstance(result, nestsig.Reservation) for result in results.values()),
            "a reservation failed",
        )
        watch = cluster.spawn(
            [
                BINARY,
                "nonce",
                "watch",
                "--cluster",
                cluster.cluster_file,
                "--tree",
                "t",
                "--json",
                *nonce_ids,
            ],
            subprocess.PIPE,
        )
        time.sleep(2)
        restart_and_wait(cluster, cluster.find_processes("signer", "a")[0])
        reported_ids = {
            json.loads(line)["nonce_id"] for line in watch.communicate(timeout=20)[0].splitlines()
        }
        lost_ids = {
            nonce_id
            for nonce_id, status in client.get_nonces(nonce_ids).items()
            if getattr(status, "state", None) == "lost"
        }
    check_promise(
        lost_ids and reported_ids == lost_ids,
        f"`nonce watch` exited with {watch.returncode} and printed {len(reported_ids)} of "
        f"{len(lost_ids)} lost reservations",
    )
