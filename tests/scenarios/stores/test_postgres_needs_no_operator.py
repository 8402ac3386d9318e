"""Expected: after these ordinary events at a PostgreSQL primary, the store serves again by itself.

With `--control`, the event is omitted.
"""

import signal

import pytest

from support.api import can_sign, sign_sessions, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.postgres import (
    POSTGRES_PROGRAMS,
    create_postgres_cluster,
    execute_sql,
    run_client_program,
    start_cluster,
    start_on_new_store,
    start_server,
    stop_postgres,
    write_url_file,
)
from support.processes import read_log_tail, restart_with_log


def wait_for_result(port, query, expected):
    require(wait_until(lambda: execute_sql(port, query) == expected, 30), f"{query}: no {expected}")


def check_record(cluster, expected, timeout_s=10):
    def is_returned():
        lookup = cluster.send_request("GET", "/v1/sessions/payment")
        return [lookup.get("signature")] == sign_sessions(cluster, ["payment"], b"m") == [expected]

    [coordinator] = cluster.find_processes("coordinator")
    is_served = wait_until(is_returned, timeout_s)
    check_promise(is_served, f"the record is not returned: {read_log_tail(coordinator, 2)}")


def test_self_promoted_primary_is_refused() -> None:
    """Patroni starts its primary in recovery, and promotes it to a new timeline."""
    with start_cluster() as (cluster, root, stack):
        settings = "synchronous_standby_names = 'standby'"
        port, primary = start_server(cluster, stack, root / "primary", settings=settings)
        standby_port, _ = start_server(cluster, stack, root / "standby", port)
        start_on_new_store(cluster, [[port, standby_port]])
        expected = sign_until_recorded(cluster, "payment")
        primary.send_signal(signal.SIGINT)
        primary.wait()
        if not IS_CONTROL:
            (root / "primary/standby.signal").touch()
        stack.callback(stop_postgres, cluster.spawn(primary.args, user="postgres", cwd="/"))
        wait_for_result(port, "SELECT 1", "1")
        execute_sql(port, "SELECT pg_promote() WHERE pg_is_in_recovery()")
        wait_for_result(port, "SELECT sync_state FROM pg_stat_replication", "sync")
        check_promise(can_sign(cluster, 20), "nothing is signed")
        check_record(cluster, expected)


def test_wal_archiver_blocks_start() -> None:
    """Barman streams the log under a name of its own."""
    with start_cluster() as (cluster, root, stack):
        port, _ = start_server(cluster, stack, root / "primary")
        [coordinator] = start_on_new_store(cluster, [[port]])
        (root / "archive").mkdir()
        name = "pg_receivewal" if IS_CONTROL else "barman_receive_wal"
        source = f"host=127.0.0.1 port={port} user=nestsig application_name={name}"
        cluster.spawn([POSTGRES_PROGRAMS / "pg_receivewal", "-D", root / "archive", "-d", source])
        wait_for_result(port, "SELECT state FROM pg_stat_replication", "streaming")
        cluster.kill_process(coordinator)
        restart_with_log(cluster, coordinator)
        check_promise(can_sign(cluster, 20), f"nothing is signed: {read_log_tail(coordinator, 1)}")


@pytest.mark.parametrize("restarts_coordinator", [False, True])
def test_read_only_database_blocks_lookups(restarts_coordinator) -> None:
    """A managed service answers a full disk by making new sessions read-only, and ends the rest."""
    with create_postgres_cluster() as (cluster, coordinator, port, _):

        def set_read_only(value):
            execute_sql(port, f"ALTER SYSTEM SET default_transaction_read_only = {value}")
            execute_sql(port, "SELECT pg_reload_conf()")
            wait_for_result(port, "SHOW transaction_read_only", value)

        expected = sign_until_recorded(cluster, "payment")
        set_read_only("off" if IS_CONTROL else "on")
        execute_sql(
            port,
            "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity "
            "WHERE application_name = 'nestsig'",
        )
        if restarts_coordinator:
            cluster.kill_process(coordinator)
            restart_with_log(cluster, coordinator)
        check_record(cluster, expected)
        set_read_only("off")
        check_promise(can_sign(cluster, 10), "nothing is signed once the server is writable")


def test_older_server_is_listed_first() -> None:
    """A former primary has started again, and precedes the current one in the URL."""
    with start_cluster() as (cluster, root, stack):
        port, _ = start_server(cluster, stack, root / "primary")
        [coordinator] = start_on_new_store(cluster, [[port]])
        older_port, _ = start_server(cluster, stack, root / "older")
        run_client_program("pg_dump", port, "-Fc", "-f", root / "dump", "postgres")
        run_client_program("pg_restore", older_port, "-d", "postgres", root / "dump")
        expected = sign_until_recorded(cluster, "payment")
        cluster.kill_process(coordinator)
        write_url_file(coordinator, [port, older_port] if IS_CONTROL else [older_port, port])
        restart_with_log(cluster, coordinator)
        check_promise(can_sign(cluster, 20), f"nothing is signed: {read_log_tail(coordinator, 2)}")
        check_record(cluster, expected)
