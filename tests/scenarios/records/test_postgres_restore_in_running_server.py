"""A running coordinator must not serve an older dump that `pg_restore` has put into the same
running server.

Two coordinators share a database; all calls go to the first. After `pg_dump`, 10 sessions are
signed. The dump is then restored with `pg_restore --clean`, or with the argument recreate into the
dropped and recreated database. The witnesses run throughout. No coordinator may answer `not_found`
or sign those IDs again, before or after its restart. With --control the dump is taken after the
sessions.
"""

import time

import pytest

from support.api import can_sign, count_signatures, sign_sessions
from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.postgres import (
    execute_sql,
    run_client_program,
    start_cluster,
    start_on_new_store,
    start_server,
)
from support.processes import is_ready, restart_with_log


@pytest.mark.parametrize("variant", ["default", "recreate"])
def test_postgres_restore_in_running_server(variant):
    with start_cluster("--coordinators", 2) as (cluster, root, stack):
        port, _ = start_server(cluster, stack, root / "primary")
        execute_sql(port, "CREATE DATABASE records")
        coordinators = start_on_new_store(cluster, [[port]] * 2, database="records")
        require(can_sign(cluster, 10), "no signature")
        time.sleep(0.5)
        dump_file = root / "records.dump"
        run_client_program("pg_dump", port, "-Fc", "-f", dump_file, "records")
        session_ids = [f"payment-{index}" for index in range(15)]
        require(
            count_signatures(sign_sessions(cluster, session_ids, b"pay alice")) == 15,
            "a session was not signed",
        )
        time.sleep(2)
        if IS_CONTROL:
            run_client_program("pg_dump", port, "-Fc", "-f", dump_file, "records")
        if variant == "recreate":
            execute_sql(port, "DROP DATABASE records WITH (FORCE)")
            execute_sql(port, "CREATE DATABASE records")
            run_client_program(
                "pg_restore", port, "--single-transaction", "-d", "records", dump_file
            )
        else:
            run_client_program(
                "pg_restore", port, "--single-transaction", "--clean", "-d", "records", dump_file
            )
        time.sleep(3)
        readiness = [is_ready(coordinator) for coordinator in coordinators]
        counts = [
            count_signatures(
                sign_sessions(cluster, session_ids[5 * index : 5 * index + 5], b"pay bob", index)
            )
            for index in range(2)
        ]
        time.sleep(0.5)
        for coordinator in coordinators:
            cluster.kill_process(coordinator)
            restart_with_log(cluster, coordinator)
        wait_until(lambda: all(map(is_ready, coordinators)), 5)
        counts.append(count_signatures(sign_sessions(cluster, session_ids[10:], b"pay bob")))
        check_promise(
            sum(counts) == 0,
            f"ready: {readiness}; second signatures for 5 IDs each: {counts[0]} on the busy "
            f"coordinator, {counts[1]} on the idle one,"
            f" {counts[2]} after both restarted",
        )
