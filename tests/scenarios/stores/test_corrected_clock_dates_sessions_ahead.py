"""Expected: a session's `time_ms` is the time of its outcome by the coordinator's clock.

Just after retention was enabled, the clock that a client shares with the coordinator is a day ahead
for 3 s. It is corrected before the session starts. With `--control`, the error is omitted.
"""

import subprocess
import time
from pathlib import Path

from support.api import create_uuid7, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, known_issue
from support.cluster import create_two_signer_cluster
from support.commands import compile_preload
from support.processes import restart_with

RETENTION_S = 30 * 86_400
CLOCK_ERROR_S = 86_400
ERROR_DURATION_S = 3


@known_issue
def test_corrected_clock_dates_sessions_ahead():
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
        time.sleep(3)
        cluster.wait_until_signing("t")

        session_id = create_uuid7()
        sign_until_recorded(cluster, session_id)
        sessions = cluster.send_request("GET", "/v1/trees/t/sessions?page_size=1000")["sessions"]
        [time_ms] = [entry["time_ms"] for entry in sessions if entry["session_id"] == session_id]
        lead_s = time_ms / 1000 - time.time()
    check_promise(abs(lead_s) < 60, f"the session's time_ms is {lead_s:.0f} s ahead of every clock")
