"""Expected: a dead signer's session is `failed` with that culprit, while PostgreSQL's notification
queue is full or its role has no connection to spare. With `--control`, there is no such limit.
"""

import secrets
import time

import pytest

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.postgres import execute_sql, start_cluster, start_on_new_store, start_server
from support.processes import get_process

# Before version 17 the queue holds 8 GB, so this function shadows `pg_notify` with its error.
FILL_QUEUE = """
    CREATE FUNCTION public.pg_notify(text, text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        RAISE program_limit_exceeded USING MESSAGE = 'too many notifications in the NOTIFY queue';
    END $$
"""
END_SESSIONS = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'plain'"


def check_verdict(coordinator_count, fault_statement):
    with start_cluster("--coordinators", coordinator_count) as (cluster, root, stack):
        settings = "search_path = '\"$user\", public, pg_catalog'"
        port, _ = start_server(cluster, stack, root / "primary", settings=settings)
        execute_sql(port, "CREATE ROLE plain LOGIN; CREATE SCHEMA AUTHORIZATION plain")
        start_on_new_store(cluster, [[port]] * coordinator_count, user="plain")
        require(IS_CONTROL or execute_sql(port, fault_statement), "the statement failed")
        execute_sql(port, END_SESSIONS)
        # Every earlier status expires.
        time.sleep(12)
        cluster.wait_until_signing("t")
        cluster.kill_process(get_process(cluster, "a"))
        answers = []

        def has_verdict():
            answers.append(describe_answer(cluster.sign(secrets.token_hex(8), "t", b"m")))
            return answers[-1].startswith("failed a:")

        check_promise(wait_until(has_verdict, 8), f"sessions answer {answers[-3:]}")


@pytest.mark.parametrize("coordinator_count", [1, 2])
def test_full_notify_queue_stops_verdicts(coordinator_count) -> None:
    check_verdict(coordinator_count, FILL_QUEUE)


@pytest.mark.parametrize("coordinator_count", [1, 2])
def test_connection_limit_stops_verdicts(coordinator_count) -> None:
    check_verdict(coordinator_count, f"ALTER ROLE plain CONNECTION LIMIT {8 * coordinator_count}")
