"""Runs the scenarios of docs/performance.md and prints one line per measurement.

Build first: cargo build --release --features fault-injection
"""

from __future__ import annotations

import argparse
import itertools
import json
import os
import random
import re
import signal
import statistics
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import tail
from audit import run_audit_log
from cluster import ROOT, Cluster, Json, fetch_page, restrict_cores, start_cluster
from delay_proxy import start_delay_proxy
from measurement import LARGE, PEAK_RATE, SETTINGS, measure_load, print_roles, print_seconds

CUSTODY = (ROOT / "topologies/custody.toml").read_text()
REPLICATED = "--signer-replicas 2 --group-replicas 2 --coordinators 3"
MANY_CHANNELS = "--channels 1200000"


def format_topology(
    signers: list[str], groups: dict[str, list[str]], trees: dict[str, list[str]]
) -> str:
    """Returns the text of a topology file."""
    lines = [f"signers = {json.dumps(signers)}"]
    for section, nodes in (("groups", groups), ("trees", trees)):
        lines += [f"[{section}]", *(f"{name} = {json.dumps(nodes[name])}" for name in nodes)]
    return "\n".join(lines)


def run_environment() -> None:
    """The processor, the kernel and the curve back end that a signer selects."""
    processor = re.findall(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())[:1]
    with start_cluster(CUSTODY) as cluster:
        log = Path(cluster.list_processes("signer")[0]["data_dir"], "process.log").read_text()
    print(
        *processor,
        f"threads={os.cpu_count()} kernel={os.uname().release}",
        *re.findall(r"backend=\w+", log),
    )


def run_custody() -> None:
    """The peak load on the custody tree, for one minute."""
    with start_cluster(CUSTODY) as cluster:
        print_roles(measure_load("custody", cluster, options="--tree custody", duration_s=60))


def run_cost() -> None:
    """CPU per session and role at the peak load, without a fault and with delayed replies."""
    with start_cluster(LARGE) as cluster:
        print_roles(measure_load("healthy", cluster))
        with tail.delay_leaves(cluster, "slow"):
            measure_load("slow", cluster)


def run_cost_hold() -> None:
    """CPU per session at the peak load with held requests."""
    with start_cluster(LARGE) as cluster, tail.delay_leaves(cluster, "hold"):
        measure_load("hold", cluster)


def run_saturation() -> None:
    """Latency and CPU without a fault, at rates that rise by a fifth until one is not held."""
    rate = SETTINGS.first_search_rate
    with start_cluster(LARGE) as cluster:
        while tail.is_held(report := measure_load("healthy", cluster, rate)):
            rate = rate * 6 // 5
        print_roles(report)


def run_distant() -> None:
    """The subtree `west` is a round trip of 80 ms away."""
    with start_cluster(LARGE, "--coordinators 3") as cluster:
        groups = {group["name"]: group for group in cluster.list_processes("group")}
        parent_file, child_file = (
            Path(groups[name]["data_dir"], "config.toml") for name in ("regions", "west")
        )
        address = tomllib.loads(child_file.read_text())["listen"]
        proxy_address = start_delay_proxy(address, round_trip_s=0.08)
        parent_file.write_text(parent_file.read_text().replace(address, proxy_address))
        os.kill(groups["regions"]["pid"], signal.SIGHUP)
        print_seconds(measure_load("distant", cluster, duration_s=20))


def interrupt_process(cluster: Cluster, process: Json, action: str) -> None:
    """Kills or pauses `process` from the second to the fifth second."""
    time.sleep(2)
    if action == "kill":
        cluster.stop_process(process, signal.SIGKILL)
        time.sleep(3)
        cluster.start_process(process)
    else:
        os.kill(process["pid"], signal.SIGSTOP)
        time.sleep(3)
        os.kill(process["pid"], signal.SIGCONT)


def find_process(cluster: Cluster, target: str) -> Json:
    """Returns a process of the role `target`, or the store's `leader` or a `follower`."""
    if target == "witness":
        # A witness that holds no incarnation would not be missed.
        metrics = fetch_page(cluster.list_processes("signer")[-1], "metrics")
        [name] = re.findall(r'signer_witness_active\{witness="([^"]+)".* 1$', metrics, re.MULTILINE)
        return next(process for process in cluster.processes if process["name"] == name)
    if target not in ("leader", "follower"):
        return cluster.list_processes(target)[-1]
    coordinators = cluster.list_processes("coordinator")
    config = f"{coordinators[0]['data_dir']}/config.toml"
    members = json.loads(cluster.run_command(f"store members --json --config {config}"))
    return coordinators[[member["phase"] for member in members].index(target)]


def run_failover() -> None:
    """One process of each role is killed or paused."""
    with start_cluster(LARGE, REPLICATED) as cluster:
        targets = ("signer", "group", "witness", "follower", "leader")
        for target, action in itertools.product(targets, ("kill", "pause")):
            disturb = partial(interrupt_process, cluster, find_process(cluster, target), action)
            print_seconds(
                measure_load(f"{action} {target}", cluster, duration_s=8, disturb=disturb)
            )


def restart_processes(cluster: Cluster) -> None:
    """Restarts every process in turn."""
    time.sleep(2)
    started_at = time.monotonic()
    for process in sorted(cluster.processes, key=lambda process: process["replica"]):
        cluster.stop_process(process, signal.SIGTERM)
        cluster.start_process(process)
        time.sleep(0.2)
    print(f"{len(cluster.processes)} restarts in {time.monotonic() - started_at:.0f} s")


def run_rolling() -> None:
    """A rolling restart of every process."""
    with start_cluster(LARGE, REPLICATED) as cluster:
        measure_load("rolling", cluster, duration_s=50, disturb=partial(restart_processes, cluster))


def run_outage() -> None:
    """A leaf without a replica is down, beside a tree that does not contain it."""
    with start_cluster(
        LARGE.replace("[trees]", '[trees]\nsmall = ["ops", "compliance"]')
    ) as cluster:
        cluster.stop_process(cluster.list_processes("signer")[-1], signal.SIGKILL)
        with ThreadPoolExecutor() as executor:
            blocked = executor.submit(
                cluster.run_bench, PEAK_RATE, SETTINGS.duration_s + 4, "--tree large"
            )
            measure_load("unaffected tree", cluster, options="--tree small")
        print(
            "blocked tree:",
            *(f"{e['count']} {e['first']['message']}" for e in blocked.result()["errors"]),
        )
        attempts = cluster.run_bench(PEAK_RATE, 3, "--tree large")["attempts_per_session"]
        print(f"blocked tree alone: attempts={attempts}")


def run_overload() -> None:
    """100,000 sessions/s on top of the peak load, then the peak load alone."""
    with start_cluster(LARGE) as cluster, ThreadPoolExecutor() as executor:
        steady = executor.submit(cluster.run_bench, PEAK_RATE, SETTINGS.duration_s + 5)
        flood = cluster.run_bench(100000, SETTINGS.duration_s)
        pairs = zip(flood["seconds"], steady.result()["seconds"], strict=False)
        print(
            "signed on time by second:",
            *(sum(s["signed"] - s["late"] for s in pair) for pair in pairs),
        )
        print_roles(flood)
        print_seconds(steady.result())


def measure_capacity(label: str, cluster: Cluster, initial_rate: int) -> None:
    """Raises the rate until a tenth of it is missed, and prints the steady throughput there."""
    rate = initial_rate
    while True:
        report = cluster.run_bench(rate, 8, f"{MANY_CHANNELS} --peer-signers 0")
        throughput = statistics.mean(s["signed"] - s["late"] for s in report["seconds"][3:8])
        if throughput < 0.9 * rate:
            break
        rate = rate * 3 // 2
    print(f"{label} @{rate}: {throughput:.0f}/s")
    print_roles(report)


def run_cores() -> None:
    """Capacity against the service's cores. The load generator has four others."""
    cores = sorted(os.sched_getaffinity(0))
    for count in range(7, len(cores) - 3, 7):
        with (
            restrict_cores(cores[:count]),
            start_cluster(LARGE, "--coordinators 3") as cluster,
            restrict_cores(cores[-4:]),
        ):
            measure_capacity(f"{count} cores", cluster, count * 1300)


def run_replicas() -> None:
    """Capacity of two signers against their replicas, each of which has one core."""
    cores = sorted(os.sched_getaffinity(0))
    topology = format_topology(["a", "b"], {}, {"pair": ["a", "b"]})
    for count in (1, 2, 3, 4):
        with (
            restrict_cores(cores[8:]),
            start_cluster(topology, f"--coordinators 3 --signer-replicas {count}") as cluster,
        ):
            for signer, core in zip(cluster.list_processes("signer"), cores, strict=False):
                for thread in Path(f"/proc/{signer['pid']}/task").iterdir():
                    os.sched_setaffinity(int(thread.name), [core])
            measure_capacity(f"{count} replicas", cluster, count * 22000)


def run_trees() -> None:
    """The smallest and the largest tree, and many trees."""
    signers = [f"s{index}" for index in range(256)]
    teams = {f"g{index}": signers[16 * index : 16 * index + 16] for index in range(16)}
    pairs = {f"g{index}": signers[2 * index : 2 * index + 2] for index in range(25)}
    subsets = random.Random(0).sample(list(itertools.combinations(pairs, 5)), 10000)
    trees = {f"t{index}": list(subset) for index, subset in enumerate(subsets)}
    with start_cluster(CUSTODY) as cluster:
        measure_load("5 leaves", cluster, options="--tree small")
    with start_cluster(format_topology(signers, teams, {"wide": list(teams)})) as cluster:
        measure_load("256 leaves", cluster, 250)
    with start_cluster(format_topology(signers[:50], pairs, trees)) as cluster:
        measure_load("10000 trees", cluster)


def run_depth() -> None:
    """30 signers as a flat tree and as a chain of depth 8."""
    signers = [f"s{index}" for index in range(30)]
    chain = {
        f"g{level}": [*signers[4 * level : 4 * level + 4], f"g{level + 1}"] for level in range(7)
    }
    top = chain.pop("g0")
    topologies = {
        "flat": format_topology(signers, {}, {"flat": signers}),
        "depth 8": format_topology(signers, {**chain, "g7": signers[28:]}, {"deep": top}),
    }
    for label, topology in topologies.items():
        with start_cluster(topology) as cluster:
            measure_load(label, cluster)


def run_traffic() -> None:
    """Other distributions of arrival times and channels."""
    with start_cluster(LARGE) as cluster:
        measure_load("low rate", cluster, 20)
        measure_load("hot channel", cluster, options="--channels 1")
        measure_load("cold channels", cluster, options=f"{MANY_CHANNELS} --zipf-exponent 0")
        measure_load("bursts", cluster, 250, "--burst-size 500", duration_s=20)


def run_transports() -> None:
    """The client interfaces other than the streaming call."""
    with start_cluster(LARGE) as cluster:
        measure_load("unary gRPC", cluster, options="--transport grpc-unary")
        measure_load("HTTP", cluster, options="--transport http")


def run_replicated() -> None:
    """Two replicas of each signer and group, and three coordinators."""
    with start_cluster(LARGE, REPLICATED) as cluster:
        print_roles(measure_load("replicated", cluster))


def run_after_idle() -> None:
    """The first seconds of the peak load, without a warm-up, on a cluster that was idle."""
    with start_cluster(LARGE) as cluster:
        time.sleep(2)
        report = cluster.run_bench(PEAK_RATE, 3, "--peer-signers 0")
        print(f"after idle: missed={report['sent'] - report['signed'] + report['late']}")
        print_seconds(report)


def run_counterparty() -> None:
    """Counterparty sessions with fresh and with reserved nonces."""
    with start_cluster(LARGE, "--allow-counterparty --reserved-nonces 500000") as cluster:
        measure_load("fresh", cluster, options="--counterparty")
        measure_load("reserved", cluster, options=f"--counterparty --reservations {PEAK_RATE}")


SCENARIOS = {
    run.__name__.removeprefix("run_").replace("_", "-"): run
    for run in (
        run_environment,
        run_custody,
        run_cost,
        run_cost_hold,
        run_saturation,
        run_distant,
        run_failover,
        run_rolling,
        run_outage,
        run_overload,
        run_cores,
        run_replicas,
        run_trees,
        run_depth,
        run_traffic,
        run_transports,
        run_replicated,
        run_after_idle,
        run_counterparty,
        run_audit_log,
        *tail.SCENARIOS,
    )
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="`ms` is p50/p99/p99.9/slowest signed; `cpu` and `peer` (idle/loaded) are ms each.",
    )
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    SETTINGS.add_arguments(parser)
    arguments = parser.parse_args()
    SETTINGS.apply_arguments(arguments)
    for scenario in arguments.scenarios:
        SCENARIOS[scenario]()
