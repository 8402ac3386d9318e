"""Expected: a replica that is created from a backup during a freeze starts frozen, although the
backup precedes the freeze and its witness is new. With `--control` it is created before the freeze.
"""

from support.assertions import IS_CONTROL, check_promise, require
from support.deployment import Deployment
from support.manual_replicas import add_replica, can_sign_in_treasury


def test_replica_starts_beside_frozen_sibling():
    with Deployment() as deployment:

        def run_script(script):
            status, output = deployment.run_script("bob", script)
            require(status == 0, output)

        def start_replica():
            add_replica(deployment, 2)
            run_script('curl -fs --retry 30 --retry-delay 1 --retry-all-errors "$HOST:9111/ready"')

        for heading in ("The ceremony", "Add a tree"):
            deployment.run_section("deployment", heading)
        if IS_CONTROL:
            start_replica()
        run_script("nestsig freeze --config signer/config.toml")
        if not IS_CONTROL:
            # The replica stays frozen, but its copy lacks the file, as an older backup does.
            run_script("rm signer/frozen")
            start_replica()
        run_script("nestsig process stop signer")
        check_promise(not can_sign_in_treasury(deployment, 3), "the new replica signs")
        run_script("nestsig unfreeze --config signer-2/config.toml")
        require(can_sign_in_treasury(deployment, 30), "the resumed replica does not sign")
