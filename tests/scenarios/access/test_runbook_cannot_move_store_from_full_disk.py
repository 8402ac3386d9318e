"""Fault: the runbook's block that moves a store off a full disk edits `coordinator/config.toml`
with `sed -i`. In the guide's layout that file is on the full volume, so the edit fails after the
coordinator has been stopped, and the store is not moved.

Expected: after the blocks of "A full disk", the tree signs. With `--control`, the volume has 1 MiB
free.
"""

import contextlib
import os
import shutil
import subprocess

from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.deployment import Deployment, read_blocks


def test_runbook_cannot_move_store_from_full_disk():
    with Deployment() as deployment, contextlib.ExitStack() as stack:
        deployment.run_section("deployment", "The ceremony")
        stop_script = (
            'kill "$(cat coordinator.pid)"; while ps -L -o stat= "$(cat coordinator.pid)" | '
            "grep -qv Z; do sleep 0.1; done"
        )
        start_script = (
            "nestsig coordinator --config coordinator/config.toml >> coordinator.log 2>&1 & "
            "echo $! > coordinator.pid"
        )
        volume = deployment.root / "operator/coordinator"
        status, output = deployment.run_script(
            "operator",
            f"{stop_script}\nmv coordinator original; mkdir coordinator\n"
            "mount -t tmpfs -o size=128m,mode=700 tmpfs coordinator; cp -a original/. "
            f"coordinator\n{start_script}",
        )
        stack.callback(subprocess.run, ["umount", "--lazy", volume])
        require(
            status == 0 and wait_until(lambda: deployment.sign_message()[0] == 0, 20),
            f"no signature on the small volume: {output}",
        )
        with open(volume / "filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(volume).free - (1 << 20))
        if not IS_CONTROL:
            deployment.run_script(
                "operator",
                "nestsig bench --cluster client/cluster.json --tree custody --rate 1500 "
                "--duration-s 8 --peer-signers 0",
            )
            require(
                deployment.read_metric("operator", 9103, "nestsig_store_ready") == 0,
                "the store has not filled its volume",
            )
        results = [
            deployment.run_script("operator", script)
            for _, script in read_blocks("runbook", "A full disk")
        ]
        check_promise(
            deployment.sign_message()[0] == 0,
            f"the tree does not sign; the last block exited with {results[-1][0]}: "
            f"{results[-1][1][-200:]!r}",
        )
