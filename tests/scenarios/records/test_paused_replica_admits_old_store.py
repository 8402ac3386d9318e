"""Expected: an older store is not used while the replicas with later bookmarks are unreachable.

The first replica of each signer is paused during a session, and does not restart. The coordinator
then returns from an older disk snapshot, with its bookmark file, while the first replicas run and
the second ones are paused. With `--control`, the second replicas answer too.
"""

import os
import shutil
import signal
import time
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.processes import get_process, is_ready, restart_with_log, stop_process


@known_issue
def test_paused_replica_admits_old_store() -> None:
    with create_two_signer_cluster("--signer-replicas", 2) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        directory = Path(coordinator["data_dir"])
        first_replicas, second_replicas = (
            [get_process(cluster, name, replica) for name in "ab"] for replica in range(2)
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
