"""A release that answers `not_found` must not leave a recorded reservation without its nonce.

The synchronous standby pauses, so a reservation answers `outcome_unknown`. As the manual advises,
the client releases that ID, and the standby resumes. Afterwards the ID must be absent, released or
live, and a repeat must not return a nonce that is lost although no node has restarted. With
--control the release follows the pause.
"""

import threading
import time

from support.api import can_sign, get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.postgres import start_cluster, start_on_new_store, start_server
from support.tcp_proxy import TcpProxy


def test_release_cancels_pending_reservation():
    with start_cluster("--allow-counterparty") as (cluster, root, stack):
        port, _ = start_server(
            cluster, stack, root / "primary", settings="synchronous_standby_names = 'standby'"
        )
        replication_link = TcpProxy(port)
        start_server(cluster, stack, root / "standby", replication_link.port)
        start_on_new_store(cluster, [[port]])
        require(can_sign(cluster, 10), "no signature")
        describe_answer = lambda answer: get_error_code(answer) or answer.get("state", "reserved")  # noqa: E731

        def reserve_nonce():
            return describe_answer(
                cluster.send_request("PUT", "/v1/nonces/nonce", {"tree": "t", "channel": 1})
            )

        replication_link.is_forwarding.clear()
        first = reserve_nonce()
        threading.Timer(0.5, replication_link.is_forwarding.set).start()
        time.sleep(1.5 if IS_CONTROL else 0)
        release = describe_answer(cluster.send_request("DELETE", "/v1/nonces/nonce"))
        time.sleep(1)
        repeat = reserve_nonce()
        state = describe_answer(cluster.send_request("GET", "/v1/nonces/nonce"))
        check_promise(
            state != "lost",
            f"reserve: {first}; release: {release}; repeat: {repeat}; state: {state}",
        )
