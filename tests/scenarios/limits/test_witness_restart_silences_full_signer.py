"""Expected: when a witness restarts, the signer's other witness takes over, and the signer keeps
answering heartbeats, so no session (with `timeout_ms` 1,000) is recorded as failed.

The signer holds 1,500,000 reservations, of a quota that may be 8,388,608. `--control` leaves those
out: it holds 1,000.
"""

import signal
import time
import tomllib
from pathlib import Path

import pytest

from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.bench import count_culprits, count_outcomes, finish_bench, start_bench
from support.bursts import encode_batches, send_burst
from support.channels import count_reserved_nonces
from support.cluster import create_two_signer_cluster
from support.config import get_config_path
from support.processes import get_process, restart_and_wait
from support.protobuf import encode_field

RESERVATION_COUNT = 1000 if IS_CONTROL else 1_500_000
RESERVE_NONCE = 8


def reserve_nonces(cluster):
    identity_directory = Path(cluster.info["client_tls"]["key"]).parent
    suffix = encode_field(2, b"t") + encode_field(3, 1) + encode_field(4, 60000)
    for start in range(0, RESERVATION_COUNT, 50_000):
        nonce_ids = [f"n{index:08}" for index in range(start, RESERVATION_COUNT)[:50_000]]
        send_burst(cluster, encode_batches(RESERVE_NONCE, nonce_ids, suffix), identity_directory)


@known_issue
@pytest.mark.under_load
def test_witness_restart_silences_full_signer():
    with create_two_signer_cluster(
        "--allow-counterparty", "--reserved-nonces", 2_000_000
    ) as cluster:
        signer = get_process(cluster, "a")
        reserve_nonces(cluster)
        held_count = count_reserved_nonces(signer)
        require(
            held_count > 0.95 * RESERVATION_COUNT, f"the signer holds {held_count} reservations"
        )
        witnesses = tomllib.loads(get_config_path(signer).read_text())["witnesses"]
        require(len(witnesses) > 1, "the signer has only one witness")

        bench = start_bench(cluster, "t", 200, 60, "--timeout-ms", 1000)
        time.sleep(2)
        # The signer may have issued its reservations through any of them.
        for witness in witnesses:
            restart_and_wait(cluster, get_process(cluster, witness["name"]))
            time.sleep(8)
        bench[0].send_signal(signal.SIGINT)
        history = finish_bench(bench)
        outcomes = count_outcomes(history)
        require(outcomes.get("signed"), f"the sessions answered {outcomes}")
        check_promise(
            "failed" not in outcomes, f"the sessions answered {outcomes}: {count_culprits(history)}"
        )
