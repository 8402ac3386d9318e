"""Expected: `certificate revoke` succeeds in a client's directory that the ceremony has created. In
"A compromised coordinator" of docs/runbook.md, the coordinator's own revocation follows that
command.

With `--control` the ceremony's state file is removed from the directory first.
"""

from support.assertions import IS_CONTROL, check_promise
from support.ceremony import EXAMPLE_MANIFEST, Ceremony


def test_revoke_fails_in_ceremony_client() -> None:
    with Ceremony() as ceremony:
        ceremony.create_keys(EXAMPLE_MANIFEST)
        ceremony.review_bundle()
        ceremony.confirm_bundle()
        if IS_CONTROL:
            ceremony.run_setup_script("operator", "rm clients/payments/ceremony.json")
        status, output = ceremony.run_script(
            "operator",
            "nestsig certificate revoke --dir clients/payments "
            "--certificate hosts/*/coordinator.coordinator/tls.crt",
        )
        check_promise(status == 0, f"exit status {status}: {output}")
