"""Fault: step 4 of "A lost store" sends the operator to "A full disk" if `store.lost` is a link.
Its target, `large-volume/store`, still holds the lost store, which that block links in place of the
live one.

Expected (docs/runbook.md): repeating a block loses nothing, so a session that was confirmed before
the move is still served. With `--control`, the lost store's directory is gone.
"""

import shutil
import time

from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.deployment import Deployment, read_blocks


def test_moving_restored_store_deletes_it():
    with Deployment() as deployment:
        directory = deployment.root / "operator"
        deployment.run_section("deployment", "The ceremony")
        deployment.run_section("runbook", "A full disk")
        deployment.run_section("runbook", "What to back up")
        if IS_CONTROL:
            shutil.rmtree(directory / "large-volume/store")
        else:
            for path in (directory / "large-volume/store").glob("MANIFEST-*"):
                path.unlink()
        deployment.run_section("runbook", "A lost store")
        require(deployment.run_script("operator", "mv coordinator/store.lost .")[0] == 0, "mv")
        require(deployment.sign_message("--session-id payment")[0] == 0, "no signature")
        time.sleep(0.3)

        [(_, script)] = read_blocks("runbook", "A full disk")
        script = script.replace("--retry 60", "--retry 5")
        status, output = deployment.run_script("operator", script)
        require(status == 0, output)
        is_served = wait_until(
            lambda: deployment.sign_message("--session-id payment --recorded-only")[0] == 0, 5
        )
        is_in_store = (
            '"payment"'
            in (
                deployment.run_script(
                    "operator", "nestsig store export --directory coordinator/store"
                )[1]
            )
        )
        log_line = (directory / "coordinator.log").read_text().splitlines()[-1]
    check_promise(
        is_served or is_in_store,
        f"the block exited with {status}, and coordinator/store lacks a confirmed session: "
        f"{log_line!r}",
    )
