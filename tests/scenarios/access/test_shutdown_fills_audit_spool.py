"""Fault: a coordinator whose audit log is on a full disk rejects many calls, and is then
restarted with SIGTERM.

Expected: lookups still return their signature. With `--control`, it rejects few calls.
"""

import contextlib
import subprocess
from pathlib import Path

from support.api import open_connection, send_call
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import append_text, get_config_path
from support.processes import is_ready, restart_with_log, stop_process

BATCH_COUNT = 1 if IS_CONTROL else 30
BATCH = {"nonces": [{"nonce_id": f"{index:0128}"} for index in range(1000)]}


def test_shutdown_fills_audit_spool():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        require("signature" in cluster.sign("payment", "t", b"pay alice"), "no signature")
        stop_process(coordinator)
        volume = Path(coordinator["data_dir"]) / "audit"
        volume.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", volume], check=True)
        append_text(get_config_path(coordinator), '\n[audit_log]\nfile = "audit/audit.jsonl"\n')
        restart_with_log(cluster, coordinator)
        cluster.wait_until_signing("t")
        with contextlib.suppress(OSError):
            (volume / "filler").write_bytes(bytes(8 << 20))
        with contextlib.closing(open_connection(cluster)) as connection:
            for _ in range(BATCH_COUNT):
                send_call(connection, "POST", "/v1/nonce-batches/query", BATCH)
        require(wait_until(lambda: not is_ready(coordinator), 10), "the audit log does not fail")
        stop_process(coordinator)
        restart_with_log(cluster, coordinator)

        def look_up_session():
            return cluster.send_request("GET", "/v1/sessions/payment")

        for _ in range(20):
            check_promise(
                wait_until(lambda: "signature" in look_up_session(), 15),
                f"the lookup answers {look_up_session()}",
            )
