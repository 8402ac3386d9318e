"""Fault: `nestsig_schema` has no primary key. In a database with a publication FOR ALL TABLES, as
change data capture and logical migrations create, PostgreSQL refuses the update that enables
retention. No record ever expires, and the coordinator stays ready.

Expected: an ID older than `retention_s` answers `expired`, or the coordinator refuses to start.
With `--control` there is no publication.
"""

import secrets
import time

from support.api import get_error_code, start_retention_clock
from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.config import get_config_path, replace_text
from support.postgres import create_postgres_cluster, execute_sql
from support.processes import is_ready, read_log_tail, restart_with_log


def test_publication_stops_retention():
    with create_postgres_cluster() as (cluster, coordinator, port, _):
        if not IS_CONTROL:
            execute_sql(port, "CREATE PUBLICATION changes FOR ALL TABLES")
        cluster.kill_process(coordinator)
        replace_text(
            get_config_path(coordinator), 'kind = "postgres"', 'kind = "postgres"\nretention_s = 2'
        )
        process = restart_with_log(cluster, coordinator)
        require(
            wait_until(lambda: is_ready(coordinator) or process.poll() is not None, 15),
            "the coordinator is not ready",
        )
        if process.poll() is None:
            start_retention_clock(cluster)
            time.sleep(8)
            timestamp = f"{int(time.time() * 1000) - 86_400_000:012x}"
            answer = cluster.sign(
                f"{timestamp[:8]}-{timestamp[8:]}-7000-8000-{secrets.token_hex(6)}", "t", b"late"
            )
            check_promise(
                get_error_code(answer) == "expired",
                "with retention_s = 2, an ID of one day ago was "
                f"{get_error_code(answer) or 'signed'}: "
                f"{read_log_tail(coordinator, 1)[-150:]}",
            )
