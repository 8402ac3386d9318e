"""Expected: `get_commitment_signature` returns a valid signature or an error.

One bit of the stored signature changes in the closed database. `--control` leaves it intact.
"""

from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.channel_node import is_valid_signature, open_channel, recover_signer
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until


def test_damaged_channel_record_returns_invalid_signature():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        with recover_signer(cluster) as signer:
            funding, sighash, _ = open_channel(signer)
            signature_hex = signer.get_commitment_signature(funding.id, sighash).hex().encode()
        path = Path(cluster.directory.name) / "node.db"
        is_closed = wait_until(lambda: not path.with_name("node.db-wal").exists(), 10)
        contents = bytearray(path.read_bytes())
        require(is_closed and contents.count(signature_hex) == 1, "the file lacks the signature")
        if not IS_CONTROL:
            digit_index = next(index for index, byte in enumerate(signature_hex) if byte <= 0x39)
            contents[contents.index(signature_hex) + digit_index] ^= 1
            path.write_bytes(contents)

        try:
            signature = recover_signer(cluster).get_commitment_signature(funding.id, sighash)
        except OSError:
            require(not IS_CONTROL, "the intact file is refused")
            return
        check_promise(
            is_valid_signature(funding, sighash, signature), "the signature does not verify"
        )
