"""Fault: a group that is resumed from a memory snapshot has lost the reservations made since. It
announces its old nonce epoch, so the long poll continues and no watcher queries them. With
`signer`, a signer that has signed nothing since is resumed instead.

Expected: if a reservation is no longer live, the tree's nonce epoch has changed. `--control`
restarts the process instead.
"""

import collections
import os
import secrets
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.commands import compile_preload
from support.concurrency import wait_until
from support.processes import is_ready, restart_with


@pytest.mark.parametrize("variant", ["default", "signer"])
def test_rollback_loses_reservations_without_new_epoch(variant):
    is_group = variant != "signer"

    with Cluster(
        write_topology(["a", "b", "c"], {"g": ["b", "c"]}, {"t": ["a", "g"]}),
        "--allow-counterparty",
    ) as cluster:

        def reserve_nonce(nonce_id):
            answer = cluster.send_request(
                "PUT", f"/v1/nonces/{nonce_id}", {"tree": "t", "channel": 1}
            )
            require("public_nonce" in answer, f"{nonce_id} is not reserved: {answer}")

        def get_epoch(query=""):
            return cluster.send_request("GET", "/v1/trees/t/nonce-epoch" + query)["epoch"]

        def is_tree_healthy():
            return is_ready(process) and "public_nonce" in cluster.send_request(
                "PUT", f"/v1/nonces/{secrets.token_hex(8)}", {"tree": "t", "channel": 2}
            )

        [process] = (
            cluster.find_processes("group", "g")
            if is_group
            else cluster.find_processes("signer", "a")
        )
        pid_path = Path(cluster.directory.name) / "snapshot.pid"
        restart_with(
            cluster,
            process,
            subprocess.DEVNULL,
            environment={
                "LD_PRELOAD": str(compile_preload("memory_snapshot")),
                "WORKLOAD_SNAPSHOT_PID": str(pid_path),
            },
        )
        require(wait_until(is_tree_healthy, 15), "the tree reserves no nonce")
        time.sleep(1)
        os.kill(process["pid"], signal.SIGRTMIN + 1)
        require(
            wait_until(lambda: pid_path.exists() and pid_path.stat().st_size, 5),
            "no snapshot was taken",
        )
        nonce_ids = [f"later-{index}" for index in range(20)]
        for nonce_id in nonce_ids:
            reserve_nonce(nonce_id)
        if is_group:
            cluster.wait_until_signing("t")
        epoch = get_epoch()
        cluster.kill_process(process)
        if IS_CONTROL:
            cluster.restart_process(process)
        else:
            process["pid"] = int.from_bytes(pid_path.read_bytes(), sys.byteorder)
            os.kill(process["pid"], signal.SIGRTMIN + 2)
        require(wait_until(lambda: is_ready(process), 15), "the process is not ready again")
        time.sleep(3)
        cluster.wait_until_signing("t")
        states = collections.Counter(
            cluster.send_request("GET", f"/v1/nonces/{nonce_id}").get("state")
            for nonce_id in nonce_ids
        )
        has_new_epoch = get_epoch(f"?known_epoch={epoch}&wait_ms=4000") != epoch
    check_promise(
        has_new_epoch or set(states) == {"live"},
        f"the reservations are {dict(states)}, but the nonce epoch is unchanged",
    )
