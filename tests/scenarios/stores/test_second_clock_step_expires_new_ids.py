"""Expected: a wrong clock can delay expiry, but never advance it (docs/storage.md, Retention).

Just after retention was enabled, the clock that a client shares with the coordinator is a day ahead
for 3 s, far less than `retention_s`. It is corrected, and retention works. Later, only the
coordinator's clock is a day ahead, again for 3 s. With `--control`, the first error is omitted.
"""

import subprocess
import time
from pathlib import Path

from support.api import create_uuid7, describe_answer, wait_for_horizon
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import create_two_signer_cluster
from support.commands import compile_preload
from support.processes import read_metric, restart_with

RETENTION_S = 16
CLOCK_ERROR_S = 86_400
ERROR_DURATION_S = 3


@known_issue
def test_second_clock_step_expires_new_ids():
    with create_two_signer_cluster("--retention-s", RETENTION_S) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        jump_path = Path(cluster.directory.name) / "jump"
        environment = {
            "LD_PRELOAD": str(compile_preload("clock_jump")),
            "CLOCK_JUMP_FILE": str(jump_path),
            "CLOCK_JUMP_S": str(CLOCK_ERROR_S),
        }
        restart_with(cluster, coordinator, subprocess.DEVNULL, environment=environment)
        cluster.wait_until_signing("t")
        if not IS_CONTROL:
            jump_path.touch()
            for _ in range(10 * ERROR_DURATION_S):
                cluster.sign(create_uuid7(time.time() + CLOCK_ERROR_S), "t", b"m", timeout_ms=200)
                time.sleep(0.1)
            jump_path.unlink()
        wait_for_horizon(cluster, coordinator)
        cluster.wait_until_signing("t")
        session_id = create_uuid7()
        require("signature" in cluster.sign(session_id, "t", b"m"), "a new ID is not signed")

        jump_path.touch()
        time.sleep(ERROR_DURATION_S)
        jump_path.unlink()
        cluster.wait_until_signing("t")
        recorded = describe_answer(cluster.sign(session_id, "t", b"m"))
        new = describe_answer(cluster.sign(create_uuid7(), "t", b"m"))
        lead_s = read_metric(coordinator, "nestsig_store_horizon_seconds") - time.time()
        check_promise(
            lead_s < 1 - RETENTION_S and new == "signed",
            f"the horizon is {lead_s:.0f} s ahead of the true time; a session that was signed "
            f"before the step answers {recorded}, and a new ID answers {new}",
        )
