"""Fault: `store recover`, run by root with the runbook's `umask 077`, exits with 0 and leaves files
in the store that the coordinator's user cannot read. The coordinator then does not start.

Expected: the coordinator starts, or the command refuses to run as another user. With `--control`
the coordinator's user runs it.
"""

import subprocess
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import BINARY
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import is_ready, read_log_tail, restart_with_log

AS_SERVICE_USER = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]


def test_recover_as_root_blocks_start():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        cluster.wait_until_signing("t")
        cluster.kill_process(coordinator)
        directory = Path(coordinator["data_dir"])
        subprocess.run(["chown", "-R", "65534:65534", directory], check=True)
        for path in directory.parents[:3]:
            path.chmod(0o755)
        command = [
            BINARY,
            "store",
            "recover",
            "--config",
            get_config_path(coordinator),
            "--accept-data-loss",
        ]
        status = subprocess.run(
            AS_SERVICE_USER * IS_CONTROL + command, umask=0o077, capture_output=True, timeout=30
        ).returncode
        restart_with_log(cluster, coordinator, AS_SERVICE_USER)
        check_promise(
            wait_until(lambda: is_ready(coordinator), 8),
            f"recover exited with {status}, and then: {read_log_tail(coordinator, 1)[-60:]}",
        )
