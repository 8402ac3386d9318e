"""Expected: an older copy of the store is refused, whatever the coordinator's clock was.

A store has a retention period of 3 s. A coordinator whose system time stays
120 s behind signs a session on it. With `--control`, the time is correct.
"""

import shutil
import subprocess
import time
from pathlib import Path

from records.test_corrected_clock_accepts_older_store import SOURCE
from support.api import wait_for_horizon
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_store_directory
from support.processes import restart_with, restart_with_log, stop_process


def test_clock_behind_horizon_accepts_older_store():
    with create_two_signer_cluster("--retention-s", 3) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        store, library = get_store_directory(coordinator), Path(cluster.directory.name) / "clock.so"
        command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"]
        subprocess.run(command, input=SOURCE, text=True, check=True)
        cluster.wait_until_signing("t")
        wait_for_horizon(cluster, coordinator)
        stop_process(coordinator)
        shutil.copytree(store, store.with_name("older"))

        environment = {
            "LD_PRELOAD": str(library),
            "CLOCK_OFFSET_FILE": str(library),
            "CLOCK_OFFSET_S": "0" if IS_CONTROL else "120",
        }
        restart_with(cluster, coordinator, subprocess.DEVNULL, environment=environment)
        cluster.wait_until_signing("t")
        require("signature" in cluster.sign("payment", "t", b"pay alice"), "no signature")
        time.sleep(1)
        stop_process(coordinator)

        shutil.rmtree(store)
        store.with_name("older").rename(store)
        restart_with_log(cluster, coordinator)
        check_promise(
            not wait_until(lambda: "signature" in cluster.sign("payment", "t", b"pay bob"), 8),
            "the confirmed ID got a second signature, for another message",
        )
