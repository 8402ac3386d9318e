"""Expected: `store recover` loses only records that never reached the survivor. An ID that the
survivor had recorded answers `conflict` or `expired`, and gets no second signature.

Trigger: with retention, the other two members are lost while the survivor receives a snapshot. The
transfer has deleted expired records, but has not stored their horizon. With `--control` they are
lost before the transfer.
"""

import contextlib
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.api import create_uuid7, get_error_code, open_connection, send_call
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.concurrency import wait_until
from support.config import get_config_path, get_store_directory, set_store_options
from support.processes import is_ready, restart_with_log

pytestmark = pytest.mark.under_load


def test_recover_after_partial_snapshot_forgets_horizon():
    with create_two_signer_cluster("--coordinators", 3, "--retention-s", 12) as cluster:
        members = cluster.find_processes("coordinator")
        for member in members:
            cluster.kill_process(member)
            set_store_options(member, log_retention_s=1)
            restart_with_log(cluster, member)
        require(wait_until(lambda: all(map(is_ready, members)), 20), "a member is not ready")
        (*others, survivor), session_id = members, create_uuid7()
        require("signature" in cluster.sign(session_id, "t", b"pay alice", 2), "no signature")
        time.sleep(1)
        cluster.kill_process(survivor)

        def record_sessions(thread_index):
            """Give the snapshot several pages."""
            connection = open_connection(cluster)
            for index in range(1000):
                send_call(
                    connection,
                    "PUT",
                    f"/v1/sessions/{'z' * 100}{thread_index}-{index}",
                    {"tree": "t", "message": "00"},
                )

        with ThreadPoolExecutor(32) as pool:
            list(pool.map(record_sessions, range(32)))
        require(
            wait_until(
                lambda: (
                    get_error_code(cluster.send_request("GET", f"/v1/sessions/{session_id}"))
                    == "expired"
                ),
                30,
            ),
            "no expiry",
        )
        if not IS_CONTROL:
            restart_with_log(cluster, survivor)
            store, deadline, size = get_store_directory(survivor), time.monotonic() + 20, 0
            while size < 200_000:
                require(time.monotonic() < deadline, "the survivor received no snapshot page")
                with contextlib.suppress(FileNotFoundError):
                    size = sum(
                        path.stat().st_size
                        for path in store.rglob("*")
                        if path.suffix in (".log", ".sst")
                    )
            os.kill(survivor["pid"], signal.SIGSTOP)
        for member in members:
            if member["pid"]:
                cluster.kill_process(member)

        status, _ = run_command(
            "store", "recover", "--config", get_config_path(survivor), "--accept-data-loss"
        )
        for member in others:
            shutil.rmtree(get_store_directory(member))
        for member in members:
            restart_with_log(cluster, member)
        is_serving = wait_until(lambda: all(map(is_ready, members)), 10)
        time.sleep(1.5)
        answer = cluster.sign(session_id, "t", b"pay bob", 2)
        check_promise(
            is_serving and "signature" not in answer,
            f"recover exited with {status}; ready: {is_serving}; "
            "an ID that the survivor had recorded, with another message: "
            f"{get_error_code(answer) or 'a second signature'}",
        )
