"""A holder moves, without a restart, to an address that is still unreachable. A replica that the
coordinator has never reached takes its previous address, and the client queries its reservations.

Expected: every reservation signs once the holder is reachable. With `--control`, nothing moves.
"""

from support.api import count_answers, send_long_request
from support.assertions import IS_CONTROL, check_promise
from support.channels import create_completions
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_listen_address
from support.link_proxy import LinkProxy
from support.processes import get_process, restart_and_wait


def test_moved_holder_loses_reservations() -> None:
    with create_two_signer_cluster("--allow-counterparty", "--signer-replicas", 2) as cluster:
        proxy, [coordinator] = LinkProxy(cluster), cluster.find_processes("coordinator")
        targets = [get_listen_address(get_process(cluster, "b", index)) for index in range(2)]
        addresses = [proxy.route_link(coordinator, target) for target in targets]
        proxy.set_mode(addresses[1:], "refuse")
        restart_and_wait(cluster, coordinator)
        cluster.wait_until_signing("t")
        bodies = create_completions(cluster, 10)
        proxy.set_mode(addresses, "refuse")
        if not IS_CONTROL:
            for address, target in zip(addresses, reversed(targets), strict=True):
                proxy.send_command(address=address, new_target=target)
        proxy.set_mode(addresses[:1], "pass")
        cluster.wait_until_signing("t")
        paths = [f"/v1/nonces/{body['nonce_id']}" for body in bodies]
        states = [send_long_request(cluster, "GET", path).get("state") for path in paths]
        proxy.set_mode(addresses, "pass")
        wait_until(
            lambda: send_long_request(cluster, "GET", paths[0]).get("state") != "unknown", 10
        )
        counts = count_answers(
            send_long_request(cluster, "PUT", f"/v1/counterparty-sessions/s{index}", body)
            for index, body in enumerate(bodies)
        )
    check_promise(set(counts) == {"signed"}, f"{states=}; the sessions answer {counts}")
