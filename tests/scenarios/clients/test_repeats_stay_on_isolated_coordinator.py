"""Expected: a channel's repeats reach a working coordinator while one of three is cut off from a
signer.

The client has a watcher, uses a timeout of 400 ms, and waits for 300 ms before each repeat of a
session with a reserved nonce. With `--control` no link is cut.
"""

import time

import nestsig
from support.api import describe_answer, is_signed
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completion, reserve_nonce
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.python_client import create_client
from support.tcp_proxy import insert_proxies

REPEAT_COUNT = 15
BYTES_FIELDS = ["message", "counterparty_key", "counterparty_nonce"]


def test_repeats_stay_on_isolated_coordinator():
    with create_two_signer_cluster("--allow-counterparty", "--coordinators", 3) as cluster:
        [proxy] = insert_proxies(cluster.find_processes("coordinator")[0], "a")
        require(wait_until(lambda: proxy.sockets and is_signed(cluster), 15), "no proxied link")
        request = create_completion(reserve_nonce(cluster, "n1", coordinator=1), "n1")
        del request["counterparty_partial_signature"]
        fields = request | {name: bytes.fromhex(request[name]) for name in BYTES_FIELDS}
        with create_client(cluster) as client:
            watcher = nestsig.NonceWatcher(client, "t")
            # This also gives the client time to connect to every coordinator.
            require(not watcher.wait_for_losses(timeout_s=2), "an untracked nonce was reported")
            if not IS_CONTROL:
                proxy.set_mode("drop")
                require(wait_until(lambda: not is_signed(cluster), 15), "the link was not cut")
            errors = []
            while len(errors) < REPEAT_COUNT:
                try:
                    client.sign_with_counterparty("s1", **fields, timeout_ms=400)
                    break
                except nestsig.OutcomeUnknownError as error:
                    errors.append(error)
                    time.sleep(0.3)
        path = "/v1/counterparty-sessions/s1"
        answer = cluster.send_request("PUT", path, request, coordinator=1)
        require(describe_answer(answer) == "signed", f"the second coordinator answers {answer}")
    check_promise(
        len(errors) < REPEAT_COUNT,
        f"{len(errors)} consecutive calls failed, although the second coordinator signs: "
        f"{errors[-1:]}",
    )
