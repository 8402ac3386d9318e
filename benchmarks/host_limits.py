"""Measures what one host can do without nestsig, and prints it as JSON.

Run it on all hosts at once with the same --start-at, since virtual machines share hardware.
"""

from __future__ import annotations

import argparse
import json
import os
import re
import socket
import socketserver
import statistics
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from host_sampler import read_cpu_seconds

ROUND_TRIP_DURATION_S = 2
TRANSFER_DURATION_S = 6
CHUNK_BYTES = 256 * 1024
# The rows of `role_costs` that each role runs once per session.
ROLE_STEPS = {
    "signer": ("generate_nonces", "sign_sessions"),
    "group": ("aggregate_contributions, 4 children", "check_nonce_paths", "verify_sums"),
    "coordinator": ("begin_top_sessions", "complete_signatures"),
}


class PeerHandler(socketserver.BaseRequestHandler):
    """Echoes each byte `p`, and discards all others."""

    def handle(self) -> None:
        buffer = bytearray(CHUNK_BYTES)
        while self.request.recv_into(buffer):
            if buffer.startswith(b"p"):
                self.request.sendall(b"p")


def measure_round_trip_ms(address: tuple[str, int]) -> float:
    """Returns the median round trip of one byte."""
    durations, deadline = [], time.monotonic() + ROUND_TRIP_DURATION_S
    with socket.create_connection(address) as connection:
        while (start := time.monotonic()) < deadline:
            connection.sendall(b"p")
            connection.recv(1)
            durations.append(time.monotonic() - start)
    return statistics.median(durations) * 1e3


def measure_send_rate(address: tuple[str, int]) -> float:
    """Returns the bytes per second that `address` has received."""
    chunk, byte_count, start = bytes(CHUNK_BYTES), 0, time.monotonic()
    with socket.create_connection(address) as connection:
        while time.monotonic() < start + TRANSFER_DURATION_S:
            byte_count += connection.send(chunk)
        connection.shutdown(socket.SHUT_WR)
        connection.recv(1)
    return byte_count / (time.monotonic() - start)


def measure_sync_ms(directory: str) -> float:
    """Returns the median time to append 4 KiB durably."""
    durations = []
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        for _ in range(100):
            start = time.monotonic()
            file.write(bytes(4096))
            os.fdatasync(file)
            durations.append(time.monotonic() - start)
    return statistics.median(durations) * 1e3


def measure_arithmetic_us(program: str) -> dict[str, float]:
    """Returns each role's arithmetic per session, in the largest batches."""
    text = subprocess.check_output([program], text=True)
    return {
        role: sum(float(re.findall(rf"{step}  .* ([\d.]+)\n", text)[0]) for step in steps)
        for role, steps in ROLE_STEPS.items()
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("targets", nargs="*", help="the hosts to which this one sends")
    parser.add_argument("--start-at", type=float, required=True, metavar="UNIX_TIME")
    parser.add_argument("--role-costs", required=True, help="the path of the example role_costs")
    parser.add_argument("--data-dir", required=True, help="a directory on the store's disk")
    parser.add_argument("--listen", default="0.0.0.0", metavar="IP")
    parser.add_argument("--port", type=int, default=7391)
    arguments = parser.parse_args()
    socketserver.ThreadingTCPServer.allow_reuse_address = True
    server = socketserver.ThreadingTCPServer((arguments.listen, arguments.port), PeerHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    addresses = [(host, arguments.port) for host in arguments.targets]
    core_count = len(os.sched_getaffinity(0))

    def sleep_until(offset_s: float) -> None:
        time.sleep(max(0, arguments.start_at + offset_s - time.time()))

    with ThreadPoolExecutor(core_count + len(addresses)) as executor:
        sleep_until(0)
        round_trips_ms = list(executor.map(measure_round_trip_ms, addresses))
        sleep_until(ROUND_TRIP_DURATION_S + 1)
        initial_cpu = read_cpu_seconds()
        send_rate = sum(executor.map(measure_send_rate, addresses))
        sleep_until(ROUND_TRIP_DURATION_S + 1 + TRANSFER_DURATION_S)
        cpu = {state: total - initial_cpu[state] for state, total in read_cpu_seconds().items()}
        sleep_until(ROUND_TRIP_DURATION_S + 3 + TRANSFER_DURATION_S)
        costs = list(executor.map(measure_arithmetic_us, [arguments.role_costs] * core_count))
    limits = {
        "core_count": core_count,
        "round_trips_ms": round_trips_ms,
        "send_bytes_per_s": send_rate,
        "transfer_cpu_s": cpu,
        "sync_ms": measure_sync_ms(arguments.data_dir),
        "arithmetic_us": {
            role: statistics.harmonic_mean(cost[role] for cost in costs) for role in ROLE_STEPS
        },
    }
    print(json.dumps(limits))


if __name__ == "__main__":
    main()
