"""Expected: a revocation reaches every replica of the node, so a revoked coordinator gets no
further signature. `--control` revokes the key at both replicas.

Fault: only peers carry a revocation to a sibling. The manual's "Add a replica" gives each replica
its own witness, so their only common peer is the parent, which is the revoked one.
"""

import time

from support.assertions import IS_CONTROL, check_promise, require
from support.deployment import Deployment
from support.manual_replicas import add_replica, can_sign_in_treasury


def test_revocation_misses_other_replica():
    with Deployment() as deployment:
        for heading in ("The ceremony", "Add a tree"):
            deployment.run_section("deployment", heading)
        add_replica(deployment, 2)
        require(can_sign_in_treasury(deployment, 30), "the tree does not sign")

        for directory in ["signer", "signer-2"] if IS_CONTROL else ["signer"]:
            status, output = deployment.run_script(
                "bob",
                f"nestsig certificate revoke --dir {directory} "
                f"--certificate ../public/coordinator.crt\nnestsig process reload {directory}",
            )
            require(status == 0, output)
        time.sleep(10)
        signed_count = sum(deployment.sign_message(tree="treasury")[0] == 0 for _ in range(5))
    check_promise(
        signed_count == 0, f"10 s after its revocation, the coordinator signs {signed_count} of 5"
    )
