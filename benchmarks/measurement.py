"""Runs one load against a cluster and prints its figures."""

from __future__ import annotations

import math
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from cluster import ROOT, Cluster, Json

LARGE = (ROOT / "topologies/large.toml").read_text()
PEAK_RATE = 4000
DURATION_S = 10


def format_latency(latency_ms: float) -> str:
    """Formats a percentile, which is the largest float if it falls on an unsigned session."""
    return "inf" if latency_ms > 1e300 else f"{latency_ms:.1f}"


def measure_load(
    label: str,
    cluster: Cluster,
    rate: int = PEAK_RATE,
    options: str = "",
    duration_s: int = DURATION_S,
    disturb: Callable[[], None] | None = None,
) -> Json:
    """Warms `cluster` up for 2 s, then prints and returns one run during which `disturb` runs."""
    cluster.run_bench(rate, 2, f"{options} --peer-signers 0")
    with ThreadPoolExecutor() as executor:
        future = executor.submit(cluster.run_bench, rate, duration_s, options)
        if disturb:
            disturb()
        report = future.result()
    on_time = report["signed"] - report["late"]
    latencies = "/".join(format_latency(report[f"{name}_ms"]) for name in ("p50", "p99", "p999"))
    print(
        f"{label} @{rate}: {on_time / duration_s:.0f}/s missed={report['sent'] - on_time}",
        f"ms={latencies}/{format_latency(report['signed_latency']['max_ms'])}",
        f"cpu={report['cpu_ms_per_session'] or math.nan:.3f}",
        f"peer={report['peer_cpu_ms_per_session']:.2f}"
        f"/{report['loaded_peer_cpu_ms_per_session']:.2f}",
        f"attempts={report['attempts_per_session'] or math.nan:.2f}",
        flush=True,
    )
    return report


def print_roles(report: Json) -> None:
    """Prints each role's CPU per session and largest resident memory."""
    costs = (
        f"{name}={role['cpu_ms_per_session']:.3f}ms,{role['peak_resident_mb']:.0f}MB"
        for name, role in report["roles"].items()
    )
    print(" ", *costs, flush=True)


def print_seconds(report: Json) -> None:
    """Prints the p99 of each second."""
    print("  p99 by second:", *(format_latency(second["p99_ms"]) for second in report["seconds"]))
