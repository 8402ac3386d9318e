"""Expected: after a crash, `ChannelSigner.recover` refuses a `-wal` file with a damaged frame that
synced commits follow, or still has each channel's latest commitment.

The crashed node's files are a copy of the idle node's. With `--control`, no bit is flipped.
"""

import subprocess
from pathlib import Path

import nestsig
from support.assertions import IS_CONTROL
from support.channel_node import Channel, check_database_is_current
from support.cluster import create_two_signer_cluster
from support.python_client import create_client

CHANNEL_COUNT = 10
PAGE_OFFSET_BYTES = 100


def test_damaged_channel_log_rolls_back_silently():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        cluster.wait_until_signing("t")
        client, directory = create_client(cluster), Path(cluster.directory.name)
        node = nestsig.ChannelSigner.recover(client, directory / "node.db", tree="t")
        channels = [Channel(node) for _ in range(CHANNEL_COUNT)]
        for channel in channels:
            channel.update_commitment()
        damaged_offset = (directory / "node.db-wal").stat().st_size + PAGE_OFFSET_BYTES
        for channel in channels:
            channel.update_commitment()

        for suffix in ("", "-watermark"):
            paths = directory / f"node.db{suffix}", directory / f"crashed.db{suffix}"
            subprocess.run(["cp", *paths], check=True)
        log = bytearray((directory / "node.db-wal").read_bytes())
        if not IS_CONTROL:
            log[damaged_offset] ^= 1
        (directory / "crashed.db-wal").write_bytes(log)
        check_database_is_current(client, directory / "crashed.db", channels)
