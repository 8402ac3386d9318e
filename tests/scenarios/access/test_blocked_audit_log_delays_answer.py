"""Fault: the first call after a coordinator's audit log has blocked waits 1 s for its line,
whatever its timeout. A write lease on the file blocks its writer, as a hung disk does.

Expected: the call is answered within its timeout and the clients' allowance of 500 ms. With
`--control` there is no lease.
"""

import fcntl
import signal
import time
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.config import append_text, get_config_path
from support.processes import restart_and_wait

TIMEOUT_MS = 300


def test_blocked_audit_log_delays_answer():
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        append_text(get_config_path(coordinator), '\n[audit_log]\nfile = "audit.jsonl"\n')
        restart_and_wait(cluster, coordinator)
        cluster.wait_until_signing("t")
        audit_log = Path(coordinator["data_dir"]) / "audit.jsonl"
        audit_log.rename(audit_log.with_suffix(".1"))
        with open(audit_log, "w") as leased_file:
            if not IS_CONTROL:
                fcntl.fcntl(leased_file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            started_at = time.monotonic()
            answer = cluster.sign("new", "t", bytes(32), timeout_ms=TIMEOUT_MS)
            latency_ms = (time.monotonic() - started_at) * 1000
    check_promise(latency_ms < TIMEOUT_MS + 500, f"after {latency_ms:.0f} ms: {answer}")
