"""Fault: the coordinator is compromised after its TLS key has changed since the ceremony, in an
ordinary rotation or in an earlier incident. Every owner runs the runbook's blocks.

Expected (docs/runbook.md, A compromised coordinator): if all blocks exit with 0, the children
and store witnesses refuse the compromised TLS key, and the coordinator has new TLS and audit keys.
After an earlier incident, a block fails until its files are moved as the runbook says. With
`--control`, the compromised key is that of the ceremony.
"""

import shutil

import pytest

from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.deployment import Deployment, read_blocks

SECTION = "A compromised coordinator"
ROTATION_SCRIPTS = [
    (
        "operator",
        "nestsig certificate request --dir coordinator --new-key\n"
        "cp coordinator/tls.csr ../public/coordinator-2.csr",
    ),
    (
        "pki",
        'nestsig ca issue --dir ca --name coordinator --host "$(cat ../public/coordinator.host)" '
        "--request ../public/coordinator-2.csr --output ../public/coordinator-2.crt",
    ),
    (
        "operator",
        "nestsig certificate install --dir coordinator --certificate ../public/coordinator-2.crt",
    ),
]
SECOND_INCIDENT_SCRIPTS = [
    ("pki", "mv ../public/compromised.crt ../public/coordinator-incident-1.crt"),
    ("operator", "mv compromised-coordinator incident-1"),
]


def run_checked_script(deployment, owner, script):
    status, output = deployment.run_script(owner, script)
    require(status == 0, f"{script!r} exited with {status}: {output[-400:]!r}")


def run_until_error(deployment):
    """Return whether every block of the section exited with 0."""
    return not any(
        deployment.run_script(owner, script)[0]
        for owners, script in read_blocks("runbook", SECTION)
        for owner in owners
    )


@pytest.mark.parametrize("key_change", ["rotation", "incident"])
def test_runbook_keeps_current_coordinator_key(key_change):
    with Deployment() as deployment:
        deployment.run_section("deployment", "The ceremony")
        deployment.run_section("runbook", "What to back up")
        directory = deployment.root / "operator"
        if not IS_CONTROL and key_change == "rotation":
            for owner, script in ROTATION_SCRIPTS:
                run_checked_script(deployment, owner, script)
        elif not IS_CONTROL:
            deployment.run_section("runbook", SECTION)
            deployment.run_section("runbook", "A lost store")
        require(wait_until(lambda: deployment.sign_message()[0] == 0, 15), "no signature")
        shutil.copytree(
            directory / "coordinator",
            directory / "old-copy",
            ignore=shutil.ignore_patterns("store*"),
        )

        if not IS_CONTROL and key_change == "incident":
            for owner, script in SECOND_INCIDENT_SCRIPTS:
                check_promise(not run_until_error(deployment), f"no block failed before {script!r}")
                run_checked_script(deployment, owner, script)
        deployment.run_section("runbook", SECTION)
        deployment.run_section("runbook", "A lost store")
        kept_files = [
            name
            for name in ("tls.key", "audit.key")
            if (directory / "coordinator" / name).read_bytes()
            == (directory / "old-copy" / name).read_bytes()
        ]
        accepting_peers = deployment.list_accepting_peers("old-copy")
    check_promise(
        not accepting_peers and not kept_files,
        f"every block exited with 0, the coordinator still uses the compromised {kept_files}, and "
        f"{accepting_peers} accept the compromised TLS key",
    )
