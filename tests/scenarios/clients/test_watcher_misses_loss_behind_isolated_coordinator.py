"""Expected: `NonceWatcher` and `nestsig nonce watch` report a lost reservation while one of three
coordinators is cut off from a signer.

The first coordinator of the cluster file loses its link to signer `a`, and keeps its store.
Sessions continue on the other two. Then `a` restarts, which loses the reservation. With `--control`
no link is cut.
"""

import subprocess
import time

import nestsig
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import BINARY
from support.concurrency import wait_until
from support.processes import restart_and_wait
from support.python_client import LossCollector, create_client
from support.tcp_proxy import insert_proxies


def test_watcher_misses_loss_behind_isolated_coordinator():
    with create_two_signer_cluster("--allow-counterparty", "--coordinators", 3) as cluster:
        [signer] = cluster.find_processes("signer", "a")
        [proxy] = insert_proxies(cluster.find_processes("coordinator")[0], "a")
        time.sleep(2)
        client = create_client(cluster)
        watcher = nestsig.NonceWatcher(client, "t")
        collector = LossCollector(watcher)
        watcher.reserve_nonce("n1", channel=1)
        command = cluster.spawn(
            [BINARY, "nonce", "watch", "--cluster", cluster.cluster_file, "--tree", "t", "n1"],
            subprocess.PIPE,
        )
        time.sleep(2)

        if not IS_CONTROL:
            proxy.set_mode("drop")
        time.sleep(2)
        restart_and_wait(cluster, signer)
        wait_until(lambda: "n1" in collector.lost_ids and command.poll() is not None, 30)
        is_reported, is_printed = "n1" in collector.lost_ids, command.poll() == 0
        is_signing = bool(
            client.sign("probe", tree="t", message=b"probe", timeout_ms=5000).signature
        )
        state = cluster.send_request("GET", "/v1/nonces/n1", coordinator=1).get("state")
        client.close()
    summary = (
        f"state on the second coordinator: {state!r}; client signs: {is_signing}; NonceWatcher "
        f"reported: {is_reported}; nonce watch: {is_printed}"
    )
    check_promise(is_reported and is_printed, f"30 s after the signer's restart, {summary}")
