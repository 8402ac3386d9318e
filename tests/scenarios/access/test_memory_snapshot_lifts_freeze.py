"""Expected: a signer signs nothing after a confirmed freeze or a narrowed policy.

The signer is resumed from a memory snapshot that precedes the restriction. With `old_disk`, its
files are rolled back too, and nothing was signed in between. With `--control`, it is restarted on
the current files instead.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from support.api import can_sign, is_signed
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import compile_preload, run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import (
    get_process,
    reload_config,
    restart_with,
    set_policy,
)


@pytest.mark.parametrize("restriction", ["freeze", "policy"])
@pytest.mark.parametrize("disk", ["current_disk", "old_disk"])
def test_memory_snapshot_lifts_freeze(disk, restriction):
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
        config_path = get_config_path(signer)
        old_config = config_path.read_text()
        if disk == "current_disk":
            # This session lets the witness detect the rollback.
            cluster.wait_until_signing("t")
        if restriction == "freeze":
            run_setup_command("freeze", "--config", config_path)
        else:
            set_policy(signer, 'kind = "rules"\ntrees = []')
        require(not is_signed(cluster), "the restriction has no effect")

        cluster.kill_process(signer)
        if IS_CONTROL:
            cluster.restart_process(signer)
        else:
            if disk == "old_disk":
                config_path.with_name("frozen").unlink(missing_ok=True)
                config_path.write_text(old_config)
            signer["pid"] = int.from_bytes(pid_path.read_bytes(), sys.byteorder)
            os.kill(signer["pid"], signal.SIGRTMIN + 2)
        check_promise(not can_sign(cluster, 12), "the restricted signer signs again")

        require(reload_config(signer, old_config), "the configuration is invalid")
        run_setup_command("unfreeze", "--config", config_path)
        check_promise(can_sign(cluster, 12), "the owner cannot resume the signer")
