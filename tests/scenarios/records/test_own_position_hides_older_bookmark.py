"""Expected: an older copy of a PostgreSQL store is refused, at the latest when the witnesses answer
again.

Trigger: after a rolling restart of all processes, a lagging standby replaces the server while the
children and the witnesses are paused for 4 s. A session fails meanwhile, so the coordinator may
commit to that server. With `--control` no call arrives during the pause.
"""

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
from support.store_witnesses import find_store_witnesses, signal_processes
from support.tcp_proxy import TcpProxy


def test_own_position_hides_older_bookmark():
    with start_cluster() as (cluster, root, stack):
        primary_port, primary = start_server(cluster, stack, root / "primary")
        replication_link = TcpProxy(primary_port)
        standby_port, _ = start_server(cluster, stack, root / "standby", replication_link.port)
        [coordinator] = start_on_new_store(cluster, [[primary_port, standby_port]])
        others = cluster.find_processes("signer") + find_store_witnesses(cluster)
        time.sleep(1)
        replication_link.is_forwarding.clear()
        require(count_signatures(sign_sessions(cluster, ["payment"], b"pay alice")), "no signature")
        time.sleep(0.5)
        for process in [coordinator, *others]:
            cluster.kill_process(process)
            restart_with_log(cluster, process)
            require(
                wait_until(lambda process=process: is_ready(process) and is_ready(coordinator), 10),
                f"{process['name']} is not ready",
            )
        time.sleep(2)

        signal_processes(others, signal.SIGSTOP)
        stop_postgres(primary)
        execute_sql(standby_port, "SELECT pg_promote()")
        time.sleep(2)
        if not IS_CONTROL:
            print(
                "during the pause:",
                get_error_code(cluster.sign("other", "t", b"m", timeout_ms=1000)),
            )
        time.sleep(1)
        signal_processes(others, signal.SIGCONT)
        time.sleep(5)
        [result] = sign_sessions(cluster, ["payment"], b"pay bob")
        check_promise(
            not count_signatures([result]),
            f"5 s after the witnesses resumed: ready: {is_ready(coordinator)}; "
            "the confirmed ID with another message: "
            f"{'a second signature' if count_signatures([result]) else result}",
        )
