"""Expected: an owner's own edits stay (docs/ceremony.md). A signer whose owner has named an
approver in its `[policy]`, as docs/approver.md says, signs nothing without that approver, also
after the ceremony has moved it to a new host. The ceremony may instead refuse the change.

With `--control` the change of the manifest adds a client, and moves no replica.
"""

from support.assertions import IS_CONTROL, check_promise, require
from support.ceremony import EXAMPLE_MANIFEST, Ceremony, replace_once
from support.concurrency import wait_until

# No approver runs at this address, so the signer approves nothing.
APPROVER_POLICY = 'kind = "approver"\nname = "bob-approver"\naddress = "127.0.0.1:7500"'


def test_new_replica_drops_edited_policy() -> None:
    with Ceremony() as ceremony:
        ceremony.deploy_and_sign(EXAMPLE_MANIFEST)
        path = ceremony.get_machine("192.0.2.12") / "hosts/192.0.2.12/signer.bob/config.toml"
        path.write_text(replace_once(path.read_text(), 'kind = "allow-all"', APPROVER_POLICY))
        ceremony.run_setup_script("192.0.2.12", f"nestsig process reload {path.parent}")
        require(wait_until(lambda: ceremony.sign_message()[0], 10), "the policy has no effect")

        ceremony.copy_to_workstation("bob", "192.0.2.12", "signer.bob")
        if IS_CONTROL:
            manifest = (
                EXAMPLE_MANIFEST + 'audit = { owner = "operator", calls = ["get-session"] }\n'
            )
        else:
            manifest = replace_once(EXAMPLE_MANIFEST, '"192.0.2.12"', '"192.0.2.17"')
        ceremony.try_manifest(manifest)
        check_promise(
            not ceremony.wait_for_signature(timeout_s=8),
            "the tree signs without the approver. The review was:\n" + ceremony.reviews["bob"],
        )
