"""Expected: a node that polls `ChannelSigner.wait_for_lost_nonces` with `timeout_s=0` learns of a
known loss, as one that polls `NonceWatcher.wait_for_losses` does.

With `--control` the timeout is 0.5 s.
"""

import time
from pathlib import Path

import nestsig
from support.assertions import IS_CONTROL, check_promise, require
from support.channel_node import open_channel
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.processes import restart_and_wait
from support.python_client import create_client

SIGNER_COUNT, POLL_COUNT = 20, 3


def test_zero_timeout_hides_lost_channels():
    with (
        create_two_signer_cluster("--allow-counterparty") as cluster,
        create_client(cluster) as client,
    ):
        cluster.wait_until_signing("t")
        nodes = [
            nestsig.ChannelSigner.recover(
                client,
                Path(cluster.directory.name) / f"node-{index}.db",
                tree="t",
                key_indexes=range(index, index + 1),
            )
            for index in range(SIGNER_COUNT)
        ]
        for node in nodes:
            open_channel(node)
        client.reserve_nonce("n1", tree="t", channel=SIGNER_COUNT)
        restart_and_wait(cluster, cluster.find_processes("signer", "a")[0])
        require(wait_until(lambda: client.get_nonce("n1").state == "lost", 10), "n1 is not lost")
        time.sleep(3)
        for _ in range(POLL_COUNT):
            timeout_s = 0.5 if IS_CONTROL else 0
            nodes = [node for node in nodes if not node.wait_for_lost_nonces(timeout_s=timeout_s)]
            time.sleep(0.5)
        require(
            all(node.wait_for_lost_nonces(timeout_s=5) for node in nodes),
            "a node has not found its loss",
        )
    check_promise(
        not nodes,
        f"{len(nodes)} of {SIGNER_COUNT} nodes did not return a known loss in {POLL_COUNT} polls",
    )
