"""Expected: while `bookmark_file` cannot be written, `/ready` fails, and recorded answers are
returned even if the children are down. SIGTERM still ends the coordinator.

The syncs of that file block, as on a network volume that hangs. With `--control`, they fail.
"""

import errno
import os
import signal
import tempfile

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path
from support.disk_faults import FaultyDisk
from support.processes import is_ready, is_running


def test_blocked_bookmark_file_stays_ready() -> None:
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        coordinator, volume = cluster.find_processes("coordinator")[0], tempfile.mkdtemp()
        config_path, disk = get_config_path(coordinator), FaultyDisk(cluster, coordinator)
        config_path.write_text(f'bookmark_file = "{volume}/bookmark"\n' + config_path.read_text())
        disk.start_process(FAULT_STORE_DIRECTORY=volume)
        cluster.wait_until_signing("t")
        if IS_CONTROL:
            disk.set_faults(sync_errno=errno.EIO)
        else:
            disk.set_faults(sync_delay_ms=100_000)
        require("signature" in cluster.sign("payment", "t", b"m"), "no signature")
        is_reported = wait_until(lambda: not is_ready(coordinator), 12)
        for signer in cluster.find_processes("signer"):
            cluster.kill_process(signer)
        is_returned = wait_until(lambda: "signature" in cluster.sign("payment", "t", b"m"), 10)
        check_promise(is_reported and is_returned, f"{is_reported=}, {is_returned=}")
        os.kill(coordinator["pid"], signal.SIGTERM)
        check_promise(wait_until(lambda: not is_running(coordinator), 15), "SIGTERM had no effect")
