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
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import channels
import held_rate
import reconciliation
import replicas
import stores
import survival
import tail
from audit import run_audit_log
from cluster import ROOT, Cluster, Json, fetch_page, start_cluster
from measurement import (
    LARGE,
    MAX_DURATION_S,
    PEAK_RATE,
    REPLICATED,
    SETTINGS,
    count_missed,
    measure_load,
    print_roles,
    print_seconds,
)

CUSTODY = (ROOT / "topologies/custody.toml").read_text()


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


def measure_costs(label: str, cluster: Cluster) -> None:
    """Measures the peak load without a fault and under each model of slow leaves."""
    print_roles(measure_load(f"{label} healthy", cluster))
    for model in tail.MODELS:
        with tail.delay_leaves(cluster, model):
            measure_load(f"{label} {model}", cluster)


def run_cost() -> None:
    """Latency and CPU per session and role at the peak load."""
    with start_cluster(LARGE) as cluster:
        measure_costs("single", cluster)


def run_replicated() -> None:
    """The same with two replicas of each signer and group, and three coordinators."""
    with start_cluster(LARGE, REPLICATED) as cluster:
        measure_costs("replicated", cluster)


def run_saturation() -> None:
    """Latency and CPU without a fault, at rates that rise by a fifth until a session is missed."""
    rate = SETTINGS.first_search_rate
    with start_cluster(LARGE) as cluster:
        while count_missed(report := measure_load("healthy", cluster, rate)) == 0:
            rate = rate * 6 // 5
        print_roles(report)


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
        metrics = fetch_page(find_process(cluster, "signer"), "metrics")
        [name] = re.findall(r'signer_witness_active\{witness="([^"]+)".* 1$', metrics, re.MULTILINE)
        return next(process for process in cluster.processes if process["name"] == name)
    if target not in ("leader", "follower"):
        # The first replica of a node is its primary.
        return [entry for entry in cluster.list_processes(target) if entry["replica"] == 0][-1]
    coordinators = cluster.list_processes("coordinator")
    config = f"{coordinators[0]['data_dir']}/config.toml"
    members = json.loads(cluster.run_command(f"store members --json --config {config}"))
    return coordinators[[member["phase"] for member in members].index(target)]


def run_failover() -> None:
    """One process of each role is killed or paused, at `--rate`."""
    with start_cluster(LARGE, REPLICATED) as cluster:
        targets = ("signer", "group", "witness", "store-witness", "follower", "leader")
        for target, action in itertools.product(targets, ("kill", "pause")):
            disturb = partial(interrupt_process, cluster, find_process(cluster, target), action)
            label = f"{action} {target}"
            print_seconds(measure_load(label, cluster, SETTINGS.rate, "", 8, disturb))


def run_overload() -> None:
    """`--rate` on top of the peak load, then the peak load alone."""
    with start_cluster(LARGE) as cluster, ThreadPoolExecutor() as executor:
        duration_s = SETTINGS.get_duration_s(SETTINGS.rate)
        steady = executor.submit(cluster.run_bench, PEAK_RATE, duration_s + 5)
        flood = cluster.run_bench(SETTINGS.rate, duration_s)
        pairs = zip(flood["seconds"], steady.result()["seconds"], strict=False)
        print(
            "signed on time by second:",
            *(sum(s["signed"] - s["late"] for s in pair) for pair in pairs),
        )
        print_seconds(steady.result())


def run_trees() -> None:
    """The smallest tree, a low rate, the largest tree, and many trees."""
    signers = [f"s{index}" for index in range(256)]
    teams = {f"g{index}": signers[16 * index : 16 * index + 16] for index in range(16)}
    pairs = {f"g{index}": signers[2 * index : 2 * index + 2] for index in range(25)}
    subsets = random.Random(0).sample(list(itertools.combinations(pairs, 5)), 10000)
    trees = {f"t{index}": list(subset) for index, subset in enumerate(subsets)}
    with start_cluster(CUSTODY) as cluster:
        measure_load("5 leaves", cluster, options="--tree small")
    with start_cluster(LARGE) as cluster:
        measure_load("low rate", cluster, 50)
    with start_cluster(format_topology(signers, teams, {"wide": list(teams)})) as cluster:
        measure_load("256 leaves", cluster, 250)
    with start_cluster(format_topology(signers[:50], pairs, trees)) as cluster:
        measure_load("10000 trees", cluster)


def generate_fleet(tree_count: int, seed: int) -> str:
    """Returns trees of 5 to 30 out of 50 signers, 2 to 4 levels deep, that share no group."""
    generator, signers = random.Random(seed), [f"s{index}" for index in range(50)]
    groups: dict[str, list[str]] = {}

    def generate_children(leaves: list[str], depth: int) -> list[str]:
        if depth == 1 or len(leaves) <= 3:
            return leaves
        cuts = sorted(generator.sample(range(1, len(leaves)), generator.randint(1, 3)))
        children = []
        for start, end in itertools.pairwise([0, *cuts, len(leaves)]):
            name = leaves[start]
            if end - start > 1:
                members = generate_children(leaves[start:end], depth - 1)
                name = f"g{len(groups)}"
                groups[name] = members
            children.append(name)
        return children

    trees = {
        f"t{index}": generate_children(
            generator.sample(signers, generator.randint(5, 30)), generator.randint(2, 4)
        )
        for index in range(tree_count)
    }
    return format_topology(signers, groups, trees)


def run_fleet() -> None:
    """40 different trees over one fleet at `--rate`, with delayed replies."""
    with start_cluster(generate_fleet(40, 1)) as cluster, tail.delay_leaves(cluster, "slow"):
        print_roles(measure_load("40 trees", cluster, SETTINGS.rate))


def run_transports() -> None:
    """The client interfaces other than the streaming call."""
    with start_cluster(LARGE) as cluster:
        measure_load("unary gRPC", cluster, options="--transport grpc-unary")
        measure_load("HTTP", cluster, options="--transport http")


def run_store_rate() -> None:
    """100,000 sessions/s on the smallest tree, also while one of three coordinators is down."""
    topology = format_topology(["a", "b"], {}, {"t": ["a", "b"]})
    duration_s = SETTINGS.duration_s or MAX_DURATION_S
    for label, options in (("UUIDv7", ""), ("random IDs", "--random-ids"), ("one down", "")):
        with start_cluster(topology, REPLICATED) as cluster:
            if label == "one down":
                cluster.stop_process(find_process(cluster, "follower"), signal.SIGKILL)
            print_seconds(measure_load(label, cluster, 100_000, options, duration_s))


def run_after_idle() -> None:
    """The first seconds of the peak load, without a warm-up, on a cluster that was idle."""
    with start_cluster(LARGE) as cluster:
        time.sleep(2)
        report = cluster.run_bench(PEAK_RATE, 3, "--peer-signers 0")
        print(f"after idle: missed={count_missed(report)}")
        print_seconds(report)


SCENARIOS = {
    run.__name__.removeprefix("run_").replace("_", "-"): run
    for run in (
        run_environment,
        run_cost,
        run_replicated,
        run_saturation,
        run_failover,
        run_overload,
        run_trees,
        run_fleet,
        run_transports,
        run_store_rate,
        run_after_idle,
        run_audit_log,
        *held_rate.SCENARIOS,
        *channels.SCENARIOS,
        *reconciliation.SCENARIOS,
        *replicas.SCENARIOS,
        *stores.SCENARIOS,
        *survival.SCENARIOS,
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
