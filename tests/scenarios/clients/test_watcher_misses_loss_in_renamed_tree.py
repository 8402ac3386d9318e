"""Fault: a watcher of tree `u` tracks a reservation of tree `t`. The operator renames `t`, and a
signer of that tree restarts. The watcher keeps polling the old name, and ignores the rejections.

Expected: a reservation "follows a renamed tree", and `wait_for_losses` reports its loss or fails.
`--control` omits the renaming.
"""

import contextlib
import dataclasses
import time

import nestsig
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.config import get_config_path, replace_text
from support.processes import reload_process, restart_and_wait
from support.python_client import create_client


def test_watcher_misses_loss_in_renamed_tree():
    topology = write_topology(list("abcd"), {}, {"t": ["a", "b"], "u": ["c", "d"]})
    with Cluster(topology, "--allow-counterparty") as cluster, create_client(cluster) as client:
        cluster.wait_until_signing("t")
        client.reserve_nonce("n", tree="t", channel=1)
        watcher = nestsig.NonceWatcher(client, "u")
        watcher.track_nonce("n")
        time.sleep(2)
        [coordinator] = cluster.find_processes("coordinator")
        if not IS_CONTROL:
            replace_text(get_config_path(coordinator), "\nt = [", "\nrenamed = [")
        require(reload_process(coordinator), "the reload failed")
        time.sleep(2)
        restart_and_wait(cluster, cluster.find_processes("signer", "a")[0])
        with contextlib.suppress(nestsig.InvalidRequestError):
            lost_ids = watcher.wait_for_losses(timeout_s=10)
            require(client.get_nonce("n").state == "lost", "the reservation is not lost")
            check_promise(lost_ids == ["n"], "the watcher reported nothing for 10 s after a loss")


def test_watcher_misses_loss_during_rolling_rename():
    """Only the second coordinator has the new name. The first gets the queries, and then stops."""
    topology = write_topology(list("abcd"), {}, {"t": ["a", "b"], "u": ["c", "d"]})
    with Cluster(topology, "--allow-counterparty", "--coordinators", 3) as cluster:
        cluster.wait_until_signing("t")
        first, second, _ = cluster.find_processes("coordinator")
        settings = nestsig.Cluster.load(cluster.cluster_file)
        settings = dataclasses.replace(settings, grpc_urls=settings.grpc_urls[:2])
        with nestsig.Client(settings) as client:
            client.reserve_nonce("n", tree="t", channel=1)
            watcher = nestsig.NonceWatcher(client, "u")
            watcher.track_nonce("n")
            time.sleep(2)
            if not IS_CONTROL:
                replace_text(get_config_path(second), "\nt = [", "\nrenamed = [")
            require(reload_process(second), "the reload failed")
            time.sleep(3)
            cluster.kill_process(first)
            time.sleep(2)
            restart_and_wait(cluster, cluster.find_processes("signer", "a")[0])
            lost_ids = watcher.wait_for_losses(timeout_s=15)
            require(client.get_nonce("n").state == "lost", "the reservation is not lost")
    check_promise(lost_ids == ["n"], "the watcher reported nothing for 15 s after a loss")
