"""A channel node may query all of its reservations at once, for example after its restart. That
must not end another client's reservations: a reserved nonce is claimed only with a slot
(docs/architecture.md, Overload), and no node has a fault.

Trigger: one client sends `GetNonce` for its 60,000 reservations without waiting for replies, which
is within the API's limits. The control sends the same calls 5,000 at a time.
"""

import collections
import time

import pytest

from support.assertions import IS_CONTROL, check_promise, require
from support.bench import count_culprits, count_outcomes, finish_bench, start_bench
from support.cluster import Cluster, write_topology
from support.identities import add_client
from support.protobuf import encode_batch, encode_field, send_batches

pytestmark = pytest.mark.under_load

NONCE_IDS = [f"nonce-{index}".encode() for index in range(60000)]


def create_batches(field_number, other_fields=b""):
    return [
        encode_batch(
            (field_number, encode_field(1, nonce_id) + other_fields)
            for nonce_id in NONCE_IDS[start : start + 1000]
        )
        for start in range(0, len(NONCE_IDS), 1000)
    ]


def test_query_burst_consumes_other_reservations():
    with Cluster(
        write_topology(["a", "b", "c"], {"g": ["b", "c"]}, {"t": ["a", "g"]}),
        "--allow-counterparty",
    ) as cluster:
        directory, queries = add_client(cluster, "channels").parent, create_batches(9)
        replies = send_batches(
            cluster,
            create_batches(8, encode_field(2, b"t") + encode_field(3, 1) + encode_field(4, 60000)),
            directory,
        )
        require(replies == {"ok": len(NONCE_IDS)}, f"the reservations were answered with {replies}")
        bench, replies = (
            start_bench(cluster, "t", 200, 12, "--counterparty", "--reservations", 200),
            collections.Counter(),
        )
        time.sleep(1.5)
        for _ in range(5):
            for batches in (
                [queries[start : start + 5] for start in range(0, len(queries), 5)]
                if IS_CONTROL
                else [queries]
            ):
                replies.update(send_batches(cluster, batches, directory))
            time.sleep(0.5)
        history = finish_bench(bench)
    check_promise(
        not any(entry.get("error_code") in ("nonce_lost", "failed") for entry in history),
        f"queries: {dict(replies)}; the other client's sessions: {count_outcomes(history)} "
        f"{count_culprits(history)}",
    )
