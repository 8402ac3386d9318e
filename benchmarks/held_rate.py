"""The searches for the highest rate that a layout holds with slow leaves."""

from __future__ import annotations

import math

from cluster import ROOT, Cluster, Json, start_cluster
from measurement import LARGE, REPLICATED, SETTINGS, count_missed, measure_load
from tail import delay_leaves

WIDE = (ROOT / "topologies/wide.toml").read_text()
HELD_P99_MS = 100
# The search ends when a held rate is within this ratio of a rate that is not held.
SEARCH_PRECISION = 1.06
# The ratio between rates until one is held and one is not.
SEARCH_STEP = 1.25
MIN_SEARCH_RATE = 100


def is_held(report: Json) -> bool:
    """Returns whether every session was signed in time, and each call's p99 is short enough."""
    calls = [call for name, call in report.get("calls", {}).items() if name != "whole_update"]
    p99_ms = max(call["p99_ms"] for call in [report, *calls])
    return bool(p99_ms <= HELD_P99_MS and count_missed(report) == 0)


def search_held_rate(label: str, cluster: Cluster, model: str, options: str = "") -> None:
    """Finds the highest rate that `is_held` under the `model` of slow leaves."""
    held_rate, missed_rate, rate = 0, math.inf, SETTINGS.first_search_rate
    with delay_leaves(cluster, model):
        while missed_rate > max(held_rate * SEARCH_PRECISION, MIN_SEARCH_RATE):
            if is_held(measure_load(f"{label} {model}", cluster, rate, options)):
                held_rate = rate
            else:
                missed_rate = rate
            if missed_rate == math.inf:
                rate = round(rate * SEARCH_STEP)
            else:
                rate = round(math.sqrt(held_rate * missed_rate) or rate / SEARCH_STEP)
    print(f"held rate ({label}, {model}): {held_rate} sessions/s", flush=True)


def run_held_rate_slow() -> None:
    """The held rate with delayed replies."""
    with start_cluster(LARGE) as cluster:
        search_held_rate("single", cluster, "slow")


def run_held_rate_hold() -> None:
    """The held rate with held requests."""
    with start_cluster(LARGE) as cluster:
        search_held_rate("single", cluster, "hold")


def run_replicated_held_rate_slow() -> None:
    """The held rate of the replicated layout with delayed replies."""
    with start_cluster(LARGE, REPLICATED) as cluster:
        search_held_rate("replicated", cluster, "slow")


def run_replicated_held_rate_hold() -> None:
    """The held rate of the replicated layout with held requests."""
    with start_cluster(LARGE, REPLICATED) as cluster:
        search_held_rate("replicated", cluster, "hold")


def run_wide_held_rate() -> None:
    """The held rate with delayed replies, where one group has 28 signers."""
    with start_cluster(WIDE) as cluster:
        search_held_rate("wide", cluster, "slow")


SCENARIOS = (
    run_held_rate_slow,
    run_held_rate_hold,
    run_replicated_held_rate_slow,
    run_replicated_held_rate_hold,
    run_wide_held_rate,
)
