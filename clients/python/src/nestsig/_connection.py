"""The stream to one coordinator, reopened whenever it fails."""

import asyncio
from collections import deque
from collections.abc import Callable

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

ChannelFactory = Callable[[str], grpc.aio.Channel]


class Connection:
    def __init__(self, address: str, create_channel: ChannelFactory) -> None:
        self._address = address
        self._create_channel = create_channel
        self._batches: deque[bytearray] = deque()
        self._has_batches = asyncio.Event()

    def send_call(self, encoded_batch: bytes) -> None:
        """Queue a batch of one call. Concatenated batches decode as one batch."""
        if self._batches and 0 < len(self._batches[-1]) <= MAX_BATCH_BYTES - len(encoded_batch):
            self._batches[-1] += encoded_batch
        else:
            self._batches.append(bytearray(encoded_batch))
            self._has_batches.set()

    def send_heartbeat(self) -> None:
        self._batches.appendleft(bytearray())
        self._has_batches.set()

    async def maintain_stream(
        self, handle_replies: Callable[[Message], None], handle_disconnection: Callable[[str], None]
    ) -> None:
        while True:
            reason = await self._run_stream(handle_replies)
            handle_disconnection(f"{self._address}: {reason}")
            self._batches.clear()
            await asyncio.sleep(RECONNECT_DELAY_S)

    async def _run_stream(self, handle_replies: Callable[[Message], None]) -> str:
        """Return the reason why the stream ended."""
        # The answer to this first heartbeat marks the coordinator as connected.
        self.send_heartbeat()
        async with self._create_channel(self._address) as channel:
            stream: grpc.aio.StreamStreamCall[bytes, bytes]
            stream = channel.stream_stream("/nestsig.v1.Coordinator/StreamCalls")()
            writer = asyncio.create_task(self._write_batches(stream))
            try:
                while isinstance(encoded_batch := await stream.read(), bytes):
                    handle_replies(ReplyBatch.FromString(encoded_batch))
            except grpc.aio.AioRpcError as error:
                return error.details() or error.code().name
            finally:
                writer.cancel()
                # A failed write also ends the read, which has the reason.
                await asyncio.gather(writer, return_exceptions=True)
        return "the coordinator closed the stream"

    async def _write_batches(self, stream: "grpc.aio.StreamStreamCall[bytes, bytes]") -> None:
        while await self._has_batches.wait():
            while self._batches:
                await stream.write(bytes(self._batches.popleft()))
            self._has_batches.clear()
