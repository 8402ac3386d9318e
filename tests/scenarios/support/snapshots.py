"""Saves and restores a signer's memory and files."""

import os
import signal
import subprocess
import sys
from pathlib import Path

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.commands import compile_preload, run_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import (
    get_process,
    read_metric,
    reload_config,
    restart_and_wait,
    restart_with,
)

WRITE_COUNT = "nestsig_signer_witness_settings_writes_total.*"
UNSAVED_WARNING = "not saved by the witnesses"


class Snapshot:
    """The memory and files of the signer `a`."""

    def __init__(self, cluster, library, run_during_start=lambda: None):
        self.cluster, self.signer = cluster, get_process(cluster, "a")
        self.config_path = get_config_path(self.signer)
        self.pid_path = Path(cluster.directory.name) / "snapshot.pid"
        environment = {
            "LD_PRELOAD": str(compile_preload(library)),
            "WORKLOAD_SNAPSHOT_PID": str(self.pid_path),
        }
        restart_with(cluster, self.signer, subprocess.DEVNULL, environment=environment)
        run_during_start()
        cluster.wait_until_signing("t")
        paths = [self.config_path.with_name(name) for name in ("ca.crt", "config.version")]
        self.files = {
            path: path.read_text() for path in [self.config_path, *paths] if path.exists()
        }
        self.wait_for_writes(1)
        self.copy_pids = []
        self.copy_memory()

    def copy_memory(self):
        self.pid_path.unlink(missing_ok=True)
        os.kill(self.signer["pid"], signal.SIGRTMIN + 1)
        require(
            wait_until(lambda: self.pid_path.exists() and self.pid_path.stat().st_size, 10),
            "no snapshot was taken",
        )
        self.copy_pids.append(int.from_bytes(self.pid_path.read_bytes(), sys.byteorder))

    def wait_for_writes(self, count_per_witness):
        expected = count_per_witness * self.files[self.config_path].count("[[witnesses]]")
        check_promise(
            wait_until(lambda: read_metric(self.signer, WRITE_COUNT) >= expected > 0, 15),
            f"the witnesses have not recorded {expected} settings",
        )

    def restart_witnesses(self):
        for witness in self.cluster.find_processes("witness"):
            restart_and_wait(self.cluster, witness)

    def run_freeze(self):
        """Return the output of one `freeze` command, which fails exactly if it names a witness."""
        status, output = run_command("freeze", "--config", self.config_path)
        check_promise(
            (status != 0) == (UNSAVED_WARNING in output), f"freeze exited with {status}: {output}"
        )
        return output

    def freeze_signer(self):
        """Return as soon as the command succeeds."""
        require(
            wait_until(lambda: UNSAVED_WARNING not in self.run_freeze(), 20),
            "the witnesses do not save the freeze",
        )

    def run_unfreeze(self):
        """Resume the signer, even if the command fails for an unreachable witness."""
        _, output = run_command("unfreeze", "--config", self.config_path)
        require(": unfrozen" in output, f"unfreeze failed: {output}")

    def restore_signer(self):
        """Replace the signer, which must have been killed."""
        if IS_CONTROL:
            self.cluster.restart_process(self.signer)
            return
        self.config_path.with_name("frozen").unlink(missing_ok=True)
        for path, text in self.files.items():
            path.write_text(text)
        self.signer["pid"] = self.copy_pids.pop()
        os.kill(self.signer["pid"], signal.SIGRTMIN + 2)

    def is_frozen(self):
        return self.config_path.with_name("frozen").exists()

    def check_copy_freezes(self):
        """Restore the killed signer, and send sessions until it signs one or freezes itself."""
        self.restore_signer()
        is_signed = False

        def has_outcome():
            nonlocal is_signed
            is_signed = can_sign(self.cluster, 1)
            return is_signed or self.is_frozen()

        require(wait_until(has_outcome, 30), "the copy neither signs nor freezes itself")
        check_promise(not is_signed, "the frozen signer signs again")

    def check_restriction_lasts(self):
        self.cluster.kill_process(self.signer)
        self.restore_signer()
        check_promise(not can_sign(self.cluster, 12), "the restricted signer signs again")
        check_promise(IS_CONTROL or wait_until(self.is_frozen, 15), "the copy is not frozen")
        require(reload_config(self.signer, self.files[self.config_path]), "the reload failed")
        self.run_unfreeze()
        check_promise(can_sign(self.cluster, 20), "the owner cannot resume the signer")
