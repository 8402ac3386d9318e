"""Expected: after a purge has finished, no table file holds an erased signature.

One byte changes in the block that holds the deletion of that signature. The signature itself is in
an older, intact file. With `--control`, no byte changes.
"""

import contextlib
from pathlib import Path

import pytest

from support.api import open_connection, send_call
from support.assertions import IS_CONTROL, check_promise, require
from support.bench import finish_bench, start_bench
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path, get_store_directory, replace_text
from support.processes import read_log_tail, restart_and_wait, restart_with_log

pytestmark = pytest.mark.under_load

# Opening a store verifies its first 4 MiB of values, and the first and last block of each file.
MIN_SESSION_COUNT = 36_000
ERASURE_COUNT = 1500


def test_replaced_block_keeps_erased_signature() -> None:
    with create_two_signer_cluster("--erasure-purge-delay-s", 3600) as cluster:
        [coordinator] = cluster.find_processes("coordinator")

        def find_files(content: bytes) -> list[Path]:
            paths = []
            for path in get_store_directory(coordinator).glob("*.sst"):
                with contextlib.suppress(FileNotFoundError):
                    if content in path.read_bytes():
                        paths.append(path)
            return paths

        def send_calls(method: str, session_ids: list[str], body: dict | None = None) -> bytes:
            """Return the middle of the last signature, which compression does not change."""
            with contextlib.closing(open_connection(cluster)) as connection:
                for session_id in session_ids:
                    answer = send_call(connection, method, f"/v1/sessions/{session_id}", body)
                    require("error" not in answer, f"{method} answers {answer}")
            return bytes.fromhex(answer.get("signature", ""))[16:32]

        session_count = 0
        while session_count < MIN_SESSION_COUNT:
            history = finish_bench(start_bench(cluster, "t", 6500, 2))
            session_count += sum(bool(entry.get("signature")) for entry in history)
        request = {"tree": "t", "message": "00"}
        erased_ids = [f"revoked-{index}" for index in range(ERASURE_COUNT)]
        erased_signature = send_calls("PUT", erased_ids, request)
        restart_and_wait(cluster, coordinator)
        send_calls("DELETE", erased_ids)
        # The next value shares a block with the last deletions.
        next_signature = send_calls("PUT", ["next"], request)
        finish_bench(start_bench(cluster, "t", 1000, 1))
        restart_and_wait(cluster, coordinator)
        cluster.kill_process(coordinator)
        [table_path] = find_files(next_signature)
        require(find_files(erased_signature) not in ([], [table_path]), "expected two table files")
        if not IS_CONTROL:
            content = bytearray(table_path.read_bytes())
            content[content.index(next_signature)] ^= 1
            table_path.write_bytes(content)

        replace_text(get_config_path(coordinator), "purge_delay_s = 3600", "purge_delay_s = 1")
        restart_with_log(cluster, coordinator)
        wait_until(lambda: "purged erased values" in read_log_tail(coordinator, 20), 40)
        check_promise(
            wait_until(lambda: not find_files(erased_signature), 5),
            f"the erased signature is in {find_files(erased_signature)}:\n"
            + read_log_tail(coordinator, 2),
        )
