"""Fault: a signer's memory and disk are saved, its witnesses restart, and then it is frozen.

Expected: the copy, which has another process ID, freezes itself.
With `--control`, the witnesses restart before the snapshot.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from support.api import can_sign, is_signed
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import compile_preload, run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import get_process, restart_and_wait, restart_with


def restart_witnesses(cluster):
    for witness in cluster.find_processes("witness"):
        restart_and_wait(cluster, witness)
        time.sleep(1)
        cluster.wait_until_signing("t")


def test_witness_restart_hides_later_freeze():
    with create_two_signer_cluster() as cluster:
        signer, pid_path = get_process(cluster, "a"), Path(cluster.directory.name) / "snapshot.pid"
        environment = {
            "LD_PRELOAD": str(compile_preload("memory_snapshot")),
            "WORKLOAD_SNAPSHOT_PID": str(pid_path),
        }
        restart_with(cluster, signer, subprocess.DEVNULL, environment=environment)
        cluster.wait_until_signing("t")
        if IS_CONTROL:
            restart_witnesses(cluster)
        time.sleep(1)
        os.kill(signer["pid"], signal.SIGRTMIN + 1)
        require(
            wait_until(lambda: pid_path.exists() and pid_path.stat().st_size, 5),
            "no snapshot was taken",
        )
        if not IS_CONTROL:
            restart_witnesses(cluster)
        run_setup_command("freeze", "--config", get_config_path(signer))
        require(not is_signed(cluster), "the freeze has no effect")
        time.sleep(1)

        cluster.kill_process(signer)
        get_config_path(signer).with_name("frozen").unlink()
        signer["pid"] = int.from_bytes(pid_path.read_bytes(), sys.byteorder)
        os.kill(signer["pid"], signal.SIGRTMIN + 2)
        check_promise(not can_sign(cluster, 6), "the frozen signer signs again")
