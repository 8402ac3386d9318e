"""Expected: a node that starts on an unwritable volume gets the signature for a force close, as one
that starts on a full disk does.

The volume has no free inode, or is read-only as after a file system's error. `--control` leaves it
writable.
"""

import contextlib
import subprocess
from pathlib import Path

import pytest

import nestsig
from support.assertions import IS_CONTROL, check_promise, require
from support.channel_node import is_valid_signature, open_channel
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.python_client import create_client

INODE_COUNT = 16


@pytest.mark.parametrize("fault", ["inodes", "read_only"])
def test_unwritable_volume_blocks_force_close(fault):
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        client, volume = create_client(cluster), Path(cluster.directory.name) / "volume"
        volume.mkdir()
        options = f"size=8m,nr_inodes={INODE_COUNT}"
        subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", volume], check=True)
        with nestsig.ChannelSigner.recover(client, volume / "node.db", tree="t") as signer:
            funding, sighash, _ = open_channel(signer)
        is_closed = wait_until(lambda: not (volume / "node.db-wal").exists(), 10)
        require(is_closed, "the database is still open")

        if not IS_CONTROL and fault == "inodes":
            with contextlib.suppress(OSError):
                for index in range(INODE_COUNT):
                    (volume / f"filler-{index}").touch()
        elif not IS_CONTROL:
            command = ["mount", "-o", "remount,ro", volume]
            is_read_only = wait_until(lambda: subprocess.run(command).returncode == 0, 10)
            require(is_read_only, "the volume is still writable")
        try:
            signer = nestsig.ChannelSigner.recover(client, volume / "node.db", tree="t")
            signature = signer.get_commitment_signature(funding.id, sighash)
        except OSError as error:
            check_promise(False, f"the force close has no signature: {error}")
        check_promise(is_valid_signature(funding, sighash, signature), "it is invalid")
