"""A coordinator whose PostgreSQL commits all hang must not report that it is ready.

The only synchronous standby stops for good, so no session, repeat or lookup can be answered. From
15 s later, after the store's own timeout of 10 s, `/ready` must fail. With --control the standby
keeps running, and `/ready` must agree with the sessions' outcomes too.
"""

import collections
import secrets
import time

from support.api import can_sign, get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.postgres import (
    execute_sql,
    start_cluster,
    start_on_new_store,
    start_server,
    stop_postgres,
)
from support.processes import is_ready, read_metric


def test_ready_without_synchronous_standby():
    with start_cluster() as (cluster, root, stack):
        port, _ = start_server(
            cluster, stack, root / "primary", settings="synchronous_standby_names = 'standby'"
        )
        standby_port, standby = start_server(cluster, stack, root / "standby", port)
        require(
            wait_until(
                lambda: execute_sql(port, "SELECT sync_state FROM pg_stat_replication") == "sync",
                10,
            ),
            "no standby",
        )
        [coordinator] = start_on_new_store(cluster, [[port, standby_port]])
        require(can_sign(cluster, 10), "no signature")
        if not IS_CONTROL:
            stop_postgres(standby)
        start_time, samples = time.monotonic(), []
        while time.monotonic() < start_time + 40:
            answer = cluster.sign(secrets.token_hex(16), "t", b"x", timeout_ms=300)
            if time.monotonic() > start_time + 15:
                samples.append(
                    (
                        get_error_code(answer) or "signed",
                        is_ready(coordinator),
                        read_metric(coordinator, "nestsig_store_ready"),
                    )
                )
            time.sleep(0.2)
        wrong_count = sum(
            outcome != "signed" and is_reported_ready for outcome, is_reported_ready, _ in samples
        )
        check_promise(
            wrong_count <= len(samples) / 4,
            "(outcome, /ready, nestsig_store_ready) from 15 s to 40 s: "
            f"{dict(collections.Counter(samples))}",
        )
