"""When one running coordinator knows that a promoted standby lacks an acknowledged record, no
coordinator may sign its ID again.

The primary has an asynchronous standby. Its machine fails some milliseconds after the first
coordinator has acknowledged a session, so the standby lacks only that session. The primary is
stopped, and then the standby is promoted. No coordinator and no child stops. With --control the
primary fails 500 ms after the session, which the standby lacks too.
"""

import time

from support.api import count_signatures, open_connection, send_call, sign_sessions
from support.assertions import IS_CONTROL, check_promise, require
from support.postgres import (
    execute_sql,
    start_cluster,
    start_on_new_store,
    start_server,
    stop_postgres,
)
from support.processes import is_ready, read_log_tail
from support.tcp_proxy import TcpProxy


def test_peer_serves_lagging_standby():
    with start_cluster("--coordinators", 2) as (cluster, root, stack):
        primary_port, primary = start_server(cluster, stack, root / "primary")
        client_link, replication_link = TcpProxy(primary_port), TcpProxy(primary_port)
        standby_port, _ = start_server(cluster, stack, root / "standby", replication_link.port)
        coordinators = start_on_new_store(cluster, [[client_link.port, standby_port]] * 2)
        require(
            all(
                count_signatures(sign_sessions(cluster, [f"before-{index}"], b"x", index))
                for index in range(2)
            ),
            "no signature",
        )
        connection = open_connection(cluster)

        def sign_session(session_id):
            return send_call(
                connection,
                "PUT",
                f"/v1/sessions/{session_id}",
                {"tree": "t", "message": b"pay alice".hex()},
            )

        time.sleep(1)

        sign_session("earlier")
        time.sleep(0.04)
        replication_link.is_forwarding.clear()
        lag_start_time = time.monotonic()
        first = sign_session("payment")
        time.sleep(0.5 if IS_CONTROL else 0)
        client_link.is_forwarding.clear()
        print(
            "the standby lacks the primary's last "
            f"{1000 * (time.monotonic() - lag_start_time):.0f} ms"
        )
        require("signature" in first, f"{first}")
        stop_postgres(primary)
        for link in (client_link, replication_link):
            link.close_connections()
            link.is_forwarding.set()
        execute_sql(standby_port, "SELECT pg_promote()")

        time.sleep(4)
        print(read_log_tail(coordinators[0], 1))
        readiness = [is_ready(coordinator) for coordinator in coordinators]
        results = [sign_sessions(cluster, ["payment"], b"pay bob", index)[0] for index in range(2)]
        check_promise(
            count_signatures(results) == 0,
            f"ready: {readiness}; the acknowledged ID with another message: "
            f"{['signed' if len(result) == 128 else result for result in results]}",
        )
