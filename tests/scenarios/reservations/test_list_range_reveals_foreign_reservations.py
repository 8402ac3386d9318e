"""The group `h` has two replicas, and is a child of the coordinator in the tree `u`, and of the
group `g` in the tree `t`. A client reserves 2,100 nonces in `u`. There is no fault. A process with
the certificate of `g` sends the coordinator one Relist. For each List that follows, it cancels the
attempt ID before the start of the range, at the second replica of `h`.

Expected: the reservations in `u` stay live, since a compromised group cannot cancel another
parent's reservations (docs/security.md). With `--control`, it cancels the start of each range.
"""

import asyncio
import collections
import multiprocessing
import re
import time
from pathlib import Path
from types import SimpleNamespace

from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.channels import count_states, reserve_nonces
from support.child_proxy import RELIST, ProxyLink, insert_test_child
from support.cluster import Cluster, write_topology
from support.concurrency import wait_until
from support.config import get_listen_address
from support.identities import load_tls_context
from support.parent_link import CANCEL, HELLO, Link
from support.processes import get_process, read_metric
from support.tcp_proxy import parse_port

# The type, request ID, timeout, first attempt ID and last attempt ID of a List.
LIST_PATTERN = re.compile(rb"\x11\0{4}.{8}(.{16})\xff{16}", re.DOTALL)
BATCHES = [[f"nonce-{batch}-{index}" for index in range(300)] for batch in range(7)]
needs_relist, first_ids = multiprocessing.Event(), multiprocessing.SimpleQueue()


class ObservingLink(ProxyLink):
    def __init__(self, *writers):
        super().__init__(*writers)
        self.relist_task = asyncio.ensure_future(self.send_relist())

    async def send_relist(self):
        while not needs_relist.is_set():
            await asyncio.sleep(0.05)
        self.send_to_parent(bytes([RELIST]))

    async def handle_parent_frame(self, frame):
        for first_id in filter(any, LIST_PATTERN.findall(frame)):
            first_ids.put(int.from_bytes(first_id))
        self.send_to_child(frame)


def cancel_attempts(cluster, numbers):
    tls = load_tls_context(Path(get_process(cluster, "g")["data_dir"]))
    tls.set_alpn_protocols(["nestsig-link/1"])
    parent = SimpleNamespace(name="h", tls=tls, tree_key=cluster.compute_node_key("t"))
    with Link(parent, parse_port(get_listen_address(get_process(cluster, "h", 1))), 10) as link:
        link.unsent = bytes([HELLO]) + (1).to_bytes(4) + cluster.compute_node_key("g")
        link.unsent += b"".join(bytes([CANCEL]) + number.to_bytes(16) for number in numbers)
        link.exchange_records([], None)
        time.sleep(1)


def count_all_states(cluster):
    return sum((count_states(cluster, batch) for batch in BATCHES), collections.Counter())


@known_issue
def test_list_range_reveals_foreign_reservations() -> None:
    groups, trees = {"h": ["c", "d"], "g": ["e", "h"]}, {"u": ["a", "h"], "t": ["b", "g"]}
    topology = write_topology(list("abcde"), groups, trees)
    with Cluster(topology, "--allow-counterparty", "--group-replicas", 2) as cluster:
        coordinator = get_process(cluster, "coordinator")
        test_child = insert_test_child(coordinator, get_process(cluster, "g"), ObservingLink)
        cluster.wait_until_signing("u")
        for batch in BATCHES:
            reserve_nonces(cluster, "u", batch)

        def count_passes():
            return read_metric(coordinator, "nestsig_reconciliation_passes_total")

        time.sleep(1)
        pass_count, numbers = count_passes(), set()
        needs_relist.set()
        require(wait_until(lambda: count_passes() > pass_count, 20), "no pass has finished")
        while not first_ids.empty():
            numbers.add(first_ids.get() - (0 if IS_CONTROL else 1))
        cancel_attempts(cluster, numbers)
        wait_until(lambda: "unknown" not in count_all_states(cluster), 10)
        states = dict(count_all_states(cluster))
        test_child.kill()
        check_promise(
            set(states) == {"live"},
            f"g has seen {len(numbers)} ranges, and the reservations in u are {states}",
        )
