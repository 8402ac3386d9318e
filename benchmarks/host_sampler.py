"""Samples one host of a `nestsig dev layout` every second, and serves the samples to time_table.py.

`GET /?start=UNIX_TIME&end=UNIX_TIME` returns them as JSON. The port has no authentication.
"""

from __future__ import annotations

import argparse
import contextlib
import gzip
import json
import os
import re
import subprocess
import threading
import time
import tomllib
from collections import deque
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, urlsplit

from cluster import Json, fetch_page

DEFAULT_PORT = 7390
MAX_SAMPLE_COUNT = 3600
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
METRIC_PATTERN = re.compile(
    r"^nestsig_((?:sampled_|child_reply|child_latency|pool_depth|link_|store_sync|raft_|attempts"
    r"|sessions_total|signer_requests|signer_nonces_total|issued_nonces|withdrawals|repeats"
    r"|admi|waiting_calls|parent_requests|child_stripes|child_share|hedges|links_closed"
    r"|lost_reservations|reconcil)\S*) (\S+)$",
    re.MULTILINE,
)
SOCKET_PATTERN = re.compile(r"^\d+ +(\d+) +(\S+) +(\S+).*\n(.*)", re.MULTILINE)


def read_cpu_seconds() -> dict[str, float]:
    """Returns the time of all cores in each state since boot."""
    fields = Path("/proc/stat").read_text().split()[1:9]
    ticks = zip(CPU_STATES, fields, strict=True)
    return {state: int(count) / os.sysconf("SC_CLK_TCK") for state, count in ticks}


def read_disk_counters() -> dict[str, float]:
    """Returns the busy time and the written bytes of each block device."""
    counters = {}
    for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        counters[f"busy_s {fields[2]}"] = int(fields[12]) / 1e3
        counters[f"written_bytes {fields[2]}"] = int(fields[9]) * 512
    return {name: value for name, value in counters.items() if value}


def read_thread_seconds(pid: str) -> dict[str, float]:
    """Returns each thread's time in user mode, in the kernel and in a run queue."""
    counters = {}
    for task in Path("/proc", pid, "task").glob("*"):
        with contextlib.suppress(OSError):
            name, _, rest = (task / "stat").read_text().partition("(")[2].rpartition(")")
            user, system = (int(ticks) / os.sysconf("SC_CLK_TCK") for ticks in rest.split()[11:13])
            queued = int((task / "schedstat").read_text().split()[1]) / 1e9
            for state, seconds in (("user", user), ("system", system), ("queued", queued)):
                counters[f"{state} {name} {task.name}"] = seconds
    return counters


def read_sockets() -> dict[str, Json]:
    """Returns the state of the TCP connections that have sent data, by their two addresses."""
    text = subprocess.check_output(["ss", "-4tinH", "state", "established"], text=True)
    sockets = {}
    for queued, local, peer, details in SOCKET_PATTERN.findall(text):
        fields = dict(re.findall(r"\b(rtt|bytes_acked|bytes_retrans|notsent):([\d.]+)", details))
        if "bytes_acked" in fields:
            values = {name: float(value) for name, value in fields.items()}
            sockets[f"{local} {peer}"] = {"queued": int(queued), **values}
    return sockets


def sample_process(directory: Path) -> Json:
    """Samples the process of the node `directory`. One that does not answer has no metrics."""
    config = tomllib.loads((directory / "config.toml").read_text())
    url, text = f"http://{config['node']['metrics_listen']}/metrics", ""
    with contextlib.suppress(OSError):
        text = fetch_page({"metrics_url": url}, "metrics")
    return {
        "threads": read_thread_seconds((directory / "process.pid").read_text().strip()),
        "metrics": {series: float(value) for series, value in METRIC_PATTERN.findall(text)},
    }


def sample_host(host_directory: Path) -> Json:
    """Returns one sample. Processes are named `ROLE/NAME.REPLICA`."""
    directories = [path.parent for path in host_directory.glob("*/*/process.pid")]
    return {
        "time": time.time(),
        "cpu": read_cpu_seconds(),
        "disks": read_disk_counters(),
        "processes": {
            str(directory.relative_to(host_directory)): sample_process(directory)
            for directory in directories
        },
        "sockets": read_sockets(),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("host_directory", type=Path, help="the directory that has start.sh")
    parser.add_argument("--limits", type=Path, required=True, help="the output of host_limits.py")
    parser.add_argument("--listen", default="0.0.0.0", metavar="IP")
    parser.add_argument("--port", type=int, default=DEFAULT_PORT)
    arguments = parser.parse_args()
    limits = json.loads(arguments.limits.read_text())
    samples: deque[Json] = deque(maxlen=MAX_SAMPLE_COUNT)

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            query = dict(parse_qsl(urlsplit(self.path).query))
            start, end = float(query.get("start", 0)), float(query.get("end", "inf"))
            selected = [sample for sample in samples.copy() if start <= sample["time"] <= end]
            body = json.dumps({"limits": limits, "samples": selected})
            self.send_response(200)
            self.end_headers()
            self.wfile.write(gzip.compress(body.encode(), 1))

    server = HTTPServer((arguments.listen, arguments.port), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    while True:
        samples.append(sample_host(arguments.host_directory))
        time.sleep(1)


if __name__ == "__main__":
    main()
