"""The scenarios with slow leaves over delayed links."""

from __future__ import annotations

import itertools
import os
import random
import re
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from functools import partial
from pathlib import Path

from cluster import NESTSIG, Cluster, start_cluster
from measurement import LARGE, SETTINGS, measure_load
from namespace import bypass_delay, drop_packets, run_in_namespace

# Delayed replies and held requests, by the names of their faults.
MODELS = ("slow", "hold")
PROBABILITY = 0.01
DELAY_MS = 250
WARM_UP_S = 3
OLD_KERNEL_ENVIRONMENT = {"NESTSIG_NO_TCP_RTO_MIN": "1"}


@contextmanager
def delay_leaves(cluster: Cluster, model: str) -> Iterator[None]:
    """Gives every signer the fault `model`."""
    names = {signer["name"] for signer in cluster.list_processes("signer")}
    for name in names:
        cluster.inject_fault(name, f"{model} --probability {PROBABILITY} --delay-ms {DELAY_MS}")
    yield
    for name in names:
        cluster.inject_fault(name, "clear")


def pause_signers(cluster: Cluster, duration_s: int) -> None:
    """Pauses each signer process for 200 ms at random times, 1% of the time on average."""
    events = []
    for signer in cluster.list_processes("signer"):
        at_s = 0.0
        while (at_s := at_s + random.expovariate(1 / 19.8) + 0.2) < duration_s:
            events += [(at_s - 0.2, signer["pid"], signal.SIGSTOP)]
            events += [(at_s, signer["pid"], signal.SIGCONT)]
    started_at = time.monotonic()
    for at_s, pid, signal_number in sorted(events):
        time.sleep(max(0, started_at + at_s - time.monotonic()))
        os.kill(pid, signal_number)


@contextmanager
def pause_signers_during_load(cluster: Cluster) -> Iterator[None]:
    """Runs `pause_signers` for the length of one measurement."""
    with ThreadPoolExecutor() as executor:
        duration_s = SETTINGS.get_duration_s(SETTINGS.rate) + 2 * WARM_UP_S
        pauses = executor.submit(pause_signers, cluster, duration_s)
        yield
        pauses.result()


def format_delay_option() -> str:
    """Returns the option of `nestsig bench` that delays every link but a signer's witness links."""
    return f"--link-delay-ms {SETTINGS.link_delay_ms}"


def compare_tails(
    label: str,
    cluster: Cluster,
    apply_fault: Callable[[], AbstractContextManager[None]],
    options: str,
    pair_count: int | None = None,
) -> None:
    """Alternates runs without and with a fault, and prints the ratio of each pair's p99."""

    def measure_p99_ms(name: str) -> float:
        report = measure_load(name, cluster, SETTINGS.rate, options)
        return float(report["p99_ms"])

    ratios = []
    for _ in range(pair_count or SETTINGS.repeat_count):
        healthy_ms = measure_p99_ms("healthy")
        with apply_fault():
            ratios.append(measure_p99_ms(label) / healthy_ms)
    print(f"{label}: p99 ratios", *(f"{ratio:.3g}" for ratio in ratios), flush=True)


def run_tail_replies() -> None:
    """Every leaf delays 1% of its replies."""
    with start_cluster(LARGE) as cluster:
        apply_fault = partial(delay_leaves, cluster, "slow")
        compare_tails("delayed replies", cluster, apply_fault, format_delay_option())


def run_tail_held() -> None:
    """Every leaf holds 1% of its requests."""
    with start_cluster(LARGE) as cluster:
        apply_fault = partial(delay_leaves, cluster, "hold")
        compare_tails("held requests", cluster, apply_fault, format_delay_option())


def run_tail_reserved() -> None:
    """Sessions with a reserved nonce and no replica to hedge through, under each model."""
    options = f"{format_delay_option()} --counterparty --reservations {2 * SETTINGS.rate}"
    with start_cluster(LARGE, "--allow-counterparty") as cluster:
        for model in MODELS:
            apply_fault = partial(delay_leaves, cluster, model)
            compare_tails(f"reserved {model}", cluster, apply_fault, options)


def run_tail_paused() -> None:
    """Each of the two replicas of every leaf is paused 1% of the time."""
    with start_cluster(LARGE, "--signer-replicas 2") as cluster:
        apply_fault = partial(pause_signers_during_load, cluster)
        compare_tails("paused", cluster, apply_fault, format_delay_option())


def run_tail_approver() -> None:
    """Every leaf asks an approver that delays 1% of its answers."""
    with start_cluster(LARGE) as cluster:
        signers = cluster.list_processes("signer")
        # The approver needs an identity from the cluster's CA, and borrows a witness's.
        identity = cluster.list_processes("witness")[0]

        def start_approver(probability: float) -> str:
            options = f"dev approver --probability {probability} --delay-ms {DELAY_MS} --tls-dir"
            command = [NESTSIG, *options.split(), identity["data_dir"]]
            approver = subprocess.Popen(command, stdout=subprocess.PIPE)
            cluster.extra_processes.append(approver)
            assert approver.stdout
            return approver.stdout.readline().decode().strip()

        def select_approver(address: str) -> None:
            policy = f'[policy]\nkind = "approver"\nname = "{identity["name"]}"\n'
            policy += f'address = "{address}"\ntimeout_ms = 1000\n\n'
            for signer in signers:
                path = Path(signer["data_dir"], "config.toml")
                text, count = re.subn(r"\[policy\][^\[]*", policy, path.read_text())
                assert count == 1, f"expected one [policy] in {path}"
                path.write_text(text)
                os.kill(signer["pid"], signal.SIGHUP)

        punctual_address, late_address = start_approver(0), start_approver(PROBABILITY)

        @contextmanager
        def delay_answers() -> Iterator[None]:
            select_approver(late_address)
            yield
            select_approver(punctual_address)

        select_approver(punctual_address)
        compare_tails("late approver", cluster, delay_answers, format_delay_option())


def measure_packet_loss(label: str) -> None:
    """Compares tails in a namespace of `run_in_namespace`."""
    # Connections stay slower after the loss ends, so each healthy run needs new ones.
    for _ in range(SETTINGS.repeat_count):
        with start_cluster(LARGE) as cluster:
            signer_ports, witness_ports = map(cluster.list_link_ports, ("signer", "witness"))
            bypass_delay(witness_ports)
            apply_fault = partial(drop_packets, PROBABILITY, signer_ports, witness_ports)
            compare_tails(label, cluster, apply_fault, "", pair_count=1)


def run_tail_loss() -> None:
    """1% of the packets that a leaf sends are lost. Needs root, `ip` and `nft`."""
    run_in_namespace(SETTINGS.link_delay_ms, {}, partial(measure_packet_loss, "loss"))


def run_tail_loss_old_kernel() -> None:
    """As `tail-loss`, without the socket option of Linux 6.15."""
    measure = partial(measure_packet_loss, "loss without the socket option")
    run_in_namespace(SETTINGS.link_delay_ms, OLD_KERNEL_ENVIRONMENT, measure)


def run_tail_loss_route() -> None:
    """As `tail-loss-old-kernel`, with `rto_min` on the routes to the peers."""
    measure = partial(measure_packet_loss, "loss with rto_min on the route")
    run_in_namespace(SETTINGS.link_delay_ms, OLD_KERNEL_ENVIRONMENT, measure, "rto_min 5ms")


def run_round_trips() -> None:
    """The healthy p50 through each of three coordinators, in round trips of a link."""
    with start_cluster(LARGE, "--coordinators 3") as cluster:
        for _, index in itertools.product(range(SETTINGS.repeat_count), range(3)):
            single = cluster.select_coordinator(index)
            label, options = f"coordinator {index}", format_delay_option()
            report = measure_load(label, single, SETTINGS.rate, options)
            print(f"  round trips: {report['p50_ms'] / SETTINGS.link_delay_ms:.2f}")


SCENARIOS = (
    run_tail_replies,
    run_tail_held,
    run_tail_reserved,
    run_tail_paused,
    run_tail_approver,
    run_tail_loss,
    run_tail_loss_old_kernel,
    run_tail_loss_route,
    run_round_trips,
)
