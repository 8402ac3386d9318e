"""Fault: a signer restarts, and loses a reservation whose ID is older than the retention horizon.

Expected: queries answer `lost` for `retention_s` after the loss is recorded, and `expired` later.
With `--control`, the store has no retention period.
"""

import time

from support.api import create_uuid7, describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import reserve_nonce
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import set_store_options
from support.processes import read_metric, restart_and_wait

RETENTION_S = 6


def test_query_of_lost_reservation_answers_not_found():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        if not IS_CONTROL:
            set_store_options(coordinator, retention_s=RETENTION_S)
        restart_and_wait(cluster, coordinator)
        cluster.wait_until_signing("t")
        nonce_id, reserved_at = create_uuid7(), time.time()
        require("public_nonce" in reserve_nonce(cluster, nonce_id), "the reservation failed")

        def is_id_old():
            return read_metric(coordinator, "nestsig_store_horizon_seconds") > reserved_at

        def get_state():
            return describe_answer(cluster.send_request("GET", f"/v1/nonces/{nonce_id}"))

        require(IS_CONTROL or wait_until(is_id_old, 30), "the horizon does not pass the ID")
        restart_and_wait(cluster, cluster.find_processes("signer", "a")[0])
        cluster.wait_until_signing("t")
        lost_at = time.monotonic()
        wait_until(lambda: get_state() != "lost", 3 * RETENTION_S)
        duration_s, state = time.monotonic() - lost_at, get_state()
    check_promise(
        duration_s > RETENTION_S - 1 and state == ("lost" if IS_CONTROL else "expired"),
        f"the reservation answers {state} {duration_s:.1f} s after its loss",
    )
