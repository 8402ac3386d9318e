"""Expected: the promotion of a synchronous standby is accepted.

The primary runs in its own PID namespace, as in a container. Both servers restart while the
coordinator is stopped, and the primary's WAL sender gets its previous process ID. The coordinator
then signs for 12 s before the failover. With `--control`, the sender gets another ID.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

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

CONTAINER_COMMAND = ["unshare", "--pid", "--kill-child", "runuser", "-u", "postgres", "--"]


def test_reused_sender_pid_refuses_promotion() -> None:
    with start_cluster() as (cluster, root, stack):
        settings = "synchronous_standby_names = 'standby'"
        port, primary = start_server(cluster, stack, root / "primary", settings=settings)
        standby_port, standby = start_server(cluster, stack, root / "standby", port)
        stop_postgres(standby)
        stop_postgres(primary)

        def start_servers(is_shifted: bool) -> tuple[list[subprocess.Popen], str]:
            """Return both servers, and the process ID of the WAL sender."""
            command = [POSTGRES_PROGRAMS / "postgres", "-D"]
            pid_path = root / "primary" / "postmaster.pid"
            pid_path.unlink(missing_ok=True)
            servers = [cluster.spawn([*CONTAINER_COMMAND, *command, root / "primary"], cwd="/")]
            # A connection to the primary would consume a process ID.
            is_ready = wait_until(lambda: pid_path.exists() and "ready" in pid_path.read_text(), 30)
            require(is_ready, "the primary does not start")
            time.sleep(1)
            if is_shifted:
                execute_sql(port, "SELECT 1")
            servers.append(cluster.spawn([*command, root / "standby"], user="postgres", cwd="/"))
            status_query = "SELECT status FROM pg_stat_wal_receiver"
            is_streaming = wait_until(
                lambda: execute_sql(standby_port, status_query) == "streaming", 30
            )
            require(is_streaming, "the standby does not stream")
            query = "SELECT pid FROM pg_stat_replication"
            return servers, execute_sql(port, query)

        def stop_container(container: subprocess.Popen) -> None:
            path = Path(f"/proc/{container.pid}/task/{container.pid}/children")
            os.kill(int(path.read_text()), signal.SIGKILL)
            container.wait()

        (primary, standby), first_pid = start_servers(is_shifted=False)
        [coordinator] = start_on_new_store(cluster, [[port, standby_port]])
        cluster.wait_until_signing("t")
        stop_process(coordinator)
        stop_postgres(standby)
        stop_container(primary)
        (primary, standby), second_pid = start_servers(is_shifted=IS_CONTROL)
        require(second_pid and (first_pid == second_pid) != IS_CONTROL, f"{first_pid} {second_pid}")
        restart_with_log(cluster, coordinator)
        cluster.wait_until_signing("t")
        time.sleep(12)

        stop_container(primary)
        execute_sql(standby_port, "ALTER SYSTEM SET synchronous_standby_names = ''")
        execute_sql(standby_port, "SELECT pg_reload_conf()")
        require(
            wait_until(lambda: execute_sql(standby_port, "SELECT pg_promote()") == "t", 10),
            "pg_promote failed",
        )
        check_promise(can_sign(cluster, 20), f"nothing is signed:\n{read_log_tail(coordinator, 2)}")
