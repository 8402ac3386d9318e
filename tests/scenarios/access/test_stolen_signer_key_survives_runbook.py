"""Fault: the runbook's section "A stolen TLS key" revokes the key at every peer, but never at the
signer whose key it was. A signer accepts `freeze`, `cordon` and `uncordon` from any certificate
with its own name, so the replaced key still stops the tree.

Expected: after every block of that section, a copy of the old TLS files can no longer freeze the
signer. With `--control`, the signer's owner also revokes the old key at the signer.
"""

import shutil

from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.deployment import Deployment, read_blocks


def test_stolen_signer_key_survives_runbook():
    with Deployment() as deployment:
        deployment.run_section("deployment", "The ceremony")
        old_directory = deployment.root / "old-files/signer"
        old_directory.mkdir(parents=True)
        for name in ("config.toml", "descriptor.toml", "ca.crt", "tls.crt", "tls.key"):
            shutil.copy(deployment.root / "alice/signer" / name, old_directory)
        deployment.run_section("runbook", "A stolen TLS key")
        if IS_CONTROL:
            deployment.run_script(
                "alice",
                "nestsig certificate revoke --dir signer --certificate "
                '../public/stolen.crt; kill -HUP "$(cat signer.pid)"',
            )
        require(
            wait_until(lambda: deployment.sign_message()[0] == 0, 20),
            "the tree does not sign with the new key",
        )
        _, freeze_output = deployment.run_script(
            "old-files", "nestsig freeze --config signer/config.toml"
        )
        is_frozen = deployment.read_metric("alice", 9101, "nestsig_signer_frozen") == 1
        _, sign_output = deployment.sign_message()
    check_promise(
        not is_frozen,
        "after the runbook, the stolen key froze the signer "
        f"({freeze_output.splitlines()[0]!r}); sign: {sign_output.splitlines()[-1]!r}",
    )


def test_repeated_step_drops_stolen_certificate():
    """Expected: a repeat of the first block keeps the certificates that were appended after it."""
    with Deployment() as deployment:
        deployment.run_section("deployment", "The ceremony")
        [owner], script = read_blocks("runbook", "A stolen TLS key")[0]
        require(deployment.run_script(owner, script)[0] == 0, "the block fails")
        stolen_path = deployment.root / "public/stolen.crt"
        appended = (deployment.root / "bob/signer/tls.crt").read_text()
        stolen_path.write_text(stolen_path.read_text() + appended)
        require(deployment.run_script(owner, script)[0] == 0, "the repeated block fails")
        check_promise(appended in stolen_path.read_text(), "the appended certificate is gone")
