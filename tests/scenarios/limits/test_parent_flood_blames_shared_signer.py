"""The signer `c` is a child of the group `g` in the tree `t`, and of the coordinator in the tree
`u`. A process with the certificate of `g` sends it frames of 4 MiB that consist of Cancel records
for attempts that do not exist.

Expected: the tree `u`, which does not contain `g`, signs each session, and no recorded failure
names the healthy `c`. A compromised group can block only its own trees, and cannot blame other
nodes (docs/security.md). With `--control`, that process opens the same links and sends no Cancel.
"""

import contextlib
import multiprocessing
import secrets
import socket
import time
from pathlib import Path

import pytest

from support.api import count_answers, send_long_request
from support.assertions import IS_CONTROL, check_promise, known_issue
from support.child_proxy import FRAME, PONG, encode_message
from support.cluster import Cluster, write_topology
from support.concurrency import start_thread
from support.config import get_listen_address
from support.identities import load_tls_context
from support.parent_link import CANCEL, HELLO
from support.processes import get_process
from support.tcp_proxy import parse_port

pytestmark = pytest.mark.under_load

DURATION_S, CLIENT_COUNT, LINK_COUNT = 10, 4, 4


def send_flood(cluster):
    tls = load_tls_context(Path(get_process(cluster, "g")["data_dir"]))
    tls.set_alpn_protocols(["nestsig-link/1"])
    address = "127.0.0.1", parse_port(get_listen_address(get_process(cluster, "c")))
    hello = bytes([HELLO]) + (1).to_bytes(4) + cluster.compute_node_key("g")
    records = b"".join(bytes([CANCEL]) + secrets.token_bytes(16) for _ in range((4 << 20) // 17))
    message = encode_message(PONG) if IS_CONTROL else encode_message(FRAME, records)

    def run_link():
        while True:
            with (
                contextlib.suppress(OSError),
                tls.wrap_socket(
                    socket.create_connection(address), server_hostname="c.nestsig.internal"
                ) as connection,
            ):
                connection.sendall(encode_message(FRAME, hello))
                while True:
                    connection.sendall(message)
                    time.sleep(0.1 if IS_CONTROL else 0)
            time.sleep(0.1)

    for join in [start_thread(run_link) for _ in range(LINK_COUNT)]:
        join()


def sign_sessions(cluster, end_time):
    answers = []
    while time.monotonic() < end_time:
        path = f"/v1/sessions/{secrets.token_hex(8)}"
        answers.append(send_long_request(cluster, "PUT", path, {"tree": "u", "message": "00"}))
        time.sleep(0.05)
    return answers


@known_issue
def test_parent_flood_blames_shared_signer() -> None:
    topology = write_topology(list("abcd"), {"g": ["b", "c"]}, {"t": ["a", "g"], "u": ["c", "d"]})
    with Cluster(topology) as cluster:
        cluster.wait_until_signing("u")
        context = multiprocessing.get_context("fork")
        test_parent = context.Process(target=send_flood, args=(cluster,), daemon=True)
        test_parent.start()
        end_time = time.monotonic() + DURATION_S
        joins = [start_thread(sign_sessions, cluster, end_time) for _ in range(CLIENT_COUNT)]
        answers = count_answers(answer for join in joins for answer in join())
        test_parent.kill()
        print(answers)
        check_promise(set(answers) == {"signed"}, f"the tree u answers {answers}")
