"""Expected: a second signer never opens the database of a running one, so no funding key is used
twice.

A Python node backs up its database and the `-wal` file with `shutil.copy`, in its own process. A
second instance of the node is then started by mistake. It must be refused. `--control` leaves out
the backup.
"""

import shutil
import subprocess
import sys
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.channel_node import open_channel, recover_signer
from support.cluster import create_two_signer_cluster

SECOND_NODE = """
import sys, nestsig
client = nestsig.Client(nestsig.Cluster.load(sys.argv[1]))
with nestsig.ChannelSigner.recover(client, sys.argv[2], tree="t") as signer:
    print(signer.open().funding_key.hex())
"""


def test_copy_in_node_process_unlocks_database():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        signer, directory = recover_signer(cluster), Path(cluster.directory.name)
        open_channel(signer)
        if not IS_CONTROL:
            for suffix in ("", "-wal"):
                shutil.copy(directory / f"node.db{suffix}", directory / f"backup.db{suffix}")

        command = [sys.executable, "-c", SECOND_NODE, cluster.cluster_file, directory / "node.db"]
        second_node = subprocess.run(command, capture_output=True, text=True, timeout=30)
        require(
            second_node.returncode == 0 or "in use" in second_node.stderr,
            f"the second node printed {second_node.stderr}",
        )
        funding_key = open_channel(signer)[0].funding_key.hex()
        check_promise(
            second_node.returncode != 0,
            f"both nodes opened a channel, with the keys {second_node.stdout.strip()} and "
            f"{funding_key}; the first node's log exists: {(directory / 'node.db-wal').exists()}",
        )
