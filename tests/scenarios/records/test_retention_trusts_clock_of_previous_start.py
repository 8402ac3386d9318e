"""Expected: a wrong system time deletes nothing early, and new IDs are signed once it is corrected.

The coordinator restarts with its clock two days ahead, and restarts again to enable a retention
period of one day. With `--control`, the clock is correct.
"""

import subprocess
import time
from pathlib import Path

from records.test_retention_starts_with_clock_ahead import SOURCE
from support.api import create_uuid7, describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import set_store_options
from support.processes import restart_with


def test_retention_trusts_clock_of_previous_start():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        library, jump_file = (Path(cluster.directory.name) / name for name in ("clock.so", "jump"))
        command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"]
        subprocess.run(command, input=SOURCE, text=True, check=True)
        session_id = create_uuid7()

        def restart_coordinator():
            environment = {"LD_PRELOAD": str(library), "CLOCK_JUMP_FILE": str(jump_file)}
            restart_with(cluster, coordinator, subprocess.DEVNULL, environment=environment)
            cluster.wait_until_signing("t")

        def look_up_session():
            return describe_answer(cluster.send_request("GET", f"/v1/sessions/{session_id}"))

        require("signature" in cluster.sign(session_id, "t", b"m"), "no signature")
        if not IS_CONTROL:
            jump_file.touch()
        restart_coordinator()
        time.sleep(1)
        set_store_options(coordinator, retention_s=86400)
        restart_coordinator()
        wait_until(lambda: look_up_session() == "expired", 8)
        jump_file.unlink(missing_ok=True)
        restart_coordinator()
        answers = [look_up_session(), describe_answer(cluster.sign(create_uuid7(), "t", b"m"))]
        check_promise(
            answers == ["signed"] * 2,
            f"with the clock corrected, the confirmed ID and a new one answer {answers}",
        )
