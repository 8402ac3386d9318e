"""Fault: a signer's memory and disk are saved while its witnesses are down.
The witnesses then start, and record a freeze. The snapshot is restored.

Expected (docs/security.md, Snapshots): the copy freezes itself before a witness that has recorded
the freeze releases a signature. With `--control`, the witnesses start before the snapshot.
"""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import compile_preload, run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import get_process, read_metric, restart_and_wait, restart_with

WRITE_COUNT = "nestsig_signer_witness_settings_writes_total.*"


@pytest.mark.parametrize(
    ("library", "has_crashed"),
    [
        ("memory_snapshot", False),
        ("memory_snapshot", True),
        ("machine_snapshot", False),
    ],
)
def test_snapshot_before_first_record_lifts_freeze(library, has_crashed):
    check_freeze_lasts(library, has_crashed)


def test_machine_snapshot_before_first_record_lifts_later_process_freeze():
    """The copy keeps its process ID and clocks, and must tell a successor from a predecessor."""
    check_freeze_lasts("machine_snapshot", has_crashed=True)


def test_unsaved_start_time_lifts_later_process_freeze():
    """No process can write `config.version`, so nothing orders the copy and its successor."""
    check_freeze_lasts("machine_snapshot", has_crashed=True, saves_start_time=False)


def check_freeze_lasts(library, has_crashed, saves_start_time=True):
    with create_two_signer_cluster() as cluster:
        signer, witnesses = get_process(cluster, "a"), cluster.find_processes("witness")
        pid_path = Path(cluster.directory.name) / "snapshot.pid"
        marker_path = get_config_path(signer).with_name("frozen")
        if not saves_start_time:
            marker_path.with_name("config.version").unlink()
            marker_path.with_name("config.version").mkdir()

        def wait_for_writes(count_per_witness):
            expected = count_per_witness * len(witnesses)
            require(
                wait_until(lambda: read_metric(signer, WRITE_COUNT) >= expected, 15),
                f"the witnesses have not recorded {expected} settings",
            )

        def is_serving_metrics():
            try:
                return read_metric(signer, "nestsig_signer_witness_connected") >= 0
            except OSError:
                return False

        def start_witnesses():
            for witness in witnesses:
                cluster.restart_process(witness)
            cluster.wait_until_signing("t", 20)
            wait_for_writes(1)

        for witness in witnesses:
            cluster.kill_process(witness)
        environment = {
            "LD_PRELOAD": str(compile_preload(library)),
            "WORKLOAD_SNAPSHOT_PID": str(pid_path),
        }
        restart_with(cluster, signer, subprocess.DEVNULL, environment=environment)
        require(wait_until(is_serving_metrics, 15), "the signer does not start")
        if IS_CONTROL:
            start_witnesses()
        os.kill(signer["pid"], signal.SIGRTMIN + 1)
        require(
            wait_until(lambda: pid_path.exists() and pid_path.stat().st_size, 10),
            "no snapshot was taken",
        )
        if not IS_CONTROL:
            start_witnesses()
        if has_crashed:
            restart_and_wait(cluster, signer)
            wait_for_writes(1)
        run_setup_command("freeze", "--config", get_config_path(signer))
        wait_for_writes(2)

        cluster.kill_process(signer)
        marker_path.unlink()
        signer["pid"] = int.from_bytes(pid_path.read_bytes(), sys.byteorder)
        os.kill(signer["pid"], signal.SIGRTMIN + 2)
        require(
            wait_until(lambda: marker_path.exists() or can_sign(cluster, 1), 20),
            "the copy neither signs nor freezes itself",
        )
        check_promise(marker_path.exists(), "the frozen signer signs again")
