"""Expected: the deployment of docs/ceremony.md can get the three coordinators that
docs/checklist.md and the ceremony's own warning ask for. If the command refuses, it names `store
init`, the way to convert an embedded store.

With `--control` the first manifest already has two coordinators.
"""

from support.assertions import IS_CONTROL, check_promise
from support.ceremony import COORDINATOR_MEMBER, EXAMPLE_MANIFEST, THREE_MEMBERS, Ceremony


def test_ceremony_cannot_add_second_coordinator() -> None:
    members = THREE_MEMBERS.rsplit(", {", 1)[0] if IS_CONTROL else COORDINATOR_MEMBER
    with Ceremony() as ceremony:
        ceremony.deploy_and_sign(EXAMPLE_MANIFEST.replace(COORDINATOR_MEMBER, members))
        ceremony.copy_to_workstation("operator", "192.0.2.31", "coordinator.coordinator")
        error = ceremony.try_manifest(EXAMPLE_MANIFEST.replace(COORDINATOR_MEMBER, THREE_MEMBERS))
        check_promise(error is None or "store init" in error, error)
