"""Expected: as with an embedded store, an interrupted `store restore` leaves nothing that a
coordinator serves. Promise 3 holds for the sessions in the backup, so none of their IDs gets a
second signature.

Trigger: the connection to PostgreSQL closes during `store restore`. The operator's next steps,
`store recover` and a start of the coordinator, then run as in the runbook. With `--control` the
restore completes.
"""

from support.api import count_signatures, sign_sessions
from support.assertions import IS_CONTROL, check_promise, require
from support.bench import sign_at_least
from support.commands import BINARY, run_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.postgres import (
    configure_store,
    execute_sql,
    start_cluster,
    start_server,
    write_url_file,
)
from support.processes import is_ready, restart_with_log
from support.tcp_proxy import TcpProxy


def test_interrupted_postgres_restore_is_accepted():
    with start_cluster() as (cluster, root, stack):
        [coordinator] = cluster.find_processes("coordinator")
        config, backup = get_config_path(coordinator), root / "records.backup"
        sessions = sign_at_least(cluster, 4001, rate=2000, duration_s=4)
        sessions.sort(key=lambda entry: entry["session_id"])
        cluster.kill_process(coordinator)
        require(
            run_command("store", "backup", "--config", config, "--output", backup)[0] == 0,
            "the backup failed",
        )

        port, _ = start_server(cluster, stack, root / "primary")
        link = TcpProxy(port)
        link.one_way_delay_s = 0.05
        configure_store(coordinator, [link.port])
        restore = cluster.spawn(
            [
                BINARY,
                "store",
                "restore",
                "--input",
                backup,
                "--postgres-url-file",
                config.parent / "postgres.url",
            ]
        )
        if not IS_CONTROL:
            # The WAL also grows within an open transaction, and with a staging table.
            start_lsn = execute_sql(port, "SELECT pg_current_wal_insert_lsn()")
            require(
                wait_until(
                    lambda: (
                        int(
                            execute_sql(port, f"SELECT pg_current_wal_insert_lsn() - '{start_lsn}'")
                        )
                        > 600_000
                    ),
                    30,
                ),
                "the restore wrote nothing",
            )
            link.close_connections()
        restore_status = restore.wait(60)
        write_url_file(coordinator, [port])
        recover_status, _ = run_command(
            "store", "recover", "--config", config, "--accept-data-loss"
        )
        restart_with_log(cluster, coordinator)
        is_serving = wait_until(lambda: is_ready(coordinator), 5)
        sample = [entry["session_id"] for entry in sessions[:: len(sessions) // 20]]
        second_count = (
            count_signatures(sign_sessions(cluster, sample, b"another message"))
            if is_serving
            else 0
        )
        check_promise(
            second_count == 0 and (restore_status != 0 or is_serving),
            f"restore exited with {restore_status} and recover with {recover_status}; ready: "
            f"{is_serving}; "
            f"{second_count} of {len(sample)} sampled IDs from the backup got a second signature",
        )
