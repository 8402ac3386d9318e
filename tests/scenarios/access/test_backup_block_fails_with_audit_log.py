"""Fault: the audit log grows while "What to back up" archives it.

Expected: the block works on a coordinator that is signing. With `--control` it has no audit log.
"""

import shutil
import time

import pytest

from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.deployment import Deployment, read_blocks

pytestmark = pytest.mark.under_load

RESTART_SCRIPT = """kill "$(cat coordinator.pid)"
while ps -L -o stat= "$(cat coordinator.pid)" | grep -qv Z; do sleep 0.1; done
nestsig coordinator --config coordinator/config.toml >> coordinator.log 2>&1 &
echo $! > coordinator.pid"""
LOAD_SCRIPT = (
    "nestsig bench --cluster client/cluster.json --tree custody --rate 2000 --duration-s 25 "
    "--channels 100 --peer-signers 0 > bench.log 2>&1 &"
)


def test_backup_block_fails_with_audit_log():
    with Deployment() as deployment:
        deployment.run_section("deployment", "The ceremony")
        directory = deployment.root / "operator"
        if not IS_CONTROL:
            with open(directory / "coordinator/config.toml", "a") as config:
                config.write('\n[audit_log]\nfile = "audit.jsonl"\n')
        deployment.run_script("operator", RESTART_SCRIPT)
        require(
            wait_until(lambda: deployment.sign_message()[0] == 0, 15),
            "the coordinator does not sign",
        )
        deployment.run_script("operator", LOAD_SCRIPT)
        time.sleep(10)
        [script] = [
            script
            for owners, script in read_blocks("runbook", "What to back up")
            if owners == ["operator"]
        ]
        results = []
        for _ in range(3):
            shutil.rmtree(directory / "backup", ignore_errors=True)
            status, output = deployment.run_script("operator", script)
            results.append(
                ((directory / "backup/coordinator.tar").exists(), status, output.splitlines()[-1:])
            )
    check_promise(
        all(exists and status == 0 for exists, status, _ in results),
        f"(coordinator.tar exists, exit status, last line) of each run: {results}",
    )
