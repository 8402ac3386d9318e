"""Expected: a frozen signer signs nothing until `unfreeze`, also after the ceremony has moved it to
a new host with other witnesses. The ceremony may instead refuse the change.

With `--control` the new replica keeps the signer's witnesses, which freeze it.
"""

from support.assertions import IS_CONTROL, check_promise, require
from support.ceremony import ALICE_REPLICA, EXAMPLE_MANIFEST, Ceremony, replace_once


def test_new_replica_lifts_freeze() -> None:
    witnesses = '"witness-1", "witness-2"' if IS_CONTROL else '"witness-3", "witness-4"'
    new_replica = f'{{ host = "192.0.2.14", witnesses = [{witnesses}] }}'
    with Ceremony() as ceremony:
        ceremony.deploy_and_sign(EXAMPLE_MANIFEST)
        ceremony.run_setup_script(
            "192.0.2.11", "nestsig freeze --config hosts/*/signer.alice/config.toml"
        )
        require(ceremony.sign_message()[0] != 0, "the frozen signer signs")

        # The directory from which the new replica gets its key has the file `frozen`.
        ceremony.copy_to_workstation("alice", "192.0.2.11", "signer.alice")
        ceremony.try_manifest(replace_once(EXAMPLE_MANIFEST, ALICE_REPLICA, new_replica))
        check_promise(
            not ceremony.wait_for_signature(timeout_s=8),
            "the tree signs although nobody has run `unfreeze`. The review was:\n"
            + ceremony.reviews["alice"],
        )
