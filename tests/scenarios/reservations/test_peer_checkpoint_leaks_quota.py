"""A release must free the quota once the signer is reachable, even if its coordinator restarts.

While a replica is being added, only coordinator 0 lists the holder `a.0`. It releases 20 nonces
during a partition from `a.0`, and restarts, at once or after its status of 10 s has expired.
With `--control`, all coordinators list `a.0`.
"""

import time

import pytest

from support.api import count_answers
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import reserve_nonces
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path, get_listen_address, replace_text
from support.link_proxy import LinkProxy
from support.processes import get_process, is_ready, read_metric, reload_process, restart_and_wait

RESERVED_NONCES = r'nestsig_issued_nonces\{.*kind="reserved"'


@pytest.mark.parametrize(("downtime_s", "timeout_s"), [(0, 15), (14, 5)])
def test_peer_checkpoint_leaks_quota(downtime_s, timeout_s):
    options = ("--allow-counterparty", "--coordinators", 3, "--signer-replicas", 2)
    with create_two_signer_cluster(*options) as cluster:
        holder, proxy = get_process(cluster, "a"), LinkProxy(cluster)
        first, *peers = cluster.find_processes("coordinator")
        addresses = [proxy.route_child(first, holder)]
        for peer in peers:
            if IS_CONTROL:
                addresses.append(proxy.route_child(peer, holder))
            else:
                replace_text(get_config_path(peer), f'"{get_listen_address(holder)}", ', "")
                require(reload_process(peer), "the reload has failed")
        time.sleep(3)
        nonce_ids = [f"n{index}" for index in range(20)]
        reserve_nonces(cluster, "t", nonce_ids)
        require(read_metric(holder, RESERVED_NONCES) == 20, "a.0 is not the holder")
        proxy.set_mode(addresses, "refuse")
        body = {"nonces": [{"nonce_id": nonce_id} for nonce_id in nonce_ids]}
        results = cluster.send_request("POST", "/v1/nonce-batches/release", body)["results"]
        require(count_answers(results) == {"released": 20}, f"{results=}")
        if downtime_s:
            cluster.kill_process(first)
            time.sleep(downtime_s)
            cluster.restart_process(first)
            require(wait_until(lambda: is_ready(first), 15), "coordinator 0 is not ready")
        else:
            time.sleep(4)
            restart_and_wait(cluster, first)
        proxy.set_mode(addresses, "pass")
        wait_until(lambda: read_metric(holder, RESERVED_NONCES) == 0, timeout_s)
        leaked_count = read_metric(holder, RESERVED_NONCES)
    check_promise(leaked_count == 0, f"{leaked_count=}")
