"""Expected: `NonceWatcher` reports every lost reservation that it tracks, also one that
`reserve_nonce` returned as a repeat.

A channel node persists a nonce ID before its call, and repeats the call after `outcome_unknown` or
a crash. Here the first call is recorded but its reply is lost with the connection, a signer
restarts, and the node repeats the call. The repeat returns the recorded reservation, which is lost.
The watcher must report it, or the repeat must fail. With `--control` the signer restarts after the
repeat.
"""

import time
from urllib.parse import urlparse

import nestsig
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.processes import restart_and_wait
from support.python_client import LossCollector
from support.tcp_proxy import TcpProxy, parse_port


def test_watcher_misses_repeated_reservation():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        [signer] = cluster.find_processes("signer", "a")
        proxy = TcpProxy(parse_port(urlparse(cluster.info["coordinators"][0]["grpc_url"]).netloc))
        settings = nestsig.Cluster.load(cluster.cluster_file)
        client = nestsig.Client(
            nestsig.Cluster(
                [f"https://{proxy.address}"],
                settings.ca,
                settings.certificate,
                settings.key,
                settings.trees,
            )
        )
        watcher = nestsig.NonceWatcher(client, "t")
        collector = LossCollector(watcher)
        watcher.reserve_nonce("other", channel=1)

        proxy.set_mode("drop-replies")
        try:
            watcher.reserve_nonce("repeated", channel=2, timeout_ms=500)
            require(False, "the call was answered although its reply was dropped")
        except nestsig.OutcomeUnknownError:
            proxy.set_mode("drop")
            proxy.set_mode("forward")
        require(
            cluster.send_request("GET", "/v1/nonces/repeated").get("state") == "live",
            "the first call was not recorded",
        )

        if not IS_CONTROL:
            restart_and_wait(cluster, signer)
            require(
                wait_until(lambda: "other" in collector.lost_ids, 10),
                "the watcher did not report the other reservation",
            )
            time.sleep(1)
        try:
            watcher.reserve_nonce("repeated", channel=2, timeout_ms=5000)
        except nestsig.NonceLostError:
            return
        if IS_CONTROL:
            restart_and_wait(cluster, signer)
        is_reported = wait_until(lambda: "repeated" in collector.lost_ids, 15)
        state = cluster.send_request("GET", "/v1/nonces/repeated").get("state")
        client.close()
    check_promise(
        is_reported,
        f"watcher.reserve_nonce returned a reservation whose state is {state!r}, and no loss "
        "was reported in 15 s",
    )
