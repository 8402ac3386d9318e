"""A signature that was first returned by a repeat must be held by the witnesses like any other.

The connection to PostgreSQL closes after a session's insert was sent, so the call answers
`outcome_unknown`, and its repeat returns the signature. 3 s later the primary is stopped, and a
standby that lacks the session is promoted. The coordinator and its witnesses run throughout, and
must not sign that ID again. With --control the connection stays open.
"""

import time

from support.api import can_sign, sign_sessions
from support.assertions import IS_CONTROL, check_promise, require
from support.postgres import (
    execute_sql,
    start_cluster,
    start_on_new_store,
    start_server,
    stop_postgres,
)
from support.processes import is_ready
from support.tcp_proxy import TcpProxy


def test_repeat_issues_no_bookmark():
    with start_cluster() as (cluster, root, stack):
        primary_port, primary = start_server(cluster, stack, root / "primary")
        client_link, replication_link = TcpProxy(primary_port), TcpProxy(primary_port)
        standby_port, _ = start_server(cluster, stack, root / "standby", replication_link.port)
        [coordinator] = start_on_new_store(cluster, [[client_link.port, standby_port]])
        require(can_sign(cluster, 10), "no signature")
        time.sleep(1)
        replication_link.is_forwarding.clear()

        def drop_insert_reply(chunk):
            is_dropped = b"spayment" in chunk and not IS_CONTROL
            time.sleep(0.3 if is_dropped else 0)
            return is_dropped

        client_link.is_reply_dropped = drop_insert_reply
        [first] = sign_sessions(cluster, ["payment"], b"pay alice")
        client_link.is_reply_dropped = lambda chunk: False
        [repeat] = sign_sessions(cluster, ["payment"], b"pay alice")
        require(len(repeat) == 128, f"the repeat answered {repeat}")
        print(f"the call answered {first[:16]}, and its repeat {repeat[:16]}")
        time.sleep(3)
        stop_postgres(primary)
        replication_link.close_connections()
        replication_link.is_forwarding.set()
        execute_sql(standby_port, "SELECT pg_promote()")
        time.sleep(4)
        [second] = sign_sessions(cluster, ["payment"], b"pay bob")
        check_promise(
            len(second) != 128,
            f"ready: {is_ready(coordinator)}; the acknowledged ID with another message: "
            f"{'signed' if len(second) == 128 else second}",
        )
