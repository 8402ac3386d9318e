"""Fault: the volume with a coordinator's store and audit log is full, and a client
looks up one session 30,000 times. The coordinator then restarts.

Expected (docs/operations.md, Audit logs): lookups work, also after a restart.
With `--control`, there are 1,000 lookups.
"""

import asyncio
import subprocess
import tempfile
from pathlib import Path

from support.api import count_answers
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path
from support.http2 import create_clients, send_at_rate
from support.processes import restart_with_log, stop_process

SESSION_PATH = "/v1/sessions/commitment"


def test_full_disk_exhausts_audit_spool():
    volume = Path(tempfile.mkdtemp())
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=48m", "tmpfs", volume], check=True)
    with create_two_signer_cluster("--store-dir", volume) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        require("signature" in cluster.sign("commitment", "t", b"m"), "no signature")
        stop_process(coordinator)
        config_path = get_config_path(coordinator)
        text = config_path.read_text()
        config_path.write_text(f'{text}\n[audit_log]\nfile = "{volume}/audit.jsonl"\n')
        restart_with_log(cluster, coordinator)
        cluster.wait_until_signing("t")
        subprocess.run(["dd", "if=/dev/zero", f"of={volume}/filler"], capture_output=True)

        answers = []
        for _ in range(1 if IS_CONTROL else 30):
            [client] = create_clients(cluster)
            answers += asyncio.run(send_at_rate(client, 4000, [("GET", SESSION_PATH, None)] * 1000))
        stop_process(coordinator)
        restart_with_log(cluster, coordinator)
        wait_until(lambda: "signature" in cluster.send_request("GET", SESSION_PATH), 15)
        answer = cluster.send_request("GET", SESSION_PATH)
    check_promise(
        "signature" in answer,
        f"the lookups answer {count_answers(answers)}, and one after the restart {answer}",
    )
