"""Expected: one rollback of one witness loses no shared reservation, or the replicas refuse to run
with a witness in common.

Replicas 0 and 1 have the same second witness, and each has failed over to it once. Their files are
never checked together. With `--control`, replica 1 keeps its own second witness.
"""

import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

from reservations.test_witness_rollback_loses_table import (
    count_drops,
    fail_over,
    list_witness_names,
)
from support.assertions import IS_CONTROL, known_issue, require
from support.commands import compile_preload
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import get_process, is_ready, restart_with, stop_process
from support.tables import Reservations, create_table_cluster, wait_for_members, wait_until_ready

WITNESS_TABLE = r"(?ms)^\[\[witnesses\]\].*?(?=^\[|\Z)"
# The loss depends on the order in which the replicas notice the rollback.
ROUND_COUNT = 5


def check_rollback(cluster, replicas, witness):
    pid_path = Path(cluster.directory.name) / "snapshot.pid"
    pid_path.unlink(missing_ok=True)
    library = compile_preload("machine_clone")
    environment = {"LD_PRELOAD": str(library), "WORKLOAD_SNAPSHOT_PID": str(pid_path)}
    wait_for_members(replicas)
    restart_with(cluster, witness, subprocess.DEVNULL, environment=environment)
    wait_until_ready([witness])
    time.sleep(3)
    os.kill(witness["pid"], signal.SIGRTMIN + 1)
    require(wait_until(lambda: pid_path.exists() and pid_path.stat().st_size, 10), "no copy")
    for replica in replicas[:2]:
        fail_over(cluster, replica, [each for each in replicas if each is not replica])
        wait_for_members(cluster.find_processes("signer"))
    time.sleep(2)
    reservations, drop_count = Reservations(cluster, 20), count_drops(replicas)

    stop_process(witness, signal.SIGKILL)
    witness["pid"] = int.from_bytes(pid_path.read_bytes(), sys.byteorder)
    os.kill(witness["pid"], signal.SIGRTMIN + 2)
    has_dropped = wait_until(lambda: count_drops(replicas) > drop_count, 20)
    require(has_dropped, "no replica has noticed the fault")
    time.sleep(3)
    wait_for_members(cluster.find_processes("signer"))
    reservations.check_states("live", "after the witness's rollback")


@known_issue
def test_common_second_witness_loses_table():
    with create_table_cluster() as cluster:
        replicas = cluster.find_processes("signer", "a")
        witness = get_process(cluster, list_witness_names(replicas[0])[1])
        wait_for_members(replicas)
        if not IS_CONTROL:
            first_text, second_text = (get_config_path(each).read_text() for each in replicas[:2])
            common, own = (re.findall(WITNESS_TABLE, text)[1] for text in (first_text, second_text))
            get_config_path(replicas[1]).write_text(second_text.replace(own, common))
            restart_with(cluster, replicas[1], subprocess.DEVNULL)
            if not wait_until(lambda: is_ready(replicas[1]), 15):
                return
        for _ in range(ROUND_COUNT):
            check_rollback(cluster, replicas, witness)
