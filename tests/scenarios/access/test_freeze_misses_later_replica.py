"""Expected: `freeze` on the machine of any one replica stops the signer, or fails. `--control` runs
it beside the first replica instead of the second.

Fault: an owner follows the manual's "Add a replica" twice. `init replica` adds the third address to
the first replica's descriptor, but not to the second's. No witness carries the freeze further,
because the manual gives each replica its own, and `freeze` ignores the addresses in
`[replication]`.
"""

import time

import pytest

from support.assertions import IS_CONTROL, check_promise, require
from support.deployment import Deployment
from support.manual_replicas import add_replica, can_sign_in_treasury


@pytest.mark.parametrize("shares_reservations", [False, True])
def test_freeze_misses_later_replica(shares_reservations):
    with Deployment() as deployment:
        for heading in ("The ceremony", "Add a tree"):
            deployment.run_section("deployment", heading)
        for number in (2, 3):
            add_replica(deployment, number)
        if shares_reservations:
            deployment.run_section("deployment", "Share reservations")
            restart = "nestsig process restart signer signer-2 signer-3"
            require(deployment.run_script("bob", restart)[0] == 0, "the restart failed")
            time.sleep(3)
        require(can_sign_in_treasury(deployment, 30), "the tree does not sign")

        directory = "signer" if IS_CONTROL else "signer-2"
        status, output = deployment.run_script(
            "bob", f"nestsig freeze --config {directory}/config.toml"
        )
        time.sleep(5)
        # An honest coordinator sends only a few sessions past the frozen replicas while they run.
        require(
            deployment.run_script("bob", "nestsig process stop signer signer-2")[0] == 0, "stop"
        )
        time.sleep(1)
        signed_count = sum(deployment.sign_message(tree="treasury")[0] == 0 for _ in range(5))
    check_promise(
        status != 0 or signed_count == 0,
        f"freeze exited with 0 ({output!r}), but the third replica signs {signed_count} of 5",
    )
