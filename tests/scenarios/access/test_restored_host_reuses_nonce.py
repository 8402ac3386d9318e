"""Expected (promise 2): no restore of one host gives two partial signatures under one nonce."""

import os
import shutil
import signal
import subprocess
import sys
import time
import uuid
from pathlib import Path

from support.api import can_sign, get_culprit_paths, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completion, reserve_nonce
from support.cluster import create_two_signer_cluster
from support.commands import compile_preload
from support.concurrency import wait_until
from support.config import get_config_path, replace_text
from support.processes import get_process, is_ready, read_metric, restart_with, restart_with_log
from support.store_witnesses import find_store_witnesses, start_processes


def test_restored_host_reuses_nonce():
    """The signers, the store and the witnesses of both are restored after a reserved nonce has
    signed. With `--control`, the signers' witnesses keep running.
    """
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        [coordinator], root = cluster.find_processes("coordinator"), Path(cluster.directory.name)
        witnesses = [] if IS_CONTROL else cluster.find_processes("witness")
        processes = witnesses + cluster.find_processes("signer")
        pid_paths = [root / f"snapshot-{index}.pid" for index in range(len(processes))]
        library = str(compile_preload("memory_snapshot"))
        for process, pid_path in zip(processes, pid_paths, strict=True):
            environment = {"LD_PRELOAD": library, "WORKLOAD_SNAPSHOT_PID": str(pid_path)}
            restart_with(cluster, process, subprocess.DEVNULL, environment=environment)
        cluster.wait_until_signing("t", 20)
        time.sleep(2)
        reservation = reserve_nonce(cluster, "n")
        require("public_nonce" in reservation, f"no reservation: {reservation}")
        # A current store witness would refuse the restored store before any signer is asked.
        store_witnesses = find_store_witnesses(cluster)
        store_processes = [coordinator, *store_witnesses]
        for process in store_processes:
            cluster.kill_process(process)
            shutil.copytree(process["data_dir"], process["data_dir"] + ".snapshot")
        for process in processes:
            os.kill(process["pid"], signal.SIGRTMIN + 1)
        require(
            wait_until(lambda: all(path.exists() and path.read_bytes() for path in pid_paths), 10),
            "no snapshot was taken",
        )

        def sign_with_reservation(session_id):
            start_processes(cluster, store_witnesses)
            restart_with_log(cluster, coordinator)
            can_sign(cluster, 10)
            body = create_completion(reservation, "n", timeout_ms=5000)
            path = f"/v1/counterparty-sessions/{session_id}"
            return send_long_request(cluster, "PUT", path, body)

        first = sign_with_reservation("first")
        require("signature" in first, f"the first session got {first}")
        for process in store_processes + processes:
            cluster.kill_process(process)
        for process in store_processes:
            shutil.rmtree(process["data_dir"])
            Path(process["data_dir"] + ".snapshot").rename(process["data_dir"])
        for process, pid_path in zip(processes, pid_paths, strict=True):
            process["pid"] = int.from_bytes(pid_path.read_bytes(), sys.byteorder)
            os.kill(process["pid"], signal.SIGRTMIN + 2)
        second = sign_with_reservation("second")
    check_promise(
        second.get("public_nonce") != first["public_nonce"],
        "one public nonce has two partial signatures, for different messages",
    )
    require(get_culprit_paths(second), f"no signer has refused the second session: {second}")


def test_signer_accepts_witness_on_its_own_host():
    """A restored machine has no evidence, so a signer without `test_cluster` must not depend on a
    witness under its own kernel. It signs once a witness has another boot ID.
    """
    with create_two_signer_cluster() as cluster:
        signer, witness = get_process(cluster, "a"), cluster.find_processes("witness")[0]
        cluster.kill_process(signer)
        replace_text(get_config_path(signer), "test_cluster = true\n", "")
        restart_with_log(cluster, signer)
        check_promise(not can_sign(cluster, 5), "the signer signs through a local witness")
        check_promise(not is_ready(signer), "the signer is ready")
        local_count = read_metric(signer, "nestsig_signer_witness_local")
        check_promise(local_count == 2, f"expected 2 refused witnesses, got {local_count}")
        log = (Path(signer["data_dir"]) / "process.log").read_text()
        check_promise("move it to another host" in log, "the log does not name the remedy")

        boot_id_path = Path(cluster.directory.name) / "boot_id"
        boot_id_path.write_text(f"{uuid.uuid4()}\n")
        script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
        prefix = ["unshare", "--mount", "sh", "-c", script, boot_id_path]
        restart_with(cluster, witness, None, prefix)
        check_promise(can_sign(cluster, 20), "the signer refuses a witness on another host")
