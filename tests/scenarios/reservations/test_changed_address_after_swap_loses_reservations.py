"""Changing a holder's address must lose no reservation, whatever its address was before.

Two replicas exchange their addresses, and both reconnect. Only then does the client reserve. Later
the operator gives the holder a new, reachable address with a round trip of 100 ms, and the client
queries its reservations during the reload. With `--control`, the replicas exchange nothing.
"""

import time

from support.api import count_answers, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import count_states, create_completions
from support.cluster import create_two_signer_cluster
from support.config import get_config_path, get_listen_address, replace_text
from support.link_proxy import LinkProxy
from support.processes import get_process, read_metric, reload_process


def test_changed_address_after_swap_loses_reservations():
    with create_two_signer_cluster("--allow-counterparty", "--signer-replicas", 2) as cluster:
        proxy, [coordinator] = LinkProxy(cluster), cluster.find_processes("coordinator")
        replicas = [get_process(cluster, "b", index) for index in range(2)]
        addresses = [proxy.route_child(coordinator, replica) for replica in replicas]
        time.sleep(2)
        proxy.set_mode(addresses, "refuse")
        if not IS_CONTROL:
            replicas.reverse()
        for address, replica in zip(addresses, replicas, strict=True):
            proxy.send_command(address=address, new_target=get_listen_address(replica))
        proxy.set_mode(addresses, "pass")
        time.sleep(3)
        cluster.wait_until_signing("t")
        bodies = create_completions(cluster, 10)
        held_counts = [read_metric(replica, 'nestsig_issued.*"reserved"') for replica in replicas]
        require(10 in held_counts, f"{held_counts=}")
        index = held_counts.index(10)

        new_address = proxy.add_delayed_link(get_listen_address(replicas[index]), 100)
        replace_text(get_config_path(coordinator), addresses[index], new_address)
        require(reload_process(coordinator), "the reload failed")
        states = count_states(cluster, [body["nonce_id"] for body in bodies])
        time.sleep(2)
        counts = count_answers(
            send_long_request(cluster, "PUT", f"/v1/counterparty-sessions/s{index}", body)
            for index, body in enumerate(bodies)
        )
    check_promise(set(counts) == {"signed"}, f"{states=}; the sessions answer {counts}")
