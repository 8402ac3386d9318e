"""Expected: if the owners correct a coordinator's host in the manifest after the keys were created,
and before anyone has confirmed, the ceremony gives a deployment that signs.

With `--control` the manifest is correct from the start, and the first steps are only repeated.
"""

import pytest

from support.assertions import IS_CONTROL, check_promise
from support.ceremony import (
    COORDINATOR_MEMBER,
    EXAMPLE_MANIFEST,
    THREE_MEMBERS,
    Ceremony,
    replace_once,
)


@pytest.mark.parametrize("member_count", [1, 3])
def test_corrected_coordinator_host_gets_no_store(member_count: int) -> None:
    members = THREE_MEMBERS if member_count == 3 else COORDINATOR_MEMBER
    manifest = replace_once(EXAMPLE_MANIFEST, COORDINATOR_MEMBER, members)
    with Ceremony() as ceremony:
        ceremony.create_keys(manifest if IS_CONTROL else manifest.replace("0.31", "0.131"))
        ceremony.deploy_manifest(manifest)
        check_promise(
            ceremony.wait_for_signature(timeout_s=20),
            f"the tree does not sign after:\n{ceremony.installations['operator', 'operator']}\n"
            + ceremony.read_log_tail("192.0.2.31", "coordinator.coordinator", 2),
        )
