"""Expected: if the manifest moves a signer to a host that it has used before, and whose directory
has been deleted since, the ceremony creates a directory for that host, or refuses the change.

With `--control` the second move is to a third host.
"""

from support.assertions import IS_CONTROL, check_promise, require
from support.ceremony import EXAMPLE_MANIFEST, Ceremony, CommandError

FIRST_HOST, SECOND_HOST = "192.0.2.11", "192.0.2.14"


def test_return_to_earlier_host_creates_no_directory() -> None:
    last_host = "192.0.2.15" if IS_CONTROL else FIRST_HOST
    with Ceremony() as ceremony:
        ceremony.deploy_and_sign(EXAMPLE_MANIFEST)
        ceremony.copy_to_workstation("alice", FIRST_HOST, "signer.alice")
        ceremony.deploy_and_sign(EXAMPLE_MANIFEST.replace(FIRST_HOST, SECOND_HOST))
        ceremony.run_setup_script(FIRST_HOST, "nestsig process stop hosts/*/*/; rm -r hosts")

        ceremony.copy_to_workstation("alice", SECOND_HOST, "signer.alice")
        try:
            ceremony.create_keys(EXAMPLE_MANIFEST.replace(FIRST_HOST, last_host))
            ceremony.review_bundle()
            ceremony.confirm_bundle()
        except CommandError as error:
            require(not IS_CONTROL, str(error))
            return
        check_promise(
            (ceremony.get_workstation("alice") / f"hosts/{last_host}/signer.alice").exists(),
            "the only replica has no directory:\n" + ceremony.installations["alice", "alice"],
        )
