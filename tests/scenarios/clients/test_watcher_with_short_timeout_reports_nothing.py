"""Expected: a loop on `NonceWatcher.wait_for_losses(timeout_s=...)` reports a lost reservation,
whatever the timeout, or rejects that value.

The caller polls with `timeout_s=0.1`, over a link with a round trip of 60 ms to the coordinator.
With `--control` the timeout is 1 s.
"""

import contextlib
from urllib.parse import urlparse

import nestsig
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.link_proxy import LinkProxy
from support.processes import restart_and_wait


def test_watcher_with_short_timeout_reports_nothing():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        cluster.send_request("PUT", "/v1/nonces/n1", {"tree": "t", "channel": 1})
        restart_and_wait(cluster, cluster.find_processes("signer", "a")[0])
        require(
            wait_until(
                lambda: cluster.send_request("GET", "/v1/nonces/n1").get("state") == "lost", 10
            ),
            "the reservation is not lost",
        )
        settings = nestsig.Cluster.load(cluster.cluster_file)
        address = urlparse(settings.grpc_urls[0]).netloc
        url = f"https://{LinkProxy(cluster).add_delayed_link(address, 60)}"
        with nestsig.Client(
            nestsig.Cluster([url], settings.ca, settings.certificate, settings.key, settings.trees)
        ) as client:
            watcher = nestsig.NonceWatcher(client, "t")
            watcher.track_nonce("n1")
            with contextlib.suppress(ValueError):
                is_reported = wait_until(
                    lambda: watcher.wait_for_losses(timeout_s=1 if IS_CONTROL else 0.1) == ["n1"],
                    10,
                )
                check_promise(
                    is_reported,
                    "10 s of polling with timeout_s=0.1 did not report a lost reservation",
                )
