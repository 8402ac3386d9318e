"""Fault: a standby is promoted without fencing, the primary continues, and the second coordinator
refuses the promoted server. `store restore` into that server then fails, because the database has
other records.

Expected: a refused restore changes nothing, so no session ID gets two signatures. With `--control`,
no restore is attempted.
"""

import time
from pathlib import Path

from support.api import can_sign, count_signatures, sign_sessions
from support.assertions import IS_CONTROL, check_promise, require
from support.commands import run_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.postgres import execute_sql, start_cluster, start_on_new_store, start_server
from support.processes import is_ready
from support.tcp_proxy import TcpProxy

# A coordinator writes its status to its own row, which this query omits.
SELECT_RECORDS = r"""
    SELECT key, value FROM nestsig_records
    WHERE key < '\000sql/c' OR key >= '\000sql/d' ORDER BY key
"""


def read_tables(port):
    queries = (SELECT_RECORDS, "TABLE nestsig_schema")
    tables = [execute_sql(port, query).splitlines() for query in queries]
    require(all(tables), f"a table is empty or unreadable: {tables}")
    return tables


def test_refused_restore_accepts_promotion():
    with start_cluster("--coordinators", 2) as (cluster, root, stack):
        backup = root / "records.backup"
        require(can_sign(cluster, 10), "no signature")
        status, output = run_command(
            "store",
            "backup",
            "--config",
            get_config_path(cluster.find_processes("coordinator")[0]),
            "--output",
            backup,
        )
        require(status == 0, f"{output}")
        primary_port, _ = start_server(cluster, stack, root / "primary")
        # The proxy stands for a virtual address or a pooler that follows the promotion.
        route = TcpProxy(primary_port)
        coordinators = start_on_new_store(cluster, [[primary_port], [route.port]])
        require(can_sign(cluster, 10), "no signature")
        standby_port, _ = start_server(cluster, stack, root / "standby", primary_port)
        time.sleep(2)
        execute_sql(standby_port, "SELECT pg_promote()")
        require(can_sign(cluster, 10), "the primary does not continue")
        route.server_port = standby_port
        route.close_connections()
        time.sleep(3)
        require(not is_ready(coordinators[1]), "the promoted standby is not refused")
        if not IS_CONTROL:
            url_file = Path(coordinators[1]["data_dir"]) / "postgres.url"
            tables = read_tables(standby_port)
            status, output = run_command(
                "store", "restore", "--input", backup, "--postgres-url-file", url_file
            )
            require(status != 0, "the restore was not refused")
            check_promise(read_tables(standby_port) == tables, f"the tables changed: {output}")
        wait_until(lambda: is_ready(coordinators[1]), 4)
        session_ids = [f"payment-{index}" for index in range(10)]
        pairs = zip(
            sign_sessions(cluster, session_ids, b"pay alice", 0),
            sign_sessions(cluster, session_ids, b"pay bob", 1),
            strict=True,
        )
        count = sum(count_signatures(pair) == 2 for pair in pairs)
        check_promise(
            count == 0,
            f"ready: {list(map(is_ready, coordinators))}; {count} of 10 IDs have two signatures",
        )
