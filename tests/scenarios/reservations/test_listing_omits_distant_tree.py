"""Both signers of the tree `t` are behind links with a round trip of 120 ms, and those of the tree
`u` are nearby. A client signs in `t` with a timeout of 200 ms, and lists its reservations with the
same timeout.

Expected: each listing has all five reservations, or fails with an error such as `outcome_unknown`.
With `--control`, the links have no delay.
"""

import collections

from support.api import can_sign, get_error_code, is_signed
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.channels import count_states, reserve_nonces
from support.cluster import Cluster, write_topology
from support.concurrency import wait_until
from support.link_proxy import LinkProxy
from support.processes import get_process

NONCE_IDS = [f"nonce-{index}" for index in range(5)]
TIMEOUT_MS, ONE_WAY_DELAY_MS, LISTING_COUNT = 200, 60, 10


def list_nonces(cluster):
    """Return the error code of one listing, or its number of reservations over all pages."""
    count, query = 0, ""
    while True:
        page = cluster.send_request("GET", f"/v1/trees/t/nonces?timeout_ms={TIMEOUT_MS}{query}")
        if "error" in page:
            return get_error_code(page)
        count += len(page["nonce_ids"])
        if not page.get("next_page_token"):
            return count
        query = f"&page_token={page['next_page_token']}"


@known_issue
def test_listing_omits_distant_tree() -> None:
    topology = write_topology(list("abcd"), {}, {"t": ["a", "b"], "u": ["c", "d"]})
    with Cluster(topology, "--allow-counterparty") as cluster:
        proxy, coordinator = LinkProxy(cluster), get_process(cluster, "coordinator")
        for name in "ab":
            delay_ms = 0 if IS_CONTROL else ONE_WAY_DELAY_MS
            proxy.route_child(coordinator, get_process(cluster, name), delay_ms)
        require(can_sign(cluster, 15), "the tree does not sign")
        reserve_nonces(cluster, "t", NONCE_IDS)
        is_fast = wait_until(lambda: is_signed(cluster, timeout_ms=TIMEOUT_MS), 15)
        require(is_fast, f"the tree does not sign within {TIMEOUT_MS} ms")
        counts = collections.Counter(list_nonces(cluster) for _ in range(LISTING_COUNT))
        require(count_states(cluster, NONCE_IDS) == {"live": 5}, "a reservation is not live")
        check_promise(
            not any(counts[count] for count in range(len(NONCE_IDS))),
            f"the listings by their number of reservations, of 5 live ones: {dict(counts)}",
        )
