"""Fault: a starting member sends and checks histories before it has read its store ID. After
`store recover` has replaced a store, a machine of the former one that boots again therefore makes
the new store's members mark themselves as diverged, for good.

Expected (docs/replication.md): only a damaged directory or a fork stops a member, and the recovered
store keeps serving its records. With `--control`, the former members stay off.
"""

import re
import signal
import time

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path, get_listen_address
from support.processes import is_ready, read_log_tail, read_metric, restart_with_log, stop_process

MAX_BOOT_COUNT = 30


def list_only_member(process):
    path, address = get_config_path(process), get_listen_address(process)
    text = re.sub(r"(?ms)^\[\[store.members\]\].*?(?=^\[|\Z)", "", path.read_text())
    path.write_text(
        f'{text}\n[[store.members]]\nid = {process["replica"]}\naddress = "{address}"\n'
    )


def test_returning_member_stops_recovered_store():
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        *lost_members, survivor = cluster.find_processes("coordinator")
        cluster.wait_until_signing("t")
        for member in lost_members:
            stop_process(member, signal.SIGKILL)
        stop_process(survivor)
        list_only_member(survivor)
        run_setup_command(
            "store", "recover", "--config", get_config_path(survivor), "--accept-data-loss"
        )
        restart_with_log(cluster, survivor)
        require(wait_until(lambda: is_ready(survivor), 15), read_log_tail(survivor))
        expected = cluster.sign("payment", "t", b"1", coordinator=2)
        require("signature" in expected, f"{expected}")

        boot_count = 0
        while boot_count < MAX_BOOT_COUNT and not read_metric(survivor, "nestsig_raft_diverged"):
            boot_count += 1
            if not IS_CONTROL:
                restart_with_log(cluster, lost_members[0])
                time.sleep(0.6)
                stop_process(lost_members[0], signal.SIGKILL)
        stop_process(survivor)
        restart_with_log(cluster, survivor)
        wait_until(lambda: is_ready(survivor), 5)
        actual = cluster.sign("payment", "t", b"1", coordinator=2)
        errors = [line for line in read_log_tail(survivor, 50).splitlines() if "ERROR" in line]
    check_promise(
        actual == expected,
        f"after {boot_count} starts of a former member and its own restart, the recovered store "
        f"answers {describe_answer(actual)}: {errors[-1:]}",
    )
