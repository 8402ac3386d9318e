"""Fault: a signer is restored from a snapshot while one of its two witnesses is paused. It freezes
itself, and its owner resumes it. Then that witness returns.

Expected: the resumed signer keeps signing. With `--control`, no witness is paused.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from support.api import can_sign, describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import compile_preload, run_command, run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import get_process, restart_with


def test_returning_witness_freezes_resumed_signer():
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
        run_setup_command("freeze", "--config", get_config_path(signer))
        time.sleep(1)
        cluster.kill_process(signer)
        marker_path = get_config_path(signer).with_name("frozen")
        marker_path.unlink()
        witness = cluster.find_processes("witness")[1]
        if not IS_CONTROL:
            os.kill(witness["pid"], signal.SIGSTOP)
        signer["pid"] = int.from_bytes(pid_path.read_bytes(), sys.byteorder)
        os.kill(signer["pid"], signal.SIGRTMIN + 2)
        require(wait_until(marker_path.exists, 10), "the signer does not freeze itself")
        time.sleep(2)

        run_command("unfreeze", "--config", get_config_path(signer))
        require(can_sign(cluster, 10), "the signer does not resume")
        os.kill(witness["pid"], signal.SIGCONT)
        wait_until(marker_path.exists, 5)
        outcome = describe_answer(cluster.sign("payment", "t", b"pay alice"))
    check_promise(outcome == "signed", f"expected a signature, got {outcome}")
