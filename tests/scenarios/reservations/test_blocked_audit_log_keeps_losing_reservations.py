"""A replica whose audit log write has been blocked for seconds must get no more reservations while
its sibling works.

The signer `a` has two replicas. The first one's audit log is rotated to a file with a write lease,
so its writer blocks in the kernel as on a hung disk. A client reserves a nonce and signs with it,
and pauses for 1 s between updates. Of the updates that start from 10 s to 30 s after the fault, at
most one may fail. With --control the new file has no lease.
"""

import fcntl
import secrets
import signal
import time
from pathlib import Path

from support.api import count_answers, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completion, reserve_nonce
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path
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


def test_blocked_audit_log_keeps_losing_reservations():
    require(
        int(Path("/proc/sys/fs/lease-break-time").read_text()) >= 35,
        "expected fs.lease-break-time of at least 35 s",
    )
    signal.signal(signal.SIGIO, signal.SIG_IGN)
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
        with open(audit_log, "w") as leased_file:
            if not IS_CONTROL:
                fcntl.fcntl(leased_file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            started_at, updates = time.monotonic(), []
            while (elapsed_s := time.monotonic() - started_at) < 30:
                answer = update_channel(cluster, secrets.token_hex(8))
                updates += [answer] if elapsed_s >= 10 else []
                time.sleep(1)
            is_replica_ready = is_ready(replica)
    outcomes = count_answers(updates)
    check_promise(
        len(updates) - outcomes.get("signed", 0) <= 1,
        f"channel updates from 10 s to 30 s after the fault: {outcomes}; /ready of the first "
        f"replica is 200: {is_replica_ready}",
    )
