"""Expected: `nestsig status` shows a signer that is disconnected from any replica of its parent.

One replica of the group `g` or of the coordinator is cut off from its child. With `--control`, it
is the one whose view is read last or first, respectively.
"""

import pytest

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.commands import run_setup_command
from support.concurrency import wait_until
from support.processes import read_metric
from support.tcp_proxy import insert_proxies


@pytest.mark.parametrize(("role", "child", "replica"), [("group", "a", 0), ("coordinator", "c", 1)])
def test_status_hides_link_of_first_group_replica(role, child, replica):
    topology = write_topology(["a", "b", "c"], {"g": ["a", "b"]}, {"t": ["g", "c"]})
    with Cluster(topology, "--group-replicas", 2, "--coordinators", 3) as cluster:

        def has_disconnection():
            return "disconnected" in run_setup_command("status", "--cluster", cluster.cluster_file)

        require(wait_until(lambda: not has_disconnection(), 10), "a link did not open")
        parent = cluster.find_processes(role)[1 - replica if IS_CONTROL else replica]
        for proxy in insert_proxies(parent, child):
            proxy.set_mode("drop")
        metric = rf'nestsig_child_connected\{{.*child="{child}"'
        require(wait_until(lambda: read_metric(parent, metric) == 0, 10), "the link is still open")
        check_promise(has_disconnection(), f"`status` hides that a {role} has lost `{child}`")
