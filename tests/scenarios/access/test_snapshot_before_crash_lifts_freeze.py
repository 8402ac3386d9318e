"""Expected: a signer that is restored with its memory and disk does not lift a later restriction.

Between the snapshot and the restriction, the signer crashes or its witnesses restart. A restored
machine keeps its process ID and clocks. With `--control`, the signer restarts on its current files.
"""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from support.api import can_sign, is_signed
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import create_two_signer_cluster
from support.commands import compile_preload, run_setup_command
from support.concurrency import wait_until
from support.config import append_text, get_config_path
from support.processes import (
    get_process,
    read_metric,
    reload_config,
    restart_and_wait,
    restart_with,
    set_policy,
)

WRITE_COUNT = "nestsig_signer_witness_settings_writes_total.*"


class Snapshot:
    """The memory and files of the signer `a`."""

    def __init__(self, cluster, library):
        self.cluster, self.signer = cluster, get_process(cluster, "a")
        self.config_path = get_config_path(self.signer)
        paths = (self.config_path, self.config_path.with_name("ca.crt"))
        self.files = {path: path.read_text() for path in paths}
        self.pid_path = Path(cluster.directory.name) / "snapshot.pid"
        environment = {
            "LD_PRELOAD": str(compile_preload(library)),
            "WORKLOAD_SNAPSHOT_PID": str(self.pid_path),
        }
        restart_with(cluster, self.signer, subprocess.DEVNULL, environment=environment)
        cluster.wait_until_signing("t")
        self.wait_for_writes(1)
        os.kill(self.signer["pid"], signal.SIGRTMIN + 1)
        require(
            wait_until(lambda: self.pid_path.exists() and self.pid_path.stat().st_size, 10),
            "no snapshot was taken",
        )

    def wait_for_writes(self, count_per_witness):
        expected = count_per_witness * self.files[self.config_path].count("[[witnesses]]")
        check_promise(
            wait_until(lambda: read_metric(self.signer, WRITE_COUNT) >= expected > 0, 15),
            f"the witnesses have not recorded {expected} settings",
        )

    def restart_witnesses(self):
        for witness in self.cluster.find_processes("witness"):
            restart_and_wait(self.cluster, witness)

    def freeze_signer(self):
        run_setup_command("freeze", "--config", self.config_path)

    def restore_signer(self):
        """Replace the signer, which must have been killed."""
        if IS_CONTROL:
            self.cluster.restart_process(self.signer)
            return
        self.config_path.with_name("frozen").unlink(missing_ok=True)
        for path, text in self.files.items():
            path.write_text(text)
        self.signer["pid"] = int.from_bytes(self.pid_path.read_bytes(), sys.byteorder)
        os.kill(self.signer["pid"], signal.SIGRTMIN + 2)

    def is_frozen(self):
        return self.config_path.with_name("frozen").exists()

    def check_restriction_lasts(self):
        self.cluster.kill_process(self.signer)
        self.restore_signer()
        check_promise(not can_sign(self.cluster, 12), "the restricted signer signs again")
        check_promise(IS_CONTROL or wait_until(self.is_frozen, 15), "the copy is not frozen")
        self.config_path.with_name("frozen").unlink(missing_ok=True)
        require(reload_config(self.signer, self.files[self.config_path]), "the reload failed")
        check_promise(can_sign(self.cluster, 20), "the owner cannot resume the signer")


@pytest.mark.parametrize("restriction", ["freeze", "policy"])
def test_snapshot_before_crash_lifts_freeze(restriction):
    with create_two_signer_cluster() as cluster:
        snapshot = Snapshot(cluster, "memory_snapshot")
        restart_and_wait(cluster, snapshot.signer)
        snapshot.wait_for_writes(1)
        if restriction == "freeze":
            snapshot.freeze_signer()
        else:
            set_policy(snapshot.signer, 'kind = "rules"\ntrees = []')
        require(not is_signed(cluster), "the restriction has no effect")
        snapshot.wait_for_writes(2)
        snapshot.check_restriction_lasts()


def test_machine_snapshot_before_witness_restart_lifts_freeze():
    with create_two_signer_cluster() as cluster:
        snapshot = Snapshot(cluster, "machine_snapshot")
        snapshot.restart_witnesses()
        snapshot.wait_for_writes(2)
        snapshot.freeze_signer()
        snapshot.wait_for_writes(3)
        snapshot.check_restriction_lasts()


def test_snapshot_restores_removed_authority():
    """The signer loads a CA file without one of its CAs, and gets no SIGHUP."""
    with create_two_signer_cluster() as cluster:
        ca_path = get_config_path(get_process(cluster, "a")).with_name("ca.crt")
        own_text, other_directory = ca_path.read_text(), Path(cluster.directory.name) / "other-ca"
        run_setup_command("ca", "create", "--dir", other_directory)
        append_text(ca_path, (other_directory / "ca.crt").read_text())
        snapshot = Snapshot(cluster, "memory_snapshot")
        ca_path.write_text(own_text)
        snapshot.wait_for_writes(2)
        cluster.kill_process(snapshot.signer)
        snapshot.restore_signer()
        check_promise(IS_CONTROL or wait_until(snapshot.is_frozen, 15), "the copy is not frozen")


@known_issue
def test_witnesses_forget_freeze_of_stopped_signer():
    """The witnesses restart after the frozen signer has ended, so nobody knows of the freeze."""
    with create_two_signer_cluster() as cluster:
        snapshot = Snapshot(cluster, "machine_snapshot")
        snapshot.freeze_signer()
        snapshot.wait_for_writes(2)
        cluster.kill_process(snapshot.signer)
        snapshot.restart_witnesses()
        snapshot.restore_signer()
        check_promise(not can_sign(cluster, 30), "the frozen signer signs again")
