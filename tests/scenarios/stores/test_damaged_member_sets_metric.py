"""Expected (docs/storage.md, Corrupt blocks): a member whose purge meets a corrupt block completes
it and sets `nestsig_store_damaged`, even if no write follows. The other members do not set it.

One byte of a follower's file of values changes, and a purge rewrites that file. With `--control`,
no byte changes.
"""

import asyncio
import contextlib

from support.api import count_answers
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_store_directory
from support.http2 import create_clients, send_at_rate
from support.processes import read_metric, restart_and_wait, wait_for_leader

# Their values fill several blocks of 8 KiB.
SESSION_COUNT = 200


def test_damaged_member_sets_metric():
    with create_two_signer_cluster("--coordinators", 3, "--erasure-purge-delay-s", 1) as cluster:
        members = cluster.find_processes("coordinator")
        leader = wait_for_leader(members)
        follower = members[(leader + 1) % 3]
        body = {"tree": "t", "message": "00", "timeout_ms": 20000}
        require(wait_until(lambda: "signature" in cluster.sign("revoked", "t", b"m"), 10), "failed")
        # Compression may encode the outermost bytes of a signature together with their neighbours.
        erased = bytes.fromhex(cluster.sign("revoked", "t", b"m")["signature"])[16:32]
        requests = [("PUT", f"/v1/sessions/{index}", body) for index in range(SESSION_COUNT)]
        answers = asyncio.run(send_at_rate(create_clients(cluster)[leader], 400, requests))
        require(all("signature" in answer for answer in answers), f"{count_answers(answers)}")
        damaged = bytes.fromhex(answers[-1]["signature"])[16:32]

        def find_tables(content):
            paths = []
            for path in get_store_directory(follower).glob("*.sst"):
                with contextlib.suppress(FileNotFoundError):
                    if content in path.read_bytes():
                        paths.append(path)
            return paths

        def read_applied_indexes():
            return {read_metric(member, "nestsig_raft_applied_index") for member in members}

        require(wait_until(lambda: len(read_applied_indexes()) == 1, 10), "a member lags")
        # A restart flushes the applied records, and a compaction may then replace that file.
        for _ in range(3):
            restart_and_wait(cluster, follower)
            if len(paths := find_tables(damaged)) == 1:
                break
        [path] = paths
        require(find_tables(erased), "no table file has the signature")
        if not IS_CONTROL:
            with open(path, "r+b") as table:
                table.seek(table.read().index(damaged))
                table.write(bytes([damaged[0] ^ 1]))
        require(
            wait_until(
                lambda: "error" not in cluster.send_request("DELETE", "/v1/sessions/revoked"), 10
            ),
            "the erasure fails",
        )

        def list_metrics():
            return [read_metric(member, "nestsig_store_damaged") for member in members]

        expected = [member is follower and not IS_CONTROL for member in members]
        check_promise(
            wait_until(lambda: not find_tables(erased) and list_metrics() == expected, 30),
            f"the metrics are {list_metrics()}, and {find_tables(erased)} have the signature",
        )
