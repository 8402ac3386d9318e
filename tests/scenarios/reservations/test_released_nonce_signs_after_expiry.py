"""After a release has answered `released`, no session may sign with that nonce.

The reservation is older than `retention_s`, as that of an idle channel is. A partition separates
both coordinators from the signers. A session waits on one coordinator, and the client releases its
nonce on the other, as docs/payment-channels.md advises. Retention deletes the reservation and its
release. The first coordinator's links then recover first. With `--control`, there is no retention.
"""

import time

from support.api import create_uuid7, describe_answer, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completion, reserve_nonce
from support.cluster import Cluster, write_topology
from support.concurrency import start_thread, wait_until
from support.link_proxy import LinkProxy

RETENTION_S = 10


def test_released_nonce_signs_after_expiry():
    options = () if IS_CONTROL else ("--retention-s", RETENTION_S)
    # Signer `c` stays reachable.
    topology = write_topology(list("abc"), {}, {"t": ["a", "b"], "u": ["a", "c"]})
    with Cluster(topology, "--allow-counterparty", "--coordinators", 2, *options) as cluster:
        holders = [cluster.find_processes("signer", name)[0] for name in "ab"]
        proxy = LinkProxy(cluster)
        first_links, second_links = (
            [proxy.route_child(coordinator, signer) for signer in holders]
            for coordinator in cluster.find_processes("coordinator")
        )
        time.sleep(2)
        cluster.wait_until_signing("t")
        nonce_id = create_uuid7()
        reservation = reserve_nonce(cluster, nonce_id)
        require("public_nonce" in reservation, f"{reservation}")
        body = create_completion(reservation, nonce_id, timeout_ms=60_000)
        time.sleep(RETENTION_S + 2)

        proxy.set_mode(first_links + second_links, "refuse")
        # This ID never expires.
        path = "/v1/counterparty-sessions/s"
        get_answer = start_thread(send_long_request, cluster, "PUT", path, body)
        time.sleep(0.5)

        def release_nonce() -> str:
            answer = send_long_request(cluster, "DELETE", f"/v1/nonces/{nonce_id}", None, 1)
            return describe_answer(answer)

        state = release_nonce()
        check_promise(state == "released", f"the release answers: {state}")
        require(
            IS_CONTROL or wait_until(lambda: release_nonce() == "expired", 4 * RETENTION_S),
            "retention did not delete the reservation",
        )
        proxy.set_mode(first_links, "pass")
        time.sleep(0.3)
        proxy.set_mode(second_links, "pass")
        outcome = describe_answer(get_answer())
    check_promise(
        outcome in ("conflict", "not_found"), f"after `released`, the session answers: {outcome}"
    )
