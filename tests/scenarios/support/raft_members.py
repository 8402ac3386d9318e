"""Forks, partitions and restarts of a replicated store."""

import collections
import contextlib
import json
import shutil
import signal
import subprocess
import time
from pathlib import Path

from support.api import describe_answer, open_connection
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_command, run_setup_command
from support.concurrency import start_thread, wait_until
from support.config import get_config_path, get_listen_address, get_store_directory
from support.processes import (
    is_ready,
    read_log_tail,
    read_metric,
    restart_with_log,
    stop_process,
    suspend_process,
    wait_for_leader,
)
from support.store_witnesses import start_processes
from support.tcp_proxy import parse_port

FIRST_GROUP_ID = 7000
OBSERVATION_S = 12
REJOIN_TIMEOUT_S = 30
# Whether a member rejoins depends on the time of its start, within a period of 1.5 s.
DOWNTIMES_S = (0, 0.25, 0.5, 0.75, 1, 1.25)


def has_diverged(member):
    """Return False for a process that does not answer."""
    with contextlib.suppress(OSError):
        return read_metric(member, "nestsig_raft_diverged") == 1
    return False


def list_member_reports(member):
    command = ("store", "members", "--json", "--config", get_config_path(member))
    return json.loads(run_setup_command(*command))


def check_majority_survives_return(cluster, change_idle_store):
    """Member 0 is down while `change_idle_store(members)` runs on members 1 and 2.

    Member 2 then stops, and member 1 returns to its disk from before that change. Members 0 and 1
    rejoin and record a session, before member 2 starts again. With `--control`, no disk is old.
    """
    members = lagging, restored, missing = cluster.find_processes("coordinator")
    store, copy = get_store_directory(restored), Path(cluster.directory.name, "copy")
    cluster.wait_until_signing("t")
    has_equal_logs = wait_until(
        lambda: len({report["last_log_index"] for report in list_member_reports(lagging)}) == 1, 15
    )
    require(has_equal_logs, "the logs differ")
    stop_process(lagging, signal.SIGKILL)
    stop_process(restored)
    shutil.copytree(store, copy)
    start_processes(cluster, [restored])
    require(wait_until(lambda: is_ready(missing), 15), "two members do not serve")

    change_idle_store(members)

    stop_process(missing, signal.SIGKILL)
    stop_process(restored, signal.SIGKILL)
    if not IS_CONTROL:
        shutil.rmtree(store)
        shutil.copytree(copy, store)
    for member in (lagging, restored):
        restart_with_log(cluster, member)
    # A store may also wait for its third member.
    if not wait_until(lambda: is_ready(restored), 10):
        restart_with_log(cluster, missing)
    answers = []

    def sign_session():
        answers.append(cluster.sign("confirmed", "t", b"m", 1))
        return "signature" in answers[-1]

    require(wait_until(sign_session, 20), f"the rejoined members do not sign: {answers[-1]}")
    confirmed = answers[-1]

    if not missing["pid"]:
        restart_with_log(cluster, missing)
    wait_until(lambda: any(map(has_diverged, members)) or is_ready(missing), 15)
    wait_until(lambda: has_diverged(lagging) and has_diverged(restored), 3)
    has_recovered = wait_until(sign_session, 15)
    flags = list(map(has_diverged, members))
    check_promise(
        has_recovered and answers[-1] == confirmed and not any(flags[:2]),
        f"with all members running, the confirmed session answers {describe_answer(answers[-1])}, "
        f"and nestsig_raft_diverged is {flags}\n"
        + "\n".join(read_log_tail(member, 1) for member in members),
    )


def check_rejoin_without_silent_members(member_count, silent_count):
    with create_two_signer_cluster("--coordinators", member_count) as cluster:
        members = cluster.find_processes("coordinator")
        cluster.wait_until_signing("t")
        leader = members[wait_for_leader(members)]
        followers = [member for member in members if member is not leader]
        for member in followers[:silent_count]:
            suspend_process(member)
        running = [leader, *followers[silent_count:]]
        for downtime_s in DOWNTIMES_S:
            restarted = running[wait_for_leader(running) - 1]
            cluster.kill_process(restarted)
            time.sleep(downtime_s)
            restart_with_log(cluster, restarted)
            if not wait_until(lambda: is_ready(restarted), REJOIN_TIMEOUT_S):  # noqa: B023
                answer = cluster.sign("session", "t", b"m", leader["replica"])
                report = run_command("store", "members", "--config", get_config_path(restarted))[1]
                check_promise(
                    "signature" in answer,
                    f"{len(running)} of {member_count} members run with current disks, but after "
                    f"{REJOIN_TIMEOUT_S} s a session answers {describe_answer(answer)}\n{report}",
                )


def restart_under_own_group_ids(cluster):
    """Let nftables tell the members' sockets apart. Return the members, the leader first."""
    members = cluster.find_processes("coordinator")
    for member in members:
        stop_process(member)
    for member in members:
        group_id = str(FIRST_GROUP_ID + member["replica"])
        restart_with_log(cluster, member, ["setpriv", "--regid", group_id, "--keep-groups"])
    leader_index = wait_for_leader(members)
    return members[leader_index:] + members[:leader_index]


def block_connections(pairs):
    """Drop the packets of the connections from the first member of each pair to the second."""
    rules = ["add table inet partition"]
    rules.append("add chain inet partition output { type filter hook output priority 0; }")
    rules += [
        f"add rule inet partition output meta skgid {FIRST_GROUP_ID + source['replica']} "
        f"tcp dport {parse_port(get_listen_address(target))} drop"
        for source, target in pairs
    ]
    subprocess.run(["nft", "-f", "-"], input="\n".join(rules), text=True, check=True)


def count_answers_until(cluster, index, deadline):
    """Count the sessions' answers, and whether each has the header `nestsig-unavailable`."""
    counts = collections.Counter()
    with contextlib.closing(open_connection(cluster, index)) as connection:
        while time.monotonic() < deadline:
            body = json.dumps({"tree": "t", "message": "00", "timeout_ms": 1000})
            connection.request("PUT", f"/v1/sessions/s{counts.total()}", body)
            response = connection.getresponse()
            has_header = response.getheader("nestsig-unavailable") is not None
            counts[describe_answer(json.loads(response.read())), has_header] += 1
            time.sleep(0.2)
    return counts


def check_readiness_is_true(cluster, observed, working):
    """While `working` signs, `observed` must either sign too, or say that it cannot."""
    time.sleep(3)
    is_signing = wait_until(
        lambda: "signature" in cluster.sign("majority", "t", b"m", working["replica"]), 15
    )
    require(is_signing, "the majority does not sign")
    deadline, samples = time.monotonic() + OBSERVATION_S, []
    wait_for_answers = start_thread(count_answers_until, cluster, observed["replica"], deadline)
    while time.monotonic() < deadline:
        samples.append(is_ready(observed))
        time.sleep(0.05)
    answers = wait_for_answers()
    is_serving = answers["signed", False] > answers.total() / 2
    check_promise(
        is_serving or (not any(samples) and all(has_header for _, has_header in answers)),
        f"the follower is ready in {sum(samples)} of {len(samples)} samples; its answers, and "
        f"whether they have the header: {dict(answers)}",
    )
