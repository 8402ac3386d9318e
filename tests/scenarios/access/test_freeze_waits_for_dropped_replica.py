"""Expected: `freeze` succeeds once no file lists a replica that is gone.

Trigger: the manifest drops one of two replicas. The other reloads, as `--confirm` says, and the
dropped one is stopped afterwards. With `--control` it is stopped first.
"""

import time

from support.assertions import IS_CONTROL, check_promise, require
from support.ceremony import ALICE_REPLICA, EXAMPLE_MANIFEST, Ceremony, replace_once

SIGNER_HOST, DROPPED_HOST = "192.0.2.11", "192.0.2.14"


def test_freeze_waits_for_dropped_replica() -> None:
    with Ceremony() as ceremony:

        def stop_dropped_replica():
            command = f"nestsig process stop hosts/{DROPPED_HOST}/signer.alice"
            ceremony.run_setup_script(DROPPED_HOST, command)

        replicas = f"{ALICE_REPLICA}, {ALICE_REPLICA.replace(SIGNER_HOST, DROPPED_HOST)}"
        ceremony.deploy_and_sign(replace_once(EXAMPLE_MANIFEST, ALICE_REPLICA, replicas))
        if IS_CONTROL:
            stop_dropped_replica()
        ceremony.deploy_and_sign(EXAMPLE_MANIFEST)
        time.sleep(3)
        stop_dropped_replica()
        require(ceremony.wait_for_signature(), "the remaining replica does not sign")
        command = f"nestsig freeze --config hosts/{SIGNER_HOST}/signer.alice/config.toml"
        status, output = ceremony.run_script(SIGNER_HOST, f"{command} || {command}")
        check_promise(status == 0, f"a repeated freeze exits with {status}: {output}")
