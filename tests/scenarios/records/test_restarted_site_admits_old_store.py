"""Expected: an older store is not used while a distant witness holds a later checkpoint.

One site restarts. It has the coordinator, which returns from an older disk snapshot, the first
replica of each signer, and two store witnesses. The others keep running at a round-trip time of
80 ms. With `--control` only the coordinator restarts.
"""

import shutil
import time
import tomllib
from pathlib import Path

from support.api import get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path, get_listen_address, replace_text
from support.link_proxy import LinkProxy
from support.processes import is_ready, read_metric, restart_with_log
from support.store_witnesses import find_store_witnesses


def test_restarted_site_admits_old_store():
    with create_two_signer_cluster("--signer-replicas", 2) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        directory, config = Path(coordinator["data_dir"]), get_config_path(coordinator)
        near_addresses, far_addresses = zip(
            *(child["addresses"] for child in tomllib.loads(config.read_text())["children"]),
            strict=False,
        )
        proxy = LinkProxy(cluster)
        witnesses = find_store_witnesses(cluster)
        for address in [*far_addresses, *map(get_listen_address, witnesses[2:])]:
            proxy_address = proxy.add_delayed_link(address, 80)
            replace_text(config, f'"{address}"', f'"{proxy_address}"')
        cluster.kill_process(coordinator)
        shutil.copytree(directory, directory.with_name("snapshot"))
        restart_with_log(cluster, coordinator)
        cluster.wait_until_signing("t")
        require("signature" in cluster.sign("payment", "t", b"pay alice"), "no signature")
        time.sleep(2)

        cluster.kill_process(coordinator)
        shutil.rmtree(directory)
        directory.with_name("snapshot").rename(directory)
        near_replicas = [
            signer
            for signer in cluster.find_processes("signer")
            if tomllib.loads(get_config_path(signer).read_text())["listen"] in near_addresses
        ]
        require(len(near_replicas) == 2, "expected one near replica of each signer")
        near_replicas += witnesses[:2]
        for replica in [] if IS_CONTROL else near_replicas:
            cluster.kill_process(replica)
            restart_with_log(cluster, replica)
        require(wait_until(lambda: all(map(is_ready, near_replicas)), 10), "a replica is not ready")
        restart_with_log(cluster, coordinator)
        answer, deadline = {}, time.monotonic() + 3
        while "signature" not in answer and time.monotonic() < deadline:
            answer = cluster.sign("payment", "t", b"pay bob")
            time.sleep(0.01)
        is_refused = wait_until(lambda: read_metric(coordinator, "nestsig_store_refused") == 1, 5)
        check_promise(
            "signature" not in answer,
            "the confirmed ID with another message: "
            f"{get_error_code(answer) or 'a second signature'}; store refused afterwards: "
            f"{is_refused}",
        )
