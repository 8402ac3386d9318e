"""A coordinator that starts just after its PostgreSQL primary has restarted must come to serve.

The only standby is named in synchronous_standby_names, and waits for its next connection attempt
(wal_retrieve_retry_interval, 5 s by default). With --control it reconnects before the start.
"""

import signal

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.postgres import (
    POSTGRES_PROGRAMS,
    execute_sql,
    start_cluster,
    start_on_new_store,
    start_server,
    stop_postgres,
)
from support.processes import read_log_tail, restart_with_log, stop_process

SELECT_STARTUP_WAIT = "SELECT wait_event FROM pg_stat_activity WHERE backend_type = 'startup'"


def test_reconnecting_standby_blocks_start():
    with start_cluster() as (cluster, root, stack):
        settings = "synchronous_standby_names = 'standby'\nwal_retrieve_retry_interval = '1h'"
        port, primary = start_server(cluster, stack, root / "primary", settings=settings)
        standby_port, _ = start_server(cluster, stack, root / "standby", port)
        [coordinator] = start_on_new_store(cluster, [[port, standby_port]])
        require(can_sign(cluster, 10), "no signature")
        stop_process(coordinator)

        primary.send_signal(signal.SIGINT)
        primary.wait()
        require(
            wait_until(
                lambda: "RetryInterval" in execute_sql(standby_port, SELECT_STARTUP_WAIT), 15
            ),
            "the standby does not wait for its next attempt",
        )
        command = [POSTGRES_PROGRAMS / "postgres", "-D", root / "primary"]
        stack.callback(stop_postgres, cluster.spawn(command, user="postgres", cwd="/"))
        require(wait_until(lambda: execute_sql(port, "SELECT 1") == "1", 15), "no primary")

        def reconnect_standby():
            execute_sql(standby_port, "ALTER SYSTEM SET wal_retrieve_retry_interval = 100")

            def is_streaming():
                # The reload signal also ends the startup process's current wait.
                execute_sql(standby_port, "SELECT pg_reload_conf()")
                return execute_sql(port, "SELECT sync_state FROM pg_stat_replication") == "sync"

            require(wait_until(is_streaming, 15), "the standby did not reconnect")

        if IS_CONTROL:
            reconnect_standby()
        process = restart_with_log(cluster, coordinator)
        # A start that waits for the standby is correct too.
        wait_until(lambda: process.poll() is not None, 5)
        reconnect_standby()
        check_promise(
            can_sign(cluster, 15),
            f"exit status {process.poll()}: {read_log_tail(coordinator, 1)}",
        )
