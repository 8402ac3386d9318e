"""Expected: damage to one channel's record does not withhold the force close of another channel.

One bit of the first channel's stored signature changes in the closed database, so that it is no
hex digit. `--control` leaves it intact.
"""

from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.channel_node import is_valid_signature, open_channel, recover_signer
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until


def test_damaged_channel_record_blocks_other_channels():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        with recover_signer(cluster) as signer:
            funding, sighash, _ = open_channel(signer)
            signature_hex = signer.get_commitment_signature(funding.id, sighash).hex().encode()
            other_funding, other_sighash, _ = open_channel(signer)
        path = Path(cluster.directory.name) / "node.db"
        is_closed = wait_until(lambda: not path.with_name("node.db-wal").exists(), 10)
        contents = bytearray(path.read_bytes())
        require(is_closed and contents.count(signature_hex) == 1, "the file lacks the signature")
        if not IS_CONTROL:
            contents[contents.index(signature_hex)] ^= 0x80
            path.write_bytes(contents)

        try:
            signer = recover_signer(cluster)
            signature = signer.get_commitment_signature(other_funding.id, other_sighash)
        except OSError as error:
            check_promise(False, f"the intact channel has no signature: {error}")
        check_promise(is_valid_signature(other_funding, other_sighash, signature), "it is invalid")
