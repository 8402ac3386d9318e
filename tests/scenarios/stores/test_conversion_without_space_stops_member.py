"""Expected: an upgraded member without the space to convert its Raft log answers lookups, as one
with a full disk does. With enough space it converts the log, also after a kill during the
conversion.

The free space exceeds what a start needs, and is less than the log. With `--control`, the disk is
full.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from stores.test_upgrade_accepts_older_copy import build_upgrade_commands
from support.api import sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import create_two_signer_cluster
from support.commands import BINARY, find_release, run_setup_command
from support.concurrency import wait_until
from support.processes import is_ready, read_log_tail, restart_with_log, stop_process
from support.store_witnesses import start_processes

OLD_BINARY = find_release("21bc6881")
pytestmark = [pytest.mark.under_load, pytest.mark.skipif(not OLD_BINARY, reason="needs 21bc6881")]

MIN_LOG_BYTES = 40 << 20
FREE_BYTES = 20 << 20


def sum_file_sizes(directory, pattern="*"):
    return sum(path.stat().st_size for path in directory.rglob(pattern) if path.is_file())


@known_issue
def test_conversion_without_space_stops_member():
    cluster = create_two_signer_cluster("--coordinators", 3)
    cluster.command[0] = OLD_BINARY
    with cluster:
        members = cluster.find_processes("coordinator")
        store = Path(members[0]["data_dir"], "store")
        signature = sign_until_recorded(cluster, "earlier")
        bench = [OLD_BINARY, "bench", "--cluster", cluster.cluster_file, "--tree", "t"]
        for _ in range(12):
            if sum_file_sizes(store / "raft-log") < MIN_LOG_BYTES:
                cluster.spawn([*bench, "--rate", "12000", "--duration-s", "5"]).wait()
        # A restart empties RocksDB's write-ahead logs.
        for is_started_again in (True, False):
            for member in members:
                stop_process(member)
            start_processes(cluster, members if is_started_again else [])
        for command in build_upgrade_commands(cluster):
            run_setup_command(*command)
        log_bytes = sum_file_sizes(store / "raft-log")
        require(log_bytes > FREE_BYTES * 1.2, f"the log has only {log_bytes} bytes")

        copy = store.rename(store.with_name("copy"))
        store.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", store], check=True)
        subprocess.run(["cp", "-a", f"{copy}/.", store], check=True)
        status = os.statvfs(store)
        with open(store / "filler", "wb") as filler:
            free_bytes = 0 if IS_CONTROL else FREE_BYTES
            os.posix_fallocate(filler.fileno(), 0, status.f_bavail * status.f_frsize - free_bytes)
        for member in members:
            member["command"][0] = BINARY
        child, *_ = [restart_with_log(cluster, member) for member in members]

        def has_signature():
            return cluster.send_request("GET", "/v1/sessions/earlier").get("signature") == signature

        is_answering = wait_until(has_signature, 15)
        failure = (
            f"its exit status is {child.poll()}, and its log says {read_log_tail(members[0], 1)}"
        )
        child.kill()
        child.wait()

        (store / "filler").unlink()
        written_bytes = sum_file_sizes(store / "raft-log")
        child = restart_with_log(cluster, members[0])
        wait_until(
            lambda: sum_file_sizes(store / "raft-log") > written_bytes + (4 << 20), 10, 0.002
        )
        child.send_signal(signal.SIGKILL)
        child.wait()
        print("killed before the conversion's end:", (store / "raft-log/CURRENT").exists())
        started_at = time.monotonic()
        restart_with_log(cluster, members[0])
        wait_until(lambda: not (store / "raft-log/CURRENT").exists(), 30, 0.01)
        print(f"converted {log_bytes} bytes after {time.monotonic() - started_at:.2f} s")
        is_recovered = wait_until(lambda: all(map(is_ready, members)) and has_signature(), 30)
        check_promise(is_recovered, f"with space: {read_log_tail(members[0], 2)}")
        check_promise(is_answering, f"the member answers no lookup: {failure}")
