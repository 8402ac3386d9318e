"""Expected: `nestsig status` shows only a signer's stopped replica as disconnected.

Two replicas of its group list the signer's `addresses` in opposite orders. With `--control`, the
orders are equal.
"""

import json

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.commands import run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path, get_listen_address, replace_text
from support.processes import (
    read_metric,
    restart_and_wait,
)


def test_status_confuses_reordered_replicas():
    topology = write_topology(["a", "b", "c"], {"g": ["a", "b"]}, {"t": ["g", "c"]})
    with Cluster(topology, "--group-replicas", 2, "--signer-replicas", 2) as cluster:

        def count_disconnections():
            return run_setup_command("status", "--cluster", cluster.cluster_file).count(
                "disconnected"
            )

        groups, signers = cluster.find_processes("group"), cluster.find_processes("signer", "a")
        addresses = [get_listen_address(signer) for signer in signers]
        if not IS_CONTROL:
            replace_text(
                get_config_path(groups[1]), json.dumps(addresses), json.dumps(addresses[::-1])
            )
        restart_and_wait(cluster, groups[1])
        require(wait_until(lambda: count_disconnections() == 0, 10), "a link did not open")
        cluster.kill_process(signers[0])
        metric = r'nestsig_child_connected\{.*child="a"'
        require(
            wait_until(lambda: all(read_metric(group, metric) == 1 for group in groups), 10),
            "a link to the stopped replica is still open",
        )
        replica_count = count_disconnections()
        check_promise(replica_count == 1, f"{replica_count} replicas are disconnected, expected 1")
