"""Expected: a copy of a running node's `node.db` and `node.db-wal` is refused, or has each
commitment that was stored before the copy began.

Other channels are updated between the two `cp` commands, until SQLite has restarted its log. With
`--control`, the node is idle during the copy.
"""

import subprocess
from pathlib import Path

import nestsig
from support.assertions import IS_CONTROL
from support.channel_node import Channel, check_database_is_current
from support.cluster import create_two_signer_cluster
from support.python_client import create_client

CHANNEL_COUNT = 40
SALT_RANGE = slice(16, 24)


def test_live_copy_of_channel_database_is_stale():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        cluster.wait_until_signing("t")
        client, directory = create_client(cluster), Path(cluster.directory.name)
        path, log_path = directory / "node.db", directory / "node.db-wal"
        with nestsig.ChannelSigner.recover(client, path, tree="t") as node:
            *channels, busy_channel = [Channel(node) for _ in range(CHANNEL_COUNT + 1)]
            for channel in [*channels, busy_channel]:
                channel.update_commitment()
        node = nestsig.ChannelSigner.recover(client, path, tree="t")
        for channel in [*channels, busy_channel]:
            channel.node = node
            channel.update_commitment()

        subprocess.run(["cp", path, directory / "copy.db"], check=True)
        subprocess.run(["cp", f"{path}-watermark", directory / "copy.db-watermark"], check=True)
        salt, update_count = log_path.read_bytes()[SALT_RANGE], 0
        while not IS_CONTROL and log_path.read_bytes()[SALT_RANGE] == salt and update_count < 2000:
            busy_channel.update_commitment()
            update_count += 1
        subprocess.run(["cp", log_path, directory / "copy.db-wal"], check=True)
        print(f"{update_count} updates during the copy")
        check_database_is_current(client, directory / "copy.db", channels)
