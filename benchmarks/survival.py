"""Payment channels while processes restart, fail or are cut off, and the cost of surviving that.

Three replicas of each signer share its reservations. `channel-faults` and `channel-site-loss` need
root and `nft`, and change nothing outside their own network namespace.
"""

from __future__ import annotations

import collections
import itertools
import os
import re
import signal
import subprocess
import sys
import time
import tomllib
import uuid
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from channels import UPDATES
from cluster import ROOT, Cluster, Json, get_role, start_cluster, wait_until_ready
from held_rate import search_held_rate
from measurement import SETTINGS, format_latency, measure_load, print_roles
from namespace import run_in_namespace
from reconciliation import RESERVATION_COUNT, read_metric, send_batches
from tail import delay_leaves

# Fewer store witnesses have no quorum without the site that has most of them.
LAYOUT = "--allow-counterparty --signer-replicas 3 --group-replicas 2 --coordinators 3"
LAYOUT += " --store-witnesses 6"
FAULTS = ("kill", "pause", "cut", "restart")
LOCAL_METRIC = "nestsig_signer_local_reservations"
SITE_COUNT = 3
# A client repeats the query of an `unknown` reservation.
MAX_QUERY_PASSES = 5
# Longer than the timeouts of calls and of silent links.
FAULT_DURATION_S = 4.5
RECOVERY_DURATION_S = 1.5
EXPECTED_REJOIN_DURATION_S = 2
# The firewall recognizes a process's outbound connections by its group ID.
FIRST_GROUP_ID = 50_000


def read_topology() -> str:
    """Returns the text of the topology that `--tree` names."""
    return (ROOT / f"topologies/{SETTINGS.tree}.toml").read_text()


def read_config(process: Json) -> Json:
    """Returns the configuration of `process`."""
    return tomllib.loads(Path(process["data_dir"], "config.toml").read_text())


def describe_process(process: Json) -> str:
    """Returns the name and replica of `process`."""
    return f"{process['name']}.{process['replica']}"


def list_table_replicas(cluster: Cluster, process: Json) -> list[Json]:
    """Returns the signer replicas that lose their table if `process` restarts."""
    return [
        signer
        for signer in cluster.list_processes("signer")
        if signer is process or read_config(signer)["witnesses"][0]["name"] == process["name"]
    ]


def restart_process(cluster: Cluster, process: Json) -> float:
    """Follows the upgrade procedure. Returns the seconds from the start to the last `/ready`."""
    replicas = list_table_replicas(cluster, process)
    configs = " ".join(f"{replica['data_dir']}/config.toml" for replica in replicas)
    if replicas:
        cluster.run_command(f"cordon --config {configs}")
    cluster.stop_process(process, signal.SIGTERM)
    started_at = time.monotonic()
    cluster.start_process(process)
    for replica in replicas:
        wait_until_ready(replica)
    duration_s = time.monotonic() - started_at
    if replicas:
        cluster.run_command(f"uncordon --config {configs}")
    return duration_s


def run_rolling_restart() -> None:
    """Every process restarts once while the tree holds 120,000 reservations."""
    with start_cluster(read_topology(), LAYOUT) as cluster:
        nonces = [
            {"nonce_id": uuid.uuid4().hex, "tree": SETTINGS.tree, "channel": channel}
            for channel in range(RESERVATION_COUNT)
        ]
        send_batches(cluster, "reserve", nonces)
        durations_s, started_at = collections.defaultdict(list), time.monotonic()
        for process in cluster.processes:
            durations_s[get_role(process)].append(restart_process(cluster, process))
        print(f"{len(cluster.processes)} restarts in {time.monotonic() - started_at:.0f} s")
        for role, values in durations_s.items():
            print(f"  {role}: ready after {min(values):.2f} to {max(values):.2f} s")
        queries = [{"nonce_id": nonce["nonce_id"]} for nonce in nonces]
        for _ in range(MAX_QUERY_PASSES):
            started_at, results = time.monotonic(), send_batches(cluster, "query", queries)
            states = collections.Counter(result["state"] for result in results)
            print(f"{dict(states)} in {time.monotonic() - started_at:.1f} s", flush=True)
            pairs = zip(queries, results, strict=True)
            queries = [query for query, result in pairs if result["state"] == "unknown"]
            if not queries:
                break


def list_ports(process: Json) -> list[int]:
    """Returns the ports on which `process` serves its peers and clients."""
    config = read_config(process)
    addresses = [config.get(name) for name in ("listen", "grpc_listen", "http_listen")]
    addresses.append(config.get("store", {}).get("listen"))
    return [int(address.rsplit(":", 1)[1]) for address in addresses if address]


@contextmanager
def isolate_processes(processes: list[Json]) -> Iterator[None]:
    """Drops every packet between `processes` and all others, in both directions."""
    groups = {process["group_id"] for process in processes}
    ports = {port for process in processes for port in list_ports(process)}
    # A connection's mark is the group of its dialer.
    rules = f"ip protocol tcp ct mark {groups} ct original proto-dst != {ports} drop;"
    rules += f"ip protocol tcp ct mark != {groups} ct original proto-dst {ports} drop;"
    chain = f"type filter hook input priority 0; {rules}"
    subprocess.run(["nft", f"table ip cut {{ chain cut {{ {chain} }}; }}"], check=True)
    yield
    subprocess.run(["nft", "delete table ip cut"], check=True)


@contextmanager
def pause_processes(processes: list[Json]) -> Iterator[None]:
    """Stops `processes` without ending them."""
    for process in processes:
        os.kill(process["pid"], signal.SIGSTOP)
    yield
    for process in processes:
        os.kill(process["pid"], signal.SIGCONT)


@contextmanager
def kill_processes(cluster: Cluster, processes: list[Json]) -> Iterator[None]:
    """Kills `processes`, and starts them all again afterwards."""
    for process in processes:
        cluster.stop_process(process, signal.SIGKILL)
    yield
    for process in processes:
        cluster.spawn_process(process)


def inject_fault(cluster: Cluster, processes: list[Json], fault: str) -> None:
    """Applies `fault`, ends it, and waits until every process is ready."""
    if fault == "restart":
        restart_process(cluster, processes[0])
    elif fault == "lose":
        # A machine without power does not close its connections.
        with isolate_processes(processes), kill_processes(cluster, processes):
            time.sleep(FAULT_DURATION_S)
    else:
        contexts = {"kill": kill_processes(cluster, processes), "pause": pause_processes(processes)}
        with contexts.get(fault) or isolate_processes(processes):
            time.sleep(FAULT_DURATION_S)
    for process in cluster.processes:
        wait_until_ready(process)


@contextmanager
def start_marked_cluster() -> Iterator[Cluster]:
    """Runs a cluster in which the connections that a process dials carry its `group_id`."""
    with start_cluster(read_topology(), LAYOUT) as cluster:
        group_ids = range(FIRST_GROUP_ID, FIRST_GROUP_ID + len(cluster.processes))
        marks = ", ".join(f"{group_id}: {group_id}" for group_id in group_ids)
        rule = f"ct state new ct mark set meta skgid map {{ {marks} }};"
        chain = f"chain marks {{ type filter hook output priority 0; {rule} }};"
        subprocess.run(["nft", f"table ip marks {{ {chain} }}"], check=True)
        for process, group_id in zip(cluster.processes, group_ids, strict=True):
            process["group_id"] = group_id
        with kill_processes(cluster, cluster.processes):
            print("restarting every process in its own group", file=sys.stderr)
        for process in cluster.processes:
            wait_until_ready(process)
        yield cluster


def find_target(cluster: Cluster, target: str) -> Json:
    """Returns the process of the role `target` that the load depends on most."""
    if target in ("leader", "follower"):
        members = cluster.list_processes("coordinator")
        choose = max if target == "leader" else min
        return choose(members, key=lambda member: read_metric(member, "nestsig_raft_is_leader"))
    if target == "witness":
        name = read_config(find_target(cluster, "signer"))["witnesses"][0]["name"]
        return next(process for process in cluster.processes if process["name"] == name)
    candidates = cluster.list_processes(target)
    candidates = [process for process in candidates if process["name"] == candidates[-1]["name"]]
    pattern = 'nestsig_link_bytes_total{direction="received"'
    initial = [read_metric(process, re.escape(pattern)) for process in candidates]
    time.sleep(0.2)
    final = [read_metric(process, re.escape(pattern)) for process in candidates]
    return candidates[max(range(len(candidates)), key=lambda index: final[index] - initial[index])]


def list_targets(cluster: Cluster, target: str) -> list[Json]:
    """Returns the result of `find_target` as a list."""
    return [find_target(cluster, target)]


def measure_faults(
    cluster: Cluster, faults: Sequence[tuple[str, Callable[[], list[Json]]]]
) -> None:
    """Injects `faults` one after another under channel updates, and prints the effect of each."""
    periods: list[tuple[str, float, float]] = []
    period_s = FAULT_DURATION_S + RECOVERY_DURATION_S + EXPECTED_REJOIN_DURATION_S
    duration_s = round((len(faults) + 1) * period_s)

    def count_sessions() -> float:
        coordinators = cluster.list_processes("coordinator")
        return sum(read_metric(each, "nestsig_sessions_total") for each in coordinators)

    def inject_faults() -> None:
        # The load first reserves a nonce for each channel.
        initial_count = count_sessions()
        while count_sessions() == initial_count:
            time.sleep(0.05)
        started_at = time.monotonic()
        for fault, find_processes in faults:
            if time.monotonic() - started_at + period_s > duration_s:
                break
            time.sleep(RECOVERY_DURATION_S)
            processes, start_s = find_processes(), time.monotonic() - started_at
            inject_fault(cluster, processes, fault)
            names = describe_process(processes[0]) if len(processes) == 1 else "a site"
            signers = cluster.list_processes("signer")
            local_count = sum(read_metric(each, LOCAL_METRIC) for each in signers)
            names += f" local={local_count:.0f}" if local_count else ""
            periods.append((f"{fault} {names}", start_s, time.monotonic() - started_at))

    report = measure_load(
        "faults", cluster, SETTINGS.rate, get_load_options(), duration_s, inject_faults
    )
    print(f"  {len(periods)} of {len(faults)} faults fit into {duration_s} s")
    for label, start_s, end_s in periods:
        seconds = report["seconds"][int(start_s) : int(end_s + RECOVERY_DURATION_S) + 1]
        missed_count = sum(each["sent"] - each["signed"] + each["late"] for each in seconds)
        p99_ms = format_latency(max(second["p99_ms"] for second in seconds))
        print(f"  {label}: missed={missed_count} p99={p99_ms} ready={end_s - start_s:.1f}s")


def get_load_options() -> str:
    """Returns the options of `nestsig bench` for channel updates on `--tree`."""
    return f"{UPDATES} --tree {SETTINGS.tree} --channels {SETTINGS.channel_count}"


def run_channel_faults() -> None:
    """The busiest process of each role is killed, paused, cut off and restarted, at `--rate`."""

    def run_faults() -> None:
        targets = ("signer", "witness", "group", "store-witness", "follower", "leader")
        with start_marked_cluster() as cluster:
            faults = [
                (fault, partial(list_targets, cluster, target))
                for target, fault in itertools.product(targets, FAULTS)
            ]
            measure_faults(cluster, faults * SETTINGS.repeat_count)

    run_in_namespace(None, {}, run_faults)


def run_channel_site_loss() -> None:
    """Each of three sites is cut off, and then loses power. Processes alternate between them."""

    def run_faults() -> None:
        with start_marked_cluster() as cluster:
            faults = [
                (fault, cluster.processes[site::SITE_COUNT].copy)
                for fault, site in itertools.product(("cut", "lose"), range(SITE_COUNT))
            ]
            measure_faults(cluster, faults * SETTINGS.repeat_count)

    run_in_namespace(None, {}, run_faults)


def run_table_cost() -> None:
    """CPU time and latency at the peak load, with shared and with local reservations in turn."""
    for _, option in itertools.product(range(SETTINGS.repeat_count), ("--local-reservations", "")):
        label, options = "local" if option else "shared", f"{LAYOUT} {option}"
        with start_cluster(read_topology(), options) as cluster, delay_leaves(cluster, "slow"):
            print_roles(measure_load(label, cluster, options=get_load_options()))


def run_table_held_requests() -> None:
    """Channel updates at `--rate` with shared reservations, without and with held requests."""

    def count_hedges(cluster: Cluster) -> float:
        parents = cluster.list_processes("group") + cluster.list_processes("coordinator")
        return sum(read_metric(each, "nestsig_substitute_requests_total") for each in parents)

    def measure_hedges(label: str, cluster: Cluster) -> None:
        initial_count = count_hedges(cluster)
        report = measure_load(label, cluster, SETTINGS.rate, get_load_options())
        hedge_count = count_hedges(cluster) - initial_count
        print(f"  substitute requests per session: {hedge_count / report['sent']:.3f}", flush=True)

    with start_cluster(read_topology(), LAYOUT) as cluster:
        for _ in range(SETTINGS.repeat_count):
            measure_hedges("no fault", cluster)
            with delay_leaves(cluster, "hold"):
                measure_hedges("held requests", cluster)


def run_table_held_rate() -> None:
    """The held rate of channel updates, with local and with shared reservations."""
    for label, option in (("local", "--local-reservations"), ("shared", "")):
        with start_cluster(read_topology(), f"{LAYOUT} {option}") as cluster:
            search_held_rate(label, cluster, "slow", get_load_options())


SCENARIOS = (
    run_rolling_restart,
    run_channel_faults,
    run_channel_site_loss,
    run_table_cost,
    run_table_held_requests,
    run_table_held_rate,
)
