"""One byte changes in a file of keys of a running embedded store: in its first block, or its index.

Expected (docs/storage.md, Corrupt blocks): a full backup writes `OUTPUT.partial` with the other
records. With `--control`, the byte is in a later block of keys.
"""

import asyncio
from pathlib import Path

import pytest

from support.api import create_uuid7
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.config import get_config_path, get_store_directory
from support.http2 import create_clients, send_at_rate
from support.processes import restart_and_wait

# The keys of this many sessions fill more than a block of 16 KiB.
SESSION_COUNT = 400
FIRST_MARKER, LATER_MARKER = "0-MNBVCXZLKJHGFDSAPOIUYTREWQ", "b-QWERTYUIOPASDFGHJKLZXCVBNM"


@pytest.mark.parametrize("block", ["first", "index"])
def test_corrupt_first_key_block_prevents_backup(block):
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        prefixes = [FIRST_MARKER, LATER_MARKER] + ["a", "c"] * SESSION_COUNT
        paths = [f"/v1/sessions/{prefix}-{create_uuid7()}-{create_uuid7()}" for prefix in prefixes]
        body = {"tree": "t", "message": "00", "timeout_ms": 20000}
        [client] = create_clients(cluster)
        answers = asyncio.run(send_at_rate(client, 800, [("PUT", path, body) for path in paths]))
        require(all("signature" in answer for answer in answers), "a session was not signed")
        restart_and_wait(cluster, coordinator)
        # The session history has the ID too, in the file of values.
        [table_path] = [
            path
            for path in get_store_directory(coordinator).glob("*.sst")
            if LATER_MARKER[2:].encode() in path.read_bytes()
            and b"namerecords" in path.read_bytes()
        ]
        content = bytearray(table_path.read_bytes())
        if IS_CONTROL:
            offset = content.index(LATER_MARKER[2:].encode())
        elif block == "first":
            # The history's keys precede the sessions', and may fill the first block.
            offset = min(content.index(FIRST_MARKER[2:].encode()), 8 << 10)
        else:
            # The index precedes the block of properties, whose first name starts like this.
            offset = content.index(b"rocksdb.block.based") - 16
        with open(table_path, "r+b") as table:
            table.seek(offset)
            table.write(bytes([content[offset] ^ 1]))
        answer = cluster.send_request("GET", paths[-1])
        require("signature" in answer, f"another record answers {answer}")
        root = Path(cluster.directory.name)
        _, output = run_command(
            "store", "backup", "--config", get_config_path(coordinator), "--output", root / "backup"
        )
        check_promise((root / "backup.partial").exists(), f"no record was saved: {output}")
        restore = (
            "store",
            "restore",
            "--input",
            root / "backup.partial",
            "--directory",
            root / "s",
        )
        check_promise(run_command(*restore)[0] != 0, "the partial backup passes as a whole one")
        run_command(*restore, "--accept-data-loss")
        _, exported = run_command("store", "export", "--directory", root / "s")
        signatures = [answer["signature"] for answer in answers]
        expected = signatures if block == "index" and not IS_CONTROL else signatures[-1:]
        missing_count = sum(signature not in exported for signature in expected)
        check_promise(missing_count == 0, f"{missing_count} readable records were not saved")
