"""Expected: `NonceWatcher` reports the reservations that the removal of a signer's replica loses,
also with three coordinators.

No process fails. The operator removes the first replica of `a` from `addresses`, and reloads the
coordinators one after another, 3 s apart. With `--control` the operator reloads them in the
opposite order.
"""

import re
import time
import tomllib

import nestsig
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import reload_process
from support.python_client import LossCollector, create_client

NONCE_IDS = [f"n{index}" for index in range(900)]


def test_watcher_misses_replica_removal():
    with (
        create_two_signer_cluster(
            "--allow-counterparty", "--coordinators", 3, "--signer-replicas", 2
        ) as cluster,
        create_client(cluster) as client,
    ):
        watcher = nestsig.NonceWatcher(client, "t")
        collector = LossCollector(watcher)
        for nonce_id in NONCE_IDS:
            watcher.reserve_nonce(nonce_id, channel=1, timeout_ms=10000)
        time.sleep(2)
        for coordinator in cluster.find_processes("coordinator")[:: -1 if IS_CONTROL else 1]:
            path = get_config_path(coordinator)
            [addresses] = [
                child["addresses"]
                for child in tomllib.loads(path.read_text())["children"]
                if child["name"] == "a"
            ]
            path.write_text(re.sub(rf'"{addresses[0]}",\s*', "", path.read_text()))
            reload_process(coordinator)
            time.sleep(3)
        wait_until(lambda: len(collector.lost_ids) == len(NONCE_IDS), 20)
        reported_ids = set(collector.lost_ids)
        lost_ids = {
            nonce_id
            for nonce_id, status in client.get_nonces(NONCE_IDS, timeout_ms=10000).items()
            if status.state == "lost"
        }
    require(lost_ids, "the removed replica held no reservation")
    check_promise(
        lost_ids <= reported_ids,
        f"{len(lost_ids)} reservations are lost, and 20 s later the watcher has reported "
        f"{len(reported_ids)}",
    )
