"""Expected: `NonceWatcher.wait_for_losses` "may have any timeout", so a caller that polls it with
`timeout_s=0` between its other work learns of a lost reservation.

With `--control` the timeout is 50 ms.
"""

import time

import nestsig
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.processes import restart_and_wait
from support.python_client import create_client

WATCHER_COUNT, POLL_COUNT = 20, 5


def test_watcher_with_zero_timeout_reports_nothing():
    with (
        create_two_signer_cluster("--allow-counterparty") as cluster,
        create_client(cluster) as client,
    ):
        client.reserve_nonce("n1", tree="t", channel=1)
        restart_and_wait(cluster, cluster.find_processes("signer", "a")[0])
        require(wait_until(lambda: client.get_nonce("n1").state == "lost", 10), "n1 is not lost")
        watchers = [nestsig.NonceWatcher(client, "t") for _ in range(WATCHER_COUNT)]
        for watcher in watchers:
            watcher.track_nonce("n1")
        time.sleep(2)
        for _ in range(POLL_COUNT):
            watchers = [
                watcher
                for watcher in watchers
                if not watcher.wait_for_losses(timeout_s=0.05 if IS_CONTROL else 0)
            ]
            time.sleep(0.5)
        require(
            all(watcher.wait_for_losses(timeout_s=5) for watcher in watchers),
            "a watcher has not found the loss",
        )
    check_promise(
        not watchers,
        f"{len(watchers)} of {WATCHER_COUNT} watchers did not return a known loss in {POLL_COUNT} "
        "polls with timeout_s=0",
    )
