"""Fault: one byte of a cold table file changes on the leader of three members. The leader keeps its
role, so the sessions in that block answer `outcome_unknown` on all three coordinators, although two
members have intact copies. A member with an empty directory never completes its snapshot either.

Expected: three members tolerate one failure, and a member with a failing disk leaves the quorum.
Every recorded session is returned by some coordinator within 30 s. With `--control` the byte
changes on a follower.
"""

import shutil
import time

import pytest

from support.api import get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.bench import sign_at_least
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_store_directory
from support.processes import (
    find_leader_index,
    is_ready,
    read_log_tail,
    restart_with_log,
    wait_for_leader,
)

pytestmark = pytest.mark.under_load


def test_corrupt_leader_block_hides_records():
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        members = cluster.find_processes("coordinator")
        require(wait_until(lambda: all(map(is_ready, members)), 20), "the members are not ready")
        # Start-up verifies the first 4 MiB of values, so the store must be larger.
        signed = sign_at_least(cluster, 36_001, rate=4000, duration_s=12)
        for member in members:  # Recovery writes the records to table files.
            cluster.kill_process(member)
            restart_with_log(cluster, member)
            wait_for_leader(members)
        time.sleep(1)
        leader = wait_for_leader(members)
        damaged, entry = (leader + (IS_CONTROL)) % 3, None
        tables = {
            path: path.read_bytes() for path in get_store_directory(members[damaged]).glob("*.sst")
        }
        for entry in signed[-1000:]:
            signature = bytes.fromhex(entry["signature"])
            if paths := [path for path, content in tables.items() if signature in content]:
                break
        with open(paths[0], "r+b") as table:
            table.seek(tables[paths[0]].index(signature))
            table.write(bytes([signature[0] ^ 1]))

        def read_answers():
            return [
                cluster.send_request(
                    "GET", f"/v1/sessions/{entry['session_id']}?timeout_ms=1000", coordinator=index
                )
                for index in range(3)
            ]

        is_returned = wait_until(
            lambda: any(answer.get("signature") == entry["signature"] for answer in read_answers()),
            30,
        )
        codes = [get_error_code(answer) or "signature" for answer in read_answers()]
        print(
            f"member {damaged} is damaged; the leader was {leader} and is "
            f"{find_leader_index(members)}; ready: {list(map(is_ready, members))}"
        )
        print(read_answers()[0], read_log_tail(members[damaged], 2), sep="\n")

        emptied = members[(leader + 2) % 3]
        cluster.kill_process(emptied)
        shutil.rmtree(get_store_directory(emptied))
        restart_with_log(cluster, emptied)
        has_caught_up = wait_until(lambda: is_ready(emptied), 20)
        print(read_log_tail(members[damaged], 2), read_log_tail(emptied, 2), sep="\n")
        check_promise(
            is_returned and has_caught_up,
            f"the three coordinators answer {codes} for a recorded session; an emptied member "
            f"{'caught up' if has_caught_up else 'did not catch up within 20 s'}",
        )
