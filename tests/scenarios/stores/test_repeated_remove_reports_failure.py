"""Fault: `store remove` is killed after its last step has reached the leader. Repeating it, as
replication.md advises, fails with "member ID is 2, expected one of ...". `store replace` does the
same.

Expected: repeating an interrupted change completes it, with exit status 0. With `--control` it is
killed before its last step. Syncs take 80 ms.
"""

import time

from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import BINARY, run_command
from support.config import get_config_path
from support.disk_faults import FaultyDisk
from support.processes import read_metric, wait_for_leader


def test_repeated_remove_reports_failure():
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        members = cluster.find_processes("coordinator")
        disks = [FaultyDisk(cluster, member) for member in members]
        for disk in disks:
            disk.stop_process()
            disk.start_process()
        wait_for_leader(members)
        time.sleep(1)
        leader = wait_for_leader(members)
        arguments = [
            "store",
            "remove",
            "--config",
            get_config_path(members[leader]),
            "--id",
            str((leader + 1) % 3),
        ]
        first_index = read_metric(members[leader], "nestsig_raft_applied_index")
        for disk in disks:
            disk.set_faults(sync_delay_ms=80)
        command = cluster.spawn([BINARY, *arguments])
        # The command appends a joint membership, the demotion and the removal.
        while command.poll() is None and read_metric(
            members[leader], "nestsig_raft_applied_index"
        ) < first_index + (1 if IS_CONTROL else 2):
            time.sleep(0.002)
        time.sleep(0.02)
        command.kill()
        # If the command has ended before the signal, its last step has reached the leader too.
        command.wait()
        time.sleep(1)
        status, output = run_command(*arguments)
        check_promise(status == 0, f"the repeat exits with {status}: {output}")
