"""Expected: each session that `GetSession` returns is in `ListSessions`, also after a crash.

Sessions and a burst of reservations in a tree of 30 signers complete at once after one signer's
short pause, so one insertion exceeds 512 KiB. The leader is killed when a follower with a slow disk
has written 400 KB at once. With `--control`, it is killed after the calls have been answered.
"""

import os
import signal
import time
from pathlib import Path

import pytest

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.concurrency import start_thread
from support.disk_faults import FaultyDisk
from support.listings import list_session_ids
from support.processes import get_process, suspend_process, wait_for_leader

pytestmark = pytest.mark.under_load

SIGNER_NAMES = [f"s{index}" for index in range(30)]
RESERVATION_COUNT = 400
SESSION_COUNT = 20
TIME_LIMIT_S = 70
LARGE_WRITE_BYTES = 400_000


def read_written_bytes(process):
    return int(Path(f"/proc/{process['pid']}/io").read_text().split()[3])


def wait_for_large_write(process, timeout_s):
    deadline, written_bytes = time.monotonic() + timeout_s, read_written_bytes(process)
    while time.monotonic() < deadline:
        time.sleep(0.001)
        previous_bytes, written_bytes = written_bytes, read_written_bytes(process)
        if written_bytes - previous_bytes > LARGE_WRITE_BYTES:
            return True
    return False


def run_round(cluster, disks, id_prefix):
    """Return the IDs of the round's sessions, once all members are ready again."""
    members, signer = cluster.find_processes("coordinator"), get_process(cluster, "s0")
    leader_index = wait_for_leader(members)
    leader, follower = members[leader_index], members[leader_index - 1]
    session_ids = [f"{id_prefix}-{index}" for index in range(SESSION_COUNT)]

    def reserve_nonces(suffix):
        ids = [f"{id_prefix}-{suffix}-{index}" for index in range(RESERVATION_COUNT)]
        nonces = [{"nonce_id": nonce_id, "tree": "wide", "channel": 1} for nonce_id in ids]
        body = {"nonces": nonces, "timeout_ms": 4000}
        return cluster.send_request("POST", "/v1/nonce-batches/reserve", body, leader_index)

    reserve_nonces("warm-up")
    suspend_process(signer)
    calls = [start_thread(cluster.sign, name, "t", b"m", leader_index) for name in session_ids]
    calls.append(start_thread(reserve_nonces, "burst"))
    time.sleep(0.25)
    for disk in disks:
        disk.set_faults(sync_delay_ms=100, path_filter="raft-log")
    suspend_process(leader)
    os.kill(signer["pid"], signal.SIGCONT)
    time.sleep(0.05)
    os.kill(leader["pid"], signal.SIGCONT)
    print(id_prefix, "has a large write:", wait_for_large_write(follower, 1))
    if IS_CONTROL:
        [wait_for_answer() for wait_for_answer in calls]
    disks[leader_index].stop_process()
    for disk in disks:
        disk.set_faults()
    [wait_for_answer() for wait_for_answer in calls]
    disks[leader_index].start_process()
    return session_ids


def test_split_insertion_omits_sessions_from_list():
    topology = write_topology(SIGNER_NAMES, {}, {"wide": SIGNER_NAMES, "t": SIGNER_NAMES[:2]})
    with Cluster(topology, "--allow-counterparty", "--coordinators", 3) as cluster:
        members = cluster.find_processes("coordinator")
        disks = [FaultyDisk(cluster, member) for member in members]
        for disk in disks:
            disk.start_process()
            wait_for_leader(members)
        cluster.wait_until_signing("wide")
        deadline, round_index = time.monotonic() + TIME_LIMIT_S / (1 + 3 * IS_CONTROL), 0
        while time.monotonic() < deadline:
            round_index += 1
            session_ids = run_round(cluster, disks, f"round{round_index}")
            leader_index = wait_for_leader(members)
            signed_ids = {
                session_id
                for session_id in session_ids
                if "signature" in cluster.sign(session_id, "t", b"m", leader_index)
            }
            require(signed_ids, "no repeat was signed")
            time.sleep(1)
            omitted_ids = signed_ids - set(list_session_ids(cluster, leader_index))
            check_promise(
                not omitted_ids,
                f"in round {round_index}, the list omits {len(omitted_ids)} of "
                f"{len(signed_ids)} signed sessions",
            )
