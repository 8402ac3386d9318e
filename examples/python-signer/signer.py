"""A signer that demonstrates docs/signer-interface.md. Do not give it a key that holds funds.

Its arithmetic is not constant time, its secrets are in ordinary memory, it signs any message, and
it has no witness against memory rollback.
"""

import argparse
import asyncio
import functools
import itertools
import json
import time
from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from typing import Any

import grpc
from coincurve import PrivateKey

# nestsig.v1.Frame has the same encoding, so no generated code is needed.
from google.protobuf.wrappers_pb2 import BytesValue as Frame

from link import Enrollment, Link, Signer

# A busy link alternates between reading and computing, each for at most this long.
TIME_SLICE_S = 0.02
# gRPC delivers a frame that it has already received within this time.
FRAME_POLL_TIMEOUT_S = 0.001
MAX_REPLIES_PER_FRAME = 1024


def read_enrollments(path: Path, parent_names: list[str]) -> list[Enrollment]:
    entries = [json.loads(line) for line in path.read_text().splitlines() if line.strip()]
    if len(parent_names) > 1 and not all("parent" in entry for entry in entries):
        raise ValueError(f"{path}: with several parents, expected a `parent` in each enrollment")
    return [
        Enrollment(
            [sorted(map(bytes.fromhex, level)) for level in entry["key_path"]],
            bytes.fromhex(entry["audit_public_key"]),
            entry.get("allow_counterparty", False),
            # This example supports only parent names that are lower-case DNS labels.
            f"{entry['parent']}.nestsig.internal" if "parent" in entry else parent_names[0],
        )
        for entry in entries
    ]


def compute_frame(replies: Iterator[bytes]) -> bytes:
    """Returns as many of `replies` as one time slice allows."""
    records, deadline = [], time.monotonic() + TIME_SLICE_S
    for record in itertools.islice(replies, MAX_REPLIES_PER_FRAME):
        records.append(record)
        if time.monotonic() >= deadline:
            break
    return b"".join(records)


async def exchange_frames(link: Link, frames: AsyncIterator[Frame]) -> AsyncIterator[Frame]:
    """Reads ahead of the queued replies, so that a heartbeat does not wait for a backlog."""
    next_frame = asyncio.ensure_future(anext(frames, None))
    try:
        while True:
            events: list[asyncio.Future[Any]] = [next_frame, link.wakeup]
            if records := compute_frame(iter(link.pop_reply, None)):
                yield Frame(value=records)
            await asyncio.wait(
                events,
                timeout=FRAME_POLL_TIMEOUT_S if records else None,
                return_when=asyncio.FIRST_COMPLETED,
            )
            deadline = time.monotonic() + TIME_SLICE_S
            while next_frame.done() and time.monotonic() < deadline:
                if (frame := next_frame.result()) is None:
                    return
                link.handle_frame(frame.value)
                next_frame = asyncio.ensure_future(anext(frames, None))
                await asyncio.wait([next_frame], timeout=FRAME_POLL_TIMEOUT_S)
    finally:
        next_frame.cancel()
        link.close()


async def serve_link(
    signer: Signer,
    parent_names: set[str],
    frames: AsyncIterator[Frame],
    context: "grpc.aio.ServicerContext[Frame, Frame]",
) -> AsyncIterator[Frame]:
    names = parent_names & {name.decode() for name in context.peer_identities() or []}
    if not names:
        await context.abort(grpc.StatusCode.PERMISSION_DENIED, "the client is not a parent")
    link = Link(signer, min(names))
    try:
        async for frame in exchange_frames(link, frames):
            yield frame
    except ValueError as error:
        await context.abort(grpc.StatusCode.FAILED_PRECONDITION, str(error))


async def run_server(arguments: argparse.Namespace) -> None:
    secret_key = PrivateKey.from_hex(arguments.key_file.read_text().strip())
    signer = Signer(secret_key, read_enrollments(arguments.enrollments, arguments.parent))
    handler = grpc.stream_stream_rpc_method_handler(
        functools.partial(serve_link, signer, set(arguments.parent)),
        Frame.FromString,
        Frame.SerializeToString,
    )
    server = grpc.aio.server(
        handlers=[grpc.method_handlers_generic_handler("nestsig.v1.Link", {"Open": handler})],
        options=[
            # A parent pings an idle link every second, which gRPC's default limit does not allow.
            ("grpc.http2.max_ping_strikes", 0),
            # A second process on this port would answer `lost` for this one's reserved nonces.
            ("grpc.so_reuseport", 0),
        ],
    )
    ca, certificate, key = (
        (arguments.tls_dir / name).read_bytes() for name in ["ca.crt", "tls.crt", "tls.key"]
    )
    credentials = grpc.ssl_server_credentials([(key, certificate)], ca, require_client_auth=True)
    port = server.add_secure_port(arguments.listen, credentials)
    await server.start()
    print(f"listening on port {port}", flush=True)
    await server.wait_for_termination()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--listen", required=True, help="HOST:PORT on which parents connect")
    parser.add_argument("--key-file", required=True, type=Path, help="the secret key in hex")
    parser.add_argument("--enrollments", required=True, type=Path, help="an enrollment file")
    parser.add_argument("--tls-dir", required=True, type=Path, help="has ca.crt, tls.crt, tls.key")
    parser.add_argument("--parent", required=True, action="append", help="a parent's DNS name")
    return parser.parse_args()


if __name__ == "__main__":
    asyncio.run(run_server(parse_arguments()))
