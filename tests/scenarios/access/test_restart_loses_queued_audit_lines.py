"""Fault: a coordinator's audit log loses its directory, and a session is submitted. The coordinator
is stopped by a signal, and started after the directory is created again. It also finds the spool of
release 21bc6881.

Expected: the session has no record, since its line was lost, and a repeat signs with a line. The
spool's line moves to the log once. With `--control`, the log keeps its directory.
"""

import json
import signal
from pathlib import Path

import pytest

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.config import append_text, get_config_path
from support.processes import restart_and_wait, restart_with_log, stop_process

SPOOLED_LINE = '{"version":1,"time":"2027-01-05T00:00:00Z","session_id":"spooled","outcome":"ok"}\n'


@pytest.mark.parametrize("signal_name", ["SIGTERM", "SIGKILL"])
def test_restart_loses_queued_audit_lines(signal_name: str) -> None:
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        log_directory = Path(coordinator["data_dir"]) / "audit"
        log_directory.mkdir()
        append_text(get_config_path(coordinator), '\n[audit_log]\nfile = "audit/audit.jsonl"\n')
        restart_and_wait(cluster, coordinator)
        cluster.wait_until_signing("t")
        if not IS_CONTROL:
            log_directory.rename(log_directory.with_name("rotated"))
        answers = [cluster.sign("payment", "t", b"pay alice")]
        stop_process(coordinator, signal.Signals[signal_name])
        log_directory.mkdir(exist_ok=True)
        spool_path = log_directory.with_name("store.bookmark.audit")
        spool_path.write_bytes(SPOOLED_LINE.encode() + bytes(1000))
        restart_with_log(cluster, coordinator)
        cluster.wait_until_signing("t")
        answers.append(cluster.send_request("GET", "/v1/sessions/payment"))
        answers.append(cluster.sign("payment", "t", b"pay alice"))
        lines = map(json.loads, (log_directory / "audit.jsonl").read_text().splitlines())
        signed_ids = [line["session_id"] for line in lines if line["outcome"] == "ok"]
        has_spool = spool_path.exists()
    expected = ["signed"] * 3 if IS_CONTROL else ["outcome_unknown", "not_found", "signed"]
    check_promise(list(map(describe_answer, answers)) == expected, f"the answers are {answers}")
    check_promise(
        "payment" in signed_ids and signed_ids.count("spooled") == 1 and not has_spool,
        f"the log has lines for {signed_ids}, and the spool exists: {has_spool}",
    )
