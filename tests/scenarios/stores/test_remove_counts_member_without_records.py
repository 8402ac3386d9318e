"""Fault: one of three members was emptied and is receiving its snapshot. A slow disk makes that
last, as a large store would. `store remove` of a healthy member counts the empty one as running and
proceeds. The quorum now needs the empty member, so nothing is signed until its snapshot ends.

Expected: changes are online, so the command refuses or waits, and sessions are signed throughout.
With `--control` the command is not run.
"""

import secrets
import shutil
import time
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import BINARY, run_command
from support.concurrency import wait_until
from support.config import get_config_path, get_store_directory
from support.disk_faults import FaultyDisk
from support.processes import is_ready, read_log_tail, wait_for_leader


def test_remove_counts_member_without_records():
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        members = cluster.find_processes("coordinator")
        require(wait_until(lambda: all(map(is_ready, members)), 20), "the members are not ready")
        disk = FaultyDisk(cluster, members[2])
        disk.stop_process()
        shutil.rmtree(get_store_directory(members[2]))
        (Path(members[2]["data_dir"]) / "process.log").write_text("")
        disk.set_faults(sync_delay_ms=300, path_filter=".log")
        disk.start_process()
        require(
            wait_until(lambda: "receiving a snapshot" in read_log_tail(members[2], 50), 20),
            "no snapshot",
        )
        disk.set_faults(sync_delay_ms=60_000, path_filter="store/0")
        cluster.wait_until_signing("t")
        leader, config = wait_for_leader(members[:2]), get_config_path(members[0])
        listing = run_command("store", "members", "--config", config)[1]
        print(listing)
        require("catching_up" in listing, "member 2 has caught up")
        if not IS_CONTROL:
            cluster.spawn([BINARY, "store", "remove", "--config", config, "--id", str(1 - leader)])
        time.sleep(2)

        def can_leader_sign():
            return "signature" in cluster.sign(secrets.token_hex(16), "t", b"m", leader)

        has_signed = wait_until(can_leader_sign, 20)
        disk.set_faults()
        check_promise(
            has_signed,
            "while member 2 receives its snapshot: "
            f"{'signed' if has_signed else 'no signature within 20 s'};"
            f" afterwards: {'signed' if wait_until(can_leader_sign, 15) else 'no signature'}",
        )
