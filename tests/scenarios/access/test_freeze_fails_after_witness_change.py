"""Expected: `freeze` succeeds while every process runs.

Trigger: the manifest gives a signer another witness. The former one reloads first, and then no
longer admits the signer. With `--control` the signer reloads first.
"""

import time

from support.assertions import IS_CONTROL, check_promise, require
from support.ceremony import ALICE_REPLICA, EXAMPLE_MANIFEST, Ceremony, replace_once

SIGNER_HOST, SIGNER_PATH = "192.0.2.11", "hosts/192.0.2.11/signer.alice"


def test_freeze_fails_after_witness_change() -> None:
    with Ceremony() as ceremony:
        ceremony.deploy_and_sign(EXAMPLE_MANIFEST)
        new_replica = ALICE_REPLICA.replace("witness-2", "witness-3")
        ceremony.create_keys(replace_once(EXAMPLE_MANIFEST, ALICE_REPLICA, new_replica))
        ceremony.review_bundle()
        ceremony.confirm_bundle()
        if IS_CONTROL:
            ceremony.run_setup_script(SIGNER_HOST, f"nestsig process reload {SIGNER_PATH}")
            time.sleep(3)
        ceremony.start_nodes()
        require(ceremony.wait_for_signature(), "the changed deployment does not sign")
        command = f"nestsig freeze --config {SIGNER_PATH}/config.toml"
        status, output = ceremony.run_script(SIGNER_HOST, f"{command} || {command}")
        check_promise(status == 0, f"a repeated freeze exits with {status}: {output}")
