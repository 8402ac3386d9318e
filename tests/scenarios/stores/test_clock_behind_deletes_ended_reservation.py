"""Expected: a wrong clock can delay expiry, but never advance it, and retention keeps a reservation
until `retention_s` after it has ended (docs/storage.md, Retention).

A channel's reservation is older than `retention_s`, and is lost with its signers' restart. While
the coordinator records that loss, its system time is a minute behind. The channel's watcher then
has `retention_s` to read `lost`. With `--control`, the system time is correct.
"""

import subprocess
import time
from pathlib import Path

from support.api import create_uuid7, describe_answer, wait_for_horizon
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import reserve_nonce
from support.cluster import create_two_signer_cluster
from support.commands import compile_preload
from support.concurrency import wait_until
from support.processes import read_metric, restart_and_wait, restart_with

RETENTION_S = 15
CLOCK_ERROR_S = -60


def test_clock_behind_deletes_ended_reservation():
    options = "--allow-counterparty", "--retention-s", RETENTION_S
    with create_two_signer_cluster(*options) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        jump_path = Path(cluster.directory.name) / "jump"
        environment = {
            "LD_PRELOAD": str(compile_preload("clock_jump")),
            "CLOCK_JUMP_FILE": str(jump_path),
            "CLOCK_JUMP_S": str(CLOCK_ERROR_S),
        }
        restart_with(cluster, coordinator, subprocess.DEVNULL, environment=environment)
        cluster.wait_until_signing("t")
        nonce_id, reserved_at = create_uuid7(), time.time()
        require("public_nonce" in reserve_nonce(cluster, nonce_id), "the reservation failed")
        wait_for_horizon(cluster, coordinator)
        is_past_horizon = wait_until(
            lambda: read_metric(coordinator, "nestsig_store_horizon_seconds") > reserved_at + 1, 20
        )
        require(is_past_horizon, "the horizon does not pass the nonce ID")

        def query_state():
            return describe_answer(cluster.send_request("GET", f"/v1/nonces/{nonce_id}"))

        require(query_state() == "live", "the reservation is not live")
        if not IS_CONTROL:
            jump_path.touch()
            time.sleep(1)
        restart_and_wait(cluster, cluster.find_processes("signer")[0])
        ended_at = time.monotonic()
        require(wait_until(lambda: query_state() == "lost", 10), f"it is {query_state()}")
        jump_path.unlink(missing_ok=True)

        is_deleted = wait_until(lambda: query_state() == "expired", RETENTION_S / 2)
        check_promise(
            not is_deleted,
            f"with retention_s = {RETENTION_S}, the lost reservation answers `expired` "
            f"{time.monotonic() - ended_at:.1f} s after it has ended",
        )
