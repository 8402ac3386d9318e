"""The scenarios with channel updates. Their rates count signing sessions, two per update."""

from __future__ import annotations

import subprocess
from pathlib import Path

from cluster import NESTSIG, start_cluster
from held_rate import search_held_rate
from measurement import LARGE, REPLICATED, SETTINGS, measure_load, print_roles
from tail import MODELS, delay_leaves

LAYOUTS = {"single": "--allow-counterparty", "replicated": f"--allow-counterparty {REPLICATED}"}
UPDATES = "--channel-updates"


def run_channel_cost() -> None:
    """Plain sessions and channel updates at the peak load, in each layout and model."""
    for layout, options in LAYOUTS.items():
        with start_cluster(LARGE, options) as cluster:
            for model in MODELS:
                with delay_leaves(cluster, model):
                    measure_load(f"{layout} {model} plain", cluster)
                    print_roles(measure_load(f"{layout} {model} updates", cluster, options=UPDATES))


def run_channel_held_rate() -> None:
    """The highest rate at which each call's p99 is within 100 ms, with delayed replies."""
    with start_cluster(LARGE, LAYOUTS["single"]) as cluster:
        search_held_rate("single updates", cluster, "slow", UPDATES)


def run_replicated_channel_held_rate() -> None:
    """The same in the replicated layout."""
    with start_cluster(LARGE, LAYOUTS["replicated"]) as cluster:
        search_held_rate("replicated updates", cluster, "slow", UPDATES)


def run_channel_overload() -> None:
    """Channel updates at `--rate`, with delayed replies. Losses show as `nonce_lost`."""
    with start_cluster(LARGE, LAYOUTS["single"]) as cluster, delay_leaves(cluster, "slow"):
        report = measure_load("updates", cluster, SETTINGS.rate, UPDATES)
        print("signed on time by second:", *(s["signed"] - s["late"] for s in report["seconds"]))


def run_channel_signer() -> None:
    """120,000 channels in one `ChannelSigner`. It needs the Cargo example `channel_load`."""
    with start_cluster(LARGE, LAYOUTS["replicated"]) as cluster, delay_leaves(cluster, "slow"):
        options = {
            "cluster": cluster.cluster_file,
            "tree": "large",
            "database": cluster.cluster_file.with_name("channels.db"),
            "duration-s": SETTINGS.duration_s,
        }
        arguments = [f"--{name}={value}" for name, value in options.items()]
        subprocess.check_call([Path(NESTSIG).parent / "examples/channel_load", *arguments])


SCENARIOS = (
    run_channel_cost,
    run_channel_held_rate,
    run_replicated_channel_held_rate,
    run_channel_overload,
    run_channel_signer,
)
