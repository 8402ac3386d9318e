"""Expected: a wrong clock can delay expiry, but never advance it (docs/storage.md, Retention), and
a list omits only the sessions that docs/session-history.md names.

The coordinator's system time is a minute behind while it signs a session with a current UUIDv7. The
clock is corrected, and the client lists the tree's sessions. With `--control`, the time is correct.
"""

import subprocess
import time
from pathlib import Path

from support.api import create_uuid7, describe_answer, wait_for_horizon
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import compile_preload
from support.processes import restart_with

RETENTION_S = 15
CLOCK_ERROR_S = -60


def test_clock_behind_omits_sessions_from_list():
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
        wait_for_horizon(cluster, coordinator)
        if not IS_CONTROL:
            jump_path.touch()
            time.sleep(1)
        cluster.wait_until_signing("t")
        session_id = create_uuid7()
        require("signature" in cluster.sign(session_id, "t", b"m", channel=7), "it is not signed")
        jump_path.unlink(missing_ok=True)
        cluster.wait_until_signing("t")

        page = cluster.send_request("GET", "/v1/trees/t/sessions?channel=7")
        lookup = describe_answer(cluster.send_request("GET", f"/v1/sessions/{session_id}"))
        require("sessions" in page and lookup == "signed", f"the answers are {page} and {lookup}")
        check_promise(
            [session["session_id"] for session in page["sessions"]] == [session_id],
            f"the session is recorded and younger than retention_s, but its list is {page}",
        )
