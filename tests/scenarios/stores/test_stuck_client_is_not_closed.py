"""A silent HTTP/2 connection is closed after 40 s (docs/api.md, Limits), also if its client has
stopped reading. Otherwise a paused process keeps its part of the identity's connections and memory
without a limit in time.

Trigger: three connections send calls until the coordinator's send buffer is full, and then neither
read nor write for 55 s. In the control they send one batch.
"""

import collections
import contextlib
import time
from pathlib import Path
from urllib.parse import urlparse

from support.api import describe_answer, sign_as
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.http2 import encode_http2_frame, encode_http2_headers, open_http2_socket
from support.protobuf import encode_batch, encode_field

MAX_WINDOW = (1 << 31) - 1


def test_stuck_client_is_not_closed():
    with create_two_signer_cluster() as cluster:
        batch = encode_batch((6, encode_field(1, b"missing-" + b"x" * 100)) for _ in range(100))
        frame, connections = (
            encode_http2_frame(0, 0, 1, b"\0" + len(batch).to_bytes(4, "big") + batch),
            [],
        )
        for _ in range(3):
            connection = open_http2_socket(cluster, "grpc_url")
            connection.sendall(
                encode_http2_frame(4, 0, 0, b"\0\4" + MAX_WINDOW.to_bytes(4, "big"))
                + encode_http2_frame(8, 0, 0, (MAX_WINDOW - 65535).to_bytes(4, "big"))
                + encode_http2_headers(1, "POST", "/nestsig.v1.Coordinator/StreamCalls")
            )
            connection.settimeout(1)
            with contextlib.suppress(OSError):
                for _ in range(1 if IS_CONTROL else 1400):
                    connection.sendall(frame)
                    time.sleep(0.002)
            connections.append(connection)
        time.sleep(55)
        outcomes = collections.Counter(
            describe_answer(sign_as(cluster, None, f"session-{index}")) for index in range(5)
        )
        port = urlparse(cluster.info["coordinators"][0]["grpc_url"]).port
        sockets = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
        open_count = sum(
            fields[1].endswith(f":{port:04X}") and fields[3] == "01" for fields in sockets
        )
    check_promise(
        open_count == 0 and outcomes["signed"] == 5,
        f"after 55 s of silence, {open_count} of 3 connections are open; the same identity's "
        f"new sessions: {dict(outcomes)}",
    )
