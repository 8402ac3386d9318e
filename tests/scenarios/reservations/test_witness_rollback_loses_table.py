"""A signer replica fails over to its second witness for a while. One of its two witnesses then
returns to a memory snapshot from before that, which it cannot notice.

Expected: every reservation stays live, since no sibling has that witness. With `--control` the
reservations are only queried.
"""

import os
import signal
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

from support.assertions import IS_CONTROL, require
from support.commands import compile_preload
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import (
    get_process,
    read_metric,
    restart_with,
    stop_process,
    suspend_process,
)
from support.tables import (
    Reservations,
    create_table_cluster,
    get_first_witness,
    wait_for_members,
    wait_until_ready,
)

REGISTRATION_COUNT = "nestsig_witness_registrations_total"
DROP_COUNT = "nestsig_signer_table_drops_total"


def list_witness_names(signer):
    witnesses = tomllib.loads(get_config_path(signer).read_text())["witnesses"]
    return [witness["name"] for witness in witnesses]


def count_drops(replicas):
    return sum(read_metric(replica, DROP_COUNT) for replica in replicas)


def fail_over(cluster, replica, siblings):
    """Make `replica` sign through its second witness."""
    suspended = [get_first_witness(cluster, replica), *siblings]
    for process in suspended:
        suspend_process(process)
    cluster.wait_until_signing("t")
    for process in suspended:
        os.kill(process["pid"], signal.SIGCONT)


@pytest.mark.parametrize("witness_index", [0, 1])
def test_witness_rollback_loses_table(witness_index):
    with create_table_cluster() as cluster:
        replica, *siblings = replicas = cluster.find_processes("signer", "a")
        witness = get_process(cluster, list_witness_names(replica)[witness_index])
        pid_path = Path(cluster.directory.name) / "snapshot.pid"
        environment = {
            "LD_PRELOAD": str(compile_preload("machine_clone")),
            "WORKLOAD_SNAPSHOT_PID": str(pid_path),
        }
        wait_for_members(replicas)
        signers = cluster.find_processes("signer")
        user_count = sum(witness["name"] in list_witness_names(each) for each in signers)
        restart_with(cluster, witness, subprocess.DEVNULL, environment=environment)
        wait_until_ready([witness])
        is_used = wait_until(lambda: read_metric(witness, REGISTRATION_COUNT) >= user_count, 20)
        require(is_used, "a signer has not registered again")
        wait_for_members(replicas)
        os.kill(witness["pid"], signal.SIGRTMIN + 1)
        is_taken = wait_until(lambda: pid_path.exists() and pid_path.stat().st_size, 10)
        require(is_taken, "no snapshot was taken")
        fail_over(cluster, replica, siblings)
        wait_for_members(signers)
        reservations, drop_count = Reservations(cluster, 10), count_drops(replicas)

        if IS_CONTROL:
            return reservations.check_states("live", "without a rollback")
        stop_process(witness, signal.SIGKILL)
        witness["pid"] = int.from_bytes(pid_path.read_bytes(), sys.byteorder)
        os.kill(witness["pid"], signal.SIGRTMIN + 2)
        has_dropped = wait_until(lambda: count_drops(replicas) > drop_count, 20)
        require(has_dropped, "no replica has noticed the fault")
        wait_for_members(signers)
        reservations.check_states("live", "after the witness's rollback")
