"""Fault: a running coordinator does not notice that its write-ahead log, or its whole store
directory, was deleted. It stays ready, and keeps answering with signatures that it syncs to an
unlinked file. All of them are lost at the next restart.

Expected: within 12 s it stops signing, or the sessions that it signs after that time survive a
restart. With `--control` nothing is deleted. With `directory` the whole directory is deleted
instead of its `*.log` files.
"""

import os
import shutil
import signal
import time

import pytest

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_store_directory
from support.processes import is_ready, is_running, read_log_tail, restart_with_log

DETECTION_TIMEOUT_S = 12


@pytest.mark.parametrize("variant", ["default", "directory"])
def test_signs_after_store_is_deleted(variant):
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        cluster.wait_until_signing("t")
        directory = get_store_directory(coordinator)
        if variant == "directory":
            shutil.rmtree(directory)
        elif not IS_CONTROL:
            for path in directory.glob("*.log"):
                path.unlink()
        time.sleep(DETECTION_TIMEOUT_S)
        was_ready = is_ready(coordinator)
        answers = {
            f"payment-{index}": cluster.sign(f"payment-{index}", "t", b"first")
            for index in range(10)
        }
        signatures = {
            session_id: answer["signature"]
            for session_id, answer in answers.items()
            if "signature" in answer
        }
        if is_running(coordinator):
            os.kill(coordinator["pid"], signal.SIGTERM)
            require(
                wait_until(lambda: not is_running(coordinator), 10), "the coordinator did not exit"
            )
        restarted = restart_with_log(cluster, coordinator)
        wait_until(lambda: restarted.poll() is not None or is_ready(coordinator), 10)
        lost_ids = [
            session_id
            for session_id, signature in signatures.items()
            if cluster.send_request("GET", f"/v1/sessions/{session_id}").get("signature")
            != signature
        ]
        log_line = read_log_tail(coordinator, 1)
    check_promise(
        not lost_ids,
        f"{DETECTION_TIMEOUT_S} s after the deletion, ready={was_ready} and "
        f"{len(signatures)} sessions were signed; "
        f"{len(lost_ids)} are gone after SIGTERM and a restart: {log_line[-170:]}",
    )
