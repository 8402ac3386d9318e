"""Fault: with `failover_is_fenced = true`, a coordinator answers up to 10 ms before it sends the
answer's bookmark to the children. It fails together with the primary in that interval, as when
their machine loses power. The other coordinator accepts the promoted lagging standby, and signs the
confirmed ID for another message.

Expected (H9, R7; docs/storage.md): "each answer waits for its bookmark", and "a failover has no
such interval". With `--control`, the failure comes 50 ms after the answer.
"""

import time

from support.api import can_sign, open_connection, send_call
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.postgres import (
    execute_sql,
    start_cluster,
    start_on_new_store,
    start_server,
    stop_postgres,
)
from support.tcp_proxy import TcpProxy


@known_issue
def test_answer_precedes_failover_bookmark():
    with start_cluster("--coordinators", 2) as (cluster, root, stack):
        primary_port, primary = start_server(cluster, stack, root / "primary")
        replication = TcpProxy(primary_port)
        standby_port, _ = start_server(cluster, stack, root / "standby", replication.port)
        coordinators = start_on_new_store(
            cluster, [[primary_port, standby_port]] * 2, "failover_is_fenced = true"
        )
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
