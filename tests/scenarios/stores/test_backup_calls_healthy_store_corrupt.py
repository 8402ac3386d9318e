"""Fault: with less free space than the logs' size plus 16 MiB, `store backup` assumes that the
running coordinator no longer writes, and reads its live directory. An embedded store writes until
the disk is really full, so a flush or compaction makes the backup fail with "is corrupt ... restore
a backup or replace this member", about an intact store that is serving.

Expected: backups work on a full or nearly full disk, and never call an intact store corrupt. With
`--control`, 100 MiB are free.
"""

import contextlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.bench import start_bench
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.config import get_config_path
from support.processes import is_ready

pytestmark = pytest.mark.under_load


def test_backup_calls_healthy_store_corrupt():
    with tempfile.TemporaryDirectory() as root, contextlib.ExitStack() as stack:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", root], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", root])
        cluster = stack.enter_context(
            create_two_signer_cluster(
                "--store-dir",
                Path(root) / "stores",
                "--allow-counterparty",
                "--erasure-purge-delay-s",
                1,
            )
        )
        [coordinator], output_path = (
            cluster.find_processes("coordinator"),
            Path(cluster.directory.name) / "records.backup",
        )
        with open(Path(root) / "filler", "wb") as filler:
            os.posix_fallocate(
                filler.fileno(),
                0,
                shutil.disk_usage(root).free - ((100 if IS_CONTROL else 14) << 20),
            )
        (bench, _), errors, backup_count = (
            start_bench(cluster, "t", 60, 40, "--channel-updates", "--channels", 100),
            [],
            0,
        )
        while bench.poll() is None and not errors:
            status, output = run_command(
                "store",
                "backup",
                "--config",
                get_config_path(coordinator),
                "--output",
                output_path,
                timeout=70,
            )
            errors, backup_count = [output] * (status != 0), backup_count + 1
            output_path.unlink(missing_ok=True)
        is_serving = is_ready(coordinator) and can_sign(cluster, 5)
    require(is_serving, "the coordinator has stopped serving")
    check_promise(
        not errors, f"backup {backup_count} of a store that is ready and signs says {errors}"
    )
