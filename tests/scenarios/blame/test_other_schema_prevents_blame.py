"""A deployment in another schema of the same PostgreSQL database must not count as a peer
coordinator.

Two deployments with one coordinator each use the roles and schemas `first` and `second`. A signer
of the first is killed, and its sessions must be recorded as `failed` with that culprit. Refusing
the second deployment is also correct. With --control the second deployment has a database of its
own.
"""

import collections
import contextlib
import time

from support.api import can_sign, get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.postgres import execute_sql, start_cluster, start_on_new_store, start_server
from support.processes import is_running


def test_other_schema_prevents_blame():
    with start_cluster() as (other_cluster, _, _), start_cluster() as (cluster, root, stack):
        port, _ = start_server(cluster, stack, root / "primary")
        execute_sql(
            port,
            "CREATE ROLE first LOGIN; CREATE SCHEMA AUTHORIZATION first; CREATE ROLE second "
            "LOGIN; CREATE SCHEMA AUTHORIZATION second",
        )
        execute_sql(port, "CREATE DATABASE second OWNER second")
        start_on_new_store(cluster, [[port]], user="first")
        with contextlib.suppress(SystemExit):
            start_on_new_store(
                other_cluster,
                [[port]],
                user="second",
                database="second" if IS_CONTROL else "postgres",
            )
        is_running(other_cluster.find_processes("coordinator")[0])
        require(can_sign(cluster, 10), "no signature")
        cluster.kill_process(cluster.find_processes("signer", "a")[0])
        time.sleep(2)
        answers = [cluster.sign(f"payment-{index}", "t", b"x") for index in range(5)]
        outcomes = collections.Counter(
            f"{get_error_code(answer)} "
            f"{[culprit['reason'] for culprit in answer['error'].get('culprits', [])]}"
            for answer in answers
        )
        check_promise(
            not any(get_error_code(answer) != "failed" for answer in answers),
            f"with a killed signer, 5 sessions answer {dict(outcomes)}",
        )
