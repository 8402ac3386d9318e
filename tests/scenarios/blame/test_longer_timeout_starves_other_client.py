"""Under overload, flows (client, tree, kind of call) take turns (docs/architecture.md, Overload). A
client that sends 10 sessions/s to a tree that signs about 150/s must be served while another client
overloads that tree.

Trigger: the other client uses a longer `timeout_ms`: 10 s against the default, or the default
against 1 s. In the control both use the default. An approver that takes 5 ms per request limits the
tree's rate.
"""

import threading
import time

import pytest

from support.approvers import start_approver
from support.assertions import IS_CONTROL, check_promise, require
from support.bench import count_outcomes, finish_bench, start_bench
from support.cluster import create_two_signer_cluster
from support.identities import add_client
from support.processes import set_policy

pytestmark = pytest.mark.under_load

TIMEOUTS_MS = [(2000, 2000)] if IS_CONTROL else [(10000, 2000), (2000, 1000)]


def test_longer_timeout_starves_other_client():
    approver_lock = threading.Lock()

    def approve_serially(_):
        with approver_lock:
            time.sleep(0.005)
        return True

    with create_two_signer_cluster() as cluster:
        server, policy = start_approver(cluster, approve_serially, 4)
        set_policy(cluster.find_processes("signer", "a")[0], policy + "\ntimeout_ms = 60000")
        heavy_cluster_file, results, is_starved = add_client(cluster, "batch"), {}, False
        for heavy_timeout_ms, light_timeout_ms in TIMEOUTS_MS:
            case = f"{light_timeout_ms} ms beside {heavy_timeout_ms} ms"
            heavy_bench = start_bench(
                cluster,
                "t",
                600,
                12,
                "--timeout-ms",
                heavy_timeout_ms,
                cluster_file=heavy_cluster_file,
            )
            time.sleep(3)
            light = count_outcomes(
                finish_bench(start_bench(cluster, "t", 10, 6, "--timeout-ms", light_timeout_ms))
            )
            heavy = count_outcomes(finish_bench(heavy_bench))
            require(
                heavy.get("overloaded", 0) > 1000 and heavy.get("signed", 0) > 500,
                f"the tree was not overloaded, or stalled: {heavy}",
            )
            print(f"{case}: heavy client {heavy}")
            results[case] = light
            is_starved |= light.get("signed", 0) < 0.8 * sum(light.values())
            time.sleep(2)
        server.stop(0)
    check_promise(not is_starved, f"sessions of the light client: {results}")
