"""Expected: the blocks of "Rotate a certificate" in docs/deployment.md, which the alert
`CertificateExpiring` names, keep a coordinator in service. A command may instead refuse.

With `--control` they are run for a signer.
"""

import time

from support.assertions import IS_CONTROL, check_promise, require
from support.ceremony import EXAMPLE_MANIFEST, Ceremony
from support.deployment import read_blocks


def test_renewal_drops_coordinator_host() -> None:
    host, name = ("192.0.2.11", "alice") if IS_CONTROL else ("192.0.2.31", "coordinator")
    with Ceremony() as ceremony:
        ceremony.deploy_and_sign(EXAMPLE_MANIFEST)
        outputs = []
        for owners, script in read_blocks("deployment", "Rotate a certificate"):
            script = script.replace("../public", "$PUBLIC").replace("alice", name)
            script = script.replace("--dir signer", f"--dir hosts/*/*.{name}")
            script = script.replace("signer/", f"hosts/*/*.{name}/")
            status, output = ceremony.run_script("operator" if owners == ["pki"] else host, script)
            require(status == 0 or not IS_CONTROL, output)
            outputs.append(f"exit status {status}: {output}")
        # A node loads changed TLS files within 3 s.
        time.sleep(4)
        status, output = ceremony.sign_message()
        check_promise(status == 0, f"{output}\nafter {outputs}")
