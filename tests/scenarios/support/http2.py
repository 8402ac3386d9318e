"""An asynchronous HTTP/2 client for open-loop load."""

import asyncio
import contextlib
import json
import socket
import ssl
import struct
import time
from urllib.parse import urlparse


def encode_http2_frame(frame_type, flags, stream_id, payload):
    return (
        len(payload).to_bytes(3, "big")
        + bytes([frame_type, flags])
        + stream_id.to_bytes(4, "big")
        + payload
    )


def encode_http2_headers(stream_id, method, path, flags=4):
    fields = {
        ":method": method,
        ":scheme": "https",
        ":path": path,
        ":authority": "127.0.0.1",
        "content-type": "application/grpc",
    }
    block = b"".join(
        b"\0" + bytes([len(name)]) + name.encode() + bytes([len(value)]) + value.encode()
        for name, value in fields.items()
    )
    return encode_http2_frame(1, flags, stream_id, block)


def open_http2_socket(cluster, url_field):
    url, files = urlparse(cluster.info["coordinators"][0][url_field]), cluster.info["client_tls"]
    tls = ssl.create_default_context(cafile=files["ca"])
    tls.load_cert_chain(files["certificate"], files["key"])
    tls.set_alpn_protocols(["h2"])
    connection = tls.wrap_socket(
        socket.create_connection((url.hostname, url.port)), server_hostname=url.hostname
    )
    connection.sendall(
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
        + encode_http2_frame(4, 0, 0, b"")
        + encode_http2_frame(4, 1, 0, b"")
    )
    return connection


class Http2Client:
    """Sends concurrent JSON calls on one connection, and reconnects after it closes."""

    def __init__(self, url, files):
        self.url, self.tls = urlparse(url), ssl.create_default_context(cafile=files["ca"])
        self.tls.load_cert_chain(files["certificate"], files["key"])
        self.tls.set_alpn_protocols(["h2"])
        self.opening, self.writer = None, None

    async def open_connection(self):
        reader, writer = await asyncio.open_connection(
            self.url.hostname, self.url.port, ssl=self.tls
        )
        writer.write(
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
            + encode_http2_frame(4, 0, 0, b"")
            + encode_http2_frame(8, 0, 0, struct.pack(">I", 2**30))
        )
        self.writer, self.streams, self.stream_id = writer, {}, -1
        self.task = asyncio.ensure_future(self.read_frames(reader, writer, self.streams))

    async def read_frames(self, reader, writer, streams):
        with contextlib.suppress(OSError, EOFError):
            while True:
                header = await reader.readexactly(9)
                payload = await reader.readexactly(int.from_bytes(header[:3], "big"))
                frame_type, flags, stream_id = (
                    header[3],
                    header[4],
                    int.from_bytes(header[5:], "big"),
                )
                if frame_type in (4, 6) and not flags & 1:
                    writer.write(
                        encode_http2_frame(frame_type, 1, 0, payload if frame_type == 6 else b"")
                    )
                elif frame_type == 7 and self.writer is writer:
                    self.writer = self.opening = None
                elif stream_id in streams:
                    streams[stream_id][1].extend(payload if frame_type == 0 else b"")
                    if frame_type == 3 or (frame_type in (0, 1) and flags & 1):
                        future, body = streams.pop(stream_id)
                        future.set_result(body)
        if self.writer is writer:
            self.writer = self.opening = None
        writer.close()
        for future, _ in streams.values():
            future.set_result(b"")

    async def send_call(self, method, path, body=None):
        if not self.writer:
            opening = self.opening = self.opening or asyncio.ensure_future(self.open_connection())
            try:
                await asyncio.shield(opening)
            except OSError:
                self.opening = None if self.opening is opening else self.opening
            if not self.writer:
                return {"error": {"code": "unsent"}}
        self.stream_id += 2
        future = asyncio.get_running_loop().create_future()
        self.streams[self.stream_id] = (future, bytearray())
        frames = encode_http2_headers(self.stream_id, method, path, 4 if body else 5)
        self.writer.write(
            frames
            + (encode_http2_frame(0, 1, self.stream_id, json.dumps(body).encode()) if body else b"")
        )
        reply = await asyncio.shield(future)
        return json.loads(reply) if reply else {"error": {"code": "transport"}}


def create_clients(cluster, files=None):
    return [
        Http2Client(coordinator["http_url"], files or cluster.info["client_tls"])
        for coordinator in cluster.info["coordinators"]
    ]


def create_sessions(prefix, count, **fields):
    return [
        ("PUT", f"/v1/sessions/{prefix}{index}", {"tree": "t", "message": "00", **fields})
        for index in range(count)
    ]


async def send_at_rate(client, rate, requests):
    """Send each (method, path, body) at `rate` per second without waiting for answers. Return
    the answers.
    """
    started_at, tasks = time.monotonic(), []
    for index, request in enumerate(requests):
        await asyncio.sleep(started_at + index / rate - time.monotonic())
        tasks.append(asyncio.create_task(client.send_call(*request)))
    return await asyncio.gather(*tasks)
