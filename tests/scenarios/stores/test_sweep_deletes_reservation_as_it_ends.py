"""Expected: retention keeps a reservation until `retention_s` after it has ended, so that its
client can read how it ended (docs/storage.md, Retention).

The leader of a replicated store, which sweeps, has a round trip of 100 ms to the store witnesses.
Nothing fails. A client releases reservations that are older than `retention_s` through a follower,
and queries each of them 2 s later. With `--control`, the reservations are younger than
`retention_s`.
"""

import collections
import contextlib
import time

from support.api import create_uuid7, describe_answer, open_connection, send_call, wait_for_horizon
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import reserve_nonces
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path, get_listen_address, replace_text
from support.processes import read_metric, reload_process, wait_for_leader
from support.store_witnesses import find_store_witnesses
from support.tcp_proxy import TcpProxy, parse_port

RETENTION_S = 15
RESERVATION_COUNT = 1000
QUERY_DELAY_S = 2
ONE_WAY_DELAY_S = 0.05


def delay_witness_links(cluster, coordinator):
    for address in map(get_listen_address, find_store_witnesses(cluster)):
        proxy = TcpProxy(parse_port(address))
        proxy.one_way_delay_s = ONE_WAY_DELAY_S
        replace_text(get_config_path(coordinator), f'"{address}"', f'"{proxy.address}"')
    require(reload_process(coordinator), "the reload failed")


def test_sweep_deletes_reservation_as_it_ends():
    options = "--coordinators", 3, "--allow-counterparty", "--retention-s", RETENTION_S
    with create_two_signer_cluster(*options) as cluster:
        members = cluster.find_processes("coordinator")
        leader_index = wait_for_leader(members)
        leader, follower_index = members[leader_index], (leader_index + 1) % 3
        delay_witness_links(cluster, leader)
        id_time_s = time.time() + 300 * IS_CONTROL
        nonce_ids = [create_uuid7(id_time_s) for _ in range(RESERVATION_COUNT)]
        for offset in range(0, RESERVATION_COUNT, 100):
            reserve_nonces(cluster, "t", nonce_ids[offset : offset + 100], follower_index)
        reserved_at = time.time()
        wait_for_horizon(cluster, leader)
        is_past_horizon = wait_until(
            lambda: read_metric(leader, "nestsig_store_horizon_seconds") > reserved_at, 30
        )
        require(is_past_horizon, "the horizon does not pass the nonce IDs")

        states, releases, deadline = (
            collections.Counter(),
            collections.deque(),
            time.monotonic() + 45,
        )
        with contextlib.closing(open_connection(cluster, follower_index)) as connection:
            for nonce_id in nonce_ids:
                path, started_at = f"/v1/nonces/{nonce_id}", time.monotonic()
                if describe_answer(send_call(connection, "DELETE", path)) == "released":
                    releases.append((started_at, path))
                while releases and releases[0][0] < time.monotonic() - QUERY_DELAY_S:
                    released_at, path = releases.popleft()
                    state = describe_answer(send_call(connection, "GET", path))
                    states[state] += time.monotonic() - released_at < RETENTION_S / 2
                if states["expired"] or time.monotonic() > deadline:
                    break
                time.sleep(max(0, started_at + 0.03 - time.monotonic()))
        require(states.total() > 0, "nothing was released")
        check_promise(
            not states["expired"],
            f"with retention_s = {RETENTION_S}, queries {QUERY_DELAY_S} s after a release answer "
            f"{dict(states)}",
        )
