"""Fault: the followers' syncs stall once, for 2 s, while the leader is stopped with SIGTERM. After
the stall, both members are healthy, but neither campaigns for four times its length. The store is
unavailable for about 8 s more, unless the third member returns.

Expected (H1, H6): two healthy members of three elect a leader within a few `election_timeout_ms`.
8f30687 needs 0.1 s. With `--control`, no sync stalls.
"""

import secrets
import signal
import time

from support.assertions import IS_CONTROL, check_promise, require
from support.bench import start_bench
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.disk_faults import FaultyDisk
from support.processes import is_ready, wait_for_leader

STALL_S = 2
MAX_ELECTION_S = 3


def test_ended_disk_stall_delays_election():
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        members = cluster.find_processes("coordinator")
        disks = [FaultyDisk(cluster, member) for member in members]
        for disk in disks:
            disk.stop_process(signal.SIGTERM)
            disk.start_process()
            require(wait_until(lambda: all(map(is_ready, members)), 20), "not ready")
        start_bench(cluster, "t", 100, 60)
        for _ in range(3):
            time.sleep(1)
            leader_index = wait_for_leader(members)
            follower_indexes = [index for index in range(3) if index != leader_index]
            if not IS_CONTROL:
                for index in follower_indexes:
                    disks[index].set_faults(sync_delay_ms=600_000)
            disks[leader_index].stop_process(signal.SIGTERM)
            time.sleep(STALL_S)
            for disk in disks:
                disk.set_faults()

            start_time = time.monotonic()
            wait_until(
                lambda index=follower_indexes[0]: (
                    "signature"
                    in cluster.sign(secrets.token_hex(8), "t", b"probe", index, timeout_ms=300)
                ),
                6 * STALL_S,
            )
            election_s = time.monotonic() - start_time
            check_promise(
                election_s < MAX_ELECTION_S,
                f"the first session was signed {election_s:.1f} s after a stall of {STALL_S} "
                "s had ended",
            )
            disks[leader_index].start_process()
            require(wait_until(lambda: all(map(is_ready, members)), 20), "not ready")
