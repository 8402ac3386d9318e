"""Expected: a command that generates an ID tells it even without a result, so that the user can
repeat the call or release the reservation.

The coordinator is paused. `sign --json` times out, and `nonce reserve` is killed.
"""

import json
import os
import signal
import subprocess
import time

from support.assertions import check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import BINARY, run_nestsig
from support.processes import suspend_process


def test_cli_omits_generated_id():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        options = ["--cluster", cluster.cluster_file, "--tree", "t", "--json"]
        suspend_process(coordinator)
        result = run_nestsig("sign", *options, "--message", "00", "--timeout-ms", 200)
        command = [BINARY, "nonce", "reserve", *options, "--channel", "1"]
        reservation = cluster.spawn(command, stderr=subprocess.PIPE, text=True)
        time.sleep(1.5)
        reservation.kill()
        os.kill(coordinator["pid"], signal.SIGCONT)
        answer, notice = json.loads(result.stdout), reservation.stderr.read()
    require("error" in answer, f"expected an error, got {answer}")
    session_id = answer.get("session_id")
    check_promise(session_id and session_id in result.stderr, f"no session ID in {answer}")
    check_promise(notice.startswith("reserving nonce "), f"no nonce ID in {notice!r}")
