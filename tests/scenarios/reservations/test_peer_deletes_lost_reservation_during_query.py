"""A signer restarts, and loses 60 reservations whose IDs are older than the retention horizon. The
querying coordinator is 100 ms from PostgreSQL, and its peer, which also deletes, is next to it.

Expected: the query that finds a reservation lost answers `lost`. With `--control`, the store has
no retention period.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from support.api import create_uuid7, describe_answer, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import count_states, reserve_nonces
from support.concurrency import wait_until
from support.postgres import start_cluster, start_on_new_store, start_server
from support.processes import get_process, read_metric, restart_and_wait
from support.tcp_proxy import TcpProxy

NONCE_COUNT, RETENTION_S, QUERY_INTERVAL_S = 60, 4, 0.05


def test_peer_deletes_lost_reservation_during_query() -> None:
    with start_cluster("--allow-counterparty", "--coordinators", 2) as (cluster, root, stack):
        port, _ = start_server(cluster, stack, root / "primary")
        proxy = TcpProxy(port)
        settings = "" if IS_CONTROL else f"retention_s = {RETENTION_S}"
        _, peer = start_on_new_store(cluster, [[proxy.port], [port]], settings)
        cluster.wait_until_signing("t")
        nonce_ids, created_at = [create_uuid7() for _ in range(NONCE_COUNT)], time.time()
        reserve_nonces(cluster, "t", nonce_ids)

        def are_ids_old() -> bool:
            return read_metric(peer, "nestsig_store_horizon_seconds") > created_at

        require(IS_CONTROL or wait_until(are_ids_old, 30), "the horizon does not pass the IDs")
        states = count_states(cluster, nonce_ids)
        require(states == {"live": NONCE_COUNT}, f"the reservations are {states}")
        restart_and_wait(cluster, get_process(cluster, "a"))
        cluster.wait_until_signing("t")
        proxy.one_way_delay_s = 0.05

        def query_state(index: int) -> str:
            # The trigger: the queries span several of the peer's deletions.
            time.sleep(index * QUERY_INTERVAL_S)
            path = f"/v1/nonces/{nonce_ids[index]}?timeout_ms=4500"
            return describe_answer(send_long_request(cluster, "GET", path))

        with ThreadPoolExecutor(NONCE_COUNT) as pool:
            states = collections.Counter(pool.map(query_state, range(NONCE_COUNT)))
    check_promise(not states.keys() & {"not_found", "expired"}, f"the queries answer {states}")
    require(states["lost"], f"no query found a loss: {states}")
