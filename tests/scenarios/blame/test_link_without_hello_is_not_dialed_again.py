"""A parent must give up a link on which the child never sends its hello, and dial again.

A mock of a device with a blocked handler accepts the first connection to the signer `a`, with that
signer's certificate. It answers pings and sends no record. Every later connection is forwarded to
the healthy signer. The tree must sign within 30 s. With --control the mock answers no ping.
"""

import contextlib
import os
import signal
import socket
import ssl
from pathlib import Path

from support.api import can_sign, describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import start_thread, wait_until
from support.config import get_config_path, get_listen_address, replace_text
from support.processes import get_process


def answer_pings(connection, tls):
    with (
        contextlib.suppress(OSError),
        tls.wrap_socket(connection, server_side=True) as stream,
        stream.makefile("rb") as reader,
    ):
        while header := reader.read(4):
            reader.read(int.from_bytes(header[1:], "big"))
            if header[0] == 1 and not IS_CONTROL:
                stream.sendall(bytes([2, 0, 0, 0]))


def forward_bytes(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            destination.sendall(data)


def accept_connections(listener, tls, signer_address, connections):
    while True:
        connections.append(listener.accept()[0])
        if len(connections) == 1:
            start_thread(answer_pings, connections[0], tls)
        else:
            upstream = socket.create_connection(signer_address.rsplit(":", 1))
            start_thread(forward_bytes, connections[-1], upstream)
            start_thread(forward_bytes, upstream, connections[-1])


def test_link_without_hello_is_not_dialed_again():
    with create_two_signer_cluster() as cluster:
        coordinator, signer, connections = (
            get_process(cluster, "coordinator"),
            get_process(cluster, "a"),
            [],
        )
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(
            Path(signer["data_dir"]) / "tls.crt", Path(signer["data_dir"]) / "tls.key"
        )
        tls.set_alpn_protocols(["nestsig-link/1"])
        listener = socket.create_server(("127.0.0.1", 0))
        start_thread(accept_connections, listener, tls, get_listen_address(signer), connections)
        replace_text(
            get_config_path(coordinator),
            f'"{get_listen_address(signer)}"',
            f'"127.0.0.1:{listener.getsockname()[1]}"',
        )
        os.kill(coordinator["pid"], signal.SIGHUP)
        require(wait_until(lambda: connections, 5), "the coordinator did not dial the mock")
        has_signed = can_sign(cluster, 30)
        outcome = describe_answer(cluster.sign("last", "t", b"message"))
        print(
            f"signed within 30 s: {has_signed}; connections dialed: {len(connections)}; last "
            f"outcome: {outcome}"
        )
    check_promise(has_signed, f"{has_signed=}")
