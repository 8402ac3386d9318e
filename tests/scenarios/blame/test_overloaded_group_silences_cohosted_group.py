"""A healthy node is not blamed for load (docs/architecture.md, Deadlines and blame). One process
may host several groups (docs/configuration.md, Group). While the tree of one is overloaded, a
session of another group's tree is signed, or at worst rejected or late. It must not be recorded as
`failed`.

Trigger: both groups run in one process on one core, with the default `worker_threads`. The control
runs them as two processes on that core. The `library` back end only lowers the rate at which the
group is overloaded. Needs 3 cores.
"""

import os

import pytest

from support.assertions import IS_CONTROL, check_promise, require
from support.bench import count_culprits, count_outcomes, finish_bench, start_bench
from support.cluster import Cluster, write_topology
from support.config import get_config_path, replace_text
from support.processes import read_log_tail, restart_with_log

pytestmark = pytest.mark.under_load


def test_overloaded_group_silences_cohosted_group():
    topology = write_topology(
        ["a", "b", "c", "d"],
        {"busy": ["a"], "quiet": ["c"]},
        {"t": ["busy", "b"], "u": ["quiet", "d"]},
    )
    with Cluster(topology) as cluster:
        groups, prefix = (
            cluster.find_processes("group"),
            ["taskset", "-c", str(min(os.sched_getaffinity(0)))],
        )
        for group in groups:
            cluster.kill_process(group)
            replace_text(get_config_path(group), 'arithmetic = "auto"', 'arithmetic = "library"')
        if not IS_CONTROL:
            groups[0]["command"] += ["--config", str(get_config_path(groups.pop()))]
        for group in groups:
            restart_with_log(cluster, group, prefix)
        cluster.wait_until_signing("t")
        cluster.wait_until_signing("u")
        heavy_bench, light_bench = (
            start_bench(cluster, "t", 12000, 14),
            start_bench(cluster, "u", 500, 14, "--burst-size", 250),
        )
        light, heavy = finish_bench(light_bench), finish_bench(heavy_bench)
        stall_count = sum(
            read_log_tail(group, 10000).count("not serving links") for group in groups
        )
    require(
        count_outcomes(heavy).get("overloaded", 0) > 1000,
        f"tree t was not overloaded: {count_outcomes(heavy)}",
    )
    check_promise(
        not any(entry.get("error_code") == "failed" for entry in light + heavy),
        f"overloaded tree: {count_outcomes(heavy)}; other tree: {count_outcomes(light)} "
        f"{count_culprits(light)}; {stall_count} stall warnings",
    )
