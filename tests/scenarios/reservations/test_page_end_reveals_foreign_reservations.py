"""The group `h` is a child of the coordinator in the tree `u`, and of the group `g` in the tree
`t`. A client reserves nonces in `u`, and `h` restarts. A process with the certificate of `g`, which
knows nothing about `u`, reserves 511 nonces of its own, and lists them from each of its first
attempt IDs. It then cancels the attempt ID at which each Page ends.

Expected: the reservations in `u` stay live, since a compromised group cannot cancel another
parent's reservations (docs/security.md). With `--control`, it cancels only the Pages' entries.
"""

import itertools
import struct
import time
from pathlib import Path
from types import SimpleNamespace

from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.channels import count_states, reserve_nonces
from support.child_proxy import PAGE, split_child_records
from support.cluster import Cluster, write_topology
from support.concurrency import wait_until
from support.config import get_listen_address
from support.identities import load_tls_context
from support.parent_link import CANCEL, FRAME, HELLO, NONCE, Link
from support.processes import get_process, restart_and_wait
from support.tcp_proxy import parse_port

RESERVE, LIST, PAGE_SIZE, TIMEOUT_S = 16, 17, 512, 10
NONCE_IDS = [f"nonce-{index}" for index in range(20)]
OWN_IDS = [number.to_bytes(16) for number in range(1, PAGE_SIZE)]


def request_page(link, first_id):
    """Return the last attempt ID of the Page for all attempt IDs from `first_id`."""
    request_id = next(link.parent.request_ids)
    header = struct.pack(">BQI", LIST, request_id, 2_000_000)
    link.send_message(FRAME, header + first_id + b"\xff" * 16 + b"\0")
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        for record in split_child_records(link.receive_frame(deadline)):
            if record[0] == PAGE and int.from_bytes(record[1:9]) == request_id:
                return record[9:25]


def run_test_parent(cluster):
    """Return the ends of the Pages that are none of this parent's attempt IDs."""
    tls = load_tls_context(Path(get_process(cluster, "g")["data_dir"]))
    tls.set_alpn_protocols(["nestsig-link/1"])
    parent = SimpleNamespace(
        name="h", tls=tls, tree_key=cluster.compute_node_key("t"), request_ids=itertools.count(1)
    )
    with Link(parent, parse_port(get_listen_address(get_process(cluster, "h"))), TIMEOUT_S) as link:
        link.unsent = bytes([HELLO]) + (1).to_bytes(4) + cluster.compute_node_key("g")
        request_ids = [link.queue_request(RESERVE, each, b"\0\0\0\1x") for each in OWN_IDS]
        require(all(link.exchange_records(request_ids, NONCE)), "a reservation of g failed")
        last_ids = {request_page(link, first_id) for first_id in OWN_IDS[: len(NONCE_IDS)]}
        foreign_ids = last_ids - {*OWN_IDS, b"\xff" * 16}
        cancelled_ids = OWN_IDS + ([] if IS_CONTROL else list(foreign_ids))
        link.send_message(FRAME, b"".join(bytes([CANCEL]) + each for each in cancelled_ids))
        time.sleep(1)
        return foreign_ids
    return None


@known_issue
def test_page_end_reveals_foreign_reservations() -> None:
    groups, trees = {"h": ["c", "d"], "g": ["e", "h"]}, {"u": ["a", "h"], "t": ["b", "g"]}
    with Cluster(write_topology(list("abcde"), groups, trees), "--allow-counterparty") as cluster:
        cluster.wait_until_signing("u")
        reserve_nonces(cluster, "u", NONCE_IDS)
        restart_and_wait(cluster, get_process(cluster, "h"))
        cluster.wait_until_signing("u")
        foreign_ids = run_test_parent(cluster)
        require(foreign_ids is not None, "the link of the test parent failed")
        wait_until(lambda: "unknown" not in count_states(cluster, NONCE_IDS), 10)
        states = dict(count_states(cluster, NONCE_IDS))
        check_promise(
            states == {"live": len(NONCE_IDS)},
            f"g has learnt {len(foreign_ids)} attempt IDs, and the reservations in u are {states}",
        )
