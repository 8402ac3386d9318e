"""Rates and distributions from the samples that host_sampler.py took during one run."""

from __future__ import annotations

import gzip
import json
import math
import re
import urllib.request
from collections import defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import pairwise
from statistics import fmean

from cluster import Json

# The samples leave out the start of a run, during which pools and windows grow.
WARM_UP_S = 2
Counters = dict[str, float]


def fetch_samples(report: Json, addresses: list[str]) -> dict[str, Json]:
    """Returns what the sampler at each of `addresses` has of the run that `report` describes."""
    start = report["start_unix_ms"] / 1e3
    query = f"start={start + WARM_UP_S}&end={start + report['duration_s']}"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def fetch_host(address: str) -> Json:
        with opener.open(f"http://{address}/?{query}", timeout=60) as response:
            return dict(json.loads(gzip.decompress(response.read())))

    with ThreadPoolExecutor() as executor:
        return dict(zip(addresses, executor.map(fetch_host, addresses), strict=True))


def compute_rates(samples: list[Json], select: Callable[[Json], Counters]) -> Counters:
    """Returns each counter's growth per second. Counters may appear and vanish, as threads do."""
    duration_s = samples[-1]["time"] - samples[0]["time"]
    rates: Counters = defaultdict(float)
    for before, after in pairwise(filter(None, map(select, samples))):
        for name, value in after.items():
            rates[name] += max(0, value - before.get(name, 0)) / duration_s
    return rates


def sum_matching(counters: Counters, pattern: str) -> float:
    """Sums the counters whose names start with the regular expression `pattern`."""
    return sum(value for name, value in counters.items() if re.match(pattern, name))


def merge_counters(all_counters: Iterable[Counters]) -> Counters:
    """Sums counters of the same name."""
    merged: Counters = defaultdict(float)
    for counters in all_counters:
        for name, value in counters.items():
            merged[name] += value
    return merged


def group_by_label(counters: Counters, pattern: str, label: str) -> Counters:
    """Sums the series that match `pattern` by the value of their `label`."""
    return merge_counters(
        {re.findall(rf'\b{label}="(.*?)"', series)[0]: value}
        for series, value in counters.items()
        if re.match(pattern, series)
    )


def compute_percentile(values: Iterable[float], share: float) -> float:
    """Returns the nearest-rank percentile, or NaN without values."""
    ordered = sorted(values)
    return ordered[max(0, math.ceil(share * len(ordered)) - 1)] if ordered else math.nan


def interpolate_percentile_ms(counters: Counters, histogram: str, share: float) -> float:
    """Interpolates a percentile of a Prometheus histogram of seconds."""
    counts = group_by_label(counters, f"{histogram}_bucket", "le")
    points = [(0.0, 0.0), *sorted((float(bound), count) for bound, count in counts.items())]
    rank = share * points[-1][1]
    for (lower, lower_count), (upper, count) in pairwise(points):
        if count > rank:
            return 1e3 * (lower + (upper - lower) * (rank - lower_count) / (count - lower_count))
    return math.nan


def compute_phases_ms(counters: Counters, first_share: float, last_share: float) -> Counters:
    """Returns the mean time in each phase of the sessions between two percentiles of duration."""
    counts = group_by_label(counters, "sampled_sessions_total", "max_seconds")
    total, rank = sum(counts.values()), 0.0
    phases_ms: Counters = defaultdict(float)
    for bound in sorted(filter(counts.__getitem__, counts), key=float):
        overlap = min(rank + counts[bound], last_share * total) - max(rank, first_share * total)
        rank += counts[bound]
        weight = max(0, overlap) / ((last_share - first_share) * total) / counts[bound]
        pattern = f'sampled_phase_seconds_total.*max_seconds="{re.escape(bound)}"'
        for phase, seconds in group_by_label(counters, pattern, "phase").items():
            phases_ms[phase] += 1e3 * seconds * weight
    return phases_ms


@dataclass
class Process:
    """One process during a run."""

    role: str
    name: str
    replica: int
    # Cores, by `STATE THREAD_NAME THREAD_ID`.
    threads: Counters
    rates: Counters
    gauges: list[Counters]

    def sum_cores(self, thread_name: str = "") -> float:
        """Returns the cores that the threads use whose name starts with `thread_name`."""
        return sum_matching(self.threads, f"(user|system) {thread_name}")


class Host:
    """One host during a run. It has the role of its first process, or `client` without one."""

    def __init__(self, address: str, contents: Json) -> None:
        self.name = address.rpartition(":")[0]
        self.limits: Json = contents["limits"]
        self.samples: list[Json] = contents["samples"]
        if len(self.samples) < 2:
            raise ValueError(f"{address} has {len(self.samples)} samples of the run, expected 2")
        self.processes = [self.parse_process(key) for key in sorted(self.samples[0]["processes"])]
        self.role = self.processes[0].role if self.processes else "client"
        self.cores = compute_rates(self.samples, lambda sample: sample["cpu"])
        self.disks = compute_rates(self.samples, lambda sample: sample["disks"])
        self.rates = merge_counters(process.rates for process in self.processes)
        self.sent_bytes_per_s = sum_matching(self.rates, 'link_bytes_total.*"sent"')

    def parse_process(self, key: str) -> Process:
        role, _, stem = key.partition("/")
        name, _, replica = stem.rpartition(".")
        threads = compute_rates(self.samples, lambda sample: sample["processes"][key]["threads"])
        rates = compute_rates(self.samples, lambda sample: sample["processes"][key]["metrics"])
        gauges = [sample["processes"][key]["metrics"] for sample in self.samples]
        return Process(role, name, int(replica), threads, rates, gauges)

    def compute_shares(self) -> Counters:
        """Divides the time of all cores. `kernel` is nestsig's own time in the kernel."""
        threads = merge_counters(process.threads for process in self.processes)
        cores = {
            "computing": sum_matching(threads, "user"),
            "kernel": sum_matching(threads, "system"),
            "other": 0.0,
            "steal": self.cores["steal"],
            "disk": self.cores["iowait"],
            "idle": self.cores["idle"],
        }
        cores["other"] = max(0, sum(self.cores.values()) - sum(cores.values()))
        return {name: value / sum(cores.values()) for name, value in cores.items()}

    def compute_busy_share(self) -> float:
        """Returns the share of the cores that is neither idle nor waiting for the disk."""
        return 1 - (self.cores["idle"] + self.cores["iowait"]) / sum(self.cores.values())

    def compute_socket_times_ms(self) -> tuple[float, float]:
        """Returns TCP's round trip, and a byte's time until it is acknowledged (Little's law)."""
        rates = compute_rates(
            self.samples,
            lambda sample: {key: item["bytes_acked"] for key, item in sample["sockets"].items()},
        )
        sockets = [item for sample in self.samples for item in sample["sockets"].items()]
        round_trip_ms = fmean(
            [item["rtt"] for _, item in sockets], [rates[key] for key, _ in sockets]
        )
        queued_bytes = sum(item["queued"] for _, item in sockets) / len(self.samples)
        return round_trip_ms, 1e3 * queued_bytes / sum(rates.values())
