"""Expected: an erased signature leaves the disk of a running embedded store.

One byte changes in the index of its table file, which the block cache no longer holds. With
`--control`, no byte changes.
"""

import contextlib

import pytest

from stores.test_corrupt_block_keeps_erased_signature import MIN_SESSION_COUNT
from support.assertions import IS_CONTROL, check_promise, require
from support.bench import finish_bench, start_bench
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_store_directory, set_store_options
from support.processes import restart_and_wait

pytestmark = pytest.mark.under_load


def test_corrupt_index_keeps_erased_signature() -> None:
    with create_two_signer_cluster("--erasure-purge-delay-s", 1) as cluster:
        [coordinator] = cluster.find_processes("coordinator")

        def find_files(signature):
            paths = []
            for path in get_store_directory(coordinator).glob("*.sst"):
                with contextlib.suppress(FileNotFoundError):
                    if bytes.fromhex(signature)[16:32] in path.read_bytes():
                        paths.append(path)
            return paths

        def purge_session(session, timeout_s):
            answer = cluster.send_request("DELETE", f"/v1/sessions/{session['session_id']}")
            require("error" not in answer, f"the erasure answers {answer}")
            return wait_until(lambda: not find_files(session["signature"]), timeout_s)

        sessions = []
        while len(sessions) < MIN_SESSION_COUNT:
            history = finish_bench(start_bench(cluster, "t", 6500, 2))
            sessions += [entry for entry in history if entry.get("signature")]
        set_store_options(coordinator, cache_mib=1)
        restart_and_wait(cluster, coordinator)
        # A purge moves the file from level 0, whose indexes stay in memory.
        require(purge_session(sessions[0], 15), "the first erasure is not purged")
        # These lookups evict the last partition of the index from the block cache.
        for session in sessions[100 : MIN_SESSION_COUNT // 2 : 40]:
            cluster.send_request("GET", f"/v1/sessions/{session['session_id']}")
        [table_path] = find_files(sessions[1]["signature"])
        if not IS_CONTROL:
            with open(table_path, "r+b") as table:
                content = table.read()
                # That partition precedes the index's top level and the table's properties.
                offset = content.index(b"rocksdb.") - 300
                table.seek(offset)
                table.write(bytes([content[offset] ^ 1]))
        check_promise(
            purge_session(sessions[1], 8), "the signature is on disk 8 s after its erasure"
        )
