"""Expected: a disk snapshot of the coordinator that lacks an answered record is refused.

While no signer is reachable, the coordinator confirms an erasure or records a failure. It then
returns from an earlier disk snapshot, with its bookmark file, and all signers are reachable. With
`--control`, it signs one session before the rollback, which gives the signers a later bookmark.
"""

import shutil
import signal
import time
from pathlib import Path

import pytest

from support.api import get_error_code
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.link_proxy import LinkProxy
from support.processes import restart_with_log, stop_process


@known_issue
@pytest.mark.parametrize("expected_code", ["erased", "failed"])
def test_disk_snapshot_undoes_answer_without_children(expected_code: str) -> None:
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
        if expected_code == "erased":
            cluster.send_request("DELETE", "/v1/sessions/payment")
        require(
            wait_until(
                lambda: get_error_code(cluster.sign("payment", "t", b"m")) == expected_code, 8
            ),
            f"the session does not answer {expected_code}",
        )
        if IS_CONTROL:
            proxy.set_mode(links, "pass")
            cluster.wait_until_signing("t")

        stop_process(coordinator, signal.SIGKILL)
        shutil.rmtree(directory)
        directory.with_name("snapshot").rename(directory)
        proxy.set_mode(links, "pass")
        restart_with_log(cluster, coordinator)
        check_promise(
            not wait_until(lambda: "signature" in cluster.sign("payment", "t", b"m"), 10),
            f"an ID that has answered {expected_code} returns a signature",
        )
