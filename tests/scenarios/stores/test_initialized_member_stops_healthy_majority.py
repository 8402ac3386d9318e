"""Fault: a starting member sends its history before it has read its store ID. If an operator has
run `store init` on one member's new disk, its start makes the two healthy members mark themselves
as diverged, for good.

Expected (docs/replication.md): three members tolerate the failure of one, and members of different
stores never mix. With `--control`, the member starts on an empty directory.
"""

import shutil
import signal
import time

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.concurrency import wait_until
from support.config import get_config_path, get_store_directory
from support.processes import is_ready, read_metric, restart_with_log, stop_process

MAX_START_COUNT = 20


def test_initialized_member_stops_healthy_majority():
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        first, member, third = cluster.find_processes("coordinator")
        expected = cluster.sign("payment", "t", b"1")
        require("signature" in expected, f"{expected}")

        def count_diverged_members():
            return sum(read_metric(process, "nestsig_raft_diverged") for process in (first, third))

        start_count = 0
        while start_count < MAX_START_COUNT and not count_diverged_members():
            start_count += 1
            stop_process(member, signal.SIGKILL)
            shutil.rmtree(get_store_directory(member), ignore_errors=True)
            if not IS_CONTROL:
                run_command("store", "init", "--config", get_config_path(member))
            restart_with_log(cluster, member)
            time.sleep(0.8)
        diverged_count = count_diverged_members()

        # The operator corrects the mistake.
        stop_process(member, signal.SIGKILL)
        shutil.rmtree(get_store_directory(member), ignore_errors=True)
        restart_with_log(cluster, member)
        wait_until(lambda: all(map(is_ready, (first, member, third))), 8)
        actual = cluster.sign("payment", "t", b"1")
    check_promise(
        actual == expected and not diverged_count,
        f"after {start_count} starts, {diverged_count} healthy members have diverged, and a "
        f"recorded session answers {describe_answer(actual)}",
    )
