"""Fault: a coordinator answers before it writes the call's audit line, so SIGKILL, which is also
the first command of the runbook's "A lost store", loses the latest lines. Step 3 of that section
relies on the log to list the IDs that could get a second signature.

Expected: every ID whose signature a client received is in the audit log. With `--control`, the
coordinator is killed 1 s after the last answer.
"""

import signal
import time

from support.api import open_connection, send_call
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import is_ready, restart_with_log, stop_process


def test_crash_loses_audit_lines():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        config_path, signed_ids = get_config_path(coordinator), []
        config_path.write_text(config_path.read_text() + '\n[audit_log]\nfile = "audit.jsonl"\n')
        stop_process(coordinator)
        for round_index in range(3):
            restart_with_log(cluster, coordinator)
            require(wait_until(lambda: is_ready(coordinator), 15), "not ready")
            connection = open_connection(cluster)
            for session_id in (f"session-{round_index}-{index}" for index in range(50)):
                signed_ids += [session_id] * (
                    "signature"
                    in send_call(
                        connection,
                        "PUT",
                        f"/v1/sessions/{session_id}",
                        {"tree": "t", "message": "00"},
                    )
                )
            time.sleep(IS_CONTROL)
            stop_process(coordinator, signal.SIGKILL)
        text = config_path.with_name("audit.jsonl").read_text()
    missing_ids = [session_id for session_id in signed_ids if f'"{session_id}"' not in text]
    require(len(signed_ids) > 100, "too few signatures")
    check_promise(
        not missing_ids,
        f"after 3 crashes, the audit log lacks {len(missing_ids)} of {len(signed_ids)} IDs "
        "that got a signature",
    )
