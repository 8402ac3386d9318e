"""Fault: the store is restored from a backup that lacks a tracked reservation. The signers of its
tree also belong to a group of another tree, so they keep a parent while the coordinator is down.

Expected: the nonce epoch changes, since no session can use the reservation, and the watcher reports
it. With `--control` the signers have no other parent.
"""

import shutil
from pathlib import Path

import nestsig
from support.api import create_uuid7, is_signed
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import get_epoch
from support.cluster import Cluster, write_topology
from support.commands import run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path, get_store_directory
from support.processes import is_ready, restart_and_wait
from support.python_client import create_client


def test_watcher_misses_loss_by_restore():
    groups = {"g": ["d", "e"] if IS_CONTROL else ["a", "b"]}
    topology = write_topology(list("abcde"), groups, {"t": ["a", "b"], "u": ["c", "g"]})
    with Cluster(topology, "--allow-counterparty") as cluster, create_client(cluster) as client:
        for tree in "tu":
            cluster.wait_until_signing(tree)
        [coordinator] = cluster.find_processes("coordinator")
        # A signer ignores a link that is recent and younger than the closed one.
        restart_and_wait(cluster, coordinator)
        cluster.wait_until_signing("t")
        config, store = get_config_path(coordinator), get_store_directory(coordinator)
        backup = Path(cluster.directory.name) / "records.backup"
        run_setup_command("store", "backup", "--config", config, "--output", backup)

        watcher = nestsig.NonceWatcher(client, "t")
        watcher.reserve_nonce("n", channel=1)
        # The first query and the one after the first epoch take at most 1 s each.
        require(watcher.wait_for_losses(timeout_s=4) == [], "the reservation was lost early")
        old_epoch = get_epoch(cluster, "t")

        cluster.kill_process(coordinator)
        shutil.rmtree(store)
        run_setup_command("store", "restore", "--input", backup, "--directory", store)
        run_setup_command("store", "recover", "--config", config, "--accept-data-loss")
        cluster.restart_process(coordinator)
        require(wait_until(lambda: is_ready(coordinator), 15), "the coordinator is not ready")
        is_signing = wait_until(lambda: is_signed(cluster, session_id=create_uuid7()), 10)
        require(is_signing, "the recovered store does not sign")
        answer = cluster.send_request("GET", "/v1/nonces/n")
        require(answer["error"]["code"] == "not_found", f"the reservation exists: {answer}")
        lost_ids = watcher.wait_for_losses(timeout_s=15)
        has_new_epoch = get_epoch(cluster, "t") != old_epoch
    check_promise(
        lost_ids == ["n"],
        f"the watcher reported nothing for 15 s after the loss; new epoch: {has_new_epoch}",
    )
