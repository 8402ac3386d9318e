"""Expected: "The file of a running or crashed node opens only beside its `-wal` file."

The node starts while its disk is full, space is freed, and it receives ten commitments. A copy of
its main file alone must be refused, or have the latest commitment. `--control` leaves out the full
disk.
"""

import contextlib
import shutil
import subprocess
from pathlib import Path

import nestsig
from support.assertions import IS_CONTROL, check_promise
from support.channel_node import build_request, open_channel, try_call
from support.cluster import create_two_signer_cluster
from support.python_client import create_client

UPDATE_COUNT = 10


def test_start_on_full_disk_disables_log_check():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        client, volume = create_client(cluster), Path(cluster.directory.name) / "volume"
        volume.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", volume], check=True)
        with nestsig.ChannelSigner.recover(client, volume / "node.db", tree="t") as signer:
            funding, first_sighash, nonce = open_channel(signer)

        with contextlib.suppress(OSError):
            (volume / "filler").write_bytes(bytes(0 if IS_CONTROL else 16 << 20))
        signer = nestsig.ChannelSigner.recover(client, volume / "node.db", tree="t")
        (volume / "filler").unlink()
        for number in range(1, UPDATE_COUNT + 1):
            request = build_request(funding, nonce)
            nonce = signer.revoke(signer.accept_local_commitment(number, [request]))[0].next_nonce

        copy_path = shutil.copy(volume / "node.db", cluster.directory.name)
        try:
            copy = nestsig.ChannelSigner.recover(client, copy_path, tree="t")
        except OSError:
            return
        latest = try_call(copy.get_commitment_signature, funding.id, request.sighash)
        revoked = try_call(copy.get_commitment_signature, funding.id, first_sighash)
        check_promise(
            isinstance(latest, bytes),
            f"the copy opened without its log; commitment {UPDATE_COUNT}: {latest!r}; the revoked "
            f"commitment 0 has a signature: {isinstance(revoked, bytes)}",
        )
