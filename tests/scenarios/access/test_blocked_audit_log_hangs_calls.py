"""Fault: a coordinator whose audit log is blocked stays ready, and answers no session or lookup. A
write lease on the file blocks its writer, as a hung disk does.

Expected: every call is answered, and the coordinator reports the failure. With `--control` there is
no lease.
"""

import collections
import fcntl
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nestsig
from support.api import get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import is_ready, read_metric, restart_and_wait
from support.python_client import create_client


def test_blocked_audit_log_hangs_calls():
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        coordinator = cluster.find_processes("coordinator")[0]
        config, audit_log = (
            get_config_path(coordinator),
            Path(coordinator["data_dir"]) / "audit.jsonl",
        )
        config.write_text(config.read_text() + '\n[audit_log]\nfile = "audit.jsonl"\n')
        restart_and_wait(cluster, coordinator)
        require(
            wait_until(lambda: "signature" in cluster.sign("recorded", "t", bytes(32)), 10),
            "no signature",
        )
        client = create_client(cluster)

        def look_up_session(_):
            try:
                return type(client.get_session("recorded")).__name__
            except nestsig.NestsigError as error:
                return type(error).__name__

        audit_log.rename(audit_log.with_suffix(".1"))
        with open(audit_log, "w") as leased_file:
            if not IS_CONTROL:
                fcntl.fcntl(leased_file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            http_answers = {
                "sign": cluster.sign("new", "t", bytes(32), timeout_ms=500),
                "lookup": cluster.send_request("GET", "/v1/sessions/recorded"),
            }
            unanswered = [
                name
                for name, answer in http_answers.items()
                if get_error_code(answer) == "transport"
            ]
            lookups = collections.Counter(ThreadPoolExecutor(128).map(look_up_session, range(768)))
            # A write counts as blocked after 1 s, and the calls above take less.
            wait_until(lambda: not is_ready(coordinator), 1)
            health = {
                "ready": is_ready(coordinator),
                "audit_log_failing": read_metric(coordinator, "nestsig_audit_log_failing"),
            }
        client.close()
    check_promise(
        not unanswered and lookups == {"Session": 768},
        f"unanswered HTTP calls: {unanswered}; the library's lookups: {dict(lookups)}",
    )
    check_promise(health == {"ready": IS_CONTROL, "audit_log_failing": not IS_CONTROL}, f"{health}")
