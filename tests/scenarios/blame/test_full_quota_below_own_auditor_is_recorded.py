"""A full nonce quota is no evidence of a fault, also below a group with its own audit key.

The signer `c` of the group `g` has `nonces.pooled = 128`. At 300 sessions per second, it holds each
request for 2.5 s during 4 s, as a slow device does, and keeps answering heartbeats. Sessions may be
late, but none may be recorded as `failed`. With --control the group keeps the coordinator's audit
key. The script needs the `fault-injection` build.
"""

import asyncio
import re
import time
from pathlib import Path

import pytest

from support.api import count_answers, get_error_code
from support.assertions import IS_CONTROL, check_promise
from support.cluster import Cluster, write_topology
from support.commands import run_nestsig
from support.concurrency import start_thread
from support.config import get_config_path
from support.http2 import create_clients, create_sessions, send_at_rate
from support.processes import get_process, reload_process

pytestmark = pytest.mark.under_load


def test_full_quota_below_own_auditor_is_recorded():
    with Cluster(write_topology(list("abc"), {"g": ["b", "c"]}, {"t": ["a", "g"]})) as cluster:
        auditor_directory, signer = (
            Path(cluster.directory.name) / "auditor",
            get_process(cluster, "c"),
        )
        audit_key = run_nestsig("audit", "create", "--dir", auditor_directory).stdout.strip()
        for process in [] if IS_CONTROL else [get_process(cluster, name) for name in "gbc"]:
            path = Path(process["data_dir"]) / "enrollments.jsonl"
            path.write_text(
                re.sub(
                    r'"audit_public_key":"\w+"',
                    f'"audit_public_key":"{audit_key}"',
                    path.read_text(),
                )
            )
            reload_process(process)
        cluster.kill_process(signer)
        config_text = re.sub(
            r"(?ms)^\[nonces].*?(?=^\[|\Z)", "", get_config_path(signer).read_text()
        )
        get_config_path(signer).write_text(config_text + "\n[nonces]\npooled = 128\n")
        cluster.restart_process(signer)
        cluster.wait_until_signing("t")
        wait_for_answers = start_thread(
            asyncio.run, send_at_rate(create_clients(cluster)[0], 300, create_sessions("s", 3000))
        )
        time.sleep(2)
        cluster.inject_fault("c", "hold", "--probability", 1, "--delay-ms", 2500)
        time.sleep(4)
        cluster.inject_fault("c", "clear")
        answers = wait_for_answers()
        culprits = [
            answer["error"]["culprits"][0]
            for answer in answers
            if get_error_code(answer) == "failed"
        ]
        reports = {
            run_nestsig(
                "audit", "open", "--dir", auditor_directory, "--report", culprit["sealed_report"]
            ).stdout.strip()
            for culprit in culprits[:20]
            if "sealed_report" in culprit
        }
    check_promise(
        not culprits,
        f"outcomes: {count_answers(answers)}; opened reports of recorded failures: "
        f"{sorted(reports)}",
    )
