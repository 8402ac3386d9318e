"""A proxy in the scenario's own process, which can inspect the forwarded bytes."""

import contextlib
import ctypes
import queue
import socket
import struct
import threading
import time
import tomllib

from support.assertions import require
from support.concurrency import start_thread
from support.config import get_config_path, replace_text
from support.processes import reload_process, wait_for_link

SO_ATTACH_FILTER, SO_DETACH_FILTER, BPF_RET = 26, 27, 6
# In a scenario's network namespace, neither the kernel, `dev up` nor the manual assigns these.
FREE_PORTS = iter(range(2000, 3000))


@contextlib.contextmanager
def drop_packets(sockets):
    """Drop the packets that arrive at the open ones of `sockets`, as a partition does."""
    instruction = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RET, 0, 0, 0))
    program = struct.pack("HP", 1, ctypes.addressof(instruction))
    for connection in sockets:
        if connection.fileno() >= 0:
            connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)
    yield
    for connection in sockets:
        if connection.fileno() >= 0:
            connection.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)


def find_free_port():
    return next(FREE_PORTS)


def parse_port(address):
    return int(address.rsplit(":", 1)[1])


class TcpProxy:
    """Forwards connections to the loopback port `server_port`, and delays each chunk by
    `one_way_delay_s`.
    """

    def __init__(self, server_port):
        self.server_port, self.one_way_delay_s, self.sockets = server_port, 0, []
        # If it returns True, that connection is closed instead.
        self.is_reply_dropped = lambda chunk: False
        self.is_forwarding = threading.Event()
        self.set_mode("forward")
        self.listener = socket.create_server(("127.0.0.1", 0), backlog=256)
        self.port = self.listener.getsockname()[1]
        self.address = f"127.0.0.1:{self.port}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def set_mode(self, mode):
        """Apply `forward`, `stall` (hold all bytes), `drop-replies` or `drop` (close
        connections).
        """
        self.mode = mode
        if mode == "drop":
            self.close_connections()
        if mode == "stall":
            self.is_forwarding.clear()
        else:
            self.is_forwarding.set()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                if self.mode == "drop":
                    raise ConnectionRefusedError
                pair = client, socket.create_connection(("127.0.0.1", self.server_port))
            except OSError:
                client.close()
                continue
            self.sockets = [
                connection for connection in self.sockets if connection.fileno() >= 0
            ] + list(pair)
            if self.mode == "drop":
                # `set_mode` has run since the first check, and may have missed this pair.
                self.close_connections()
            for connection in pair:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for source, destination in (pair, pair[::-1]):
                chunks = queue.SimpleQueue()
                start_thread(self.receive_chunks, source, chunks, source is not client)
                start_thread(self.send_chunks, destination, chunks)

    def receive_chunks(self, source, chunks, is_server):
        with contextlib.suppress(OSError):
            while (chunk := source.recv(65536)) and not (
                is_server and self.is_reply_dropped(chunk)
            ):
                if not (is_server and self.mode == "drop-replies"):
                    chunks.put((time.monotonic() + self.one_way_delay_s, chunk))
        chunks.put((time.monotonic() + self.one_way_delay_s, b""))

    def send_chunks(self, destination, chunks):
        with contextlib.suppress(OSError):
            while True:
                due_time, chunk = chunks.get()
                time.sleep(max(0, due_time - time.monotonic()))
                self.is_forwarding.wait()
                if not chunk:
                    break
                destination.sendall(chunk)
            destination.shutdown(socket.SHUT_RDWR)
        destination.close()

    def close_connections(self):
        for connection in self.sockets:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def insert_proxies(coordinator, child_name):
    """Route the links from one coordinator to `child_name` through proxies, and return the proxies
    once the links are open.
    """
    path = get_config_path(coordinator)
    [addresses] = [
        child["addresses"]
        for child in tomllib.loads(path.read_text())["children"]
        if child["name"] == child_name
    ]
    proxies = [TcpProxy(parse_port(address)) for address in addresses]
    for address, proxy in zip(addresses, proxies, strict=True):
        replace_text(path, f'"{address}"', f'"{proxy.address}"')
    require(reload_process(coordinator), f"the reload of {coordinator['name']} failed")
    for proxy in proxies:
        wait_for_link(coordinator, proxy.address)
    return proxies
