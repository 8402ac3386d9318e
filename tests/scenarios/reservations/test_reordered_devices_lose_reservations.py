"""A device without replica tags has two replicas. After the client has reserved, one of three
coordinators reloads with their addresses in the opposite order, and gets every query and session.

Expected: every reservation is live and signs. With `--control`, the order stays.
"""

from support.api import count_answers, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import count_states, create_completions
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path, get_listen_address
from support.devices import replace_with_device
from support.processes import read_metric, reload_config

RESERVATION_COUNT = 20


def test_reordered_devices_lose_reservations() -> None:
    options = "--allow-counterparty", "--signer-replicas", 2, "--coordinators", 3
    with create_two_signer_cluster(*options) as cluster:
        devices = cluster.find_processes("signer", "b")
        coordinators = cluster.find_processes("coordinator")
        for device in devices:
            replace_with_device(cluster, device)
        is_connected = wait_until(
            lambda: all(read_metric(c, "nestsig_child_connected") == 4 for c in coordinators), 15
        )
        require(is_connected, "a coordinator lacks a link")
        cluster.wait_until_signing("t")
        bodies = create_completions(cluster, RESERVATION_COUNT)

        if not IS_CONTROL:
            first, second = (f'"{get_listen_address(device)}"' for device in devices)
            parts = get_config_path(coordinators[1]).read_text().split(first)
            text = second.join(part.replace(second, first) for part in parts)
            require(reload_config(coordinators[1], text), "the reload failed")
        states = count_states(cluster, [body["nonce_id"] for body in bodies[::2]], 1)
        counts = count_answers(
            send_long_request(cluster, "PUT", f"/v1/counterparty-sessions/s{index}", body, 1)
            for index, body in enumerate(bodies)
        )
    check_promise(
        set(states) == {"live"} and set(counts) == {"signed"},
        f"{states=}; the sessions answer {counts}",
    )
