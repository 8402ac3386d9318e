"""One session ID must have one signature after a standby that was attached after start-up is
promoted without fencing.

The second coordinator loses its route to the primary, and the standby is promoted while the store
is idle. With --control the second coordinator keeps its route.
"""

import time

from support.api import can_sign, count_signatures, sign_sessions
from support.assertions import IS_CONTROL, check_promise, require
from support.postgres import execute_sql, start_cluster, start_on_new_store, start_server
from support.processes import is_ready
from support.tcp_proxy import TcpProxy


def test_later_standby_is_second_primary():
    with start_cluster("--coordinators", 2) as (cluster, root, stack):
        primary_port, _ = start_server(cluster, stack, root / "primary")
        # The proxy stands for a virtual address or a pooler that follows the promotion.
        route = TcpProxy(primary_port)
        coordinators = start_on_new_store(cluster, [[primary_port], [route.port]])
        require(can_sign(cluster, 10), "no signature")
        standby_port, _ = start_server(cluster, stack, root / "standby", primary_port)
        time.sleep(2)
        execute_sql(standby_port, "SELECT pg_promote()")
        if not IS_CONTROL:
            route.server_port = standby_port
        route.close_connections()
        time.sleep(3)
        session_ids = [f"payment-{index}" for index in range(10)]
        pairs = zip(
            sign_sessions(cluster, session_ids, b"pay alice", 0),
            sign_sessions(cluster, session_ids, b"pay bob", 1),
            strict=False,
        )
        count = sum(count_signatures(pair) == 2 for pair in pairs)
        check_promise(
            count == 0,
            f"ready: {[is_ready(coordinator) for coordinator in coordinators]}; {count} of "
            "10 session IDs have two signatures, for different messages",
        )
