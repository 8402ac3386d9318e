"""The stream to one coordinator, reopened whenever it fails."""

import asyncio
import contextlib
import threading
from collections.abc import Callable, Iterable, Iterator
from queue import SimpleQueue

import grpc

from ._messages import Message, ReplyBatch

MAX_BATCH_BYTES = 256 * 1024
RECONNECT_DELAY_S = 0.1
CHANNEL_OPTIONS = (
    # The status of 10,000 trees exceeds the default of 4 MiB.
    ("grpc.max_receive_message_length", 256 * 1024 * 1024),
    # A shared subchannel would keep its exponential backoff across our reconnections.
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.enable_http_proxy", 0),
    # Closing a silent connection within 5 s bounds the calls that queue for it.
    ("grpc.keepalive_time_ms", 1000),
    ("grpc.keepalive_timeout_ms", 4000),
    ("grpc.http2.ping_timeout_ms", 4000),
    ("grpc.http2.max_pings_without_data", 0),
)

HEARTBEAT = b""

# Encoded batches of at most one call. None ends the stream.
Outbox = SimpleQueue[bytes | None]


class Connection:
    """Uses gRPC's blocking API in a thread: `grpc.aio` fails once one of its event loops closes."""

    def __init__(self, address: str, create_channel: Callable[[str], grpc.Channel]) -> None:
        self._address = address
        self._create_channel = create_channel
        self._outbox = Outbox()

    def send_call(self, encoded_batch: bytes) -> None:
        self._outbox.put(encoded_batch)

    def send_heartbeat(self) -> None:
        self._outbox.put(HEARTBEAT)

    async def maintain_stream(
        self, handle_replies: Callable[[Message], None], handle_disconnection: Callable[[str], None]
    ) -> None:
        while True:
            reason = await self._run_stream(handle_replies)
            handle_disconnection(f"{self._address}: {reason}")
            await asyncio.sleep(RECONNECT_DELAY_S)

    async def _run_stream(self, handle_replies: Callable[[Message], None]) -> str:
        """Return the reason why the stream ended."""
        loop = asyncio.get_running_loop()
        # Encoded reply batches, and then the reason.
        inbox: asyncio.Queue[bytes | str] = asyncio.Queue()

        def forward_replies(stream: Iterable[bytes]) -> None:
            # RuntimeError means that the loop has closed.
            with contextlib.suppress(RuntimeError):
                for item in read_replies(stream):
                    loop.call_soon_threadsafe(inbox.put_nowait, item)

        self._outbox = Outbox()
        # The answer to this first heartbeat marks the coordinator as connected.
        self.send_heartbeat()
        with self._create_channel(self._address) as channel:
            method: grpc.StreamStreamMultiCallable[bytes, bytes]
            method = channel.stream_stream("/nestsig.v1.Coordinator/StreamCalls")
            stream = method(merge_batches(self._outbox))
            threading.Thread(target=forward_replies, args=[stream], daemon=True).start()
            try:
                while isinstance(item := await inbox.get(), bytes):
                    handle_replies(ReplyBatch.FromString(item))
                return item
            finally:
                self._outbox.put(None)


def read_replies(stream: Iterable[bytes]) -> Iterator[bytes | str]:
    try:
        yield from stream
        yield "the coordinator closed the stream"
    except grpc.RpcError as error:
        yield error.details() or error.code().name


def merge_batches(outbox: Outbox) -> Iterator[bytes]:
    """Concatenate whatever is queued. Concatenated batches decode as one batch."""
    batch = bytearray()
    while (item := outbox.get()) is not None:
        if item == HEARTBEAT:
            yield item
        if len(batch) + len(item) > MAX_BATCH_BYTES:
            yield bytes(batch)
            batch.clear()
        batch += item
        if batch and outbox.empty():
            yield bytes(batch)
            batch.clear()
