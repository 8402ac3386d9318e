"""A TCP proxy that stands in for a long link. It models delay, but not TCP's congestion control."""

from __future__ import annotations

import queue
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress


def start_thread(function: Callable[[], None]) -> None:
    """Runs `function` until it returns, its socket fails or the program exits."""

    def run_function() -> None:
        with suppress(OSError):
            function()

    threading.Thread(target=run_function, daemon=True).start()


def forward_stream(source: socket.socket, destination: socket.socket, delay_s: float) -> None:
    """Starts copying from `source` to `destination`, each chunk `delay_s` after it arrived."""
    chunks: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

    def receive_chunks() -> None:
        while chunk := source.recv(1 << 20):
            chunks.put((time.monotonic() + delay_s, chunk))

    def send_chunks() -> None:
        while True:
            due_at, chunk = chunks.get()
            time.sleep(max(0, due_at - time.monotonic()))
            destination.sendall(chunk)

    destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    start_thread(receive_chunks)
    start_thread(send_chunks)


def start_delay_proxy(address: str, round_trip_s: float) -> str:
    """Returns a loopback address whose connections reach `address` with `round_trip_s` added."""
    host, port = address.rsplit(":", 1)
    listener = socket.create_server(("127.0.0.1", 0))

    def accept_connections() -> None:
        while True:
            client, _ = listener.accept()
            server = socket.create_connection((host, int(port)))
            forward_stream(client, server, round_trip_s / 2)
            forward_stream(server, client, round_trip_s / 2)

    start_thread(accept_connections)
    return f"127.0.0.1:{listener.getsockname()[1]}"
