"""Expected: repeating a session ID returns the same signature, also after the manifest has changed
the coordinator's `name`. The ceremony may refuse that change, as it refuses another `store.kind`.

With `--control` the manifest states the default name.
"""

import json

from support.assertions import IS_CONTROL, check_promise, require
from support.ceremony import EXAMPLE_MANIFEST, Ceremony, replace_once


def test_renamed_coordinator_signs_id_again() -> None:
    name = "coordinator" if IS_CONTROL else "coordinator-2"
    with Ceremony() as ceremony:
        ceremony.deploy_and_sign(EXAMPLE_MANIFEST)
        status, first_output = ceremony.sign_message(options="--session-id payment-1 --json")
        require(status == 0, first_output)

        ceremony.run_setup_script("192.0.2.31", "nestsig process stop hosts/*/coordinator.*/")
        manifest = replace_once(
            EXAMPLE_MANIFEST, "[coordinator]", f'[coordinator]\nname = "{name}"'
        )
        if error := ceremony.try_manifest(manifest):
            require(not IS_CONTROL, error)
            return
        require(ceremony.wait_for_signature() or not IS_CONTROL, "the tree does not sign")
        status, output = ceremony.sign_message(options="--session-id payment-1 --json")
        check_promise(
            status != 0 or json.loads(output)["signature"] == json.loads(first_output)["signature"],
            f"payment-1 has two signatures:\n{first_output}\n{output}\n"
            f"{ceremony.reviews['operator']}\n{ceremony.installations['operator', 'operator']}",
        )
