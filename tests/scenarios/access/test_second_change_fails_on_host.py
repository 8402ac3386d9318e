"""Expected: an owner whose only node has moved to its host can follow docs/ceremony.md for one
change, and later for a second that adds a replica. `--confirm` on the host then installs, and
creates no key.

With `--control` there is no first change.
"""

from support.assertions import IS_CONTROL, check_promise
from support.ceremony import EXAMPLE_MANIFEST, Ceremony, replace_once

REPLICA = '{ host = "192.0.2.12", witnesses = ["witness-3", "witness-4"] }'
# `bob` owns only its signer.
MANIFEST = replace_once(
    EXAMPLE_MANIFEST, 'witness-3 = { owner = "bob"', 'witness-3 = { owner = "carol"'
)


def test_second_change_fails_on_host() -> None:
    with Ceremony() as ceremony:
        ceremony.deploy_and_sign(MANIFEST)
        if not IS_CONTROL:
            ceremony.deploy_manifest(
                replace_once(MANIFEST, "[trees]\n", '[trees]\ntreasury = ["alice", "bob"]\n')
            )
        ceremony.copy_to_workstation("bob", "192.0.2.12", "signer.bob")
        replicas = f"{REPLICA}, {REPLICA.replace('192.0.2.12', '192.0.2.17')}"
        error = ceremony.try_manifest(replace_once(ceremony.manifest, REPLICA, replicas))
        key_paths = list(ceremony.get_machine("192.0.2.12").rglob("signer.key.age"))
        check_promise(error is None and len(key_paths) == 1, f"{len(key_paths)} key files; {error}")
