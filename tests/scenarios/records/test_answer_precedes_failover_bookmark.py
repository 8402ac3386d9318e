"""A coordinator and the primary fail directly after an answer.

Expected: the witnesses already hold the answer's commit, so the other coordinator refuses the
promoted lagging standby. With `--control`, the failure comes 50 ms after the answer.
"""

import time

from support.api import can_sign, open_connection, send_call
from support.assertions import IS_CONTROL, check_promise, require
from support.postgres import (
    execute_sql,
    start_cluster,
    start_on_new_store,
    start_server,
    stop_postgres,
)
from support.tcp_proxy import TcpProxy


def test_answer_precedes_failover_bookmark():
    with start_cluster("--coordinators", 2) as (cluster, root, stack):
        primary_port, primary = start_server(cluster, stack, root / "primary")
        replication = TcpProxy(primary_port)
        standby_port, _ = start_server(cluster, stack, root / "standby", replication.port)
        coordinators = start_on_new_store(cluster, [[primary_port, standby_port]] * 2)
        require(can_sign(cluster, 10), "no signature")
        time.sleep(1.5)
        replication.is_forwarding.clear()
        connection = open_connection(cluster)
        answer = send_call(
            connection, "PUT", "/v1/sessions/payment", {"tree": "t", "message": b"pay alice".hex()}
        )
        if IS_CONTROL:
            time.sleep(0.05)
        cluster.kill_process(coordinators[0])
        require("signature" in answer, f"{answer}")
        stop_postgres(primary)
        replication.close_connections()
        execute_sql(standby_port, "SELECT pg_promote()")
        time.sleep(3)
        answer = cluster.sign("payment", "t", b"pay bob", 1)
    check_promise(
        "signature" not in answer, "the lagging standby signed the confirmed ID for another message"
    )
