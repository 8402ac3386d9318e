"""With retention, one coordinator's slow link to PostgreSQL must not stop the sessions of another
coordinator.

The link of the first coordinator gets a round trip of 800 ms. All
calls go to the second, whose link has no delay, and each must be signed within its 2 s. With
--control the link is as slow, but `retention_s` is not set.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from support.api import can_sign, sign_sessions, start_retention_clock
from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.postgres import start_cluster, start_on_new_store, start_server
from support.processes import is_ready, read_metric
from support.tcp_proxy import TcpProxy


def test_slow_postgres_link_blocks_other_coordinator():
    round_trip_ms = 800

    def measure_session(index):
        start_time = time.monotonic()
        [result] = sign_sessions(cluster, [f"payment-{index}"], b"x", coordinator=1)
        return "signed" if len(result) == 128 else result, time.monotonic() - start_time

    with (
        start_cluster("--coordinators", 2) as (cluster, root, stack),
        ThreadPoolExecutor(32) as executor,
    ):
        port, _ = start_server(cluster, stack, root / "primary")
        slow_link = TcpProxy(port)
        coordinators = start_on_new_store(
            cluster, [[slow_link.port], [port]], "" if IS_CONTROL else "retention_s = 7776000"
        )
        require(can_sign(cluster, 10), "no signature")
        start_retention_clock(cluster)
        metric = "nestsig_store_horizon_seconds"
        require(
            IS_CONTROL or wait_until(lambda: read_metric(coordinators[0], metric), 10),
            "the retention clock has not started",
        )
        slow_link.one_way_delay_s = round_trip_ms / 2000
        futures = []
        for index in range(300):
            futures.append(executor.submit(measure_session, index))
            time.sleep(0.1)
        outcomes, latencies = zip(*(future.result() for future in futures), strict=False)
        check_promise(
            set(outcomes) == {"signed"},
            f"the coordinator without a delay answers {dict(collections.Counter(outcomes))}; "
            f"slowest call: {max(latencies):.2f} s;"
            f" ready: {[is_ready(coordinator) for coordinator in coordinators]}",
        )
