"""Fault: the volume with a coordinator's audit log is full, and a client looks up
many sessions.

Expected (docs/operations.md, Audit logs): lookups succeed while the log fails, so that channels can
close. With `--control`, the client looks up few sessions.
"""

import asyncio
import shutil
import subprocess
import tempfile
from pathlib import Path

from support.api import count_answers, describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path
from support.http2 import create_clients, send_at_rate
from support.processes import restart_with_log, stop_process

# Their lines exceed the volume.
SESSION_COUNT = 1000


def test_distinct_lookups_fill_audit_spool():
    volume = Path(tempfile.mkdtemp())
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=132k", "tmpfs", volume], check=True)
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        paths = [f"/v1/sessions/commitment-{index}" for index in range(SESSION_COUNT)]
        body = {"tree": "t", "message": "00", "timeout_ms": 20000}
        [client] = create_clients(cluster)
        answers = asyncio.run(send_at_rate(client, 500, [("PUT", path, body) for path in paths]))
        require(all("signature" in answer for answer in answers), f"{count_answers(answers)}")
        stop_process(coordinator)
        config_path = get_config_path(coordinator)
        text = config_path.read_text()
        config_path.write_text(f'{text}\n[audit_log]\nfile = "{volume}/audit.jsonl"\n')
        restart_with_log(cluster, coordinator)

        def look_up_session(path):
            return describe_answer(cluster.send_request("GET", path))

        require(wait_until(lambda: look_up_session(paths[0]) == "signed", 15), "no lookup works")
        subprocess.run(["dd", "if=/dev/zero", f"of={volume}/filler"], capture_output=True)
        require(shutil.disk_usage(volume).free == 0, "the volume is not full")
        requests = [("GET", path, None) for path in paths[: 100 if IS_CONTROL else -1]]
        [client] = create_clients(cluster)
        asyncio.run(send_at_rate(client, 500, requests))
        check_promise(
            wait_until(lambda: look_up_session(paths[-1]) == "signed", 5),
            f"the lookup of a signed session answers {look_up_session(paths[-1])}",
        )
