"""Expected: `ceremony next --confirm` creates no key. That also holds on a host to which a
directory has moved, where docs/ceremony.md says to run it, if the new manifest drops that replica.

With `--control` the manifest adds the new replica, and keeps the old one.
"""

from support.assertions import IS_CONTROL, check_promise
from support.ceremony import ALICE_REPLICA, EXAMPLE_MANIFEST, Ceremony, replace_once

NEW_REPLICA = ALICE_REPLICA.replace("192.0.2.11", "192.0.2.14")


def test_confirm_on_host_creates_signer_key() -> None:
    replicas = f"{ALICE_REPLICA}, {NEW_REPLICA}" if IS_CONTROL else NEW_REPLICA
    with Ceremony() as ceremony:
        ceremony.deploy_and_sign(EXAMPLE_MANIFEST)
        ceremony.copy_to_workstation("alice", "192.0.2.11", "signer.alice")
        ceremony.deploy_manifest(replace_once(EXAMPLE_MANIFEST, ALICE_REPLICA, replicas))

        machine = ceremony.get_machine("192.0.2.11")
        key_paths = set(machine.rglob("*.key*"))
        _, output = ceremony.run_script(
            "192.0.2.11",
            "cp $PUBLIC/ceremony.toml $PUBLIC/ceremony.bundle .; "
            f"nestsig ceremony next --owner alice --confirm {ceremony.code}",
        )
        new_paths = sorted(
            str(p.relative_to(machine)) for p in set(machine.rglob("*.key*")) - key_paths
        )
        check_promise(not new_paths, f"it created {new_paths}, and printed:\n{output}")
