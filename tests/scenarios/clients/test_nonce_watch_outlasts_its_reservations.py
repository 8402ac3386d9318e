"""Expected: `nestsig nonce watch` fails with a message once none of its reservations can be lost,
and not before.

One reservation is released before the watch starts, and the other while it runs.
"""

import contextlib
import subprocess
import time

from support.assertions import check_promise
from support.cluster import create_two_signer_cluster
from support.commands import BINARY
from support.python_client import create_client


def test_nonce_watch_outlasts_its_reservations():
    with (
        create_two_signer_cluster("--allow-counterparty") as cluster,
        create_client(cluster) as client,
    ):
        for nonce_id in ("n1", "n2"):
            client.reserve_nonce(nonce_id, tree="t", channel=1)
        client.release_nonce("n1")
        command = [BINARY, "nonce", "watch", "--cluster", cluster.cluster_file, "--tree", "t"]
        watch = cluster.spawn([*command, "n1", "n2"], subprocess.PIPE, subprocess.PIPE, text=True)
        time.sleep(2)
        check_promise(watch.poll() is None, "the watch ended while a reservation was live")
        client.release_nonce("n2")
        with contextlib.suppress(subprocess.TimeoutExpired):
            watch.wait(10)
        check_promise(watch.returncode == 1, f"expected the status 1, got {watch.returncode}")
        output, error = watch.communicate()
        check_promise(not output and "consumed or released" in error, f"{output!r}, {error!r}")
