"""Fault: paused coordinators, whose system time steps by over 5 s meanwhile, get SIGTERM and then
SIGCONT, as from systemd. A pause that long would also close a connection with a standard suite.

Expected: each answers the request that it was reading. With `--control`, the time does not step.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from support.api import open_connection
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import compile_preload
from support.concurrency import wait_until
from support.processes import is_ready, restart_with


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
        jump_file = Path(cluster.directory.name) / "jump"
        environment = {
            "LD_PRELOAD": str(compile_preload("clock_jump")),
            "CLOCK_JUMP_FILE": str(jump_file),
            "CLOCK_JUMP_S": "0" if IS_CONTROL else "6",
        }
        for coordinator in coordinators:
            restart_with(cluster, coordinator, subprocess.DEVNULL, environment=environment)
        require(wait_until(lambda: all(map(is_ready, coordinators)), 20), "a member is not ready")
        streams = [start_request(cluster, index) for index in range(len(coordinators))]
        for coordinator in coordinators:
            os.kill(coordinator["pid"], signal.SIGSTOP)
        time.sleep(1)
        jump_file.touch()
        answers = []
        for coordinator, stream in zip(coordinators, streams, strict=True):
            stream.sendall(b"{}")
            os.kill(coordinator["pid"], signal.SIGTERM)
            os.kill(coordinator["pid"], signal.SIGCONT)
            answers.append(read_answer(stream))
    check_promise(
        all(answer.startswith(b"HTTP/1.1 4") for answer in answers), f"the answers are {answers}"
    )
