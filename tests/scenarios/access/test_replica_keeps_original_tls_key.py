"""Fault: "Add a replica" gives the new replica its own TLS key "so that each replica can be revoked
alone", but `certificate install` keeps the superseded key as `tls.PIN.key`, and that is the
original replica's live key. Whoever gets the second replica's disk still acts as the signer after
its certificate is revoked everywhere.

Expected: after the guide's blocks and the revocation of the new replica's certificate, no key in
its directory is accepted. With `--control`, the owner deletes the superseded key.
"""

import shutil

from support.assertions import IS_CONTROL, check_promise, require
from support.deployment import Deployment


def test_replica_keeps_original_tls_key():
    with Deployment() as deployment:
        for heading in ("The ceremony", "Add a tree", "Add a replica"):
            deployment.run_section("deployment", heading)
        replica, accepted_names = deployment.root / "bob/signer-2", []
        if IS_CONTROL:
            for path in replica.glob("tls.*.key"):
                path.unlink()
        copy = shutil.copytree(replica, deployment.root / "old-files/signer")
        status, output = deployment.run_script(
            "bob",
            'kill "$(cat signer-2.pid)"\nnestsig certificate revoke --dir signer '
            "--certificate ../public/bob-2.crt\n"
            'kill -HUP "$(cat signer.pid)"; sleep 1',
        )
        require(status == 0, f"{output}")
        for key_name in sorted(path.name for path in replica.glob("*.key")):
            for certificate_name in ("bob.crt", "bob-2.crt"):
                shutil.copy(replica / key_name, copy / "tls.key")
                shutil.copy(deployment.root / "public" / certificate_name, copy / "tls.crt")
                _, output = deployment.run_script(
                    "old-files", "nestsig freeze --config signer/config.toml"
                )
                accepted_names += [key_name] * (":7101: frozen" in output)
        is_frozen = deployment.read_metric("bob", 9101, "nestsig_signer_frozen") == 1
    check_promise(
        not is_frozen,
        f"the revoked replica's directory holds {accepted_names}, which froze the original replica",
    )
