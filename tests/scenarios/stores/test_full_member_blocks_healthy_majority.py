"""Fault: the disks of three members fill one after another, the leader's last. Space is then freed
on the two followers. They never elect a leader, because their floor is an uncommitted entry that
only the full member holds.

Expected: one member's full disk does not stop commits, so the two members with free space sign
again. No process is restarted. With `--control` no call arrives between the last two disks filling.
"""

import secrets
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import is_ready, wait_for_leader


def test_full_member_blocks_healthy_majority():
    volumes = tempfile.TemporaryDirectory()
    paths = [Path(volumes.name) / str(index) for index in range(3)]
    for path in paths:
        path.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=48m", "tmpfs", path], check=True)

    def fill_disk(index):
        subprocess.run(
            ["dd", "if=/dev/zero", f"of={paths[index]}/filler", "bs=64k"], capture_output=True
        )
        require(
            wait_until(lambda: not is_ready(members[index]), 10),
            f"member {index} is ready on a full disk",
        )

    def send_sessions(stop_event):
        while not stop_event.wait(0.02):
            arguments = (secrets.token_hex(16), "t", b"m", leader)
            threading.Thread(
                target=cluster.sign, args=arguments, kwargs={"timeout_ms": 500}, daemon=True
            ).start()

    try:
        with create_two_signer_cluster("--coordinators", 3, "--store-dir", volumes.name) as cluster:
            members = cluster.find_processes("coordinator")
            leader = wait_for_leader(members)
            followers = [index for index in range(3) if index != leader]
            stop_event = threading.Event()
            if not IS_CONTROL:
                threading.Thread(target=send_sessions, args=(stop_event,), daemon=True).start()
            time.sleep(1)
            for index in followers:
                fill_disk(index)
            stop_event.set()
            fill_disk(leader)
            time.sleep(2)
            for index in followers:
                (paths[index] / "filler").unlink()

            def can_follower_sign():
                return "signature" in cluster.sign(
                    secrets.token_hex(16), "t", b"m", followers[0], timeout_ms=500
                )

            start_time = time.monotonic()
            has_signed = wait_until(can_follower_sign, 30)
            elapsed_s = time.monotonic() - start_time
            print(
                run_command("store", "members", "--config", get_config_path(members[followers[0]]))[
                    1
                ]
            )
            (paths[leader] / "filler").unlink()
            has_signed_later = wait_until(can_follower_sign, 15)
    finally:
        subprocess.run(["umount", "--lazy", *paths])
    check_promise(
        has_signed,
        "with free space on two of three members: "
        f"{'signed after' if has_signed else 'no signature within'} {elapsed_s:.0f} s;"
        f" with free space on all three: {'signed' if has_signed_later else 'no signature'}",
    )
