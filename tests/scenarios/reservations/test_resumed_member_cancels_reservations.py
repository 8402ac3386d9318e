"""Expected: a coordinator of a replicated or embedded store that resumes from a snapshot of its
memory and disk gives no ID a second answer, and loses no reservation.

The snapshot is taken while reservations wait for a stopped signer. The original then answers them,
and signs a session. The embedded store's current disk is brought back afterwards, as the manual
says. With `--control`, the coordinator is restarted on the snapshot's disk instead.
"""

import ctypes
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from support.api import describe_answer, get_error_code, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import count_states, reserve_nonce
from support.cluster import create_two_signer_cluster
from support.commands import compile_preload
from support.concurrency import start_thread, wait_until
from support.config import get_store_directory
from support.processes import (
    get_process,
    is_ready,
    is_running,
    restart_with,
    restart_with_log,
    stop_process,
)

CALL_COUNT = 10
SIGNER_OUTAGE_S = 0.25
SYS_PIDFD_GETFD = 438


class DiskSnapshot:
    """The files below `directory`, and the offsets at which the process `pid` has them open."""

    def __init__(self, directory, pid):
        self.directory, self.offsets = directory, {}
        self.files = {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}
        pidfd = os.pidfd_open(pid)
        for link in Path(f"/proc/{pid}/fd").iterdir():
            if link.readlink() in self.files:
                descriptor = ctypes.CDLL(None).syscall(SYS_PIDFD_GETFD, pidfd, int(link.name), 0)
                self.offsets[descriptor] = os.lseek(descriptor, 0, os.SEEK_CUR)

    def restore_files(self):
        for path in [path for path in self.directory.rglob("*") if path.is_file()]:
            if path not in self.files:
                path.unlink()
        for path, content in self.files.items():
            path.write_bytes(content)
        for descriptor, offset in self.offsets.items():
            os.lseek(descriptor, offset, os.SEEK_SET)
            os.close(descriptor)


@pytest.mark.parametrize("member_count", [3, 1])
def test_resumed_member_cancels_reservations(member_count):
    options = ("--allow-counterparty", "--coordinators", member_count)
    with create_two_signer_cluster(*options) as cluster:
        members, signer = cluster.find_processes("coordinator"), get_process(cluster, "a")
        coordinator, store = members[0], get_store_directory(members[0])
        pid_path, current = (
            Path(cluster.directory.name) / "snapshot.pid",
            store.with_name("current"),
        )
        library = compile_preload("memory_snapshot")
        environment = {"LD_PRELOAD": str(library), "WORKLOAD_SNAPSHOT_PID": str(pid_path)}
        restart_with(cluster, coordinator, subprocess.DEVNULL, environment=environment)
        require(wait_until(lambda: all(map(is_ready, members)), 20), "a member is not ready")
        cluster.wait_until_signing("t")
        time.sleep(1)

        stop_process(signer, signal.SIGKILL)
        names = [f"n{index}" for index in range(CALL_COUNT)]
        calls = [start_thread(reserve_nonce, cluster, name, timeout_ms=20_000) for name in names]
        time.sleep(SIGNER_OUTAGE_S)
        os.kill(coordinator["pid"], signal.SIGRTMIN + 1)
        require(
            wait_until(lambda: pid_path.exists() and pid_path.stat().st_size, 10, 0.005), "no copy"
        )
        copy_pid = int.from_bytes(pid_path.read_bytes(), sys.byteorder)
        disk = DiskSnapshot(store.resolve(), copy_pid)
        cluster.restart_process(signer)
        nonce_ids = [
            name for name, call in zip(names, calls, strict=False) if "public_nonce" in call()
        ]
        require(nonce_ids, "no nonce was reserved")
        signature = sign_until_recorded(cluster, "payment")

        cluster.kill_process(coordinator)
        shutil.copytree(store, current)
        disk.restore_files()
        coordinator["pid"] = copy_pid
        if IS_CONTROL:
            stop_process(coordinator, signal.SIGKILL)
            restart_with_log(cluster, coordinator)
        else:
            os.kill(copy_pid, signal.SIGRTMIN + 2)
        seen_answers, deadline = set(), time.monotonic() + 8
        while time.monotonic() < deadline:
            lookup = cluster.send_request("GET", "/v1/sessions/payment")
            for answer in (lookup, cluster.sign("payment", "t", b"m")):
                seen_answers.add(describe_answer(answer))
                check_promise(
                    answer.get("signature") == signature
                    or get_error_code(answer) in ("transport", "overloaded", "outcome_unknown"),
                    f"the signed session answers {answer}",
                )
        print("the copy answers", seen_answers, "and runs:", is_running(coordinator))
        if member_count == 1:
            if is_running(coordinator):
                cluster.kill_process(coordinator)
            shutil.rmtree(store)
            current.rename(store)
            restart_with_log(cluster, coordinator)
            cluster.wait_until_signing("t")
        states = count_states(cluster, nonce_ids, member_count - 1)
        check_promise(not states["lost"], f"the states are {states}")
