"""Expected: a store stays usable after `store recover`, also when an absent replica returns.

One signer replica and one store witness are unreachable during 20 starts of the coordinator, and
during the recovery. With `--control`, they miss 2 starts.
"""

import shutil
import time

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path, get_store_directory
from support.postgres import create_replacement_store
from support.processes import (
    read_metric,
    restart_and_wait,
    restart_with_log,
    stop_process,
)
from support.store_witnesses import find_store_witnesses, start_processes, wait_for_witnesses
from support.tcp_proxy import insert_proxies


def test_long_absent_replica_refuses_recovered_store():
    with create_two_signer_cluster("--signer-replicas", 2) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        cluster.wait_until_signing("t")
        time.sleep(1)
        [_, proxy] = insert_proxies(coordinator, "a")
        proxy.set_mode("drop")
        witness = find_store_witnesses(cluster)[0]
        stop_process(witness)
        config_path = get_config_path(coordinator)
        for _ in range(2 if IS_CONTROL else 20):
            restart_and_wait(cluster, coordinator)
            cluster.wait_until_signing("t")
            time.sleep(0.15)
        stop_process(coordinator)
        shutil.rmtree(get_store_directory(coordinator))
        id_prefix = create_replacement_store(config_path)
        restart_with_log(cluster, coordinator)
        cluster.wait_until_signing("t", id_prefix=id_prefix)

        proxy.set_mode("forward")
        start_processes(cluster, [witness])
        wait_for_witnesses(coordinator)
        metric = r'nestsig_child_connected\{.*child="a"'
        require(
            wait_until(lambda: read_metric(coordinator, metric) == 2, 10),
            "the replica did not return",
        )
        is_refused = wait_until(lambda: read_metric(coordinator, "nestsig_store_refused"), 3)
        check_promise(
            not is_refused and can_sign(cluster, 5, id_prefix),
            "the recovered store is refused after the replica's return",
        )
