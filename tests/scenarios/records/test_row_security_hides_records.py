"""Fault: after row-level security is enabled on `nestsig_records`, a coordinator whose role does
not own the table stays ready, and answers `not_found` to reads and erasures of recorded sessions.
PostgreSQL filters the rows without an error.

Expected: a recorded session is returned, or the call fails with `outcome_unknown` or `overloaded`.
It is never `not_found`. With `--control` row-level security stays off.
"""

import time
from pathlib import Path

from support.api import get_error_code, is_signed
from support.assertions import IS_CONTROL, check_promise, require
from support.config import replace_text
from support.postgres import create_postgres_cluster, execute_sql
from support.processes import is_ready, restart_with_log


def test_row_security_hides_records():
    with create_postgres_cluster() as (cluster, coordinator, port, _):
        execute_sql(
            port,
            "CREATE ROLE coordinator LOGIN; GRANT SELECT, INSERT, UPDATE, DELETE ON "
            "nestsig_records, nestsig_schema TO coordinator",
        )
        cluster.kill_process(coordinator)
        replace_text(Path(coordinator["data_dir"]) / "postgres.url", "nestsig@", "coordinator@")
        restart_with_log(cluster, coordinator)
        cluster.wait_until_signing("t")
        require(is_signed(cluster, session_id="payment"), "the session was not signed")
        time.sleep(1)
        if not IS_CONTROL:
            execute_sql(port, "ALTER TABLE nestsig_records ENABLE ROW LEVEL SECURITY")
        time.sleep(2)
        codes = {
            method: get_error_code(cluster.send_request(method, "/v1/sessions/payment"))
            for method in ("GET", "DELETE")
        }
        check_promise(
            "not_found" not in codes.values(),
            f"a recorded session answered {codes}, with ready={is_ready(coordinator)}",
        )
