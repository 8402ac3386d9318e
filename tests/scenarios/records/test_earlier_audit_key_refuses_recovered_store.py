"""Fault: the audit key is replaced. One signer replica then misses 20 starts of the coordinator,
whose volume is lost. The store is recovered with the first audit key, from a backup of the
configuration, and the replica returns.

Expected: the store stays usable. With `--control`, the recovery uses the second key.
"""

import secrets
import shutil

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path, get_store_directory, replace_text
from support.postgres import create_replacement_store
from support.processes import (
    read_log_tail,
    read_metric,
    restart_and_wait,
    restart_with_log,
    stop_process,
    wait_for_store_check,
)
from support.tcp_proxy import insert_proxies

START_COUNT = 20


def test_earlier_audit_key_refuses_recovered_store():
    with create_two_signer_cluster("--signer-replicas", 2) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        config_path = get_config_path(coordinator)
        key_path = config_path.with_name("audit.key")
        first_key = key_path.read_text()
        cluster.wait_until_signing("t")
        key_path.write_text(secrets.token_hex(32))
        restart_and_wait(cluster, coordinator)
        [_, proxy] = insert_proxies(coordinator, "a")
        restart_and_wait(cluster, coordinator)
        cluster.wait_until_signing("t")
        proxy.set_mode("drop")
        config_text = config_path.read_text()
        replace_text(config_path, f', "{proxy.address}"', "")
        for _ in range(START_COUNT):
            restart_and_wait(cluster, coordinator)
            cluster.wait_until_signing("t")

        stop_process(coordinator)
        config_path.write_text(config_text)
        shutil.rmtree(get_store_directory(coordinator))
        if not IS_CONTROL:
            key_path.write_text(first_key)
        id_prefix = create_replacement_store(config_path)
        restart_with_log(cluster, coordinator)
        cluster.wait_until_signing("t", id_prefix=id_prefix)

        proxy.set_mode("forward")
        metric = r'nestsig_child_connected\{.*child="a"'
        require(
            wait_until(lambda: read_metric(coordinator, metric) == 2, 20),
            "the replica did not return",
        )
        stop_process(coordinator)
        restart_with_log(cluster, coordinator)
        wait_for_store_check(coordinator)
        check_promise(
            can_sign(cluster, 5, id_prefix),
            f"the recovered store is refused: {read_log_tail(coordinator, 3)}",
        )
