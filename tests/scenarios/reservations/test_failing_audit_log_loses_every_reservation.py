"""Channel updates must move to a working replica when the first replica cannot write its audit log,
as ordinary sessions do.

The signer `a` has two replicas. Every audit log write of the first one fails, because a directory
replaces the file. A client reserves a nonce and signs with it, 80 times in sequence. Of the updates
that start 3 s or more after the fault, at least 90% must be signed. With --control the audit log is
only rotated.
"""

import asyncio
import time
from pathlib import Path

from support.api import count_answers, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completion, reserve_nonce
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path
from support.http2 import create_clients, create_sessions, send_at_rate
from support.processes import get_process, is_ready, read_log_tail, restart_with_log


def update_channel(cluster, nonce_id):
    reservation = reserve_nonce(cluster, nonce_id)
    if "error" in reservation:
        return reservation
    return send_long_request(
        cluster,
        "PUT",
        f"/v1/counterparty-sessions/{nonce_id}",
        create_completion(reservation, nonce_id),
    )


def test_failing_audit_log_loses_every_reservation():
    with create_two_signer_cluster("--allow-counterparty", "--signer-replicas", 2) as cluster:
        replica = get_process(cluster, "a")
        config, audit_log = get_config_path(replica), Path(replica["data_dir"]) / "audit.jsonl"
        cluster.kill_process(replica)
        config.write_text(config.read_text() + '\n[audit_log]\nfile = "audit.jsonl"\n')
        restart_with_log(cluster, replica)
        require(wait_until(lambda: is_ready(replica), 10), read_log_tail(replica))
        time.sleep(1)
        require("signature" in update_channel(cluster, "before"), "the first update failed")
        audit_log.rename(audit_log.with_suffix(".1"))
        if not IS_CONTROL:
            audit_log.mkdir()
        updates = []
        for index in range(80):
            updates.append(update_channel(cluster, f"n{index}"))
            time.sleep(0.1)
        sessions = asyncio.run(
            send_at_rate(create_clients(cluster)[0], 50, create_sessions("s", 100))
        )
    outcomes = count_answers(updates[30:])
    check_promise(
        outcomes.get("signed", 0) >= 45,
        f"ordinary sessions: {count_answers(sessions)}; channel updates from 3 s after the "
        f"fault: {outcomes}",
    )
