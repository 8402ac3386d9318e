"""Fault: a process that resumes from a memory snapshot encrypts further records on its open TLS
connections, with sequence numbers, and so nonces, that its original has used.

A pause of 6 s, in which the clocks advance by `jump_s` more, stands in for the snapshot, since the
process cannot tell them apart. The test holds a parent's link with a standard cipher suite open.

Expected: the signer sends nothing more on that connection, and signs again over a new one. With
`--control` it is not paused, and keeps sending.
"""

import contextlib
import os
import signal
import socket
import ssl
import subprocess
import time
from pathlib import Path

import pytest

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import compile_preload
from support.config import get_listen_address
from support.processes import get_process, restart_with
from support.tcp_proxy import parse_port

PAUSE_S = 6
PING = bytes([1, 0, 0, 0])


def count_received_bytes(connection, duration_s):
    byte_count, deadline = 0, time.monotonic() + duration_s
    with contextlib.suppress(OSError):
        while (remaining_s := deadline - time.monotonic()) > 0:
            connection.settimeout(remaining_s)
            if not (chunk := connection.recv(4096)):
                break
            byte_count += len(chunk)
    return byte_count


def open_parent_link(cluster, signer):
    directory = Path(get_process(cluster, "coordinator")["data_dir"])
    context = ssl.create_default_context(cafile=directory / "ca.crt")
    context.load_cert_chain(directory / "tls.crt", directory / "tls.key")
    context.set_alpn_protocols(["nestsig-link/1"])
    address = ("127.0.0.1", parse_port(get_listen_address(signer)))
    return context.wrap_socket(
        socket.create_connection(address), server_hostname="a.nestsig.internal"
    )


@pytest.mark.parametrize("jump_s", [60, 0])
def test_resumed_process_repeats_record_nonces(jump_s):
    with create_two_signer_cluster() as cluster:
        signer = get_process(cluster, "a")
        jump_file = Path(cluster.directory.name) / "jump"
        environment = {
            "LD_PRELOAD": str(compile_preload("clock_jump")),
            "CLOCK_JUMP_FILE": str(jump_file),
            "CLOCK_JUMP_S": str(jump_s),
            "CLOCK_JUMP_IS_SUSPENSION": "1",
        }
        restart_with(cluster, signer, subprocess.DEVNULL, environment=environment)
        cluster.wait_until_signing("t")
        with open_parent_link(cluster, signer) as link:
            link.sendall(PING)
            link.settimeout(10)
            require(link.recv(4096), "the signer does not answer a ping")
            if not IS_CONTROL:
                os.kill(signer["pid"], signal.SIGSTOP)
                count_received_bytes(link, PAUSE_S)
                jump_file.touch()
            link.sendall(PING)
            os.kill(signer["pid"], signal.SIGCONT)
            byte_count = count_received_bytes(link, 2)
        check_promise(bool(byte_count) == IS_CONTROL, f"the signer sent {byte_count} bytes")
        check_promise(can_sign(cluster, 12), "the signer does not sign again")
