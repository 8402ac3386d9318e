"""Expected: a nonce ID that has ended holds no quota at any signer.

The coordinator crashes during a reservation, after the first replica of `a` has issued its nonce.
While that replica is unreachable, the ID expires and is released, or is reserved again and signs.
The coordinator restarts again, and the link returns. With `--control`, it does not restart again.
"""

import time

import pytest

from support.api import create_uuid7, describe_answer, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completion, reserve_nonce
from support.cluster import create_two_signer_cluster
from support.concurrency import start_thread, wait_until
from support.link_proxy import LinkProxy
from support.processes import get_process, read_metric, restart_and_wait


@pytest.mark.parametrize("ending", ["expired", "signed"])
def test_unrecorded_nonce_keeps_quota(ending: str) -> None:
    options = ("--retention-s", 3) if ending == "expired" else ()
    with create_two_signer_cluster(
        "--allow-counterparty", "--signer-replicas", 2, *options
    ) as cluster:
        [coordinator], proxy = cluster.find_processes("coordinator"), LinkProxy(cluster)
        replicas = cluster.find_processes("signer", "a")
        links_to_a = [proxy.route_child(coordinator, replica) for replica in replicas]
        links_to_b = [
            proxy.route_child(coordinator, get_process(cluster, "b", index)) for index in range(2)
        ]
        restart_and_wait(cluster, coordinator)
        cluster.wait_until_signing("t")

        def count_held_nonces(replica):
            return read_metric(replica, r'nestsig_issued_nonces.*kind="reserved"')

        nonce_id = create_uuid7()
        path = f"/v1/nonces/{nonce_id}"
        proxy.set_mode(links_to_b, "hold")
        body = {"tree": "t", "channel": 1, "timeout_ms": 30000}
        start_thread(cluster.send_request, "PUT", path, body)
        require(wait_until(lambda: any(map(count_held_nonces, replicas)), 10), "no nonce")
        cluster.kill_process(coordinator)
        holder, link = next(
            pair for pair in zip(replicas, links_to_a, strict=True) if count_held_nonces(pair[0])
        )
        proxy.set_mode([link], "refuse")
        proxy.set_mode(links_to_b, "pass")
        cluster.restart_process(coordinator)
        cluster.wait_until_signing("t")

        if ending == "expired":
            require(
                wait_until(
                    lambda: describe_answer(cluster.sign(nonce_id, "t", b"m")) == "expired", 20
                ),
                "the ID does not expire",
            )
            answer = describe_answer(cluster.send_request("DELETE", path))
            require(answer in ("not_found", "expired"), f"the release answers {answer}")
        else:
            reservation = reserve_nonce(cluster, nonce_id, timeout_ms=10000)
            require("public_nonce" in reservation, f"{reservation}")
            body = create_completion(reservation, nonce_id, timeout_ms=10000)
            answer = send_long_request(cluster, "PUT", "/v1/counterparty-sessions/close", body)
            require("signature" in answer, f"the session answers {answer}")
        time.sleep(0.5)
        if not IS_CONTROL:
            restart_and_wait(cluster, coordinator)
        proxy.set_mode([link], "pass")
        check_promise(
            wait_until(lambda: count_held_nonces(holder) == 0, 8),
            f"the ID has {ending}, but a signer still holds its unrecorded nonce",
        )
