"""Expected: a burst of releases is spread out, and waiting calls take turns by client.

One client releases 150,000 reservations at once on five coordinators. Another client's 200 sessions
per second must still be signed within their 2 s. `--control` leaves out the burst: the same
releases are sent 5,000 at a time.
"""

import signal
import time

import pytest

from support.api import create_uuid7
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.bench import count_outcomes, finish_bench, start_bench
from support.bursts import encode_batches, send_in_chunks
from support.cluster import create_two_signer_cluster
from support.identities import add_client
from support.protobuf import encode_field

RESERVATION_COUNT = 150_000
RESERVE_NONCE, RELEASE_NONCE = 8, 10


@known_issue
@pytest.mark.under_load
def test_release_burst_starves_other_client():
    with create_two_signer_cluster("--allow-counterparty", "--coordinators", 5) as cluster:
        identity_directory = add_client(cluster, "bulk").parent
        nonce_ids = [create_uuid7() for _ in range(RESERVATION_COUNT)]
        suffix = encode_field(2, b"t") + encode_field(3, 1) + encode_field(4, 60000)
        reservations = encode_batches(RESERVE_NONCE, nonce_ids, suffix)
        counts = send_in_chunks(cluster, reservations, identity_directory, 40)
        require(counts["ok"] > 0.95 * RESERVATION_COUNT, f"the reservations answered {counts}")
        releases = encode_batches(RELEASE_NONCE, nonce_ids, b"")

        bench = start_bench(cluster, "t", 200, 80)
        time.sleep(2)
        counts = send_in_chunks(
            cluster, releases, identity_directory, 10 if IS_CONTROL else len(releases)
        )
        time.sleep(3)
        bench[0].send_signal(signal.SIGINT)
        outcomes = count_outcomes(finish_bench(bench))
        require(outcomes.get("signed"), f"the other client's sessions answered {outcomes}")
        check_promise(
            sum(outcomes.values()) - outcomes["signed"] <= 10,
            f"beside releases that answered {dict(counts)}, another client's sessions "
            f"answered {outcomes}",
        )
