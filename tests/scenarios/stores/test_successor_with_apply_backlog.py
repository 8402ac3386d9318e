"""Fault: one follower's record database is blocked by slow syncs while its log is current, and the
leader gets SIGTERM. The leadership goes to that follower, although the other one is healthy, and
sessions on the healthy member wait for a second transfer.

Expected: one member's slow disk does not stop commits, so with `timeout_ms` 500 the healthy member
signs every session. With `--control` no disk is slow.
"""

import collections
import random
import secrets
import signal
import threading
import time

from support.api import get_error_code
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.config import set_store_options
from support.disk_faults import FaultyDisk
from support.processes import find_leader_index, wait_for_leader


def test_successor_with_apply_backlog():
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        members = cluster.find_processes("coordinator")
        disks = [FaultyDisk(cluster, member) for member in members]
        for disk in disks:
            # The record database is synced ten times per log_retention_s.
            disk.stop_process()
            set_store_options(disk.process, log_retention_s=10)
            disk.start_process()
        for round_index in range(8):
            leader = wait_for_leader(members)
            slow, healthy = random.sample([index for index in range(3) if index != leader], 2)
            disks[slow].set_faults(sync_delay_ms=0 if IS_CONTROL else 10_000, path_filter="store/0")
            results, stop_event = [], threading.Event()

            def send_sessions(stop_event=stop_event, healthy=healthy, results=results):
                while not stop_event.wait(0.02):
                    start_time = time.monotonic()
                    answer = cluster.sign(secrets.token_hex(16), "t", b"m", healthy, timeout_ms=500)
                    results.append((time.monotonic() - start_time, get_error_code(answer)))

            (client := threading.Thread(target=send_sessions)).start()
            time.sleep(2)
            disks[leader].stop_process(signal.SIGTERM)
            time.sleep(0.2)
            successor = find_leader_index(members)
            time.sleep(2)
            stop_event.set()
            client.join()
            codes = collections.Counter(code for _, code in results if code)
            check_promise(
                not codes,
                f"round {round_index + 1}: member {successor} succeeded, member {slow} is "
                f"slow, and the healthy member answered {dict(codes)}",
            )
            disks[slow].set_faults()
            disks[leader].start_process()
        print("the healthy member signed every session during 8 transfers")
