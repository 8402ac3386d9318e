"""Expected: an older store is not used while a witness with a later checkpoint is unreachable.

The first replica of each signer and one store witness are paused during a session. The coordinator
then returns from an older disk snapshot while those run, and the second replicas and another
witness are paused. With `--control`, those answer too.
"""

import os
import shutil
import signal
import time
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.processes import get_process, is_ready, restart_with_log, stop_process
from support.store_witnesses import find_store_witnesses


def test_paused_replica_admits_old_store() -> None:
    with create_two_signer_cluster("--signer-replicas", 2) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        directory = Path(coordinator["data_dir"])
        first_replicas, second_replicas = (
            [
                *(get_process(cluster, name, index) for name in "ab"),
                find_store_witnesses(cluster)[index],
            ]
            for index in range(2)
        )
        cluster.wait_until_signing("t")
        time.sleep(1)
        stop_process(coordinator, signal.SIGKILL)
        for replica in first_replicas:
            os.kill(replica["pid"], signal.SIGSTOP)
        shutil.copytree(directory, directory.with_name("snapshot"))
        restart_with_log(cluster, coordinator)
        cluster.wait_until_signing("t")
        require("signature" in cluster.sign("payment", "t", b"pay alice"), "no signature")
        time.sleep(1)

        stop_process(coordinator, signal.SIGKILL)
        shutil.rmtree(directory)
        directory.with_name("snapshot").rename(directory)
        for replica in first_replicas:
            os.kill(replica["pid"], signal.SIGCONT)
        require(
            wait_until(lambda: all(map(is_ready, first_replicas)), 10), "a replica is not ready"
        )
        for replica in [] if IS_CONTROL else second_replicas:
            os.kill(replica["pid"], signal.SIGSTOP)
        restart_with_log(cluster, coordinator)
        check_promise(
            not wait_until(lambda: "signature" in cluster.sign("payment", "t", b"pay bob"), 10),
            "the confirmed ID got a second signature, for another message",
        )
