"""Expected: a query answers `unknown` only while a holder is unreachable. One that gets no turn is
an error, such as `overloaded`.

80,000 reservations of a healthy 30-signer tree are queried at once. `--control` leaves out the
burst, and queries 1,000 at a time.
"""

import collections

import pytest

import nestsig
from support.api import describe_answer, send_long_request
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import Cluster
from support.commands import REPOSITORY
from support.concurrency import start_thread
from support.python_client import create_client

RESERVATION_COUNT = 80_000


def reserve_nonces(client):
    nonce_ids = []
    while len(nonce_ids) < RESERVATION_COUNT:
        channels = {nestsig.generate_id(): len(nonce_ids) + offset for offset in range(2000)}
        results = client.reserve_nonces(channels, tree="large", timeout_ms=10000)
        reserved_ids = [key for key in results if isinstance(results[key], nestsig.Reservation)]
        require(reserved_ids, f"no nonce was reserved: {next(iter(results.values()))}")
        nonce_ids += reserved_ids
    return nonce_ids


def query_nonces(cluster, nonce_ids):
    body = {"nonces": [{"nonce_id": nonce_id} for nonce_id in nonce_ids]}
    answer = send_long_request(cluster, "POST", "/v1/nonce-batches/query", body)
    return collections.Counter(map(describe_answer, answer.get("results", [answer])))


@known_issue
@pytest.mark.under_load
def test_query_burst_answers_unknown():
    with Cluster(REPOSITORY / "topologies/large.toml", "--allow-counterparty") as cluster:
        nonce_ids, counts = reserve_nonces(create_client(cluster)), collections.Counter()
        batches = [nonce_ids[offset : offset + 1000] for offset in range(0, len(nonce_ids), 1000)]
        burst_size = 1 if IS_CONTROL else len(batches)
        for offset in range(0, len(batches), burst_size):
            burst = batches[offset : offset + burst_size]
            for join_thread in [start_thread(query_nonces, cluster, batch) for batch in burst]:
                counts += join_thread()
        check_promise(
            not counts["unknown"], f"reservations with reachable holders answer {dict(counts)}"
        )
