"""A clone of a holder runs in another network namespace, with the same machine ID, host name,
configuration path and `listen` address. It takes the holder's address while the holder moves to one
that is still unreachable, and the client queries its reservations.

Expected: they sign once the holder is reachable. When the holder then stops for good, as a replaced
container does, the rest become `lost`. With `--control`, the clone takes the address only then.
"""

import os
import subprocess
from pathlib import Path

from support.api import count_answers, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import count_states, create_completions
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path, get_listen_address, replace_text
from support.devices import is_listening
from support.link_proxy import LinkProxy
from support.processes import get_process, read_metric, restart_and_wait

HOST_IP, CLONE_IP = "192.0.2.1", "192.0.2.2"


def start_clone(cluster, process, port):
    """Run the command of `process` in a new network namespace, and return its address."""
    script = f"""set -e
        ip link set lo up
        ip link add clone type veth peer name host netns {os.getpid()}
        ip address add {CLONE_IP}/30 dev clone
        ip link set clone up
        exec "$@"
    """
    cluster.spawn(["unshare", "--net", "bash", "-c", script, "bash", *process["command"]])
    has_interface = wait_until(lambda: "host:" in Path("/proc/self/net/dev").read_text(), 10)
    require(has_interface, "the veth pair was not created")
    subprocess.run(["ip", "address", "add", f"{HOST_IP}/30", "dev", "host"], check=True)
    subprocess.run(["ip", "link", "set", "host", "up"], check=True)
    address = f"{CLONE_IP}:{port}"
    require(wait_until(lambda: is_listening(address), 15), "the clone did not start")
    return address


def test_cloned_replica_loses_reservations() -> None:
    with create_two_signer_cluster("--allow-counterparty", "--signer-replicas", 2) as cluster:
        proxy, [coordinator] = LinkProxy(cluster), cluster.find_processes("coordinator")
        holder, standby = (get_process(cluster, "b", index) for index in range(2))
        holder_address, standby_address = map(get_listen_address, (holder, standby))
        port = holder_address.rsplit(":", 1)[1]
        replace_text(get_config_path(holder), f'"{holder_address}"', f'"0.0.0.0:{port}"')
        restart_and_wait(cluster, holder)
        clone_address = start_clone(cluster, holder, port)
        addresses = [proxy.route_link(coordinator, a) for a in (holder_address, standby_address)]
        proxy.set_mode(addresses[1:], "refuse")
        restart_and_wait(cluster, coordinator)
        cluster.wait_until_signing("t")
        bodies = create_completions(cluster, 10)
        nonce_ids = [body["nonce_id"] for body in bodies]

        def route_links(targets, open_count):
            proxy.set_mode(addresses, "refuse")
            wait_for_links(0)
            for address, target in zip(addresses, targets, strict=True):
                proxy.send_command(address=address, new_target=target)
            proxy.set_mode(addresses[:open_count], "pass")
            wait_for_links(open_count)

        def wait_for_links(count):
            pattern = 'nestsig_child_connected.*child="b"'
            is_reached = wait_until(lambda: read_metric(coordinator, pattern) == count, 15)
            require(is_reached, f"expected {count} open links")

        targets = [holder_address, clone_address] if IS_CONTROL else [clone_address, holder_address]
        route_links(targets, 1)
        states = count_states(cluster, nonce_ids)
        route_links(targets, 2)
        counts = count_answers(
            send_long_request(cluster, "PUT", f"/v1/counterparty-sessions/s{index}", body)
            for index, body in enumerate(bodies[:5])
        )
        check_promise(set(counts) == {"signed"}, f"{states=}; the sessions answer {counts}")

        cluster.kill_process(holder)
        route_links([clone_address, standby_address], 2)
        is_lost = wait_until(lambda: count_states(cluster, nonce_ids[5:]) == {"lost": 5}, 10)
        check_promise(is_lost, f"without the holder: {count_states(cluster, nonce_ids[5:])}")
