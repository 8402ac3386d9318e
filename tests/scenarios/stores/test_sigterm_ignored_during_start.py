"""Fault: a coordinator that is still connecting to an unresponsive PostgreSQL server ignores
SIGTERM until its timeout of 10 s, and then exits with 1.

Expected: it exits within 6 s (docs/operations.md, "Signals"), with status 0 or by the signal. With
`--control` the server responds.
"""

import signal
import time

from support.assertions import IS_CONTROL, check_promise
from support.postgres import create_postgres_cluster
from support.processes import restart_with_log


def test_sigterm_ignored_during_start():
    with create_postgres_cluster() as (cluster, coordinator, _, server):
        cluster.kill_process(coordinator)
        if not IS_CONTROL:
            server.send_signal(signal.SIGSTOP)
        process = restart_with_log(cluster, coordinator)
        time.sleep(1)
        start_time = time.monotonic()
        process.terminate()
        status, duration_s = process.wait(60), time.monotonic() - start_time
        coordinator["pid"] = None
    check_promise(
        status in (0, -signal.SIGTERM) and duration_s < 6.5,
        f"it exited with {status}, {duration_s:.1f} s after SIGTERM",
    )
