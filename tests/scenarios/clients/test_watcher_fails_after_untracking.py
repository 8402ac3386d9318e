"""Expected: after `untrack_nonce` of an ID that the coordinator rejects, `wait_for_losses` works
again and reports the other losses.

With `--control` the invalid ID is never tracked.
"""

import contextlib
import time

import nestsig
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.processes import restart_and_wait
from support.python_client import create_client


def test_watcher_fails_after_untracking():
    with (
        create_two_signer_cluster("--allow-counterparty") as cluster,
        create_client(cluster) as client,
    ):
        client.reserve_nonce("n1", tree="t", channel=1)
        restart_and_wait(cluster, cluster.find_processes("signer", "a")[0])
        require(
            wait_until(lambda: client.get_nonce("n1").state == "lost", 10),
            "the reservation is not lost",
        )
        time.sleep(1)
        watcher, lost_ids, errors = nestsig.NonceWatcher(client, "t"), [], []
        with contextlib.suppress(nestsig.InvalidRequestError, ValueError):
            for nonce_id in ["n1"] if IS_CONTROL else ["n1", "channel/7"]:
                watcher.track_nonce(nonce_id)
        for _ in range(10):
            try:
                lost_ids += watcher.wait_for_losses(timeout_s=0.5)
            except nestsig.InvalidRequestError as error:
                errors.append(error)
                watcher.untrack_nonce("channel/7")
    check_promise(
        lost_ids == ["n1"],
        f"{len(errors)} of 10 waits raised {errors[-1:]} although the ID was untracked after "
        "the first, and the loss was not reported",
    )
