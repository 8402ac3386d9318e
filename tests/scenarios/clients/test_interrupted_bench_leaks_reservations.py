"""Expected: after SIGINT or SIGTERM, `nestsig bench` has released its reservations, so that
other reservations get the quota.

Reservations never expire, and the IDs of a run derive from a seed that is never printed. A signer's
quota is 4,000 and the run holds 3,000, as the defaults are 160,000 and 120,000. With `--control`,
the run ends by itself.
"""

import collections
import signal
import time

import pytest

from support.assertions import IS_CONTROL, check_promise, require
from support.bench import start_bench
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.processes import get_process, read_metric
from support.python_client import create_client


@pytest.mark.parametrize(
    ("signal_name", "workload"),
    [("SIGINT", "--channel-updates --channels"), ("SIGTERM", "--counterparty --reservations")],
)
def test_interrupted_bench_leaks_reservations(signal_name, workload):
    with (
        create_two_signer_cluster("--allow-counterparty", "--reserved-nonces", 4000) as cluster,
        create_client(cluster) as client,
    ):
        bench, history_path = start_bench(
            cluster, "t", 100, 3 if IS_CONTROL else 30, *workload.split(), 3000
        )
        signer = get_process(cluster, "a")
        require(
            wait_until(
                lambda: read_metric(signer, "nestsig_signer_partial_signatures_total") > 100, 20
            ),
            "the run did not start",
        )
        if not IS_CONTROL:
            bench.send_signal(signal.Signals[signal_name])
        bench.wait(35)
        time.sleep(2)
        results = client.reserve_nonces(
            {f"n{index}": index for index in range(3000)}, tree="t", timeout_ms=1000
        ).values()
        reasons = collections.Counter(
            f"{result.code} {result.culprits[0].reason if result.culprits else ''}"
            for result in results
            if isinstance(result, Exception)
        )
        history_size = history_path.stat().st_size
    check_promise(
        not any("quota_exceeded" in reason for reason in reasons),
        f"errors of 3,000 later reservations: {dict(reasons)}",
    )
    check_promise(history_size > 0, "the history is empty")
    check_promise(
        bench.returncode == (0 if IS_CONTROL else 1), f"bench exited with {bench.returncode}"
    )
