"""Fault: `pin` reads and replaces cluster.json without the lock that the other editing commands
take. Of concurrent `pin` commands all exit with 0, but some pins are missing, and so is the key
that a concurrent `certificate revoke` has confirmed.

Expected: every change whose command exited with 0 is in the file. With `--control` the commands run
one at a time.
"""

import collections
import os
import secrets
import subprocess
import tempfile
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise
from support.commands import BINARY, run_setup_command

TREE_COUNT, ROUND_COUNT = 4, 20


def test_concurrent_pins_lose_updates():
    with tempfile.TemporaryDirectory() as root:
        os.chdir(root)
        run_setup_command(
            "init",
            "witness",
            "--dir",
            "witness",
            "--name",
            "w",
            "--address",
            "127.0.0.1:7100",
            "--signer",
            "a",
        )
        for name in "ab":
            run_setup_command(
                "init",
                "signer",
                "--dir",
                name,
                "--name",
                name,
                "--address",
                "127.0.0.1:7101",
                "--witness",
                "witness/descriptor.toml",
                "--identity-file",
                "identity.key",
                "--policy",
                "allow-all",
            )
        run_setup_command(
            "init",
            "coordinator",
            "--dir",
            "coordinator",
            "--name",
            "coordinator",
            "--client",
            "client",
            "--grpc-listen",
            "127.0.0.1:7103",
            "--http-listen",
            "127.0.0.1:7104",
            "--witness",
            "witness/descriptor.toml",
            "--test-cluster",
        )
        run_setup_command(
            "init",
            "client",
            "--dir",
            "client",
            "--name",
            "client",
            "--grpc-address",
            "127.0.0.1:7103",
            "--http-address",
            "127.0.0.1:7104",
        )
        trees = [f"tree-{index}" for index in range(TREE_COUNT)]
        for tree in trees:
            run_setup_command(
                "tree",
                "create",
                "--dir",
                "coordinator",
                "--name",
                tree,
                "--output",
                f"{tree}.invitation",
                "--child",
                "a/descriptor.toml",
                "--child",
                "b/descriptor.toml",
            )
        cluster_file, pin = Path("client/cluster.json"), secrets.token_hex(32)
        commands = {
            pin: ["certificate", "revoke", "--dir", "client", "--pin", pin],
            **{
                tree: ["pin", "--cluster", cluster_file, "--invitation", f"{tree}.invitation"]
                for tree in trees
            },
        }
        original, lost_counts = cluster_file.read_text(), collections.Counter()
        for _ in range(ROUND_COUNT):
            cluster_file.write_text(original)
            processes = {}
            for change, arguments in commands.items():
                processes[change] = subprocess.Popen(
                    [BINARY, *arguments], stdout=subprocess.DEVNULL
                )
                if IS_CONTROL:
                    processes[change].wait(30)
            confirmed_changes = [
                change for change, process in processes.items() if process.wait(30) == 0
            ]
            lost_counts.update(
                "revocations" if change == pin else "pins"
                for change in confirmed_changes
                if change not in cluster_file.read_text()
            )
    check_promise(
        not lost_counts,
        f"of {ROUND_COUNT * TREE_COUNT} pins and {ROUND_COUNT} revocations with exit status "
        f"0, these were lost: {dict(lost_counts)}",
    )
