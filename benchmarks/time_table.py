"""Prints where the time of runs on several hosts went, as a Markdown table with a column per run.

    time_table.py collect REPORT RUN_FILE HOST[:PORT]...   after `nestsig bench --json >REPORT`
    time_table.py print TOPOLOGY RUN_FILE...

Each host runs host_sampler.py. journal/where-the-time-goes.md explains the rows.
"""

from __future__ import annotations

import argparse
import gzip
import json
import math
import tomllib
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from statistics import fmean, median

from cluster import Json
from host_sampler import DEFAULT_PORT
from measurement import count_missed
from time_samples import (
    Counters,
    Host,
    Process,
    compute_percentile,
    compute_phases_ms,
    fetch_samples,
    group_by_label,
    interpolate_percentile_ms,
    merge_counters,
    sum_matching,
)

Rows = Iterator[tuple[str, str]]
ROLES = ("coordinator", "group", "signer")
PHASES = ("batch", "lookup", "admission", "preparation", "tree", "verification", "recording")
# Besides those in the tree: the client, the signer's witness, Raft and the store's witnesses.
OTHER_ROUND_TRIP_COUNT = 4


def format_numbers(values: Iterable[float]) -> str:
    """Formats `values` with two significant digits or more."""
    return " / ".join(
        "-" if math.isnan(value) else "∞" if value > 1e300 else f"{value:,.{int(value < 9.95)}f}"
        for value in values
    )


def format_spread(values: Iterable[float]) -> str:
    """Formats the median, the 90th percentile and the maximum of `values`."""
    values = [value for value in values if not math.isnan(value)]
    return format_numbers(compute_percentile(values, share) for share in (0.5, 0.9, 1))


class Run:
    """One run of `nestsig bench` on the first tree of a topology."""

    def __init__(self, path: Path, topology: Json) -> None:
        contents = json.loads(gzip.decompress(path.read_bytes()))
        self.report: Json = contents["report"]
        self.hosts = [Host(*item) for item in contents["hosts"].items()]
        self.processes = [process for host in self.hosts for process in host.processes]
        self.signed_rate = self.report["signed"] / self.report["duration_s"]
        # The groups by depth. The coordinator has depth 0.
        groups = topology.get("groups", {})
        self.levels, children = [["coordinator"]], next(iter(topology["trees"].values()))
        while names := [name for name in children if name in groups]:
            self.levels.append(names)
            children = [child for name in names for child in groups[name]]

    def list_hosts(self, role: str) -> list[Host]:
        return [host for host in self.hosts if host.role == role]

    def list_processes(self, role: str) -> list[Process]:
        return [process for process in self.processes if process.role == role]

    def merge_rates(self, role: str) -> Counters:
        return merge_counters(process.rates for process in self.list_processes(role))


def list_result_rows(run: Run) -> Rows:
    report, rates = run.report, run.merge_rates("coordinator")
    yield "Sessions; seconds", f"{report['sent']:,}; {report['duration_s']:.0f}"
    yield "Signed and verified per second", format_numbers([run.signed_rate])
    yield "Not signed within 2 s, %", f"{100 * count_missed(report) / report['sent']:.2g}"
    for label, latency in {"All sessions": report, "Signed": report["signed_latency"]}.items():
        values = (latency[f"{name}_ms"] for name in ("p50", "p90", "p99", "max"))
        yield f"{label}: p50, p90, p99, maximum", format_numbers(values)
    yield "p99 of a second (spread)", format_spread(item["p99_ms"] for item in report["seconds"])
    attempts = sum_matching(rates, "attempts_total") / sum_matching(rates, "sessions_total")
    yield "Attempts per session", f"{attempts:.2f}"


def list_limit_rows(run: Run) -> Rows:
    round_trip_ms = median(ms for host in run.hosts for ms in host.limits["round_trips_ms"])
    sync_ms = median(host.limits["sync_ms"] for host in run.list_hosts("coordinator"))
    floor_ms = (len(run.levels) + OTHER_ROUND_TRIP_COUNT) * round_trip_ms + sync_ms
    ratio = run.report["signed_latency"]["p50_ms"] / floor_ms
    yield "Least latency, and signed p50 ÷ it", format_numbers([floor_ms, ratio])
    capacities = (
        sum(
            host.limits["core_count"] * 1e3 / host.limits["arithmetic_us"][role]
            for host in run.list_hosts(role)
        )
        / len({process.name for process in run.list_processes(role)})
        for role in ROLES
    )
    yield "Arithmetic limit of coordinators, groups, signers, 1,000/s", format_numbers(capacities)
    hosts = run.list_hosts("group")
    usages = [host.sent_bytes_per_s / host.limits["send_bytes_per_s"] for host in hosts]
    capacity = sum(host.limits["send_bytes_per_s"] for host in hosts)
    session_bytes = sum(host.sent_bytes_per_s for host in hosts) / run.signed_rate
    yield "Network limit of groups, 1,000/s", format_numbers([capacity / session_bytes / 1e3])
    yield "Group host's bytes ÷ its limit, % (spread)", format_spread(100 * x for x in usages)


def list_phase_rows(run: Run) -> Rows:
    rates = run.merge_rates("coordinator")
    typical, slowest = compute_phases_ms(rates, 0.25, 0.75), compute_phases_ms(rates, 0.99, 1)
    for phase in PHASES:
        yield (
            f"Phase {phase}: typical, slowest 1%",
            format_numbers([typical[phase], slowest[phase]]),
        )
    totals = [sum(typical.values()), sum(slowest.values())]
    yield "All phases: typical, slowest 1%", format_numbers(totals)
    syncs = (
        interpolate_percentile_ms(rates, "store_sync_duration_seconds", x) for x in (0.5, 0.99)
    )
    yield "Store commit: p50, p99", format_numbers(syncs)
    for depth, names in enumerate(run.levels):
        parents = [process.rates for process in run.processes if process.name in names]
        for share in (0.5, 0.99):
            times = (interpolate_percentile_ms(x, "child_reply_seconds", share) for x in parents)
            yield f"Replies to depth {depth}: p{100 * share:.0f} (spread)", format_spread(times)


def list_role_rows(run: Run, role: str) -> Rows:
    hosts = sorted(run.list_hosts(role), key=Host.compute_busy_share)
    processes, title = run.list_processes(role), role.capitalize()
    shares = [host.compute_shares() for host in hosts[: math.ceil(0.9 * len(hosts))]]
    means = (100 * fmean(share[name] for share in shares) for name in shares[0])
    yield f"{title}s: {', '.join(shares[0])}, %", " / ".join(f"{mean:.0f}" for mean in means)
    yield f"{title}s: busy, % (spread)", format_spread(100 * x.compute_busy_share() for x in hosts)
    cpu_us = 1e6 * sum(process.sum_cores() for process in processes) / run.signed_rate
    kilobytes = sum(host.sent_bytes_per_s for host in hosts) / run.signed_rate / 1e3
    yield f"{title}s: CPU µs, KB sent per session", format_numbers([cpu_us, kilobytes])
    busiest = max(processes, key=lambda process: process.sum_cores("io "))
    shares_io = [busiest.sum_cores("io "), sum_matching(busiest.threads, "queued io ")]
    yield (
        f"{title}s: busiest I/O thread runs, queues, %",
        format_numbers(100 * x for x in shares_io),
    )
    times = [host.compute_socket_times_ms() for host in hosts]
    yield f"{title}s: TCP round trip (spread)", format_spread(time[0] for time in times)
    yield f"{title}s: time in send queue (spread)", format_spread(time[1] for time in times)
    if role == "coordinator":
        raft_cores = max(process.sum_cores("raft ") for process in processes)
        disk_share = max(sum_matching(host.disks, "busy_s") for host in hosts)
        yield "Busiest Raft thread, disk, %", format_numbers([100 * raft_cores, 100 * disk_share])
    else:
        pattern = 'link_bytes_total.*"received"'
        loads = merge_counters({str(x.replica): sum_matching(x.rates, pattern)} for x in processes)
        percentages = (100 * loads[index] / sum(loads.values()) for index in sorted(loads))
        yield f"{title}s: load by replica, %", format_numbers(percentages)
    if role != "signer":
        empty_shares = (
            100 * fmean(0 in group_by_label(x, "pool_depth", "child").values() for x in gauges)
            for gauges in (process.gauges for process in processes)
        )
        yield f"{title}s: a pool is empty, % of time (spread)", format_spread(empty_shares)
        stripe_counts = (
            count
            for process in processes
            for gauges in process.gauges
            for count in group_by_label(gauges, "child_stripes", "child").values()
        )
        yield f"{title}s: stripes of a child (spread)", format_spread(stripe_counts)


def describe_last_host(run: Run, role: str) -> str:
    """Compares the host whose replies take the longest with the median host of its role."""
    latencies_ms: dict[str, list[float]] = defaultdict(list)
    for process in run.processes:
        for gauges in process.gauges:
            for address, seconds in group_by_label(gauges, "child_latency", "address").items():
                latencies_ms[address.rpartition(":")[0]].append(1e3 * seconds)
    measures: dict[str, Callable[[Host], float]] = {
        "reply": lambda host: median(filter(None, latencies_ms[host.name])),
        "work": lambda host: sum_matching(host.rates, "link_bytes_total"),
        "arithmetic time": lambda host: host.limits["arithmetic_us"][role],
    }
    hosts = [host for host in run.list_hosts(role) if any(latencies_ms[host.name])]
    last = max(hosts, key=measures["reply"] if role == "signer" else Host.compute_busy_share)
    ratios = (f"{name} {f(last) / median(map(f, hosts)):.1f}x" for name, f in measures.items())
    busy_share, steal_share = last.compute_busy_share(), last.compute_shares()["steal"]
    return f"{', '.join(ratios)}, busy {busy_share:.0%}, steal {steal_share:.0%}"


def list_rows(run: Run) -> Rows:
    yield from list_result_rows(run)
    yield from list_limit_rows(run)
    yield from list_phase_rows(run)
    for role in ROLES:
        yield from list_role_rows(run, role)
    yield "Busiest group host ÷ median", describe_last_host(run, "group")
    yield "Last signer host ÷ median", describe_last_host(run, "signer")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    collect_parser, print_parser = commands.add_parser("collect"), commands.add_parser("print")
    collect_parser.add_argument("report", type=Path)
    collect_parser.add_argument("run_file", type=Path)
    collect_parser.add_argument("hosts", nargs="+", help="as given to `nestsig dev layout`")
    print_parser.add_argument("topology", type=Path)
    print_parser.add_argument("run_files", type=Path, nargs="+")
    arguments = parser.parse_args()
    if arguments.command == "collect":
        report = json.loads(arguments.report.read_text())
        addresses = [host if ":" in host else f"{host}:{DEFAULT_PORT}" for host in arguments.hosts]
        contents = {"report": report, "hosts": fetch_samples(report, addresses)}
        arguments.run_file.write_bytes(gzip.compress(json.dumps(contents).encode(), 6))
        return
    topology = tomllib.loads(arguments.topology.read_text())
    columns = [dict(list_rows(Run(path, topology))) for path in arguments.run_files]
    print("| Times in ms |", *(f"{path.name.split('.')[0]} |" for path in arguments.run_files))
    print("|---" * (len(columns) + 1) + "|")
    for label in columns[0]:
        print(f"| {label} |", *(f"{column[label]} |" for column in columns))


if __name__ == "__main__":
    main()
