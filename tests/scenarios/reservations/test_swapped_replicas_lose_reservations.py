"""Two replicas that exchange their addresses without a restart must lose no reservation.

The coordinator reaches both replicas of `b` through fixed addresses of a proxy, whose targets are
then exchanged. The holder's previous address works first, and the client queries its reservations
before the other one does. With `--control`, the targets stay.
"""

import time

from support.api import count_answers, send_long_request
from support.assertions import IS_CONTROL, check_promise
from support.channels import create_completions
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_listen_address
from support.link_proxy import LinkProxy
from support.processes import get_process


def test_swapped_replicas_lose_reservations():
    with create_two_signer_cluster("--allow-counterparty", "--signer-replicas", 2) as cluster:
        proxy, [coordinator] = LinkProxy(cluster), cluster.find_processes("coordinator")
        replicas = [get_process(cluster, "b", index) for index in range(2)]
        addresses = [proxy.route_child(coordinator, replica) for replica in replicas]
        time.sleep(2)
        cluster.wait_until_signing("t")
        bodies = create_completions(cluster, 10)
        proxy.set_mode(addresses, "refuse")
        if not IS_CONTROL:
            for address, replica in zip(addresses, reversed(replicas), strict=True):
                proxy.send_command(address=address, new_target=get_listen_address(replica))
        proxy.set_mode(addresses[:1], "pass")
        time.sleep(1)
        cluster.wait_until_signing("t")
        states = [
            send_long_request(cluster, "GET", f"/v1/nonces/{body['nonce_id']}").get("state")
            for body in bodies
        ]
        proxy.set_mode(addresses, "pass")
        path = f"/v1/nonces/{bodies[0]['nonce_id']}"
        wait_until(lambda: send_long_request(cluster, "GET", path).get("state") != "unknown", 10)
        counts = count_answers(
            send_long_request(cluster, "PUT", f"/v1/counterparty-sessions/s{index}", body)
            for index, body in enumerate(bodies)
        )
        check_promise(set(counts) == {"signed"}, f"{states=}; the sessions answer {counts}")
