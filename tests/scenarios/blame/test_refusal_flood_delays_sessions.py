"""A caller sends 4,000 reservations at a full quota.

Expected: the signers seal a report for at most a tenth of them, since that work delays ordinary
sessions where nodes share their cores. The scenario counts reports, because the delay depends on
the machine. With `--control`, only one reservation is refused.
"""

from support.api import send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_small_topology
from support.processes import read_metric

BATCH_COUNT, BATCH_SIZE = 4, 1000


def test_refusal_flood_delays_sessions() -> None:
    with Cluster(write_small_topology(), "--allow-counterparty", "--reserved-nonces", 1) as cluster:
        cluster.wait_until_signing("t")
        batch_count, batch_size = (1, 2) if IS_CONTROL else (BATCH_COUNT, BATCH_SIZE)
        for batch in range(batch_count):
            nonces = [
                {"nonce_id": f"n{batch}-{index}", "tree": "t", "channel": 1}
                for index in range(batch_size)
            ]
            answer = send_long_request(
                cluster, "POST", "/v1/nonce-batches/reserve", {"nonces": nonces}
            )
            require("quota_exceeded" in str(answer), f"the batch answers {str(answer)[:200]}")
        signers = cluster.find_processes("signer")
        report_count = sum(read_metric(s, "nestsig_request_failures_total") for s in signers)
    max_count = len(signers) * BATCH_COUNT * BATCH_SIZE // 10
    check_promise(report_count <= max_count, f"expected {max_count=}, got {report_count=}")
