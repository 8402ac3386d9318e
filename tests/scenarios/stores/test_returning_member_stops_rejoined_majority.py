"""While one member is down, the other two commit a session that no store witness receives. One of
those two is killed or paused. The other restarts with a disk that lacks only that commit, and
rejoins with the first. Then the missing member returns with its intact disk.

Expected: only the returning member stops, and it serves again once its directory is emptied. With
`--control`, no disk is old.
"""

import contextlib
import json
import os
import shutil
import signal
from pathlib import Path

from support.api import is_signed
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.concurrency import start_thread, wait_until
from support.config import copy_live_directory, get_config_path, get_store_directory
from support.processes import (
    is_ready,
    read_metric,
    restart_with_log,
    stop_process,
    suspend_process,
)
from support.store_witnesses import (
    find_store_witnesses,
    signal_processes,
    start_processes,
)


def has_diverged(member):
    """Return False for a process that does not answer."""
    with contextlib.suppress(OSError):
        return read_metric(member, "nestsig_raft_diverged") == 1
    return False


def wait_for_equal_logs(members):
    """Return the last log index of `members`, once they agree on it and one of them leads."""
    ids, reports = [member["replica"] for member in members], []

    def are_logs_equal():
        command = ("store", "members", "--json", "--config", get_config_path(members[0]))
        reports[:] = [each for each in json.loads(run_setup_command(*command)) if each["id"] in ids]
        has_leader = any(each["phase"] == "leader" for each in reports)
        return has_leader and len({each["last_log_index"] for each in reports}) == 1

    require(wait_until(are_logs_equal, 15), f"the logs differ: {reports}")
    return reports[0]["last_log_index"]


def rejoin_with_old_disk(cluster, stop_member):
    """Apply `stop_member` to the last member, which alone keeps an unconfirmed commit."""
    members = lagging, restored, missing = cluster.find_processes("coordinator")
    witnesses, copy = find_store_witnesses(cluster), Path(cluster.directory.name, "copy")
    cluster.wait_until_signing("t")
    wait_for_equal_logs(members)
    stop_process(lagging, signal.SIGKILL)
    index = wait_for_equal_logs([restored, missing])
    require(wait_until(lambda: is_ready(missing), 15), "two members do not serve")
    copy_live_directory(get_store_directory(restored), copy)

    # A restart of a paused witness discards the checkpoints that it has not read.
    signal_processes(witnesses, signal.SIGSTOP)
    start_thread(cluster.sign, "unconfirmed", "t", b"1", 2)
    is_applied = wait_until(lambda: read_metric(missing, "nestsig_raft_applied_index") > index, 15)
    require(is_applied, "nothing was committed")
    stop_member(missing)
    for process in (restored, *witnesses):
        stop_process(process, signal.SIGKILL)
    if not IS_CONTROL:
        shutil.rmtree(get_store_directory(restored))
        shutil.copytree(copy, get_store_directory(restored))
    start_processes(cluster, [*witnesses, lagging, restored])
    return members


def check_stopped_members(members):
    has_settled = wait_until(lambda: has_diverged(members[2]) or IS_CONTROL, 15)
    require(has_settled, "the returning member has not noticed the fork")
    flags = list(map(has_diverged, members))
    check_promise(flags == [False, False, not IS_CONTROL], f"stopped members: {flags}")


def test_returning_member_stops_rejoined_majority() -> None:
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        members = rejoin_with_old_disk(cluster, cluster.kill_process)
        answer = cluster.sign("confirmed", "t", b"2", timeout_ms=4000)
        require("signature" in answer, f"the rejoined members do not sign: {answer}")

        restart_with_log(cluster, members[2])
        check_stopped_members(members)
        stop_process(members[2])
        shutil.rmtree(get_store_directory(members[2]))
        start_processes(cluster, members[2:])
        for replica in range(3):
            repeat = cluster.sign("confirmed", "t", b"2", replica, timeout_ms=4000)
            check_promise(repeat == answer, f"member {replica} answers {repeat}")


def test_resumed_member_makes_witnesses_refuse_idle_store() -> None:
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        members = rejoin_with_old_disk(cluster, suspend_process)
        os.kill(members[2]["pid"], signal.SIGCONT)
        check_stopped_members(members)
        is_refused = wait_until(lambda: not is_ready(members[0]), 10)
        check_promise(not is_refused and is_signed(cluster, "t"), "the store serves nothing")
