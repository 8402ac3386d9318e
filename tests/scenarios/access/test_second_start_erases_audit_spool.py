"""Fault: a coordinator whose audit log is on a full disk is not ready, and is started a second time
by mistake. The running process later crashes.

Expected: the log gets a line for each lookup that returned the signature. With `--control`, there
is no second start.
"""

import contextlib
import signal
import subprocess
import threading
import time
from pathlib import Path

from support.api import open_connection, send_call
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import start_thread, wait_until
from support.config import append_text, get_config_path
from support.processes import is_ready, restart_and_wait, restart_with_log, stop_process


def test_second_start_erases_audit_spool():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        # The session precedes the log, so only lookups write its ID there.
        require("signature" in cluster.sign("payment", "t", b"pay alice"), "no signature")
        volume = Path(coordinator["data_dir"]) / "audit"
        volume.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", volume], check=True)
        append_text(get_config_path(coordinator), '\n[audit_log]\nfile = "audit/audit.jsonl"\n')
        restart_and_wait(cluster, coordinator)
        with contextlib.suppress(OSError):
            (volume / "filler").write_bytes(bytes(65 << 20))
        is_done = threading.Event()

        def repeat_lookup():
            connection, signature_count = open_connection(cluster), 0
            while not is_done.wait(0.002):
                answer = send_call(connection, "GET", "/v1/sessions/payment")
                signature_count += "signature" in answer
            return signature_count

        clients = [start_thread(repeat_lookup) for _ in range(4)]
        require(wait_until(lambda: not is_ready(coordinator), 10), "the audit log does not fail")
        time.sleep(2)
        if not IS_CONTROL:
            second = subprocess.run(coordinator["command"], capture_output=True, timeout=20)
            require(second.returncode == 1, f"the second process: {second}")
        time.sleep(2)
        is_done.set()
        signature_count = sum(get_count() for get_count in clients)

        stop_process(coordinator, signal.SIGKILL)
        (volume / "filler").unlink()
        restart_with_log(cluster, coordinator)
        cluster.wait_until_signing("t")
        line_count = (volume / "audit.jsonl").read_text().count('"payment"')
    check_promise(
        line_count >= signature_count,
        f"{signature_count} lookups returned the signature, and the log has {line_count} lines",
    )
