"""The process behind `LinkProxy`. It reads one JSON command per line."""

import asyncio
import collections
import functools
import json
import sys
import time


class ProxyLink:
    """One listening port. `blocked` holds the directions (`up` is towards the target) whose
    bytes wait.
    """

    def __init__(self, target):
        self.target, self.blocked, self.is_refusing, self.delay_s, self.endpoints = (
            target,
            set(),
            False,
            0,
            set(),
        )

    def apply_mode(self, mode, delay_ms=0):
        self.blocked = {"hold": {"up", "down"}, "hold-up": {"up"}, "hold-down": {"down"}}.get(
            mode, set()
        )
        self.is_refusing, self.delay_s = mode == "refuse", delay_ms / 1000
        for endpoint in list(self.endpoints):
            if mode in ("reset", "refuse"):
                endpoint.transport.abort()
            else:
                endpoint.flush_chunks()


class ProxyEndpoint(asyncio.Protocol):
    def __init__(self, link, peer=None):
        self.link, self.peer, self.direction = link, peer, "down" if peer else "up"
        self.chunks, self.transport, self.timer = collections.deque(), None, None

    def connection_made(self, transport):
        self.transport = transport
        self.link.endpoints.add(self)
        if self.link.is_refusing:
            transport.abort()
        elif self.peer:
            self.peer.peer = self
            self.peer.flush_chunks()
        else:
            self.task = asyncio.ensure_future(self.connect_target())

    async def connect_target(self):
        host, port = self.link.target.rsplit(":", 1)
        try:
            await asyncio.get_running_loop().create_connection(
                lambda: ProxyEndpoint(self.link, self), host, int(port)
            )
        except OSError:
            self.transport.abort()
            self.link.endpoints.discard(self)

    def data_received(self, data):
        self.chunks.append((time.monotonic() + self.link.delay_s, data))
        self.flush_chunks()

    def connection_lost(self, _):
        self.data_received(b"")

    def flush_chunks(self, is_timer=False):
        self.timer = None if is_timer else self.timer
        while self.chunks and self.peer and self.direction not in self.link.blocked:
            remaining_s = self.chunks[0][0] - time.monotonic()
            if remaining_s > 0:
                self.timer = self.timer or asyncio.get_running_loop().call_later(
                    remaining_s, self.flush_chunks, True
                )
                return
            data = self.chunks.popleft()[1]
            if not data:
                self.peer.transport.close()
                self.link.endpoints.discard(self)
            elif not self.peer.transport.is_closing():
                self.peer.transport.write(data)


async def serve_proxy_commands():
    loop, links, reader = asyncio.get_running_loop(), {}, asyncio.StreamReader()
    await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(reader), sys.stdin)
    while line := await reader.readline():
        command = json.loads(line)
        if "target" in command:
            link = ProxyLink(command["target"])
            server = await loop.create_server(
                functools.partial(ProxyEndpoint, link), "127.0.0.1", 0
            )
            address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
            links[address] = link
            print(address, flush=True)
        elif "new_target" in command:
            links[command["address"]].target = command["new_target"]
            print("ok", flush=True)
        else:
            for address in command["addresses"]:
                links[address].apply_mode(command["mode"], command["delay_ms"])
            print("ok", flush=True)


if __name__ == "__main__":
    asyncio.run(serve_proxy_commands())
