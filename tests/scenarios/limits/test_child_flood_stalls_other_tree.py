"""The signer `a` of the tree `t` sends its coordinator frames of 4 MiB that consist of Relist
records, which have 1 byte and need no request.

Expected: the tree `u`, which does not contain `a`, signs each session within its timeout. A
compromised child can block only its own trees (docs/security.md). With `--control`, the test child
only forwards the signer's records.
"""

import asyncio
import multiprocessing
import secrets
import time

import pytest

from support.api import count_answers, send_long_request
from support.assertions import IS_CONTROL, check_promise, known_issue
from support.child_proxy import RELIST, ProxyLink, insert_test_child
from support.cluster import Cluster, write_topology
from support.concurrency import start_thread
from support.processes import get_process

pytestmark = pytest.mark.under_load

FLOOD_FRAME = bytes([RELIST]) * (4 << 20)
DURATION_S, CLIENT_COUNT = 10, 4
is_flooding = multiprocessing.Event()


class FloodingLink(ProxyLink):
    flood_task = None

    async def handle_child_frame(self, frame):
        self.send_to_parent(frame)
        self.flood_task = self.flood_task or asyncio.ensure_future(self.send_flood())

    async def send_flood(self):
        while not self.parent_writer.is_closing():
            if is_flooding.is_set():
                self.send_to_parent(FLOOD_FRAME)
                await self.parent_writer.drain()
            await asyncio.sleep(0 if is_flooding.is_set() else 0.01)


def sign_sessions(cluster, end_time):
    """Return the answer and the duration of each session of the tree `u`."""
    results = []
    while (start_time := time.monotonic()) < end_time:
        path = f"/v1/sessions/{secrets.token_hex(8)}"
        answer = send_long_request(cluster, "PUT", path, {"tree": "u", "message": "00"})
        results.append((answer, time.monotonic() - start_time))
        time.sleep(0.05)
    return results


@known_issue
def test_child_flood_stalls_other_tree() -> None:
    topology = write_topology(list("abcd"), {}, {"t": ["a", "b"], "u": ["c", "d"]})
    with Cluster(topology) as cluster:
        coordinator, signer = get_process(cluster, "coordinator"), get_process(cluster, "a")
        test_child = insert_test_child(coordinator, signer, FloodingLink)
        for tree in "tu":
            cluster.wait_until_signing(tree)
        if not IS_CONTROL:
            is_flooding.set()
        end_time = time.monotonic() + DURATION_S
        joins = [start_thread(sign_sessions, cluster, end_time) for _ in range(CLIENT_COUNT)]
        results = [result for join in joins for result in join()]
        test_child.kill()
        answers = count_answers(answer for answer, _ in results)
        longest_s = max(duration_s for _, duration_s in results)
        summary = f"the tree u answers {answers}, and its longest call takes {longest_s:.1f} s"
        print(summary)
        check_promise(set(answers) == {"signed"} and longest_s <= 2, summary)
