"""Fault: all children become silent before a session's answer.

Expected (B4; docs/architecture.md, Deadlines and blame): "While all are silent, a call answers
`outcome_unknown` with its culprit." With `--control`, the signer `b` keeps running.
"""

import concurrent.futures
import signal

from support.api import describe_answer, get_culprit_paths, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completion, reserve_nonce
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_store_directory
from support.disk_faults import FaultyDisk
from support.processes import stop_process


def kill_signers(cluster):
    for signer in cluster.find_processes("signer", "a" if IS_CONTROL else None):
        stop_process(signer, signal.SIGKILL)


def test_repeat_of_withheld_reserved_session_names_no_culprit() -> None:
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        cluster.wait_until_signing("t")
        reservation = reserve_nonce(cluster, "nonce")
        require("public_nonce" in reservation, f"{reservation=}")
        body = create_completion(reservation, "nonce")
        kill_signers(cluster)

        def send_session():
            return send_long_request(cluster, "PUT", "/v1/counterparty-sessions/commitment", body)

        require(wait_until(lambda: ":timeout" in describe_answer(send_session()), 15), "no verdict")
        repeats = [send_session() for _ in range(3)]
    check_promise(
        all(map(get_culprit_paths, repeats)),
        f"the repeats answer {list(map(describe_answer, repeats))}",
    )


def test_withheld_signature_names_no_culprit() -> None:
    """The signers are lost during the commit. The call has most of its timeout left."""
    with create_two_signer_cluster() as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        [coordinator] = cluster.find_processes("coordinator")
        disk, store = FaultyDisk(cluster, coordinator), get_store_directory(coordinator)
        disk.stop_process()
        disk.start_process()
        cluster.wait_until_signing("t")
        disk.set_faults(sync_delay_ms=600_000, path_filter=".log")
        call = pool.submit(cluster.sign, "payment", "t", b"m", timeout_ms=4000)

        def is_written():
            return any(b"payment" in path.read_bytes() for path in store.glob("*.log"))

        require(wait_until(is_written, 2), "the record is not written")
        kill_signers(cluster)
        disk.set_faults()
        answer = call.result()
    check_promise("signature" in answer or get_culprit_paths(answer), f"the call answers {answer}")
