"""Expected: with one of four members down, one of two concurrent removals of running members is
refused, and the store keeps signing. With `--control`, the commands run one after the other.
"""

import os
import secrets
import signal
import time

from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import BINARY
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import wait_for_leader


def test_concurrent_removals_stop_store():
    with create_two_signer_cluster("--coordinators", 4) as cluster:
        members = cluster.find_processes("coordinator")
        leader = wait_for_leader(members)
        silent_id, *removed_ids = (member_id for member_id in range(4) if member_id != leader)
        # Each command waits 2 s for this member, and then uses the others' earlier states.
        os.kill(members[silent_id]["pid"], signal.SIGSTOP)
        arguments = [BINARY, "store", "remove", "--config", get_config_path(members[leader])]
        commands = []
        for member_id in removed_ids:
            commands.append(cluster.spawn([*arguments, "--id", str(member_id)]))
            if IS_CONTROL:
                commands[-1].wait()
            time.sleep(1)
        wait_until(lambda: all(command.poll() is not None for command in commands), 6)

        def can_leader_sign() -> bool:
            return "signature" in cluster.sign(secrets.token_hex(16), "t", b"m", leader)

        check_promise(wait_until(can_leader_sign, 12), "the store has stopped")
