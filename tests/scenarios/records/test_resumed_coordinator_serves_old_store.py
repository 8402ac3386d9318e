"""Expected: a coordinator serves nothing from the store in an older memory snapshot.

After the snapshot, one session is signed and another is erased. The coordinator then resumes from
the snapshot while the signers are paused, alone or with the store witnesses. With `--control`, it
is restarted instead.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import compile_preload
from support.concurrency import wait_until
from support.processes import restart_with, stop_process
from support.store_witnesses import find_store_witnesses, signal_processes

pytestmark = pytest.mark.parametrize("pauses_witnesses", [False, True])


def check_resumption(preload_name, pauses_witnesses):
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        pid_path = Path(cluster.directory.name) / "snapshot.pid"
        environment = {
            "LD_PRELOAD": str(compile_preload(preload_name)),
            "WORKLOAD_SNAPSHOT_PID": str(pid_path),
        }
        restart_with(cluster, coordinator, subprocess.DEVNULL, environment=environment)
        cluster.wait_until_signing("t")
        require("signature" in cluster.sign("revoked", "t", b"m"), "no signature")
        time.sleep(1)
        os.kill(coordinator["pid"], signal.SIGRTMIN + 1)
        require(
            wait_until(lambda: pid_path.exists() and pid_path.stat().st_size, 10),
            "no snapshot was taken",
        )
        cluster.wait_until_signing("t")
        require("signature" in cluster.sign("payment", "t", b"m"), "no signature")
        require(cluster.send_request("DELETE", "/v1/sessions/revoked").get("erased"), "no erasure")

        cluster.kill_process(coordinator)
        signal_processes(cluster.find_processes("signer"), signal.SIGSTOP)
        if pauses_witnesses:
            signal_processes(find_store_witnesses(cluster), signal.SIGSTOP)
        coordinator["pid"] = int.from_bytes(pid_path.read_bytes(), sys.byteorder)
        if IS_CONTROL:
            # The suspended copy holds the store's lock.
            stop_process(coordinator, signal.SIGKILL)
            cluster.restart_process(coordinator)
        else:
            os.kill(coordinator["pid"], signal.SIGRTMIN + 2)

        def look_up_session(session_id):
            return describe_answer(cluster.send_request("GET", f"/v1/sessions/{session_id}"))

        require(
            wait_until(lambda: look_up_session("payment") != "transport", 15),
            "the coordinator does not answer",
        )
        payment, revoked = look_up_session("payment"), look_up_session("revoked")
    check_promise(
        payment != "not_found" and revoked != "signed",
        f"the confirmed session answers {payment}, and the erased one {revoked}",
    )


def test_resumed_coordinator_serves_old_store(pauses_witnesses: bool) -> None:
    check_resumption("memory_snapshot", pauses_witnesses)


def test_coordinator_restored_with_its_clocks_serves_old_store(pauses_witnesses: bool) -> None:
    check_resumption("machine_snapshot", pauses_witnesses)
