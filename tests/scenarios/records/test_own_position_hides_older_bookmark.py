"""Expected: an older copy of a PostgreSQL store is refused, at the latest when the children that
hold a later bookmark answer again.

Trigger: after a rolling restart of all processes, a lagging standby replaces the server while the
children are paused for 4 s. A session fails meanwhile, so the coordinator writes a new position,
and then ignores its own earlier bookmark, which both children and `bookmark_file` held. With
`--control` no call arrives during the pause.
"""

import os
import signal
import time

from support.api import count_signatures, get_error_code, sign_sessions
from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.postgres import (
    execute_sql,
    start_cluster,
    start_on_new_store,
    start_server,
    stop_postgres,
)
from support.processes import is_ready, restart_with_log
from support.tcp_proxy import TcpProxy


def test_own_position_hides_older_bookmark():
    with start_cluster() as (cluster, root, stack):
        primary_port, primary = start_server(cluster, stack, root / "primary")
        replication_link = TcpProxy(primary_port)
        standby_port, _ = start_server(cluster, stack, root / "standby", replication_link.port)
        [coordinator] = start_on_new_store(
            cluster, [[primary_port, standby_port]], "failover_is_fenced = true"
        )
        children = cluster.find_processes("signer")
        time.sleep(1)
        replication_link.is_forwarding.clear()
        require(count_signatures(sign_sessions(cluster, ["payment"], b"pay alice")), "no signature")
        time.sleep(0.5)
        for process in [coordinator, *children]:
            cluster.kill_process(process)
            restart_with_log(cluster, process)
            require(
                wait_until(lambda process=process: is_ready(process) and is_ready(coordinator), 10),
                f"{process['name']} is not ready",
            )
        time.sleep(2)

        for child in children:
            os.kill(child["pid"], signal.SIGSTOP)
        stop_postgres(primary)
        execute_sql(standby_port, "SELECT pg_promote()")
        time.sleep(2)
        if not IS_CONTROL:
            print(
                "during the pause:",
                get_error_code(cluster.sign("other", "t", b"m", timeout_ms=1000)),
            )
        time.sleep(1)
        for child in children:
            os.kill(child["pid"], signal.SIGCONT)
        time.sleep(5)
        [result] = sign_sessions(cluster, ["payment"], b"pay bob")
        check_promise(
            not count_signatures([result]),
            f"5 s after the children resumed: ready: {is_ready(coordinator)}; "
            "the confirmed ID with another message: "
            f"{'a second signature' if count_signatures([result]) else result}",
        )
