"""A private network namespace whose loopback traffic is delayed, and dropped on request.

Unlike `nestsig bench --link-delay-ms`, this delays IP packets, so TCP's loss recovery sees the
round trip. They pass through a TUN device, since not every kernel has netem. No setting outside
the namespace changes.
"""

from __future__ import annotations

import ctypes
import fcntl
import multiprocessing
import os
import select
import struct
import subprocess
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

# From linux/sched.h and linux/if_tun.h.
CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
IFF_TUN, IFF_MULTI_QUEUE, IFF_NO_PI = 0x0001, 0x0100, 0x1000

DEVICE = "delay0"
MTU = 1500
# Each queue has a process, and the kernel keeps a connection on one queue.
QUEUE_COUNT = 6
PROCESS_CONTEXT = multiprocessing.get_context("fork")


def run_ip_commands(*commands: str) -> None:
    """Runs each of `commands` with `ip`."""
    for command in commands:
        subprocess.run(["ip", *command.split()], check=True)


def reflect_packets(descriptor: int, delay_s: float) -> None:
    """Writes each packet back to the TUN queue `descriptor`, `delay_s` after it was read."""
    packets: deque[tuple[float, bytes]] = deque()
    while True:
        timeout_s = max(0, packets[0][0] - time.monotonic()) if packets else None
        if select.select([descriptor], [], [], timeout_s)[0]:
            packets.append((time.monotonic() + delay_s, os.read(descriptor, MTU)))
        if packets and packets[0][0] <= time.monotonic():
            os.write(descriptor, packets.popleft()[1])


def enter_namespace(round_trip_ms: int | None, route_options: str) -> None:
    """Moves this process to a new namespace, in which TCP has any given `round_trip_ms`."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "cannot create a network namespace, which needs root")
    if round_trip_ms is None:
        return run_ip_commands("link set lo up")
    for _ in range(QUEUE_COUNT):
        descriptor = os.open("/dev/net/tun", os.O_RDWR)
        flags = IFF_TUN | IFF_MULTI_QUEUE | IFF_NO_PI
        fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", DEVICE.encode(), flags))
        arguments = (descriptor, round_trip_ms / 2000)
        PROCESS_CONTEXT.Process(target=reflect_packets, args=arguments, daemon=True).start()
    for name in ("route_localnet", "accept_local"):
        Path("/proc/sys/net/ipv4/conf", DEVICE, name).write_text("1")
    run_ip_commands(
        f"link set lo mtu {MTU} up",
        f"link set {DEVICE} mtu {MTU} txqueuelen 10000 up",
        f"route add default dev {DEVICE} src 127.0.0.1 table 100 {route_options}",
        f"route change local 127.0.0.1 dev lo table local {route_options}",
        "rule add pref 30 lookup local",
        "rule del pref 0",
        "rule add pref 20 iif lo ipproto tcp lookup 100",
    )


def run_in_namespace(
    round_trip_ms: int | None,
    environment: dict[str, str],
    function: Callable[[], None],
    route_options: str = "",
) -> None:
    """Calls `function` in a child process with a namespace of its own and `environment` added."""

    def run_function() -> None:
        os.environ.update(environment)
        enter_namespace(round_trip_ms, route_options)
        function()

    process = PROCESS_CONTEXT.Process(target=run_function)
    process.start()
    process.join()
    if process.exitcode:
        raise SystemExit(process.exitcode)


def bypass_delay(ports: list[int]) -> None:
    """Removes the delay from the connections to `ports`."""
    selectors = (f"{field} {port}" for field in ("sport", "dport") for port in ports)
    run_ip_commands(*(f"rule add pref 10 ipproto tcp {item} lookup local" for item in selectors))


@contextmanager
def drop_packets(
    probability: float, source_ports: list[int], destination_ports: list[int]
) -> Iterator[None]:
    """Drops packets from `source_ports` and to `destination_ports`, each with `probability`."""
    rules = "".join(
        f"tcp {field} {set(ports)} numgen random mod 10000 < {round(probability * 10000)} drop;"
        for field, ports in (("sport", source_ports), ("dport", destination_ports))
    )
    # A drop on the output hook would be reported to the sender.
    table = f"table ip loss {{ chain loss {{ type filter hook input priority 0; {rules} }}; }}"
    subprocess.run(["nft", table], check=True)
    yield
    subprocess.run(["nft", "delete table ip loss"], check=True)
