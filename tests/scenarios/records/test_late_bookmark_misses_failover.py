"""A coordinator is paused for about 2 s during a failover.

The primary has committed a session, and the paused coordinator has not told the witnesses yet. Its
peer asks them, and accepts the promoted lagging standby.

Expected: the resumed coordinator does not confirm the lost session, or the peer does not sign its
ID again. With `--control`, the coordinator resumes before the failover.
"""

import os
import signal
import time

from support.api import can_sign, describe_answer, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import start_thread, wait_until
from support.postgres import (
    execute_sql,
    start_cluster,
    start_on_new_store,
    start_server,
    stop_postgres,
)
from support.tcp_proxy import TcpProxy

WAIT_FOR_COMMIT = """DO $$ BEGIN
    WHILE NOT EXISTS (SELECT FROM nestsig_records WHERE key = 'spayment')
    LOOP PERFORM pg_sleep(0.002); COMMIT; END LOOP;
END $$"""


def test_late_bookmark_misses_failover():
    with start_cluster("--coordinators", 2) as (cluster, root, stack):
        primary_port, primary = start_server(cluster, stack, root / "primary")
        replication, primary_link = TcpProxy(primary_port), TcpProxy(primary_port)
        standby_port, _ = start_server(cluster, stack, root / "standby", replication.port)
        port_lists = [[primary_link.port, standby_port], [primary_port, standby_port]]
        coordinator, _ = start_on_new_store(cluster, port_lists)
        require(can_sign(cluster, 10), "no signature")
        time.sleep(1.5)
        replication.is_forwarding.clear()
        # The delay only widens the time between the commit and its proposal to the witnesses.
        primary_link.one_way_delay_s = 0.2
        body = {"tree": "t", "message": b"pay alice".hex(), "timeout_ms": 20000}
        get_answer = start_thread(send_long_request, cluster, "PUT", "/v1/sessions/payment", body)
        require(execute_sql(primary_port, WAIT_FOR_COMMIT) == "DO", "no record was inserted")
        os.kill(coordinator["pid"], signal.SIGSTOP)
        time.sleep(0.1)
        if IS_CONTROL:
            os.kill(coordinator["pid"], signal.SIGCONT)
            time.sleep(1)
        stop_postgres(primary)
        replication.close_connections()
        execute_sql(standby_port, "SELECT pg_promote(false)")
        lookup = ("GET", "/v1/sessions/other", None, 1)
        wait_until(lambda: describe_answer(cluster.send_request(*lookup)) == "not_found", 2.2)
        os.kill(coordinator["pid"], signal.SIGCONT)
        first_answer = get_answer()
        time.sleep(3)
        second_answer = cluster.sign("payment", "t", b"pay bob", 1)
    outcomes = [describe_answer(answer) for answer in (first_answer, second_answer)]
    check_promise(outcomes != ["signed"] * 2, "the confirmed ID was signed for another message")
