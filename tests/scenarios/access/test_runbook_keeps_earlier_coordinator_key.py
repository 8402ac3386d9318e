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

# `store recover` on a copy only reads the children's bookmarks, over links with the copy's key.
CONNECT_SCRIPT = "nestsig store recover --config old-copy/config.toml --accept-data-loss"


def run_checked_script(deployment, owner, script):
    status, output = deployment.run_script(owner, script)
    require(status == 0, f"{script!r} exited with {status}: {output[-400:]!r}")
    return output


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
        run_checked_script(
            deployment, "operator", "nestsig store init --config old-copy/config.toml"
        )
        if not IS_CONTROL:
            rotate_coordinator_key(deployment)
        deployment.run_section("runbook", "A compromised coordinator")
        require(wait_until(lambda: deployment.sign_message()[0] == 0, 15), "no signature")
        output = run_checked_script(deployment, "operator", CONNECT_SCRIPT)
        certificate = (directory / "old-copy/tls.crt").read_bytes()
        paths = [
            path
            for owner in ("pki", "public")
            for path in (deployment.root / owner).rglob("*")
            if path.is_file() and certificate in path.read_bytes()
        ]
    check_promise(
        "a child did not connect" in output,
        "every block exited with 0, and the children accept the copied TLS key; the CA has "
        f"{len(paths)} copies of its certificate",
    )
