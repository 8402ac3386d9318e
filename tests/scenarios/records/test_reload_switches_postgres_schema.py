"""Fault: SIGHUP applies every part of a changed PostgreSQL URL except its hosts and database,
without a warning. With another `search_path` (or user), each later connection uses the tables of
another schema.

Expected (docs/operations.md, Reloading): of `[store]`, only the password and TLS files change
before a restart. A recorded ID never gets a second signature. Trigger: the tables are copied to a
second schema. One of two coordinators gets that schema in its URL, and SIGHUP. The other records 20
sessions, and then the server ends all connections. With `--control` the URL does not change.
"""

import time

from support.api import count_signatures, sign_sessions
from support.assertions import IS_CONTROL, check_promise, require
from support.postgres import (
    execute_sql,
    start_cluster,
    start_on_new_store,
    start_server,
    write_url_file,
)
from support.processes import reload_process


def test_reload_switches_postgres_schema():
    with start_cluster("--coordinators", 2) as (cluster, root, stack):
        port, _ = start_server(cluster, stack, root / "primary")
        _, coordinator = start_on_new_store(cluster, [[port]] * 2)
        cluster.wait_until_signing("t")
        time.sleep(2)
        execute_sql(port, "CREATE SCHEMA staged")
        for table in execute_sql(
            port, "SELECT tablename FROM pg_tables WHERE schemaname = 'public'"
        ).split():
            execute_sql(
                port,
                f"CREATE TABLE staged.{table} (LIKE {table} INCLUDING ALL); INSERT INTO "
                f"staged.{table} TABLE {table}",
            )
        write_url_file(
            coordinator, [port], query="" if IS_CONTROL else "?options=-csearch_path%3Dstaged"
        )
        reload_process(coordinator)
        session_ids = [f"payment-{index}" for index in range(20)]
        require(
            count_signatures(sign_sessions(cluster, session_ids, b"first")) == 20,
            "a session failed",
        )
        time.sleep(1)
        execute_sql(
            port,
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name "
            "LIKE 'nestsig%'",
        )
        time.sleep(3)
        results = sign_sessions(cluster, session_ids, b"second", coordinator=1)
    check_promise(
        count_signatures(results) == 0,
        f"{count_signatures(results)} of 20 recorded IDs were signed for a second message",
    )
