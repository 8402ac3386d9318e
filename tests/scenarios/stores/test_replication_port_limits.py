"""The replication port must limit HTTP/2 connections as the API ports do: it closes one that sends
no preface within 40 s, and keeps one whose 100 calls were cancelled while the member was paused.

The control applies both triggers to the gRPC API port.
"""

import os
import signal
import socket
import time
import tomllib
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.config import get_config_path
from support.http2 import encode_http2_frame, encode_http2_headers
from support.identities import create_identity, load_tls_context

PREFACE = (
    b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
    + encode_http2_frame(4, 0, 0, b"")
    + encode_http2_frame(4, 1, 0, b"")
)


def wait_for_closure(connection, timeout_s):
    deadline = time.monotonic() + timeout_s
    try:
        while time.monotonic() < deadline:
            connection.settimeout(deadline - time.monotonic() + 0.01)
            if not connection.recv(65536):
                return True
    except OSError as error:
        return not isinstance(error, TimeoutError)
    return False


def test_replication_port_limits():
    def connect(directory):
        context = load_tls_context(directory)
        context.set_alpn_protocols(["h2"])
        return context.wrap_socket(
            socket.create_connection(("127.0.0.1", port)),
            server_hostname="coordinator.nestsig.internal",
        )

    with create_two_signer_cluster("--coordinators", 3) as cluster:
        member = cluster.find_processes("coordinator")[0]
        config = tomllib.loads(get_config_path(member).read_text())
        port = int(
            (config["grpc_listen"] if IS_CONTROL else config["store"]["listen"]).rsplit(":", 1)[1]
        )
        silent_connection, opened_at = (
            connect(create_identity(cluster, "unlisted")),
            time.monotonic(),
        )
        peer_connection = connect(
            Path(cluster.info["client_tls"]["key"]).parent
            if IS_CONTROL
            else Path(member["data_dir"])
        )
        peer_connection.sendall(PREFACE)
        time.sleep(0.1)
        os.kill(member["pid"], signal.SIGSTOP)
        for stream_id in range(1, 200, 2):
            peer_connection.sendall(
                encode_http2_headers(stream_id, "POST", "/unknown")
                + encode_http2_frame(3, 0, stream_id, (8).to_bytes(4, "big"))
            )
        time.sleep(0.1)
        os.kill(member["pid"], signal.SIGCONT)
        is_peer_closed = wait_for_closure(peer_connection, 0.8)
        is_silent_closed = wait_for_closure(silent_connection, opened_at + 50 - time.monotonic())
    check_promise(
        not is_peer_closed and is_silent_closed,
        f"closed after 100 cancelled calls: {is_peer_closed}; closed after 50 s without a "
        f"preface: {is_silent_closed}",
    )
