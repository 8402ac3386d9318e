"""Expected: a coordinator that resumes from a memory snapshot loses no reservation.

The snapshot is taken while reservations wait for a stopped signer. The original then records and
answers them in PostgreSQL. With `--control`, the coordinator is restarted instead.
"""

import concurrent.futures
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.channels import count_states, reserve_nonce
from support.commands import compile_preload
from support.concurrency import wait_until
from support.postgres import start_cluster, start_on_new_store, start_server
from support.processes import get_process, restart_with, stop_process

ROUND_COUNT = 3
CALL_COUNT = 10
SIGNER_OUTAGE_S = 0.25


def reserve_during_snapshot(cluster, coordinator, pid_path: Path, id_prefix: str) -> list[str]:
    """Return the IDs that the original has reserved."""
    signer = get_process(cluster, "a")
    nonce_ids = [f"{id_prefix}-{index}" for index in range(CALL_COUNT)]
    stop_process(signer, signal.SIGKILL)
    with concurrent.futures.ThreadPoolExecutor(CALL_COUNT) as pool:
        answers = pool.map(lambda name: reserve_nonce(cluster, name, timeout_ms=20_000), nonce_ids)
        time.sleep(SIGNER_OUTAGE_S)
        os.kill(coordinator["pid"], signal.SIGRTMIN + 1)
        require(
            wait_until(lambda: pid_path.exists() and pid_path.stat().st_size, 10),
            "no snapshot was taken",
        )
        cluster.restart_process(signer)
        return [
            name
            for name, answer in zip(nonce_ids, answers, strict=True)
            if "public_nonce" in answer
        ]


def test_resumed_coordinator_cancels_reservations() -> None:
    with start_cluster("--allow-counterparty") as (cluster, root, stack):
        port, _ = start_server(cluster, stack, root / "primary")
        [coordinator] = start_on_new_store(cluster, [[port]])
        library, reserved_count = compile_preload("memory_snapshot"), 0
        for round_index in range(ROUND_COUNT):
            pid_path = root / f"snapshot-{round_index}.pid"
            environment = {"LD_PRELOAD": str(library), "WORKLOAD_SNAPSHOT_PID": str(pid_path)}
            restart_with(cluster, coordinator, subprocess.DEVNULL, environment=environment)
            cluster.wait_until_signing("t")
            nonce_ids = reserve_during_snapshot(cluster, coordinator, pid_path, str(round_index))
            reserved_count += len(nonce_ids)

            cluster.kill_process(coordinator)
            coordinator["pid"] = int.from_bytes(pid_path.read_bytes(), sys.byteorder)
            if IS_CONTROL:
                stop_process(coordinator, signal.SIGKILL)
                cluster.restart_process(coordinator)
            else:
                os.kill(coordinator["pid"], signal.SIGRTMIN + 2)
            cluster.wait_until_signing("t")
            has_loss = wait_until(lambda ids=nonce_ids: count_states(cluster, ids)["lost"], 2)
            check_promise(not has_loss, f"the states are {count_states(cluster, nonce_ids)}")
        require(reserved_count, "no nonce was reserved")
