"""Fault: coordinators that were paused for over 5 s get SIGTERM and then SIGCONT, as from systemd.

Expected: each answers the request that it was reading. With `--control`, the pause lasts 1 s.
"""

import os
import signal
import time

from support.api import open_connection
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster


def start_request(cluster, coordinator_index):
    """Return a socket on which the coordinator waits for the 2 bytes of a request's body."""
    connection = open_connection(cluster, coordinator_index, timeout=20)
    connection.connect()
    connection.sock.sendall(
        b"PUT /v1/sessions/s1 HTTP/1.1\r\nHost: coordinator\r\nContent-Length: 2\r\n"
        b"Expect: 100-continue\r\n\r\n"
    )
    require(connection.sock.recv(4096).startswith(b"HTTP/1.1 100"), "the body is not awaited")
    return connection.sock


def read_answer(stream):
    try:
        return stream.recv(4096)[:12]
    except OSError as error:
        return str(error).encode()


def test_shutdown_after_pause_drops_answers():
    # A process sees the signal and the pause in either order, so several take part.
    with create_two_signer_cluster("--coordinators", 5) as cluster:
        coordinators = cluster.find_processes("coordinator")
        streams = [start_request(cluster, index) for index in range(len(coordinators))]
        for coordinator in coordinators:
            os.kill(coordinator["pid"], signal.SIGSTOP)
        time.sleep(1 if IS_CONTROL else 6)
        answers = []
        for coordinator, stream in zip(coordinators, streams, strict=True):
            stream.sendall(b"{}")
            os.kill(coordinator["pid"], signal.SIGTERM)
            os.kill(coordinator["pid"], signal.SIGCONT)
            answers.append(read_answer(stream))
    check_promise(
        all(answer.startswith(b"HTTP/1.1 4") for answer in answers), f"the answers are {answers}"
    )
