"""Runs one load against a cluster and prints its figures."""

from __future__ import annotations

import argparse
import dataclasses
import math
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import ROOT, Cluster, Json

LARGE = (ROOT / "topologies/large.toml").read_text()
REPLICATED = "--signer-replicas 2 --group-replicas 2 --coordinators 3"
PEAK_RATE = 4000
# A store flushes about every 175,000 sessions, and a shorter run may meet no flush.
MIN_SESSION_COUNT = 500_000
MIN_DURATION_S = 20
MAX_DURATION_S = 60
OPTION_HELP = {
    "rate": "sessions/s of tail-*, round-trips, audit-log, *failover, *-load, *overload, "
    "fleet, channel-faults, channel-site-loss and table-held-requests",
    "link_delay_ms": "round trip of each link in tail-* and round-trips",
    "duration_s": "length of a run, unless its scenario needs a fixed one; 0 takes 20 to 60 s, "
    "enough for 500,000 sessions",
    "repeat_count": "runs of each condition in tail-*, round-trips, audit-log, *-load, "
    "channel-faults, channel-site-loss, table-cost and table-held-requests",
    "first_search_rate": "sessions/s at which *held-rate* and saturation start",
    "tree": "topology and tree of rolling-restart, channel-faults, channel-site-loss and table-*",
    "channel_count": "channels in the last three of those",
    "record_count": "records in store-copy",
}


@dataclasses.dataclass
class Settings:
    """The command-line options, which `OPTION_HELP` describes."""

    rate: int = 500
    link_delay_ms: int = 10
    duration_s: int = 0
    repeat_count: int = 3
    first_search_rate: int = PEAK_RATE
    tree: str = "large"
    channel_count: int = 120_000
    record_count: int = 6_000_000

    def get_duration_s(self, rate: int) -> int:
        """Returns the length of a run at `rate`."""
        needed_s = math.ceil(MIN_SESSION_COUNT / rate)
        return self.duration_s or min(max(needed_s, MIN_DURATION_S), MAX_DURATION_S)

    def add_arguments(self, parser: argparse.ArgumentParser) -> None:
        """Adds one option per field to `parser`."""
        for name, default in dataclasses.asdict(self).items():
            option = "--" + name.replace("_", "-")
            help_text = f"{OPTION_HELP[name]} (default: {default})"
            metavar = "N" if isinstance(default, int) else "NAME"
            parser.add_argument(
                option, type=type(default), default=default, metavar=metavar, help=help_text
            )

    def apply_arguments(self, arguments: argparse.Namespace) -> None:
        """Takes every field from `arguments`."""
        for name in dataclasses.asdict(self):
            setattr(self, name, getattr(arguments, name))


SETTINGS = Settings()


def format_latency(latency_ms: float) -> str:
    """Formats a percentile, which is the largest float if it falls on an unsigned session."""
    return "inf" if latency_ms > 1e300 else f"{latency_ms:.1f}"


def count_missed(report: Json) -> int:
    """Counts the sessions that were not signed in time."""
    return int(report["sent"] - report["signed"] + report["late"])


def read_cpu_ticks() -> tuple[int, int]:
    """Returns the machine's steal time and its total CPU time since boot, in clock ticks."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    return ticks[-1], sum(ticks)


def measure_load(
    label: str,
    cluster: Cluster,
    rate: int = PEAK_RATE,
    options: str = "",
    duration_s: int | None = None,
    disturb: Callable[[], None] | None = None,
) -> Json:
    """Warms `cluster` up for 2 s, then prints and returns one run during which `disturb` runs."""
    duration_s = duration_s or SETTINGS.get_duration_s(rate)
    cluster.run_bench(rate, 2, f"{options} --peer-signers 0")
    initial_steal_ticks, initial_ticks = read_cpu_ticks()
    with ThreadPoolExecutor() as executor:
        future = executor.submit(cluster.run_bench, rate, duration_s, options)
        if disturb:
            disturb()
        report = future.result()
    steal_ticks, ticks = read_cpu_ticks()
    missed_count = count_missed(report)
    signed_rate = (report["sent"] - missed_count) / duration_s
    latencies = "/".join(format_latency(report[f"{name}_ms"]) for name in ("p50", "p99", "p999"))
    print(
        f"{label} @{rate}: {signed_rate:.0f}/s missed={missed_count}",
        f"ms={latencies}/{format_latency(report['signed_latency']['max_ms'])}",
        f"cpu={report['cpu_ms_per_session'] or math.nan:.3f}",
        f"peer={report['peer_cpu_ms_per_session']:.2f}"
        f"/{report['loaded_peer_cpu_ms_per_session']:.2f}",
        f"attempts={report['attempts_per_session'] or math.nan:.2f}",
        f"steal={(steal_ticks - initial_steal_ticks) / (ticks - initial_ticks):.0%}",
        flush=True,
    )
    if calls := report.get("calls"):
        print("  p99:", *(f"{name}={format_latency(calls[name]['p99_ms'])}" for name in calls))
    for error in report["errors"]:
        print(
            f"  {error['count']} {error['first']['code']}: {error['first']['message'][:70]}",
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
