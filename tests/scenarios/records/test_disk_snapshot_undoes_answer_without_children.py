"""Expected: a disk snapshot of the coordinator that lacks an answered record is refused.

While no signer is reachable, a client erases a session or lets one fail. The coordinator then
returns from an earlier disk snapshot, and all signers are reachable. With `--control`, one signer
is reachable again before the rollback.
Either may stay unconfirmed, but promise 4 requires a culprit.
"""

import shutil
import signal
import time
from pathlib import Path

from support.api import get_culprit_paths, get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.link_proxy import LinkProxy
from support.processes import restart_with_log, stop_process


def names_culprit(cluster):
    return get_culprit_paths(cluster.sign("payment", "t", b"m")) in (
        [["a"]],
        [["b"]],
        [["a"], ["b"]],
    )


def check_rollback(expected_code):
    with create_two_signer_cluster() as cluster:
        [coordinator], proxy = cluster.find_processes("coordinator"), LinkProxy(cluster)
        directory = Path(coordinator["data_dir"])
        links = [proxy.route_child(coordinator, s) for s in cluster.find_processes("signer")]
        stop_process(coordinator, signal.SIGKILL)
        restart_with_log(cluster, coordinator)
        cluster.wait_until_signing("t")
        if expected_code == "erased":
            require("signature" in cluster.sign("payment", "t", b"m"), "no signature")
        proxy.set_mode(links, "refuse")
        time.sleep(2)
        shutil.copytree(directory, directory.with_name("snapshot"))

        def has_final_answer():
            return (
                expected_code == "erased"
                and cluster.send_request("DELETE", "/v1/sessions/payment").get("erased")
            ) or get_error_code(cluster.sign("payment", "t", b"m")) == expected_code

        is_answered = wait_until(has_final_answer, 8)
        if expected_code == "failed":
            check_promise(wait_until(lambda: names_culprit(cluster), 10), "no signer is named")
        if IS_CONTROL:
            proxy.set_mode(links[:1], "pass")
            is_answered = wait_until(has_final_answer, 8)
            require(is_answered, f"the session does not answer {expected_code}")

        stop_process(coordinator, signal.SIGKILL)
        shutil.rmtree(directory)
        directory.with_name("snapshot").rename(directory)
        proxy.set_mode(links, "pass")
        restart_with_log(cluster, coordinator)
        is_signed = wait_until(lambda: "signature" in cluster.sign("payment", "t", b"m"), 10)
        check_promise(
            not (is_answered and is_signed),
            f"an ID that has answered {expected_code} returns a signature",
        )
        if is_signed and expected_code == "erased":
            check_promise(wait_until(has_final_answer, 8), "the erasure fails with the signers")


def test_disk_snapshot_undoes_erasure_without_children() -> None:
    check_rollback("erased")


def test_disk_snapshot_undoes_failure_without_children() -> None:
    check_rollback("failed")
