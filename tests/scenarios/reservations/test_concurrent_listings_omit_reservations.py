"""Four clients list the five reservations of a healthy tree in a loop, without any fault. A short
`max_batch_delay_us` makes them exceed 1,000 pages per second on a slow machine too. With the
default, four idle cores reach that rate as well.

Expected: each listing has all five reservations, or fails with an error such as `overloaded`. With
`--control`, each client waits 20 ms between its listings.
"""

import collections
import contextlib
import multiprocessing
import time

import pytest

from support.api import get_error_code, open_connection, send_call
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.channels import count_states, reserve_nonces
from support.cluster import create_two_signer_cluster

pytestmark = pytest.mark.under_load

NONCE_IDS = [f"nonce-{index}" for index in range(5)]
CLIENT_COUNT, DURATION_S = 4, 8


def list_nonces(connection):
    """Return the error code of one listing, or its number of reservations over all pages."""
    count, query = 0, ""
    while True:
        page = send_call(connection, "GET", f"/v1/trees/t/nonces{query}")
        if "error" in page:
            return get_error_code(page)
        count += len(page["nonce_ids"])
        if not page.get("next_page_token"):
            return count
        query = f"?page_token={page['next_page_token']}"


def run_client(cluster, results):
    counts, end_time = collections.Counter(), time.monotonic() + DURATION_S
    with contextlib.closing(open_connection(cluster)) as connection:
        while time.monotonic() < end_time:
            counts[list_nonces(connection)] += 1
            if IS_CONTROL:
                time.sleep(0.02)
    results.put(counts)


@known_issue
def test_concurrent_listings_omit_reservations() -> None:
    with create_two_signer_cluster("--allow-counterparty", "--max-batch-delay-us", 200) as cluster:
        cluster.wait_until_signing("t")
        reserve_nonces(cluster, "t", NONCE_IDS)
        context = multiprocessing.get_context("fork")
        results = context.Queue()
        for _ in range(CLIENT_COUNT):
            context.Process(target=run_client, args=(cluster, results), daemon=True).start()
        counts = sum((results.get(timeout=60) for _ in range(CLIENT_COUNT)), collections.Counter())
        print(dict(counts))
        require(count_states(cluster, NONCE_IDS) == {"live": 5}, "a reservation is not live")
        require(counts[len(NONCE_IDS)], f"no listing is complete: {counts}")
        check_promise(
            not any(counts[count] for count in range(len(NONCE_IDS))),
            f"the listings by their number of reservations, of 5 live ones: {dict(counts)}",
        )
