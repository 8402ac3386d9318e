"""Expected: an erased signature leaves the disk of a running embedded store.

One byte of another session's block changes before the erasure. With `--control`, no byte changes.
"""

import contextlib

import pytest

from support.assertions import IS_CONTROL, check_promise, require
from support.bench import finish_bench, start_bench
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import (
    get_store_directory,
)
from support.processes import (
    is_ready,
    read_metric,
    restart_and_wait,
)

pytestmark = pytest.mark.under_load

# Opening a store verifies its first 4 MiB of values, so the damaged block must lie beyond them.
MIN_SESSION_COUNT = 36_000


def test_corrupt_block_keeps_erased_signature():
    with create_two_signer_cluster("--erasure-purge-delay-s", 1) as cluster:
        [coordinator] = cluster.find_processes("coordinator")

        def find_files(content):
            paths = []
            for path in get_store_directory(coordinator).glob("*.sst"):
                with contextlib.suppress(FileNotFoundError):
                    if content in path.read_bytes():
                        paths.append(path)
            return paths

        # Compression may encode the outermost bytes of a signature together with their neighbours.
        erased_signature = bytes.fromhex(cluster.sign("revoked", "t", b"m")["signature"])[16:32]
        signatures = []
        while len(signatures) < MIN_SESSION_COUNT:
            history = finish_bench(start_bench(cluster, "t", 6500, 2))
            signatures += [entry["signature"] for entry in history if entry.get("signature")]
        restart_and_wait(cluster, coordinator)
        [table_path] = find_files(erased_signature)
        if not IS_CONTROL:
            with open(table_path, "r+b") as table:
                content = table.read()
                offset = content.index(bytes.fromhex(signatures[-1000])[16:32])
                table.seek(offset)
                table.write(bytes([content[offset] ^ 1]))
        answer = cluster.send_request("DELETE", "/v1/sessions/revoked")
        require("error" not in answer, f"the erasure answers {answer}")
        is_purged = wait_until(lambda: not find_files(erased_signature), 8)
        check_promise(
            is_purged,
            f"the signature is on disk 8 s after its erasure; ready: {is_ready(coordinator)}",
        )
        check_promise(
            wait_until(
                lambda: read_metric(coordinator, "nestsig_store_damaged") == (not IS_CONTROL), 15
            ),
            "nestsig_store_damaged does not tell whether a block is corrupt",
        )
