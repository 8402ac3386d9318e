"""Fault: an intruder copies the coordinator's TLS key between two ordinary rotations, which use the
manual's blocks. Every owner then runs the runbook's blocks.

Expected (docs/runbook.md, A compromised coordinator): the children refuse the key of every
unexpired certificate, so either a block fails or the CA still has that certificate. With
`--control`, there is no second rotation.
"""

import shutil

from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.deployment import Deployment, read_blocks


def run_checked_script(deployment, owner, script):
    status, output = deployment.run_script(owner, script)
    require(status == 0, f"{script!r} exited with {status}: {output[-400:]!r}")


def rotate_coordinator_key(deployment):
    for [owner], script in read_blocks("deployment", "Rotate a certificate"):
        script = script.replace("alice", "coordinator").replace("signer", "coordinator")
        script = script.replace("ca issue", 'ca issue --host "$(cat ../public/coordinator.host)"')
        run_checked_script(deployment, owner.replace("alice", "operator"), script)


def test_runbook_keeps_earlier_coordinator_key():
    with Deployment() as deployment:
        deployment.run_section("deployment", "The ceremony")
        deployment.run_section("runbook", "What to back up")
        rotate_coordinator_key(deployment)
        directory = deployment.root / "operator"
        shutil.copytree(
            directory / "coordinator",
            directory / "old-copy",
            ignore=shutil.ignore_patterns("store*"),
        )
        if not IS_CONTROL:
            rotate_coordinator_key(deployment)
        deployment.run_section("runbook", "A compromised coordinator")
        deployment.run_section("runbook", "A lost store")
        require(wait_until(lambda: deployment.sign_message()[0] == 0, 15), "no signature")
        accepting_peers = deployment.list_accepting_peers("old-copy")
        certificate = (directory / "old-copy/tls.crt").read_bytes()
        paths = [
            path
            for owner in ("pki", "public")
            for path in (deployment.root / owner).rglob("*")
            if path.is_file() and certificate in path.read_bytes()
        ]
    check_promise(
        not accepting_peers,
        f"every block exited with 0, and {accepting_peers} accept the copied TLS key; the CA has "
        f"{len(paths)} copies of its certificate",
    )
