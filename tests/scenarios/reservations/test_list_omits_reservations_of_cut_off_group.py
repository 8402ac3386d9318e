"""Expected: `ListNonces` returns every reservation, or an error, since the other replicas reach the
signers that hold them, and a query answers `live`.

Trigger: a tree consists of two groups with two replicas each. The coordinator loses its links to
the host of the first replicas, which have issued the reservations and still reach their signers.
With `--control` the links stay open.
"""

import time

from support.assertions import IS_CONTROL, check_promise, require
from support.channels import count_states, reserve_nonces
from support.cluster import Cluster, write_topology
from support.tcp_proxy import insert_proxies

NONCE_IDS = [f"n{index}" for index in range(50)]


def list_nonce_ids(cluster):
    """Return None after an error."""
    nonce_ids, query = set(), ""
    while "error" not in (page := cluster.send_request("GET", f"/v1/trees/t/nonces{query}")):
        nonce_ids.update(page.get("nonce_ids", []))
        if not page.get("next_page_token"):
            return nonce_ids
        query = f"?page_token={page['next_page_token']}"
    return None


def test_list_omits_reservations_of_cut_off_group() -> None:
    topology = write_topology(list("abcd"), {"g": ["a", "b"], "h": ["c", "d"]}, {"t": ["g", "h"]})
    with Cluster(topology, "--allow-counterparty", "--group-replicas", 2) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        first_proxies, second_proxies = zip(
            *(insert_proxies(coordinator, n) for n in "gh"), strict=False
        )
        for proxy in second_proxies:
            proxy.set_mode("drop")
        time.sleep(1)
        reserve_nonces(cluster, "t", NONCE_IDS)
        for proxy in second_proxies:
            proxy.set_mode("forward")
        for proxy in () if IS_CONTROL else first_proxies:
            proxy.set_mode("drop")
        cluster.wait_until_signing("t")
        time.sleep(6)
        nonce_ids = list_nonce_ids(cluster)
        states = dict(count_states(cluster, NONCE_IDS))
        require(states == {"live": len(NONCE_IDS)}, f"the queries answered {states}")
        check_promise(
            nonce_ids in (None, set(NONCE_IDS)),
            f"the list has {len(nonce_ids or ())} IDs, and the queries then answered {states}",
        )
