"""Expected: a session ID has one signature after a standby is promoted without fencing.

The promoted server replicates from the synchronous standby, so the primary still commits. The
second coordinator's route follows the promotion. With `--control`, it keeps its route.
"""

import time

from support.api import count_signatures, sign_sessions
from support.assertions import IS_CONTROL, check_promise, require
from support.postgres import execute_sql, start_cluster, start_on_new_store, start_server
from support.tcp_proxy import TcpProxy


def test_cascading_standby_is_second_primary():
    with start_cluster("--coordinators", 2) as (cluster, root, stack):
        primary_port, _ = start_server(
            cluster, stack, root / "primary", settings="synchronous_standby_names = 'standby'"
        )
        standby_port, _ = start_server(
            cluster, stack, root / "standby", primary_port, "synchronous_standby_names = ''"
        )
        cascading_port, _ = start_server(cluster, stack, root / "cascading", standby_port)
        route = TcpProxy(primary_port)
        start_on_new_store(cluster, [[primary_port], [route.port]])
        cluster.wait_until_signing("t")
        time.sleep(2)
        require(execute_sql(cascading_port, "SELECT pg_promote()") == "t", "the promotion failed")
        if not IS_CONTROL:
            route.server_port = cascading_port
        route.close_connections()
        time.sleep(3)
        session_ids = [f"payment-{index}" for index in range(10)]
        pairs = zip(
            sign_sessions(cluster, session_ids, b"pay bob", 1),
            sign_sessions(cluster, session_ids, b"pay alice", 0),
            strict=True,
        )
        duplicate_count = sum(count_signatures(pair) == 2 for pair in pairs)
        check_promise(
            duplicate_count == 0,
            f"{duplicate_count} of 10 session IDs have two signatures, for different messages",
        )
