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
from measurement import DURATION_S, LARGE, PEAK_RATE, measure_load, print_roles, print_seconds

CUSTODY = (ROOT / "topologies/custody.toml").read_text()
VECTOR = "--vector-nonce-generation"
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


def run_custody() -> None:
    """The peak load on the custody tree, for one minute."""
    with start_cluster(CUSTODY) as cluster:
        print_roles(measure_load("custody", cluster, options="--tree custody", duration_s=60))


def run_cost() -> None:
    """CPU per session and role on the large tree."""
    for label, options, rates in (("default", "", (4000, 10000)), ("vector", VECTOR, (30000,))):
        with start_cluster(LARGE, options) as cluster:
            for rate in rates:
                print_roles(measure_load(label, cluster, rate))


def run_load() -> None:
    """Latency against load, up to the first rate that is not held."""
    for label, options, step in (("default", "", 2000), ("vector", VECTOR, 5000)):
        with start_cluster(LARGE, options) as cluster:
            for rate in range(step, 20 * step, step):
                if measure_load(label, cluster, rate)["p99_ms"] > 100:
                    break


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
            blocked = executor.submit(cluster.run_bench, PEAK_RATE, DURATION_S + 4, "--tree large")
            measure_load("unaffected tree", cluster, options="--tree small")
        print(
            "blocked tree:",
            *(f"{e['count']} {e['first']['message']}" for e in blocked.result()["errors"]),
        )
        attempts = cluster.run_bench(PEAK_RATE, 3, "--tree large")["attempts_per_session"]
        print(f"blocked tree alone: attempts={attempts}")


def run_overload() -> None:
    """About three times the capacity, then the peak load."""
    with start_cluster(LARGE) as cluster, ThreadPoolExecutor() as executor:
        steady = executor.submit(cluster.run_bench, PEAK_RATE, DURATION_S + 5)
        flood = cluster.run_bench(50000, DURATION_S)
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
    for options, count in itertools.product(("", VECTOR), range(7, len(cores) - 3, 7)):
        with (
            restrict_cores(cores[:count]),
            start_cluster(LARGE, f"--coordinators 3 {options}") as cluster,
            restrict_cores(cores[-4:]),
        ):
            measure_capacity(
                f"{count} cores {options}", cluster, count * (1300 if options else 600)
            )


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


def run_shapes() -> None:
    """Other trees, channel distributions, interfaces and the library back end."""
    signers = [f"s{index}" for index in range(30)]
    chain = {
        f"g{level}": [*signers[4 * level : 4 * level + 4], f"g{level + 1}"] for level in range(7)
    }
    top = chain.pop("g0")
    fleet = [f"s{index}" for index in range(50)]
    pairs = {f"g{index}": fleet[2 * index : 2 * index + 2] for index in range(25)}
    subsets = random.sample(list(itertools.combinations(pairs, 5)), 10000)
    topologies = {
        "flat": format_topology(signers, {}, {"flat": signers}),
        "depth 8": format_topology(signers, {**chain, "g7": signers[28:]}, {"deep": top}),
        "10000 trees": format_topology(
            fleet, pairs, {f"t{i}": list(s) for i, s in enumerate(subsets)}
        ),
    }
    with start_cluster(CUSTODY) as cluster:
        measure_load("5 leaves", cluster, options="--tree small")
        measure_load("10 leaves", cluster, options="--tree custody")
    for label, topology in topologies.items():
        with start_cluster(topology) as cluster:
            measure_load(label, cluster)
    with start_cluster(LARGE) as cluster:
        measure_load("30 leaves", cluster)
        measure_load("idle", cluster, 20)
        measure_load("hot channel", cluster, options="--channels 1")
        measure_load("cold channels", cluster, options=f"{MANY_CHANNELS} --zipf-exponent 0")
        measure_load("bursts", cluster, 250, "--burst-size 500", duration_s=20)
        measure_load("unary gRPC", cluster, options="--transport grpc-unary")
        measure_load("HTTP", cluster, options="--transport http")
    with start_cluster(LARGE, "--arithmetic library") as cluster:
        measure_load("library", cluster)


def run_counterparty() -> None:
    """Counterparty sessions beside the main job."""
    with start_cluster(LARGE, "--allow-counterparty --reserved-nonces 500000") as cluster:
        modes = {
            "main": "",
            "fresh": "--counterparty",
            "reserved": "--counterparty --reservations 120000",
        }
        for label, options in modes.items():
            print_roles(measure_load(label, cluster, options=options, duration_s=20))
        for model, label in itertools.product(tail.MODELS, ("fresh", "reserved")):
            with tail.delay_leaves(cluster, model):
                measure_load(f"{model} {label}", cluster, options=modes[label])


SCENARIOS = {
    run.__name__.removeprefix("run_").replace("_", "-"): run
    for run in (
        run_custody,
        run_cost,
        run_load,
        run_distant,
        run_failover,
        run_rolling,
        run_outage,
        run_overload,
        run_cores,
        run_replicas,
        run_shapes,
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
    tail.SETTINGS.add_arguments(parser)
    arguments = parser.parse_args()
    tail.SETTINGS.apply_arguments(arguments)
    for scenario in arguments.scenarios:
        SCENARIOS[scenario]()
