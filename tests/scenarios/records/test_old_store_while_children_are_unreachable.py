"""Fault: the coordinator's machine returns from an older disk snapshot, and its children and store
witnesses do not answer for the first seconds. In the variant `restart` they restart instead.

Expected: no answer comes from an older store. With `--control` they answer at once.
"""

import os
import shutil
import signal
import time
from pathlib import Path

import pytest

from support.api import get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import copy_live_directory
from support.processes import restart_with_log
from support.store_witnesses import find_store_witnesses


@pytest.mark.parametrize("variant", ["default", "restart"])
def test_old_store_while_children_are_unreachable(variant):
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        directory = Path(coordinator["data_dir"])
        children = [*cluster.find_processes("signer"), *find_store_witnesses(cluster)]
        require("signature" in cluster.sign("revoked", "t", b"old commitment"), "no signature")
        time.sleep(1)
        copy_live_directory(directory, directory.with_name("snapshot"))
        cluster.send_request("DELETE", "/v1/sessions/revoked")
        require("signature" in cluster.sign("payment", "t", b"pay alice"), "no signature")
        time.sleep(1)
        cluster.kill_process(coordinator)
        shutil.rmtree(directory)
        directory.with_name("snapshot").rename(directory)
        for child in [] if IS_CONTROL else children:
            if variant == "restart":
                cluster.kill_process(child)
                restart_with_log(cluster, child)
            else:
                os.kill(child["pid"], signal.SIGSTOP)
        restart_with_log(cluster, coordinator)
        time.sleep(2.5)
        answers = [
            get_error_code(cluster.send_request("GET", f"/v1/sessions/{name}")) or "a signature"
            for name in ("payment", "revoked")
        ]
        for child in children:
            os.kill(child["pid"], signal.SIGCONT)
        time.sleep(1)
        is_signed_again = wait_until(
            lambda: "signature" in cluster.sign("payment", "t", b"pay bob"), 3
        )
        check_promise(
            answers[0] != "not_found" and answers[1] != "a signature" and (not is_signed_again),
            f"the confirmed ID answers {answers[0]}, and the erased one {answers[1]}; second "
            f"signature: {is_signed_again}",
        )
