"""The scenarios that show how the load is divided among replicas.

The tree is a chain of three groups. All their first replicas share one core, and all their second
replicas another, so those two cores limit the rate.
"""

from __future__ import annotations

import os
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from cluster import Cluster, start_cluster
from held_rate import search_held_rate
from measurement import SETTINGS, measure_load, print_seconds

CHAIN = """
signers = ["leaf", "other"]
groups = { outer = ["middle"], middle = ["inner"], inner = ["leaf"] }
trees = { chain = ["outer", "other"] }
"""
PAUSE_DURATION_S = 2


def pin_process(pid: int, cpus: set[int]) -> None:
    """Restricts every thread of the process `pid` to `cpus`."""
    for thread_id in os.listdir(f"/proc/{pid}/task"):
        os.sched_setaffinity(int(thread_id), cpus)


def read_core_id(cpu: int) -> str:
    """Returns a value that the hardware threads of one core share."""
    return Path(f"/sys/devices/system/cpu/cpu{cpu}/topology/thread_siblings_list").read_text()


@contextmanager
def start_chain(replica_count: int) -> Iterator[Cluster]:
    """Runs the chain with `replica_count` replicas of each group, 1 or 2."""
    cpus = os.sched_getaffinity(0)
    group_cores = list({read_core_id(cpu): cpu for cpu in sorted(cpus)}.items())[:2]
    other_cpus = {cpu for cpu in cpus if read_core_id(cpu) not in dict(group_cores)}
    options = f"--group-replicas {replica_count} --signer-replicas 2 --coordinators 3"
    with start_cluster(CHAIN, options) as cluster:
        for process in cluster.processes:
            is_group = process["role"] == "group"
            own_cpus = {group_cores[process["replica"]][1]} if is_group else other_cpus
            pin_process(process["pid"], own_cpus)
        os.sched_setaffinity(0, other_cpus)
        try:
            yield cluster
        finally:
            os.sched_setaffinity(0, cpus)


def run_replica_capacity() -> None:
    """The held rate of a chain of groups with one replica each, and with two."""
    for replica_count in (1, 2):
        with start_chain(replica_count) as cluster:
            search_held_rate(f"{replica_count} replicas", cluster, "slow")


def run_replica_failover() -> None:
    """Each second's p99 at `--rate`, while the first replica of every group pauses for 2 s."""
    with start_chain(2) as cluster:
        pids = [group["pid"] for group in cluster.list_processes("group") if group["replica"] == 0]

        def pause_first_replicas() -> None:
            for signal_number in (signal.SIGSTOP, signal.SIGCONT):
                time.sleep(PAUSE_DURATION_S)
                for pid in pids:
                    os.kill(pid, signal_number)

        print_seconds(measure_load("pause", cluster, SETTINGS.rate, "", 7, pause_first_replicas))


SCENARIOS = (run_replica_capacity, run_replica_failover)
