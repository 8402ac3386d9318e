"""Expected (docs/operations.md: SIGHUP reloads): a node survives `process reload` at any time after
`process start` has returned.

Fault: a script runs the two commands in a row on a busy core. `--control` waits 0.5 s between them.
"""

import os
import subprocess

from support.assertions import IS_CONTROL, check_promise, known_issue
from support.concurrency import wait_until
from support.deployment import Deployment
from support.processes import is_ready

MAX_ATTEMPT_COUNT = 30


@known_issue
def test_reload_after_start_kills_node():
    with Deployment() as deployment:
        deployment.run_section("deployment", "The ceremony")
        os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
        busy_loop = subprocess.Popen(["sh", "-c", "while :; do :; done"])
        delay = "sleep 0.5; " if IS_CONTROL else ""
        script = f"nestsig process restart witness; {delay}nestsig process reload witness"
        witness = deployment.get_process("bob-witness", 9100)
        try:
            for attempt in range(MAX_ATTEMPT_COUNT):
                status, output = deployment.run_script("bob-witness", script)
                check_promise(
                    wait_until(lambda: is_ready(witness), 10),
                    f"attempt {attempt} exited with {status}, and the node is down: {output!r}",
                )
        finally:
            busy_loop.kill()
