"""Expected: a signer signs nothing after a confirmed freeze, while its file `frozen` exists.

The signer is resumed from a memory snapshot that precedes the freeze. With `--control`, it is
restarted instead.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from support.api import can_sign, is_signed
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import create_two_signer_cluster
from support.commands import compile_preload, run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import (
    get_process,
    restart_with,
)


@known_issue
def test_memory_snapshot_lifts_freeze():
    with create_two_signer_cluster() as cluster:
        signer, pid_path = get_process(cluster, "a"), Path(cluster.directory.name) / "snapshot.pid"
        environment = {
            "LD_PRELOAD": str(compile_preload("memory_snapshot")),
            "WORKLOAD_SNAPSHOT_PID": str(pid_path),
        }
        restart_with(cluster, signer, subprocess.DEVNULL, environment=environment)
        cluster.wait_until_signing("t")
        time.sleep(1)
        os.kill(signer["pid"], signal.SIGRTMIN + 1)
        require(
            wait_until(lambda: pid_path.exists() and pid_path.stat().st_size, 5),
            "no snapshot was taken",
        )
        # This session lets the witness detect the rollback.
        cluster.wait_until_signing("t")
        run_setup_command("freeze", "--config", get_config_path(signer))
        require(not is_signed(cluster), "the freeze has no effect")

        cluster.kill_process(signer)
        if IS_CONTROL:
            cluster.restart_process(signer)
        else:
            signer["pid"] = int.from_bytes(pid_path.read_bytes(), sys.byteorder)
            os.kill(signer["pid"], signal.SIGRTMIN + 2)
        require(get_config_path(signer).with_name("frozen").exists(), "`frozen` does not exist")
        check_promise(not can_sign(cluster, 12), "the frozen signer signs again")
