"""Expected: an ID that has answered `expired` is never signed. The horizon only advances, so a copy
with an earlier one is refused, or its horizon is advanced before it serves.

Trigger: the store directory returns from a copy that is 12 s old, and no session was recorded in
that time. The witnesses are current. With `--control` the coordinator restarts
on the current store.
"""

import os
import shutil
import signal
import time

from support.api import create_uuid7, get_error_code, start_retention_clock
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_store_directory
from support.processes import is_ready, restart_with_log, suspend_process


def test_older_store_signs_expired_id():
    with create_two_signer_cluster("--retention-s", 3) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        store = get_store_directory(coordinator)
        cluster.wait_until_signing("t")
        start_retention_clock(cluster)
        time.sleep(2)
        suspend_process(coordinator)
        shutil.copytree(store, store.with_name("copy"))
        os.kill(coordinator["pid"], signal.SIGCONT)
        time.sleep(4)
        session_id = create_uuid7()
        time.sleep(6)
        require(
            get_error_code(cluster.sign(session_id, "t", b"pay alice")) == "expired",
            "the ID has not expired",
        )
        time.sleep(2)

        cluster.kill_process(coordinator)
        if not IS_CONTROL:
            shutil.rmtree(store)
            store.with_name("copy").rename(store)
        restart_with_log(cluster, coordinator)
        is_serving = wait_until(lambda: is_ready(coordinator), 4)
        time.sleep(1.5)
        answer = cluster.sign(session_id, "t", b"pay alice")
        check_promise(
            "signature" not in answer,
            f"ready: {is_serving}; a repeat of the ID that answered expired: "
            f"{get_error_code(answer) or 'a signature'}",
        )
