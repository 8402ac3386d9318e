"""A session that names a released nonce must answer `conflict`, or `not_found` once retention has
deleted the reservation.

It must not be recorded as `nonce_lost`, least of all with the tree's own name as the culprit's
path. New sessions name the nonce at 100 per second while it expires. Syncs take 30 ms. With
`--control`, the nonce ID is no UUIDv7, and never expires.
"""

import asyncio
import time

from support.api import count_answers, create_uuid7, get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completion, reserve_nonce
from support.cluster import create_two_signer_cluster
from support.disk_faults import FaultyDisk
from support.http2 import create_clients, send_at_rate


def test_expiry_records_tree_name_as_culprit():
    with create_two_signer_cluster("--allow-counterparty", "--retention-s", 2) as cluster:
        disk = FaultyDisk(cluster, cluster.find_processes("coordinator")[0])
        disk.stop_process()
        time.sleep(0.5)
        disk.start_process()
        cluster.wait_until_signing("t")
        disk.set_faults(sync_delay_ms=30)
        nonce_id = "n0" if IS_CONTROL else create_uuid7()
        body = create_completion(reserve_nonce(cluster, nonce_id), nonce_id)
        require(
            cluster.send_request("DELETE", f"/v1/nonces/{nonce_id}").get("state") == "released",
            "the release failed",
        )
        requests = [("PUT", f"/v1/counterparty-sessions/s{index}", body) for index in range(800)]
        answers = asyncio.run(send_at_rate(create_clients(cluster)[0], 100, requests))
    print("answers:", count_answers(answers))
    require(
        IS_CONTROL or get_error_code(answers[-1]) != "conflict", "the reservation did not expire"
    )
    check_promise(
        not any(get_error_code(answer) in (None, "nonce_lost", "failed") for answer in answers),
        f"{answers=}",
    )
